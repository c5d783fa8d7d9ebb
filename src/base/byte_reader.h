#pragma once

#include <stdexcept>

#include <fmt/core.h>

#include "base/shared_bytes.h"
#include "chainkeeper/bytes.h"

namespace chainkeeper {

// Bytes from another process do not have the expected format.
class DecodeError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Reads a byte range in order. Throws DecodeError instead of reading past its end.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : remaining_(bytes) {}
  // read_shared_bytes then returns slices of `owner`, which must outlive the reader.
  explicit ByteReader(const SharedBytes& owner) : remaining_(owner.get_view()), owner_(&owner) {}
  // The same for ranges of at least `min_slice_byte_count`, unless `owner` is null.
  ByteReader(ByteView bytes, const SharedBytes* owner, std::size_t min_slice_byte_count)
      : remaining_(bytes), owner_(owner), min_slice_byte_count_(min_slice_byte_count) {}

  ByteView read_bytes(std::size_t byte_count) {
    if (byte_count > remaining_.size()) [[unlikely]] {
      throw_truncated(byte_count);
    }
    const ByteView result = remaining_.first(byte_count);
    remaining_ = remaining_.subspan(byte_count);
    return result;
  }

  SharedBytes read_shared_bytes(std::size_t byte_count) {
    const ByteView bytes = read_bytes(byte_count);
    return owner_ != nullptr && byte_count >= min_slice_byte_count_ ? owner_->slice(bytes)
                                                                    : SharedBytes::copy_from(bytes);
  }

  template <PlainData T>
  T read() {
    return load_unaligned<T>(read_bytes(sizeof(T)).data());
  }

  ByteView get_remaining() const { return remaining_; }
  bool is_at_end() const { return remaining_.empty(); }

 private:
  // Out of line, so that read_bytes is small enough to be inlined.
  [[noreturn, gnu::noinline, gnu::cold]] void throw_truncated(std::size_t byte_count) const {
    throw DecodeError(
        fmt::format("input has {} more bytes, expected {}", remaining_.size(), byte_count));
  }

  ByteView remaining_;
  const SharedBytes* owner_ = nullptr;
  std::size_t min_slice_byte_count_ = 0;
};

}  // namespace chainkeeper
