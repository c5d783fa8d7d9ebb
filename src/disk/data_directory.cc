#include "disk/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <optional>
#include <thread>

#include <latch>

#include <fmt/core.h>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "net/durable_file.h"

namespace chainkeeper::disk {
namespace {

constexpr mode_t kFileMode = 0600;  // The files hold subscribers' identities.
constexpr std::size_t kFlushThreadCount = 16;
// A process that exits can release its lock before its socket.
constexpr int kHolderCheckCount = 20;
constexpr std::chrono::milliseconds kHolderCheckInterval{50};

// Returns nothing if the name is taken. An abstract socket has the scope of the holder's IP
// address, a network namespace, and ends with its process. Nothing can connect to this one.
std::optional<FileDescriptor> try_bind_holder_socket(std::uint64_t incarnation) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "chainkeeper/holder/{:016x}", incarnation);
  FileDescriptor descriptor(
      check_system_call(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const int result =
      bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  if (result != 0 && errno == EADDRINUSE) return std::nullopt;
  check_system_call(result, "cannot bind the socket of a data directory's holder");
  return descriptor;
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
  create_directories_durably(std::filesystem::absolute(path));
  const std::string description = "cannot lock " + path.string();
  FileDescriptor directory(
      check_system_call(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), description));
  FileDescriptor lock(check_system_call(
      openat(directory.get(), "lock", O_RDWR | O_CREAT | O_CLOEXEC, kFileMode), description));
  const int result = flock(lock.get(), LOCK_EX | LOCK_NB);
  if (result != 0 && errno == EWOULDBLOCK) return nullptr;
  check_system_call(result, description);
  return std::make_unique<DataDirectory>(std::filesystem::canonical(path), std::move(directory),
                                         std::move(lock));
}

DataDirectory::DataDirectory(std::filesystem::path path, FileDescriptor directory,
                             FileDescriptor lock)
    : path_(std::move(path)), directory_(std::move(directory)), lock_(std::move(lock)) {}

DataDirectory::~DataDirectory() = default;

// The number of a device can change in a reboot.
std::uint64_t DataDirectory::get_directory_id() const { return get_file_status(lock_).st_ino; }

void DataDirectory::announce_holder(std::uint64_t incarnation) {
  if (auto descriptor = try_bind_holder_socket(incarnation))
    holder_socket_ = std::move(*descriptor);
}

bool DataDirectory::is_holder_running(std::uint64_t incarnation) const {
  for (int check_count = 0; check_count < kHolderCheckCount; ++check_count) {
    if (try_bind_holder_socket(incarnation)) return false;
    std::this_thread::sleep_for(kHolderCheckInterval);
  }
  return true;
}

std::vector<std::string> DataDirectory::list_files() const {
  std::vector<std::string> names;
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/self/fd/{}", directory_.get()))) {
    names.push_back(entry.path().filename());
  }
  return names;
}

// A mapping would turn a bad sector into a signal.
SharedBytes DataDirectory::read_file(const std::string& name) const {
  const std::string description = describe_failure("read", name);
  const FileDescriptor file = open_file(name, O_RDONLY);
  SharedBytes bytes = SharedBytes::allocate(get_file_status(file).st_size);
  std::size_t offset = 0;
  for (ssize_t count = 1; count > 0 && offset < bytes.size(); offset += count) {
    count = check_system_call(
        read(file.get(), bytes.get_mutable_data() + offset, bytes.size() - offset), description);
  }
  return bytes.slice(bytes.get_view().first(offset));
}

void DataDirectory::create_file(const std::string& name) {
  unflushed_files_[name] = open_file(name, O_WRONLY | O_CREAT | O_TRUNC);
}

// It opens the name each time, so that it fails if another process has removed the file.
void DataDirectory::write_file(const std::string& name, std::uint64_t offset, ByteView bytes) {
  FileDescriptor file = open_file(name, O_WRONLY);
  write_at(file, offset, bytes, describe_failure("write", name));
  unflushed_files_.try_emplace(name, std::move(file));
}

void DataDirectory::flush_file(const std::string& name) {
  const std::string description = describe_failure("flush", name);
  const auto file = unflushed_files_.extract(name);
  if (file) check_system_call(fdatasync(file.mapped().get()), description);
}

// A flush mostly waits for the device, and the file system combines concurrent ones.
std::map<std::string, std::string> DataDirectory::flush_files(
    const std::vector<std::string>& names) {
  if (names.size() < 2) return FileSystem::flush_files(names);
  if (!flush_threads_)
    flush_threads_ = std::make_unique<boost::asio::thread_pool>(kFlushThreadCount);
  std::vector<int> error_numbers(names.size());
  std::latch pending_flushes(std::ssize(names));
  for (std::size_t index = 0; index < names.size(); ++index) {
    boost::asio::post(*flush_threads_, [&, index] {
      const auto file = unflushed_files_.find(names[index]);
      if (file != unflushed_files_.end() && fdatasync(file->second.get()) != 0)
        error_numbers[index] = errno;
      pending_flushes.count_down();
    });
  }
  pending_flushes.wait();
  std::map<std::string, std::string> errors;
  for (std::size_t index = 0; index < names.size(); ++index) {
    unflushed_files_.erase(names[index]);
    if (error_numbers[index] == 0) continue;
    errors[names[index]] = std::system_error(error_numbers[index], std::generic_category(),
                                             describe_failure("flush", names[index]))
                               .what();
  }
  return errors;
}

void DataDirectory::rename_file(const std::string& name, const std::string& new_name) {
  const std::string description = describe_failure("replace", new_name);
  check_system_call(renameat(directory_.get(), name.c_str(), directory_.get(), new_name.c_str()),
                    description);
  unflushed_files_.erase(new_name);
  if (auto file = unflushed_files_.extract(name)) {
    unflushed_files_[new_name] = std::move(file.mapped());
  }
}

void DataDirectory::remove_file(const std::string& name) {
  unflushed_files_.erase(name);
  const std::string description = describe_failure("remove", name);
  const int result = unlinkat(directory_.get(), name.c_str(), 0);
  if (result != 0 && errno != ENOENT) check_system_call(result, description);
}

void DataDirectory::flush_directory() {
  const std::string description = describe_failure("flush", "");
  check_system_call(fsync(directory_.get()), description);
}

FileDescriptor DataDirectory::open_file(const std::string& name, int flags) const {
  const std::string description = describe_failure("open", name);
  return FileDescriptor(check_system_call(
      openat(directory_.get(), name.c_str(), flags | O_CLOEXEC, kFileMode), description));
}

std::string DataDirectory::describe_failure(std::string_view verb, const std::string& name) const {
  return fmt::format("cannot {} {}/{}", verb, path_.native(), name);
}

}  // namespace chainkeeper::disk
