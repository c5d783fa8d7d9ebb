// The state that a reload has left elsewhere, or that is older than the detector.
#pragma once

#include <algorithm>
#include <cstdint>

#include "chainkeeper/context.h"
#include "chainkeeper/recovery.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// Runs in the process phase.
class ReloadTracker {
 public:
  // One row: the time of the first packet since the detector may have missed or forgotten flows, or
  // zero if it never has.
  using StartTable = Table<bool, Time>;
  static constexpr const char* kStartTableName = "start_time";
  // One row, until every block from before the last change of the prefixes has ended. It is
  // durable, because the manual ones among them are.
  using PrefixChangeTable = Table<bool, bool>;
  static constexpr const char* kPrefixChangeTableName = "prefix_change";

  ReloadTracker(TableSetup& setup, const Settings& settings, std::uint32_t partition);

  void record_partition_start();
  void record_reload(Context& context);
  void record_recovery(RecoveryScope scope, Context& context);
  void record_packet(Time now) {
    if (start_time_.get_row_count() == 0) [[unlikely]]
      *start_time_.insert({}) = now;
  }

  // Returns whether `flow`, which was first seen at `attempt_time`, may be older than the detector.
  bool may_be_older_flow(const FlowKey& flow, Time attempt_time) const;

  // Returns by what factor the last change of `window` has lengthened it since `time`, or 1.
  double get_window_growth(Time time) const {
    const WindowChange* change = window_change_.peek({});
    if (change == nullptr || change->time <= time) return 1;
    return std::max(1.0, 1.0 * change->window.count() / change->previous_window.count());
  }

  // Calls TakeBlock once, if `subscriber` may have been blocked as a remote source.
  void fetch_block(HostId subscriber, Context& context);

 private:
  struct PlanSummary {
    std::uint64_t prefix_hash = 0;
    Duration max_block_duration{};  // Of all configurations.
  };

  struct WindowChange {
    Milliseconds window{};
    Milliseconds previous_window{};
    Time time;  // Zero if there was none.
  };

  // Returns whether the subscriber prefixes differ from the recorded ones.
  bool record_plan();
  WindowChange& open_window_change();
  void record_window(Context& context);
  void end_former_blocks(Context& context) const;

  const Settings& settings_;
  std::uint32_t partition_;
  Table<bool, WindowChange> window_change_;  // One row.
  StartTable start_time_;
  Table<bool, PlanSummary> plan_;  // One row.
  PrefixChangeTable prefix_change_;
  // A row counts only if it has the deadline of that row, which each change increases.
  Table<HostId, bool> fetched_subscribers_;
};

}  // namespace chainkeeper::scan_detector
