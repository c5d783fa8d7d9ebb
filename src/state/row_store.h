#pragma once

#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/shared_bytes.h"
#include "chainkeeper/detail/raw_table.h"
#include "state/prefetch_queue.h"

namespace chainkeeper {

// An array of fixed-size rows, indexed by slot, in copy-on-write pages. A free row is all zeros.
class RowStore : public detail::PageDirectory {
 public:
  static constexpr std::uint32_t kMaxSlotCount = 1U << detail::SlotIndex::kSlotBitCount;

  explicit RowStore(std::size_t row_byte_count = 0) : row_byte_count_(row_byte_count) {}

  std::size_t get_row_byte_count() const { return row_byte_count_; }
  std::uint32_t get_slot_count() const { return addresses_.size() * kPageRowCount; }

  // Requires `slot` < get_slot_count().
  const std::uint8_t* get_row(std::uint32_t slot) const {
    return locate_row(slot, row_byte_count_);
  }

  // These do nothing if there is no row in `slot`. No page may be added while `queue` exists.
  [[gnu::always_inline]] void prefetch_words(std::uint32_t slot, std::size_t first_index,
                                             std::size_t last_index, PrefetchQueue& queue) const {
    if (slot >= get_slot_count()) return;
    // kSharedFlag moves the address only within the word.
    queue.add_range(addresses_[slot / kPageRowCount],
                    slot % kPageRowCount * row_byte_count_ + first_index * detail::kWordBytes,
                    (last_index - first_index) * detail::kWordBytes);
  }

  [[gnu::always_inline]] void prefetch_row(std::uint32_t slot, PrefetchQueue& queue) const {
    prefetch_words(slot, 0, row_byte_count_ / detail::kWordBytes - 1, queue);
  }

  // Grows the array if necessary. The result is valid until share_pages().
  std::uint8_t* get_mutable_row(std::uint32_t slot) {
    return get_mutable_row(slot, row_byte_count_);
  }

  // The same for a caller that has get_row_byte_count() as a constant.
  std::uint8_t* get_mutable_row(std::uint32_t slot, std::size_t row_byte_count) {
    const std::uint32_t page = slot / kPageRowCount;
    if (page >= addresses_.size() || (addresses_[page] & kSharedFlag) != 0) [[unlikely]] {
      make_page_writable(page);
    }
    return locate_row(slot, row_byte_count);
  }

  // Returns the pages as they are now. Later writes go to copies while the caller holds them.
  const std::vector<SharedBytes>& share_pages();

  // Returns the size of the copies that were made since the previous call.
  std::size_t take_copied_byte_count() { return std::exchange(copied_byte_count_, 0); }

  // Adopts or copies the next page of a snapshot. Throws DecodeError if its size does not fit.
  void append_page(SharedBytes page);

 private:
  void make_page_writable(std::uint32_t page);

  std::size_t row_byte_count_;
  std::vector<SharedBytes> pages_;
  std::size_t copied_byte_count_ = 0;
};

}  // namespace chainkeeper
