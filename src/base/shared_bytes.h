#pragma once

#include <bit>
#include <cstdint>
#include <new>
#include <utility>

#include "base/invariant.h"
#include "chainkeeper/bytes.h"

namespace chainkeeper {

// A reference-counted byte range. The count is not atomic: all references to one allocation must
// stay in one thread at a time.
class SharedBytes {
 public:
  SharedBytes() = default;
  SharedBytes(const SharedBytes& other) : block_(other.block_), bytes_(other.bytes_) {
    if (block_ != nullptr) ++block_->reference_count;
  }
  SharedBytes(SharedBytes&& other) noexcept
      : block_(std::exchange(other.block_, nullptr)), bytes_(std::exchange(other.bytes_, {})) {}
  // Not one operator that takes a value: in a template, Clang 16 does not destroy the argument of
  // `bytes = {}`.
  SharedBytes& operator=(const SharedBytes& other) {
    if (this != &other) *this = SharedBytes(other);
    return *this;
  }
  SharedBytes& operator=(SharedBytes&& other) noexcept {
    SharedBytes previous(std::move(other));
    std::swap(block_, previous.block_);
    std::swap(bytes_, previous.bytes_);
    return *this;
  }
  ~SharedBytes() {
    if (block_ != nullptr && --block_->reference_count == 0) free_block(block_);
  }

  // The content is uninitialized and aligned to 16 bytes.
  static SharedBytes allocate(std::size_t byte_count) {
    SharedBytes result;
    result.block_ = new (::operator new(sizeof(Block) + byte_count)) Block;
    result.bytes_ = {reinterpret_cast<std::uint8_t*>(result.block_ + 1), byte_count};
    return result;
  }

  // Refers to `bytes`, and calls `release(bytes)` when the last reference has ended.
  static SharedBytes adopt(MutableByteView bytes, void (*release)(MutableByteView)) {
    SharedBytes result = allocate(sizeof(MutableByteView));
    result.block_->release = release;
    result.bytes_ = *new (result.block_ + 1) MutableByteView(bytes);
    return result;
  }

  // Returns a capacity of at least `byte_count` for a short-lived batch. The allocator caches freed
  // buffers in four size classes per doubling; with one class it reuses fewer and warmer ones.
  static std::size_t round_batch_capacity(std::size_t byte_count) {
    const std::size_t block_byte_count = std::bit_ceil(sizeof(Block) + byte_count);
    const bool is_batch = block_byte_count >= (64U << 10U) && block_byte_count <= (512U << 10U);
    return is_batch ? block_byte_count - sizeof(Block) : byte_count;
  }

  static SharedBytes copy_from(ByteView source) {
    if (source.empty()) return {};
    SharedBytes result = allocate(source.size());
    std::memcpy(result.bytes_.data(), source.data(), source.size());
    return result;
  }

  const std::uint8_t* data() const { return bytes_.data(); }
  std::size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }
  ByteView get_view() const { return bytes_; }
  // Returns whether the range is a whole result of adopt().
  bool is_adopted() const {
    return block_ != nullptr && block_->release != nullptr &&
           block_->get_adopted_bytes().size() == size();
  }
  bool is_unique() const { return block_ == nullptr || block_->reference_count == 1; }

  // The caller ensures that no other reference expects the content to be constant.
  std::uint8_t* get_mutable_data() const { return bytes_.data(); }

  // Returns a reference to `part`, which lies within this range.
  SharedBytes slice(ByteView part) const {
    if (part.empty()) return {};
    CHECK_INVARIANT(part.data() >= data() && part.data() + part.size() <= data() + size(),
                    "a slice of {} bytes is outside a range of {} bytes", part.size(), size());
    SharedBytes result = *this;
    result.bytes_ = bytes_.subspan(part.data() - data(), part.size());
    return result;
  }

 private:
  struct alignas(16) Block {
    std::size_t reference_count = 1;
    void (*release)(MutableByteView) = nullptr;  // If null, the content follows the block.

    MutableByteView get_adopted_bytes() const {
      return *std::launder(reinterpret_cast<const MutableByteView*>(this + 1));
    }
  };

  [[gnu::noinline]] static void free_block(Block* block) {
    if (block->release != nullptr) block->release(block->get_adopted_bytes());
    ::operator delete(block);
  }

  Block* block_ = nullptr;
  MutableByteView bytes_;
};

}  // namespace chainkeeper
