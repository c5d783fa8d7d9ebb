// Sparse arrays of bytes, in pages that exist only where bytes were written.
//
// A page has no key. One keyed row, an extent, has the slots of several consecutive pages, so a
// segment costs one or two lookups.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "chainkeeper/slot_table.h"
#include "interval_set.h"

namespace chainkeeper::ids {

// `array_id` names an array, and each `range` is in its bytes.
class PageStore {
 public:
  static constexpr Position kPageBytes = 232;
  // What a quota is charged for a page, with its share of an extent.
  static constexpr std::int64_t kChargedPageBytes = 256;

  explicit PageStore(TableSetup& setup) : extents_(setup, "extents"), pages_(setup, "pages") {}

  // Returns the number of pages that `ranges` touch.
  static std::int64_t count_pages(const RangeSet& ranges);

  void prefetch_extent(std::uint64_t array_id, Position position) const {
    extents_.prefetch({array_id, position / kExtentBytes});
  }

  void write_bytes(std::uint64_t array_id, Position begin, std::string_view bytes);

  // Requires that all of `range` was written.
  void read_bytes(std::uint64_t array_id, Range range, char* destination) const;

  // Erases each page that `range` touches, and returns how many existed.
  std::int64_t erase_pages(std::uint64_t array_id, Range range);

  // The same for the consecutive pages from `begin` on.
  std::int64_t erase_run(std::uint64_t array_id, Position begin);

 private:
  static constexpr std::size_t kExtentPageCount = 16;
  static constexpr Position kExtentBytes = kExtentPageCount * kPageBytes;

  struct ExtentKey {
    std::uint64_t array_id = 0;
    Position index = 0;
  };

  // Each element is the slot of a page plus 1, or 0. An extent without pages is erased.
  using Extent = std::array<std::uint32_t, kExtentPageCount>;
  using Page = std::array<char, kPageBytes>;

  // Returns the elements of the pages that `range`, which is not empty, touches.
  static std::span<std::uint32_t> get_slots(Extent& extent, Range range);

  Table<ExtentKey, Extent> extents_;
  SlotTable<Page> pages_;
};

}  // namespace chainkeeper::ids
