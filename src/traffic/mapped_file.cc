#include "traffic/mapped_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "base/byte_writer.h"
#include "base/parallel.h"
#include "chainkeeper/config.h"
#include "net/file_descriptor.h"

namespace chainkeeper {
namespace {

// Unlike MAP_POPULATE, this reads a file that is not cached on every CPU.
void populate_mapping(std::uint8_t* address, std::size_t byte_count) {
  constexpr std::size_t kTaskBytes = std::size_t{64} << 20U;
  constexpr std::size_t kPageBytes = 4096;
  madvise(address, byte_count, MADV_HUGEPAGE);
  run_in_parallel((byte_count + kTaskBytes - 1) / kTaskBytes, [&](std::size_t task) {
    std::uint8_t* start = address + task * kTaskBytes;
    const std::size_t task_byte_count = std::min(kTaskBytes, byte_count - task * kTaskBytes);
    if (madvise(start, task_byte_count, MADV_POPULATE_READ) != 0) return;
    // In a virtual machine, the first access to a page that the disk filled can fault on the host.
    for (std::size_t offset = 0; offset < task_byte_count; offset += kPageBytes) {
      const volatile std::uint8_t* page = start + offset;
      [[maybe_unused]] const std::uint8_t first_byte = *page;
    }
  });
}

}  // namespace

MappedFile::MappedFile(const std::filesystem::path& path) {
  const auto require = [&](bool succeeded) {
    if (succeeded) return;
    throw InputError(
        fmt::format("{}: cannot read: {}", path.string(), std::generic_category().message(errno)));
  };
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  require(descriptor >= 0);
  const FileDescriptor file(descriptor);
  struct stat status {};
  require(fstat(descriptor, &status) == 0);
  if (S_ISREG(status.st_mode) && status.st_size > 0) {
    const std::size_t byte_count = status.st_size;
    void* address = mmap(nullptr, byte_count, PROT_READ, MAP_PRIVATE, descriptor, 0);
    require(address != MAP_FAILED);
    populate_mapping(static_cast<std::uint8_t*>(address), byte_count);
    owner_ = {address, [byte_count](void* mapping) { munmap(mapping, byte_count); }};
    bytes_ = {static_cast<const std::uint8_t*>(address), byte_count};
    return;
  }
  constexpr std::size_t kReadBytes = std::size_t{1} << 20U;
  const auto buffer = std::make_shared<ByteWriter>();
  for (ssize_t read_count = 1; read_count > 0;) {
    read_count = read(descriptor, buffer->extend(kReadBytes), kReadBytes);
    require(read_count >= 0);
    buffer->truncate(buffer->size() - kReadBytes + read_count);
  }
  owner_ = buffer;
  bytes_ = buffer->get_view();
}

}  // namespace chainkeeper
