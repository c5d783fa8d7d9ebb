#include "net/durable_file.h"

#include <fcntl.h>

namespace chainkeeper {

void write_at(const FileDescriptor& file, std::uint64_t offset, ByteView bytes,
              std::string_view description) {
  while (!bytes.empty()) {
    const ssize_t count =
        check_system_call(pwrite(file.get(), bytes.data(), bytes.size(), offset), description);
    offset += count;
    bytes = bytes.subspan(count);
  }
}

void write_durably(const std::filesystem::path& path, int flags, std::uint64_t offset,
                   ByteView bytes) {
  const std::string description = "cannot write " + path.string();
  const FileDescriptor file(check_system_call(
      open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | flags, 0640), description));
  write_at(file, offset, bytes, description);
  check_system_call(fdatasync(file.get()), description);
}

void reserve_space(const std::filesystem::path& path, std::size_t byte_count) {
  const std::string description = "cannot write " + path.string();
  const FileDescriptor file(
      check_system_call(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0640), description));
  const off_t size = check_system_call(lseek(file.get(), 0, SEEK_END), description);
  const int result = fallocate(file.get(), FALLOC_FL_KEEP_SIZE, size, byte_count);
  if (result != 0 && errno != EOPNOTSUPP) check_system_call(result, description);
}

void sync_directory(const std::filesystem::path& directory) {
  const std::string description = "cannot sync " + directory.string();
  const FileDescriptor descriptor(
      check_system_call(open(directory.c_str(), O_RDONLY | O_CLOEXEC), description));
  check_system_call(fsync(descriptor.get()), description);
}

void replace_file_durably(const std::filesystem::path& path, ByteView bytes) {
  const std::filesystem::path partial_path = path.string() + ".partial";
  write_durably(partial_path, O_TRUNC, 0, bytes);
  std::filesystem::rename(partial_path, path);
  sync_directory(std::filesystem::absolute(path).parent_path());
}

}  // namespace chainkeeper
