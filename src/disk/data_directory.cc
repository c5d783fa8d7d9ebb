#include "disk/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "net/durable_file.h"

namespace chainkeeper::disk {
namespace {

// The files hold subscribers' identities, and the configuration.
FileDescriptor open_file(const std::filesystem::path& path, int flags) {
  return FileDescriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0600),
                                          "cannot open " + path.string()));
}

struct stat get_file_status(const FileDescriptor& file) {
  struct stat status {};
  check_system_call(fstat(file.get(), &status), "fstat");
  return status;
}

void create_directories_durably(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) return;
  create_directories_durably(path.parent_path());
  std::filesystem::create_directory(path);
  sync_directory(path.parent_path());
}

}  // namespace

std::unique_ptr<DataDirectory> DataDirectory::try_lock(const std::filesystem::path& path) {
  const std::filesystem::path directory = std::filesystem::absolute(path);
  create_directories_durably(directory);
  FileDescriptor lock = open_file(directory / "lock", O_RDWR | O_CREAT);
  const int result = flock(lock.get(), LOCK_EX | LOCK_NB);
  if (result != 0 && errno == EWOULDBLOCK) return nullptr;
  check_system_call(result, "cannot lock " + directory.string());
  return std::make_unique<DataDirectory>(directory, std::move(lock));
}

// The number of a device can change in a reboot.
std::uint64_t DataDirectory::get_directory_id() const { return get_file_status(lock_).st_ino; }

std::vector<std::string> DataDirectory::list_files() const {
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(path_)) {
    names.push_back(entry.path().filename());
  }
  return names;
}

// A mapping would turn a bad sector into a signal.
SharedBytes DataDirectory::read_file(const std::string& name) const {
  const FileDescriptor file = open_file(path_ / name, O_RDONLY);
  SharedBytes bytes = SharedBytes::allocate(get_file_status(file).st_size);
  std::size_t offset = 0;
  for (ssize_t count = 1; count > 0 && offset < bytes.size(); offset += count) {
    count = check_system_call(
        read(file.get(), bytes.get_mutable_data() + offset, bytes.size() - offset),
        "cannot read " + (path_ / name).string());
  }
  return bytes.slice(bytes.get_view().first(offset));
}

void DataDirectory::create_file(const std::string& name) {
  open_file(path_ / name, O_WRONLY | O_CREAT | O_TRUNC);
}

void DataDirectory::write_file(const std::string& name, std::uint64_t offset, ByteView bytes) {
  write_at(open_file(path_ / name, O_WRONLY), offset, bytes,
           "cannot write " + (path_ / name).string());
}

void DataDirectory::flush_file(const std::string& name) {
  check_system_call(fdatasync(open_file(path_ / name, O_WRONLY).get()),
                    "cannot flush " + (path_ / name).string());
}

void DataDirectory::rename_file(const std::string& name, const std::string& new_name) {
  std::filesystem::rename(path_ / name, path_ / new_name);
}

void DataDirectory::remove_file(const std::string& name) { std::filesystem::remove(path_ / name); }

void DataDirectory::flush_directory() { sync_directory(path_); }

}  // namespace chainkeeper::disk
