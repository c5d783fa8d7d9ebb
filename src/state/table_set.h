#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "chainkeeper/table.h"
#include "state/raw_table.h"

namespace chainkeeper {

// Both counts are above 0. The timer that exhausts one of them is the last.
struct ExpiryBudget {
  std::size_t timer_count = SIZE_MAX;
  std::size_t work_count = SIZE_MAX;  // As in PhaseSummary::charged_work_count.
};

inline constexpr std::size_t kPhaseCount = 2;
inline constexpr std::array<Phase, kPhaseCount> kPhases{Phase::kProcess, Phase::kComplete};

constexpr std::size_t to_index(Phase phase) { return static_cast<std::size_t>(phase); }

// The callbacks that one function object attached to the tables, by table index.
using TableDeclarations = std::deque<TableSetup::Declaration>;

// Returns a bit for the index of each table that `declarations` has with Expiry::kDeferred.
std::uint64_t get_deferred_table_mask(const TableDeclarations& declarations);

using RowVisitor = std::function<void(std::string_view table, const Json& key, const Json& value)>;

// The tables of one function in one partition or shard. They outlive a function object, so a
// reload keeps them.
class TableSet {
 public:
  struct Entry {
    std::string name;
    Phase phase = Phase::kProcess;
    std::unique_ptr<RawTable> table;

    TableShape get_shape() const;
  };

  using ExpiryHandler = absl::FunctionRef<void(std::size_t, detail::RawRow)>;
  using StoppingHandler = absl::FunctionRef<bool(std::size_t, detail::RawRow)>;

  explicit TableSet(bool tracks_changes) : tracks_changes_(tracks_changes) {}
  TableSet(const TableSet&) = delete;
  TableSet& operator=(const TableSet&) = delete;

  // Creates the tables at the indexes that have none yet.
  void reserve_tables(std::span<const TableShape> shapes);

  // Binds the first table of this shape that `declarations` lacks, or else appends a new one.
  TableSetup::Declaration& declare_table(TableDeclarations& declarations, std::string_view name,
                                         std::size_t key_byte_count, std::size_t value_byte_count,
                                         Phase phase);

  // Lets Expiry::kDeferred take effect. has_due_rows and expire_rows then ignore such tables.
  void enable_deferred_expiry();

  bool has_due_rows(Phase phase, Time now) const {
    return summaries_[to_index(phase)].exact.earliest <= now;
  }

  // Expires the rows of `phase` that are due at `now`, in (deadline, table, key) order, and calls
  // `handler(table_index, row)` for each. `declarations` has the expiry prefetchers, if any.
  void expire_rows(Phase phase, Time now, ExpiryHandler handler,
                   const TableDeclarations* declarations = nullptr) {
    const auto handle_row = [&](std::size_t table_index, detail::RawRow row) {
      handler(table_index, row);
      return true;
    };
    expire_rows_while(phase, now, handle_row, declarations);
  }

  // The same until `handler` returns false.
  void expire_rows_while(Phase phase, Time now, StoppingHandler handler,
                         const TableDeclarations* declarations = nullptr) {
    expire_bounded_rows(summaries_[to_index(phase)].exact, now, handler, declarations);
  }

  // The same for the deferred tables, until `budget` is spent.
  void expire_deferred_rows(Phase phase, Time now, ExpiryBudget budget, ExpiryHandler handler,
                            const TableDeclarations* declarations = nullptr) {
    PhaseSummary& summary = summaries_[to_index(phase)];
    if (summary.deferred.earliest > now) return;
    const std::uint64_t start_work_count = summary.charged_work_count;
    const auto handle_row = [&](std::size_t table_index, detail::RawRow row) {
      handler(table_index, row);
      return --budget.timer_count > 0 &&
             summary.charged_work_count - start_work_count < budget.work_count;
    };
    expire_bounded_rows(summary.deferred, now, handle_row, declarations);
  }

  // Returns the first deadline of the deferred tables if it is at or before `now`, or else kNever.
  Time find_deferred_deadline(Phase phase, Time now);

  // Loads the rows of the keys passed to Table::prefetch.
  void prefetch_found_rows();
  // Loads the rows that the next insertions will take.
  void prefetch_free_rows();

  // Returns the work of all accesses so far, charged or not.
  std::uint64_t count_work() const;

  // Returns an upper bound of the size of the row changes in the next delta.
  std::size_t count_opened_bytes(Phase phase) const {
    return summaries_[to_index(phase)].opened_byte_count;
  }
  void write_delta(Phase phase, ByteWriter& writer);

  // `time` is the end time of the delta's batch. Throws DecodeError.
  void apply_delta(ByteView delta, Time time);

  // Throws DecodeError.
  void append_page(std::size_t table_index, SharedBytes page);

  // Returns a hash of all rows and their slots. Equal histories give equal digests.
  std::uint64_t compute_digest() const;

  // An empty `table_name` selects every table.
  void describe_rows(const TableDeclarations& declarations, Time now, const RowVisitor& visit,
                     std::string_view table_name = {}) const;

  const std::vector<Entry>& get_entries() const { return entries_; }

 private:
  void append_table(const TableShape& shape);
  void expire_bounded_rows(DeadlineBounds& bounds, Time now, StoppingHandler handler,
                           const TableDeclarations* declarations);
  std::size_t update_bounds(DeadlineBounds& bounds, Time now,
                            const TableDeclarations* declarations);
  Time find_next_deadline(std::size_t table_index, Time now, const TableDeclarations* declarations);
  void prefetch_delta(ByteView delta);
  // Returns that mask for both phases, and clears it.
  std::uint64_t take_table_mask(std::uint64_t PhaseSummary::*mask);
  template <typename Visitor>
  void visit_tables(std::uint64_t table_mask, Visitor visit);
  // Both throw DecodeError.
  RawTable& get_table(std::size_t table_index);
  RawTable& get_table(const DeltaSection& section);

  bool tracks_changes_;
  std::vector<Entry> entries_;
  std::array<PhaseSummary, kPhaseCount> summaries_;
};

}  // namespace chainkeeper
