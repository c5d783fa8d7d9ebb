#include "restore_quarantine.h"

#include <algorithm>
#include <string_view>

namespace chainkeeper::nat {
namespace {

constexpr std::string_view kQuarantineTableName = "restore_quarantine";

}  // namespace

RestoreQuarantine::RestoreQuarantine(TableSetup& setup, const NatConfig& config)
    : config_(config), periods_(setup, kQuarantineTableName, {.is_durable = true}) {}

void RestoreQuarantine::schedule_quarantine(const SavedFunctionState& state) {
  for (SavedTables* partition : state.partitions) {
    PeriodTable periods(*partition, kQuarantineTableName);
    const auto period = periods.find_or_insert({});
    // The leases of a set from within a quarantine may be suspended already.
    *period = {state.earliest_save_time, kNever, period->suspends_saved_leases & period->is_active};
    period.set_deadline(kNever);
  }
}

bool RestoreQuarantine::has_quarantine(const SavedFunctionState& state) {
  return std::ranges::any_of(state.partitions, [](SavedTables* partition) {
    const Period* period = PeriodTable(*partition, kQuarantineTableName).peek({});
    return period != nullptr && period->is_active != 0;
  });
}

void RestoreQuarantine::process_recovery(Context& context) {
  const auto period = periods_.find({});
  if (!period || period->start_time != kNever) return;
  // Capture time does not tell when the other cluster ran.
  if (!context.has_live_clock()) return period.erase();
  period->start_time = context.get_time();
  if (period->start_time >= period->save_time + config_.block_reuse_delay)
    period->suspends_saved_leases = 1;
  set_end_time(period, context.get_time());
}

void RestoreQuarantine::process_reload(Context& context) {
  const auto period = periods_.find({});
  if (period && period->start_time != kNever) set_end_time(period, context.get_time());
}

void RestoreQuarantine::set_end_time(const PeriodTable::Row& period, Time now) const {
  const Time end_time = period->start_time + config_.restore_quarantine;
  if (end_time > now) {
    period->is_active = 1;
    return period.set_deadline(end_time);
  }
  const Time rest_end_time = period->start_time + config_.block_reuse_delay;
  if (period->is_active != 0 || rest_end_time <= now) return period.erase();
  period.set_deadline(rest_end_time);
}

}  // namespace chainkeeper::nat
