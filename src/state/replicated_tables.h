#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <vector>

#include <absl/functional/function_ref.h>

#include "state/delta.h"

namespace chainkeeper {

// The tables of one function, as a store replica holds them: rows only.
//
// While a snapshot is open nearly every changed row copies a page. That would double the memory,
// which a node never returns, and stop the node meanwhile. No packet needs these rows, so the
// deltas of large tables are *suspended* until the snapshot ends, or until they have a quarter of
// its size. After that they are deferred only to bound the rate of copying.
class ReplicatedTables {
 public:
  // Throws DecodeError if apply_delta would, after the deltas that were validated before it.
  void validate_delta(ByteView delta) const;
  void prefetch_delta(ByteView delta) const;
  void apply_delta(ByteView delta);

  bool has_deferred_deltas() const { return !deferred_deltas_.empty(); }
  // Does a bounded amount of work, or none during a suspension. Under load, apply_delta does most
  // of it.
  void apply_deferred_deltas();
  void end_suspension() { snapshot_page_ = {}; }

  // Applies all deferred deltas, and calls `visit` with the pages of each table. The caller must
  // release them all together.
  void share_pages(
      absl::FunctionRef<void(std::size_t table_index, const std::vector<SharedBytes>&)> visit);

  void append_page(std::size_t table_index, SharedBytes page);
  // First applies all deferred deltas.
  std::vector<RowStore>& get_tables();
  // Lacks the deferred deltas.
  const std::vector<RowStore>& peek_tables() const { return tables_; }
  std::size_t count_bytes() const;

 private:
  bool is_suspended();
  void spend_budget(std::size_t byte_count);
  void write_rows(ByteView delta);
  RowStore& get_or_create_table(std::size_t table_index, std::size_t row_byte_count);

  std::vector<RowStore> tables_;
  std::deque<SharedBytes> deferred_deltas_;
  // During a suspension, a page that only the last snapshot also refers to.
  SharedBytes snapshot_page_;
  std::int64_t suspension_byte_count_ = 0;  // Of the further deltas that it may defer.
  std::size_t excess_byte_count_ = 0;       // The work beyond the budget so far, in copied bytes.
  // By table; 0 if unknown. A leader validates deltas before the first one has created the table.
  mutable std::array<std::uint16_t, kMaxTableCount> validated_row_byte_counts_{};
  mutable std::array<std::uint32_t, kMaxTableCount> validated_slot_counts_{};
};

}  // namespace chainkeeper
