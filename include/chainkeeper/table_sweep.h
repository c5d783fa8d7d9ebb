// Visits every row of a table in steps, so that packets pass between them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "chainkeeper/context.h"
#include "chainkeeper/progress.h"
#include "chainkeeper/table.h"

namespace chainkeeper {

// Use it instead of Table::visit_rows_if for a table that grows with the traffic. Each row that
// exists from the start to the end of a sweep is visited once; a later row may be. A sweep is not
// durable, so process_recovery must start it again.
template <PlainData Key, PlainData Value>
class TableSweep {
 public:
  static constexpr std::uint32_t kSlotsPerStep = 1024;

  // It may change any row. `start_time` is the time of the call of start().
  using Visitor = std::function<void(const Key& key, Time start_time, Context& context)>;

  // Declares a table with `name`. `phase` is that of `table`.
  TableSweep(TableSetup& setup, std::string_view name, Table<Key, Value>& table, Visitor visit,
             Phase phase = Phase::kProcess)
      : table_(table),
        visit_(std::move(visit)),
        cursor_(setup, name, {.phase = phase, .expiry = Expiry::kDeferred}) {
    cursor_.set_expiry_handler([this](const auto& row, Context& context) {
      if (run_step(*row, context)) row.set_deadline(row.get_deadline() + Duration{1});
    });
  }
  TableSweep(const TableSweep&) = delete;

  // Replaces a running sweep. The first step runs at once, and the others as deferred timers.
  void start(Context& context) {
    if (const auto row = cursor_.find({})) row.erase();
    Cursor cursor{.start_time = context.get_time()};
    if (!run_step(cursor, context)) return;
    // A sweep waits for no packet, so all its steps are due even while a gateway is silent.
    const Time until = context.get_progress().complete_until;
    const Time base_time = until < cursor.start_time
                               ? std::max(until - Duration{kMaxStepCount}, Time{})
                               : cursor.start_time;
    *cursor_.insert({}, base_time + Duration{1}) = cursor;
  }

  bool is_running() const { return cursor_.get_row_count() != 0; }

 private:
  static constexpr std::int64_t kMaxStepCount = UINT32_MAX / kSlotsPerStep + 1;

  struct Cursor {
    Time start_time;
    std::uint64_t slot = 0;
  };

  // Returns whether rows remain.
  bool run_step(Cursor& cursor, Context& context) {
    std::vector<Key> keys;
    cursor.slot =
        table_.scan_slots(cursor.slot, kSlotsPerStep,
                          [&](const Key& key, const Value&, Time) { keys.push_back(key); });
    table_.charge_work(keys.size() * kWorkPerVisitedRow);
    for (const Key& key : keys) {
      if (table_.peek(key) != nullptr) visit_(key, cursor.start_time, context);
    }
    return cursor.slot != UINT32_MAX;
  }

  Table<Key, Value>& table_;
  Visitor visit_;
  Table<bool, Cursor> cursor_;  // One row while a sweep runs.
};

}  // namespace chainkeeper
