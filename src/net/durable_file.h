// Writes that survive a power loss. Each function throws std::system_error.
#pragma once

#include <cstdint>
#include <filesystem>

#include "chainkeeper/bytes.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// Writes all `bytes`, and does not flush them. `description` starts the message of an error.
void write_at(const FileDescriptor& file, std::uint64_t offset, ByteView bytes,
              std::string_view description);

// Creates the file if necessary. `flags` are further flags of open(2).
void write_durably(const std::filesystem::path& path, int flags, std::uint64_t offset,
                   ByteView bytes);

// Creates the file if necessary. Appending `byte_count` bytes then succeeds even on a full disk, if
// the file system can preallocate.
void reserve_space(const std::filesystem::path& path, std::size_t byte_count);

// Makes the names of the files in `directory` durable.
void sync_directory(const std::filesystem::path& directory);

// Whenever the machine stops, the file has its old or its new content in full.
void replace_file_durably(const std::filesystem::path& path, ByteView bytes);

}  // namespace chainkeeper
