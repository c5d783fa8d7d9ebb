#pragma once

#include <filesystem>
#include <memory>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

// The content of a file, read-only. Copies share it.
class MappedFile {
 public:
  MappedFile() = default;

  // Maps a regular file, and reads a pipe to its end. Throws InputError.
  explicit MappedFile(const std::filesystem::path& path);

  ByteView get_view() const { return bytes_; }

 private:
  std::shared_ptr<const void> owner_;
  ByteView bytes_;
};

}  // namespace chainkeeper
