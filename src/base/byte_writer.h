#pragma once

#include <algorithm>
#include <cstdint>

#include "base/shared_bytes.h"
#include "chainkeeper/bytes.h"

namespace chainkeeper {

// A growable buffer that does not initialize its bytes.
class ByteWriter {
 public:
  ByteWriter() = default;
  explicit ByteWriter(std::size_t capacity) : buffer_(SharedBytes::allocate(capacity)) {}
  ByteWriter(ByteWriter&& other) noexcept
      : buffer_(std::move(other.buffer_)), size_(std::exchange(other.size_, 0)) {}
  ByteWriter& operator=(ByteWriter&& other) noexcept {
    buffer_ = std::move(other.buffer_);
    size_ = std::exchange(other.size_, 0);
    return *this;
  }

  // Appends `byte_count` uninitialized bytes. The result is valid until the next append.
  std::uint8_t* extend(std::size_t byte_count) {
    if (size_ + byte_count > buffer_.size()) [[unlikely]] {
      grow(byte_count);
    }
    size_ += byte_count;
    return buffer_.get_mutable_data() + size_ - byte_count;
  }

  void write_bytes(ByteView bytes) {
    if (!bytes.empty()) std::memcpy(extend(bytes.size()), bytes.data(), bytes.size());
  }

  template <PlainData T>
  void write(const T& value) {
    store_unaligned(extend(sizeof(T)), value);
  }

  void reserve(std::size_t capacity) {
    if (capacity <= buffer_.size()) return;
    SharedBytes larger = SharedBytes::allocate(capacity);
    if (size_ != 0) std::memcpy(larger.get_mutable_data(), buffer_.data(), size_);
    buffer_ = std::move(larger);
  }

  void truncate(std::size_t byte_count) { size_ = std::min(size_, byte_count); }
  void clear() { size_ = 0; }

  std::uint8_t* data() { return buffer_.get_mutable_data(); }
  std::size_t size() const { return size_; }
  std::size_t capacity() const { return buffer_.size(); }
  bool empty() const { return size_ == 0; }
  ByteView get_view() const { return {buffer_.data(), size_}; }

  // Returns the content without copying it, and leaves the writer empty.
  SharedBytes release() {
    const ByteView content = get_view();
    size_ = 0;
    return std::exchange(buffer_, {}).slice(content);
  }

 private:
  static constexpr std::size_t kMinCapacity = 240;

  // Out of line, so that extend is small enough to be inlined.
  [[gnu::noinline]] void grow(std::size_t byte_count) {
    reserve(std::max({size_ + byte_count, 2 * buffer_.size(), kMinCapacity}));
  }

  SharedBytes buffer_;
  std::size_t size_ = 0;
};

}  // namespace chainkeeper
