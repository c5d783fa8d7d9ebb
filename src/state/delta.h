// A delta lists the words that a batch changed, by table and slot. Replicas apply it without
// knowing keys or schemas.
//
// For each changed table: a DeltaSection, then for each row a header with its slot and a word mask,
// and the new value of every word in that mask. A change with an empty mask erases the row.
//
// A change extends a table by at most one page, so a delta cannot make its receiver allocate much
// more than it writes. Slots are allocated lowest first, and the first row of a page is listed even
// if it was inserted and erased again.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/byte_reader.h"
#include "chainkeeper/detail/raw_table.h"
#include "state/row_store.h"

namespace chainkeeper {

inline constexpr std::size_t kMaxTableCount = 64;

struct DeltaSection {
  std::uint16_t table_index = 0;
  std::uint16_t row_byte_count = 0;
  std::uint32_t byte_count = 0;  // Of the row changes that follow.
};

// The header of a row change is a little-endian number of 4 to 8 bytes: the slot, and above it one
// bit for each word of the row.
inline constexpr unsigned kSlotBitCount = detail::SlotIndex::kSlotBitCount;

constexpr std::size_t count_change_header_bytes(std::size_t row_byte_count) {
  return (kSlotBitCount + row_byte_count / detail::kWordBytes + 7) / 8;
}

// Two overlapping halves cover a header of any size, and no byte after it.
inline void store_change_header(std::uint8_t* output, std::size_t byte_count, std::uint32_t slot,
                                std::uint32_t word_mask) {
  const std::uint64_t header = std::uint64_t{word_mask} << kSlotBitCount | slot;
  store_unaligned<std::uint32_t>(output, header);
  store_unaligned<std::uint32_t>(output + byte_count - 4, header >> (8 * (byte_count - 4)));
}

inline std::uint64_t load_change_header(const std::uint8_t* header, std::size_t byte_count) {
  const std::uint64_t high = load_unaligned<std::uint32_t>(header + byte_count - 4);
  return load_unaligned<std::uint32_t>(header) | high << (8 * (byte_count - 4));
}

struct RowChange {
  static constexpr int kMinRunCopyWordCount = 12;

  std::uint32_t slot = 0;
  std::uint32_t word_mask = 0;
  const std::uint8_t* words = nullptr;

  void apply_to(std::uint8_t* row, std::size_t row_byte_count) const {
    if (word_mask == 0) std::memset(row, 0, row_byte_count);
    const std::uint8_t* word = words;
    std::uint32_t mask = word_mask;
    // A row of stream bytes changes in long runs of words.
    while (std::popcount(mask) >= kMinRunCopyWordCount) {
      const int first_index = std::countr_zero(mask);
      const std::size_t byte_count = std::countr_one(mask >> first_index) * detail::kWordBytes;
      std::memcpy(row + first_index * detail::kWordBytes, word, byte_count);
      word += byte_count;
      mask &= mask + (1U << first_index);
    }
    for (; mask != 0; mask &= mask - 1) {
      std::memcpy(row + std::countr_zero(mask) * detail::kWordBytes, word, detail::kWordBytes);
      word += detail::kWordBytes;
    }
  }
};

// Calls `visit(const DeltaSection&, ByteView changes)` for each section. Throws DecodeError.
template <typename Visitor>
void visit_delta_sections(ByteView delta, Visitor visit) {
  for (ByteReader reader(delta); !reader.is_at_end();) {
    const auto section = reader.read<DeltaSection>();
    if (section.table_index >= kMaxTableCount || section.row_byte_count == 0 ||
        section.row_byte_count > detail::kMaxRowBytes ||
        section.row_byte_count % detail::kWordBytes != 0) {
      throw DecodeError(fmt::format("delta has table {} with rows of {} bytes", section.table_index,
                                    section.row_byte_count));
    }
    visit(section, reader.read_bytes(section.byte_count));
  }
}

[[noreturn]] void throw_bad_word_mask(std::uint32_t slot, std::uint64_t word_mask);

[[noreturn]] void throw_truncated_change(std::size_t byte_count);

// Calls `visit(const RowChange&)` for each change of one section. Throws DecodeError.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_row_changes(ByteView changes, std::size_t row_byte_count,
                                                     Visitor visit) {
  const std::size_t header_byte_count = count_change_header_bytes(row_byte_count);
  const std::uint64_t max_word_mask =
      (std::uint64_t{1} << (row_byte_count / detail::kWordBytes)) - 1;
  const std::uint8_t* change = changes.data();
  for (std::size_t rest = changes.size(); rest != 0;) {
    if (rest < header_byte_count) throw_truncated_change(rest);
    const std::uint64_t header = load_change_header(change, header_byte_count);
    const auto slot = static_cast<std::uint32_t>(header % RowStore::kMaxSlotCount);
    const std::uint64_t word_mask = header >> kSlotBitCount;
    if (word_mask > max_word_mask) throw_bad_word_mask(slot, word_mask);
    const std::size_t byte_count =
        header_byte_count + std::popcount(word_mask) * detail::kWordBytes;
    if (rest < byte_count) throw_truncated_change(rest);
    visit(RowChange{slot, static_cast<std::uint32_t>(word_mask), change + header_byte_count});
    change += byte_count;
    rest -= byte_count;
  }
}

// Returns the slot count of a table of `slot_count` slots after a change of `slot`. Throws
// DecodeError if that skips a page. The first page always counts as present.
inline std::uint32_t extend_slot_count(std::uint32_t slot_count, std::uint32_t slot) {
  if (slot < slot_count) [[likely]]
    return slot_count;
  const std::uint32_t limit =
      std::max(slot_count, RowStore::kPageRowCount) + RowStore::kPageRowCount;
  if (slot >= limit) {
    throw DecodeError(fmt::format("delta has slot {}, expected less than {}", slot, limit));
  }
  return (slot / RowStore::kPageRowCount + 1) * RowStore::kPageRowCount;
}

// Prefetches the words that `changes` will write. Throws DecodeError.
void prefetch_row_changes(const RowStore& rows, ByteView changes, PrefetchQueue& queue);

}  // namespace chainkeeper
