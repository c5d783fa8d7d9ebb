#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "base/byte_writer.h"

namespace chainkeeper {

// An encoded message. Large byte ranges are kept by reference, and reach the socket uncopied.
class MessageBuffer {
 public:
  template <PlainData T>
  void write(const T& value) {
    inline_bytes_.write(value);
  }

  void write_bytes(ByteView bytes) { inline_bytes_.write_bytes(bytes); }

  void write_shared_bytes(const SharedBytes& bytes) {
    if (bytes.size() < kMinReferenceBytes) {
      write_bytes(bytes.get_view());
      return;
    }
    references_.emplace_back(inline_bytes_.size(), bytes);
    referenced_byte_count_ += bytes.size();
  }

  // Appends `byte_count` uninitialized bytes. The result is valid until the next append.
  std::uint8_t* extend(std::size_t byte_count) {
    if (byte_count < kMinReferenceBytes) return inline_bytes_.extend(byte_count);
    const SharedBytes buffer = SharedBytes::allocate(SharedBytes::round_batch_capacity(byte_count));
    write_shared_bytes(buffer.slice(buffer.get_view().first(byte_count)));
    return buffer.get_mutable_data();
  }

  void append(const MessageBuffer& other) {
    for (const auto& [offset, bytes] : other.references_) {
      references_.emplace_back(inline_bytes_.size() + offset, bytes);
    }
    referenced_byte_count_ += other.referenced_byte_count_;
    write_bytes(other.inline_bytes_.get_view());
  }

  // Calls `visit(ByteView)` for the consecutive parts of the content.
  template <typename Visitor>
  void visit_parts(Visitor visit) const {
    std::size_t start = 0;
    for (const auto& [offset, bytes] : references_) {
      if (offset > start) visit(inline_bytes_.get_view().subspan(start, offset - start));
      visit(bytes.get_view());
      start = offset;
    }
    if (inline_bytes_.size() > start) visit(inline_bytes_.get_view().subspan(start));
  }

  std::size_t size() const { return inline_bytes_.size() + referenced_byte_count_; }

  void clear() {
    inline_bytes_.clear();
    references_.clear();
    referenced_byte_count_ = 0;
  }

 private:
  static constexpr std::size_t kMinReferenceBytes = 1024;

  ByteWriter inline_bytes_;
  std::vector<std::pair<std::size_t, SharedBytes>> references_;  // With their inline offsets.
  std::size_t referenced_byte_count_ = 0;
};

}  // namespace chainkeeper
