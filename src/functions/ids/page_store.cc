#include "page_store.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <utility>

namespace chainkeeper::ids {
namespace {

// Divides `range`, which has no negative position, at the multiples of kBlockBytes. Calls
// `visit(block_index, range_in_block, offset_in_range)` for each part.
template <Position kBlockBytes, typename Visit>
void visit_aligned_parts(Range range, Visit visit) {
  auto index = static_cast<Position>(static_cast<std::uint64_t>(range.begin) / kBlockBytes);
  Position begin = range.begin - index * kBlockBytes;
  for (Position offset = 0; offset < range.get_size(); ++index, begin = 0) {
    const Position size = std::min(kBlockBytes - begin, range.get_size() - offset);
    visit(index, Range{begin, begin + size}, offset);
    offset += size;
  }
}

}  // namespace

std::int64_t PageStore::count_pages(const RangeSet& ranges) {
  Position page_count = 0;
  Position next_index = 0;
  for (const Range& range : ranges.intervals) {
    const Position end_index = (range.end + kPageBytes - 1) / kPageBytes;
    page_count += end_index - std::max(next_index, range.begin / kPageBytes);
    next_index = end_index;
  }
  return page_count;
}

inline std::span<std::uint32_t> PageStore::get_slots(Extent& extent, Range range) {
  return {&extent[static_cast<std::size_t>(range.begin) / kPageBytes],
          &extent[static_cast<std::size_t>(range.end - 1) / kPageBytes] + 1};
}

void PageStore::write_bytes(std::uint64_t array_id, Position begin, std::string_view bytes) {
  const auto write_extent = [&](Position extent_index, Range range, Position range_offset) {
    Extent& extent = *extents_.find_or_insert({array_id, extent_index});
    const char* source = &bytes[range_offset];
    auto offset = static_cast<std::size_t>(range.begin) % kPageBytes;
    auto byte_count = static_cast<std::size_t>(range.get_size());
    const auto write_page = [&](Page& page) {
      const std::size_t size = std::min(byte_count, kPageBytes - offset);
      std::memcpy(&page[std::exchange(offset, 0)], source, size);
      source += size;
      byte_count -= size;
    };
    for (auto slots = get_slots(extent, range); !slots.empty();) {
      // Nearly all writes append, so only the first page exists.
      const std::size_t new_count = std::ranges::find_if(slots, std::identity()) - slots.begin();
      if (new_count == 0) {
        write_page(pages_.open_row(slots.front() - 1));
      } else {
        pages_.insert_rows(slots.first(new_count), write_page);
        for (std::uint32_t& slot : slots.first(new_count)) ++slot;
      }
      slots = slots.subspan(std::max<std::size_t>(new_count, 1));
    }
  };
  visit_aligned_parts<kExtentBytes>({begin, begin + std::ssize(bytes)}, write_extent);
}

void PageStore::read_bytes(std::uint64_t array_id, Range range, char* destination) const {
  const auto read_extent = [&](Position extent_index, Range extent_range, Position range_offset) {
    const Extent& extent = *extents_.peek({array_id, extent_index});
    visit_aligned_parts<kPageBytes>(extent_range, [&](Position index, Range, Position) {
      pages_.prefetch_row(extent[index] - 1);
    });
    visit_aligned_parts<kPageBytes>(extent_range, [&](Position index, Range part, Position offset) {
      std::memcpy(destination + range_offset + offset,
                  pages_.peek_row(extent[index] - 1).data() + part.begin, part.get_size());
    });
  };
  visit_aligned_parts<kExtentBytes>(range, read_extent);
}

std::int64_t PageStore::erase_pages(std::uint64_t array_id, Range range) {
  std::int64_t page_count = 0;
  const auto erase_in_extent = [&](Position extent_index, Range extent_range, Position) {
    const auto extent = extents_.find({array_id, extent_index});
    if (!extent) return;
    Extent erased_slots;
    std::size_t count = 0;
    for (std::uint32_t& slot : get_slots(*extent, extent_range)) {
      erased_slots[count] = slot - 1;
      count += std::exchange(slot, 0) != 0 ? 1 : 0;
    }
    const auto slots = std::span(erased_slots).first(count);
    for (const std::uint32_t slot : slots) pages_.prefetch_row(slot);
    pages_.erase_rows(slots);
    page_count += std::ssize(slots);
    if (*extent == Extent{}) extent.erase();
  };
  visit_aligned_parts<kExtentBytes>(range, erase_in_extent);
  return page_count;
}

std::int64_t PageStore::erase_run(std::uint64_t array_id, Position begin) {
  for (std::int64_t page_count = 0;; begin += kExtentBytes) {
    const std::int64_t erased_count = erase_pages(array_id, {begin, begin + kExtentBytes});
    page_count += erased_count;
    if (erased_count < static_cast<std::int64_t>(kExtentPageCount)) return page_count;
  }
}

}  // namespace chainkeeper::ids
