// Reads and writes the fields of binary protocols.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace chainkeeper::ids {

// After a read past the end, every read returns zero or no bytes.
class FieldReader {
 public:
  explicit FieldReader(std::string_view bytes) : rest_(bytes) {}

  std::string_view read_bytes(std::size_t byte_count) {
    if (byte_count > rest_.size()) {
      is_truncated_ = true;
      rest_ = {};
      return {};
    }
    const std::string_view bytes = rest_.substr(0, byte_count);
    rest_.remove_prefix(byte_count);
    return bytes;
  }

  // Big-endian.
  std::uint64_t read_number(std::size_t byte_count) {
    std::uint64_t value = 0;
    for (const unsigned char byte : read_bytes(byte_count)) value = (value << 8U) | byte;
    return value;
  }

  std::string_view read_vector(std::size_t length_byte_count) {
    return read_bytes(read_number(length_byte_count));
  }

  std::string_view get_rest() const { return rest_; }
  bool has_bytes() const { return !rest_.empty(); }
  bool is_truncated() const { return is_truncated_; }

 private:
  std::string_view rest_;
  bool is_truncated_ = false;
};

// Appends what FieldReader::read_vector reads.
inline void append_vector(std::string& output, std::size_t length_byte_count,
                          std::string_view bytes) {
  for (std::size_t index = length_byte_count; index-- > 0;) {
    output += static_cast<char>(bytes.size() >> (8 * index));
  }
  output += bytes;
}

// Removes and returns the first `byte_count` bytes, or all if there are fewer.
inline std::string_view take_bytes(std::string_view& bytes, std::size_t byte_count) {
  const std::string_view taken = bytes.substr(0, byte_count);
  bytes.remove_prefix(taken.size());
  return taken;
}

}  // namespace chainkeeper::ids
