#pragma once

#include <array>
#include <optional>

#include "store/partition/leader_context.h"

namespace chainkeeper {

// Logs the times at which packets may leave long after their stamps. Leases have stamp times, so a
// port look-up must then consider the earlier holders too.
class DelayReporter {
 public:
  explicit DelayReporter(LeaderContext& context) : context_(context) {}

  // Returns whether the clock is live and the chain has had leases during this term.
  bool is_needed();

  // Takes the time of the oldest stamp whose packet may not have left, or kNever. Call it before
  // the stamper's poll, so that a report precedes the later stamps. `has_second_pass` tells whether
  // any packet that may not have left is_second_pass.
  void record_oldest_stamp(Time oldest_time, bool has_second_pass);

  // Call it for a frame that is being stamped, whose oldest record has waited for `wait`.
  void record_edge_wait(Duration wait, ByteView records);

 private:
  void propose_delay(DelayEntry delay);
  void expire_short_waits(Time now);
  Duration extend_standing_delay(Time now);

  LeaderContext& context_;
  bool has_leases_ = false;
  Time oldest_time_ = kNever;     // Of the previous call.
  bool had_second_pass_ = false;  // Likewise.
  std::optional<DelayEntry> unreported_;
  Time next_report_time_;
  DelayEntry reported_delay_;
  Time standing_start_;  // Since then, reports have followed each other.
  Time standing_end_;
  std::array<DelayEntry, 2> reported_waits_{};  // By has_second_pass.
  // The longest unreported waits of this kDelayReportInterval and of the previous one.
  std::array<Duration, 2> short_waits_{};
  Time short_wait_period_end_;
};

}  // namespace chainkeeper
