#include "verify/table_comparison.h"

#include <algorithm>

#include <fmt/format.h>

#include "verify/history.h"

namespace chainkeeper {
namespace {

// Reads the rows of one table from the pages of a snapshot, without building an index.
class StoredRows {
 public:
  StoredRows(const Snapshot& snapshot, std::size_t function_id, std::size_t table_index,
             std::size_t row_byte_count)
      : rows_(row_byte_count) {
    for (const SnapshotPiece& piece : snapshot) {
      if (piece.kind == PieceKind::kPage && piece.function_id == function_id &&
          piece.table_index == table_index) {
        rows_.append_page(piece.bytes);
      }
    }
  }

  std::uint32_t get_slot_count() const { return rows_.get_slot_count(); }

  // Returns an empty view for a free slot.
  ByteView get_row(std::uint32_t slot) const {
    if (slot >= get_slot_count()) return {};
    const ByteView row{rows_.get_row(slot), rows_.get_row_byte_count()};
    return std::ranges::all_of(row, [](std::uint8_t byte) { return byte == 0; }) ? ByteView{} : row;
  }

 private:
  RowStore rows_;
};

std::string format_row(ByteView row) {
  return row.empty() ? "no row" : fmt::format("{:02x}", fmt::join(row, ""));
}

void compare_table(const TableSet::Entry& expected, const StoredRows& stored) {
  std::uint32_t next_slot = 0;
  const auto compare_next_slot = [&](ByteView expected_row) {
    const ByteView stored_row = stored.get_row(next_slot);
    if (!std::ranges::equal(stored_row, expected_row)) {
      throw Violation(fmt::format("table '{}', slot {}: the store has {}, expected {}",
                                  expected.name, next_slot, format_row(stored_row),
                                  format_row(expected_row)));
    }
    ++next_slot;
  };
  expected.table->visit_rows([&](std::uint32_t slot, ByteView row) {
    while (next_slot < slot) compare_next_slot({});
    compare_next_slot(row);
  });
  while (next_slot < stored.get_slot_count()) compare_next_slot({});
}

}  // namespace

void compare_tables(const TableSet& expected, Phase phase, const Snapshot& stored,
                    std::size_t function_id) {
  const std::vector<TableSet::Entry>& entries = expected.get_entries();
  for (const SnapshotPiece& piece : stored) {
    if (piece.kind == PieceKind::kPage && piece.function_id == function_id &&
        piece.table_index >= entries.size()) {
      throw Violation(fmt::format("the store has table {}, but the function declares {} tables",
                                  piece.table_index, entries.size()));
    }
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const TableSet::Entry& entry = entries[index];
    if (entry.phase != phase) continue;
    compare_table(entry, StoredRows(stored, function_id, index, entry.table->get_row_byte_count()));
  }
}

}  // namespace chainkeeper
