#include "traffic/output_file.h"

#include <fcntl.h>

#include <system_error>

#include <fmt/core.h>

#include "chainkeeper/config.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxFullBlockCount = 64;
// A file up to this size never waits for the disk.
constexpr std::uint64_t kCachedPrefixBytes = std::uint64_t{64} << 20U;

[[noreturn]] void throw_creation_error(const std::filesystem::path& path, std::error_code error) {
  throw InputError(fmt::format("{}: cannot create: {}", path.string(), error.message()));
}

}  // namespace

OutputFile::OutputFile(const std::filesystem::path& path)
    : path_(path), open_{std::make_unique_for_overwrite<Storage>()} {
  file_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666));
  if (!file_.is_open()) throw_creation_error(path, {errno, std::generic_category()});
  is_regular_file_ = std::filesystem::is_regular_file(path);
}

OutputFile::~OutputFile() { finish_writes(); }

void OutputFile::flush() {
  if (const int error_number = finish_writes(); error_number != 0) {
    throw std::system_error(error_number, std::generic_category(),
                            path_.string() + ": cannot write");
  }
}

void OutputFile::write_across_blocks(ByteView bytes) {
  while (bytes.size() > kBlockBytes - open_.byte_count) {
    const std::size_t byte_count = kBlockBytes - open_.byte_count;
    write(bytes.first(byte_count));
    bytes = bytes.subspan(byte_count);
    submit_open_block();
  }
  write(bytes);
}

void OutputFile::submit_open_block() {
  std::unique_lock lock(mutex_);
  if (!writer_.joinable()) writer_ = std::thread([this] { run_writer(); });
  condition_.wait(lock, [&] { return full_blocks_.size() < kMaxFullBlockCount; });
  full_blocks_.push_back(std::exchange(open_, {}));
  condition_.notify_all();
  if (free_storages_.empty()) free_storages_.push_back(std::make_unique_for_overwrite<Storage>());
  open_.storage = std::move(free_storages_.back());
  free_storages_.pop_back();
}

void OutputFile::run_writer() {
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [&] { return is_finishing_ || !full_blocks_.empty(); });
    if (full_blocks_.empty()) return;
    Block block = std::move(full_blocks_.front());
    full_blocks_.pop_front();
    if (error_number_ == 0) {
      lock.unlock();
      const int error_number = write_block(block);
      lock.lock();
      error_number_ = error_number;
    }
    free_storages_.push_back(std::move(block.storage));
    condition_.notify_all();
  }
}

// Returns 0 or an error number.
int OutputFile::write_block(const Block& block) {
  for (ByteView rest = ByteView(block.storage->bytes).first(block.byte_count); !rest.empty();) {
    const bool is_direct = written_byte_count_ >= kCachedPrefixBytes &&
                           written_byte_count_ % kDirectAlignment == 0 &&
                           rest.size() == kBlockBytes;
    // Only a hint: a file system without direct I/O refuses the flag, and caches the write.
    if (is_regular_file_) fcntl(file_.get(), F_SETFL, is_direct ? O_DIRECT : 0);
    const ssize_t byte_count = ::write(file_.get(), rest.data(), rest.size());
    if (byte_count < 0 && errno == EINTR) continue;
    if (byte_count < 0) return errno;
    written_byte_count_ += byte_count;
    rest = rest.subspan(byte_count);
  }
  return 0;
}

// Returns 0 or an error number.
int OutputFile::finish_writes() {
  if (writer_.joinable()) {
    {
      const std::lock_guard lock(mutex_);
      is_finishing_ = true;
      condition_.notify_all();
    }
    writer_.join();
    is_finishing_ = false;
  }
  if (error_number_ == 0) error_number_ = write_block(open_);
  open_.byte_count = 0;
  return error_number_;
}

void create_output_directory(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) throw_creation_error(path, error);
}

}  // namespace chainkeeper
