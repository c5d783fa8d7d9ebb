#pragma once

#include <algorithm>
#include <array>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string_view>
#include <thread>
#include <vector>

#include "chainkeeper/bytes.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// A file that is written sequentially. The system calls run in a thread of its own, and the bulk of
// a large file bypasses the page cache, whose allocation costs more than the rest of a replay
// (journal/replay-speed.md).
class OutputFile {
 public:
  // Replaces the file at `path`. Throws InputError if it cannot be created.
  explicit OutputFile(const std::filesystem::path& path);
  ~OutputFile();

  // Blocks only while 256 MiB wait for the disk.
  void write(ByteView bytes) {
    if (bytes.size() > kBlockBytes - open_.byte_count) [[unlikely]] {
      return write_across_blocks(bytes);
    }
    std::copy_n(bytes.data(), bytes.size(), open_.storage->bytes.data() + open_.byte_count);
    open_.byte_count += bytes.size();
  }
  void write(std::string_view text) { write(get_text_bytes(text)); }

  // Returns once the kernel has every byte. Throws std::system_error if any write has failed.
  void flush();

 private:
  static constexpr std::size_t kBlockBytes = std::size_t{4} << 20U;
  static constexpr std::size_t kDirectAlignment = 4096;

  struct alignas(kDirectAlignment) Storage {
    std::array<std::uint8_t, kBlockBytes> bytes;
  };

  struct Block {
    std::unique_ptr<Storage> storage;
    std::size_t byte_count = 0;
  };

  void write_across_blocks(ByteView bytes);
  void submit_open_block();
  void run_writer();
  int write_block(const Block& block);
  int finish_writes();

  std::filesystem::path path_;
  FileDescriptor file_;
  bool is_regular_file_ = false;
  Block open_;
  std::uint64_t written_byte_count_ = 0;  // Belongs to the thread that calls write_block.

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable condition_;
  std::deque<Block> full_blocks_;
  std::vector<std::unique_ptr<Storage>> free_storages_;
  bool is_finishing_ = false;
  int error_number_ = 0;  // Of the first write that failed.
  std::thread writer_;    // Starts with the first full block.
};

// Creates the directory `path` and its parents. Throws InputError.
void create_output_directory(const std::filesystem::path& path);

}  // namespace chainkeeper
