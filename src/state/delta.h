// A delta lists the words that a batch changed, by table and slot. Replicas apply it without
// knowing keys or schemas.
//
// For each changed table: a DeltaSection, then for each row a RowChangeHeader and the new value of
// every word in its mask. A change with an empty mask erases the row.
//
// A change extends a table by at most one page, so a delta cannot make its receiver allocate much
// more than it writes. Slots are allocated lowest first, and the first row of a page is listed even
// if it was inserted and erased again.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <vector>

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

struct RowChangeHeader {
  std::uint32_t slot = 0;
  std::uint32_t word_mask = 0;
};

struct RowChange {
  std::uint32_t slot = 0;
  std::uint32_t word_mask = 0;
  const std::uint8_t* words = nullptr;

  void apply_to(std::uint8_t* row, std::size_t row_byte_count) const {
    if (word_mask == 0) std::memset(row, 0, row_byte_count);
    const std::uint8_t* word = words;
    for (std::uint32_t mask = word_mask; mask != 0; mask &= mask - 1) {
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

// Calls `visit(const RowChange&)` for each change of one section. Throws DecodeError.
template <typename Visitor>
void visit_row_changes(ByteView changes, std::size_t row_byte_count, Visitor visit) {
  for (ByteReader reader(changes); !reader.is_at_end();) {
    const auto header = reader.read<RowChangeHeader>();
    if (header.slot >= RowStore::kMaxSlotCount ||
        std::bit_width(header.word_mask) * detail::kWordBytes > row_byte_count) [[unlikely]] {
      throw DecodeError(
          fmt::format("delta has slot {} with mask {:#x}", header.slot, header.word_mask));
    }
    const ByteView words = reader.read_bytes(std::popcount(header.word_mask) * detail::kWordBytes);
    visit(RowChange{header.slot, header.word_mask, words.data()});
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

// Starts loading the rows that `changes` will write.
void prefetch_row_changes(const RowStore& rows, ByteView changes);

// The tables of one function, as a store replica holds them: rows only.
class ReplicatedTables {
 public:
  // Throws DecodeError if apply_delta would, after the deltas that were validated before it.
  void validate_delta(ByteView delta) const;
  void prefetch_delta(ByteView delta) const;
  void apply_delta(ByteView delta);

  void append_page(std::size_t table_index, SharedBytes page);
  std::vector<RowStore>& get_tables() { return tables_; }
  const std::vector<RowStore>& get_tables() const { return tables_; }
  std::size_t count_bytes() const;

 private:
  RowStore& get_or_create_table(std::size_t table_index, std::size_t row_byte_count);

  std::vector<RowStore> tables_;
  // By table; 0 if unknown. A leader validates deltas before the first one has created the table.
  mutable std::array<std::uint16_t, kMaxTableCount> validated_row_byte_counts_{};
  mutable std::array<std::uint32_t, kMaxTableCount> validated_slot_counts_{};
};

}  // namespace chainkeeper
