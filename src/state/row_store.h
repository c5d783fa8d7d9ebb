#pragma once

#include <cstdint>
#include <vector>

#include "base/shared_bytes.h"

namespace chainkeeper {

// An array of fixed-size rows, indexed by slot, in copy-on-write pages. A free row is all zeros.
class RowStore {
 public:
  static constexpr std::uint32_t kPageRowCount = 256;
  static constexpr std::uint32_t kMaxSlotCount = 1U << 26U;

  explicit RowStore(std::size_t row_byte_count = 0) : row_byte_count_(row_byte_count) {}

  std::size_t get_row_byte_count() const { return row_byte_count_; }
  std::uint32_t get_slot_count() const { return pages_.size() * kPageRowCount; }

  // Requires `slot` < get_slot_count().
  const std::uint8_t* get_row(std::uint32_t slot) const {
    return reinterpret_cast<const std::uint8_t*>(addresses_[slot / kPageRowCount] & ~kSharedFlag) +
           (slot % kPageRowCount) * row_byte_count_;
  }

  // Grows the array if necessary. The result is valid until share_pages().
  std::uint8_t* get_mutable_row(std::uint32_t slot) {
    const std::uint32_t page = slot / kPageRowCount;
    if (page >= addresses_.size() || (addresses_[page] & kSharedFlag) != 0) [[unlikely]] {
      make_page_writable(page);
    }
    return reinterpret_cast<std::uint8_t*>(addresses_[page]) +
           (slot % kPageRowCount) * row_byte_count_;
  }

  // Returns the pages as they are now. Later writes go to copies while the caller holds them.
  const std::vector<SharedBytes>& share_pages();

  // Adopts the next page of a snapshot. Throws DecodeError if its size does not fit.
  void append_page(SharedBytes page);

 private:
  static constexpr std::uintptr_t kSharedFlag = 1;

  void make_page_writable(std::uint32_t page);

  std::size_t row_byte_count_;
  std::vector<SharedBytes> pages_;
  // The address of each page, with kSharedFlag if a snapshot may refer to it. This keeps the
  // reference count, which is in another cache line, off the write path.
  std::vector<std::uintptr_t> addresses_;
};

}  // namespace chainkeeper
