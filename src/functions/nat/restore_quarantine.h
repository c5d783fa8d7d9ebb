// Lets the port blocks rest after the restore of an outdated set.
#pragma once

#include <cstdint>

#include "chainkeeper/context.h"
#include "chainkeeper/migration.h"
#include "nat_config.h"

namespace chainkeeper::nat {

// The cluster that ran past the set may have leased any block until the restore. So no lease starts
// for `restore_quarantine` (RFC 6888 REQ-8). The leases of the set continue meanwhile only if the
// set is too recent for their blocks to have had another holder.
class RestoreQuarantine {
 public:
  RestoreQuarantine(TableSetup& setup, const NatConfig& config);

  // Makes each partition of `state` start a quarantine at its next process_recovery.
  static void schedule_quarantine(const SavedFunctionState& state);
  static bool has_quarantine(const SavedFunctionState& state);

  void process_recovery(Context& context);
  // Applies a changed `restore_quarantine`. A restore applies its chain file by a reload.
  void process_reload(Context& context);

  bool refuses_new_leases() const {
    return periods_.get_row_count() != 0 && periods_.peek({})->is_active != 0;
  }
  bool suspends_saved_leases() const {
    return refuses_new_leases() && periods_.peek({})->suspends_saved_leases != 0;
  }

 private:
  struct Period {
    Time save_time;
    Time start_time = kNever;  // Until process_recovery.
    std::uint32_t suspends_saved_leases = 0;
    std::uint32_t is_active = 0;  // Otherwise the row only waits for a reload that sets the key.
  };
  using PeriodTable = Table<std::uint8_t, Period>;

  void set_end_time(const PeriodTable::Row& period, Time now) const;

  const NatConfig& config_;
  PeriodTable periods_;  // At most one row, with key 0.
};

}  // namespace chainkeeper::nat
