#pragma once

#include <mutex>
#include <vector>

#include "gateway/input_watermarks.h"
#include "gateway/refused_flows.h"
#include "protocol/edge_status.h"

namespace chainkeeper {

// Joins the progress of a gateway's threads. A round ends when every thread has reported, so a
// stalled thread holds the result back.
//
// A packet between two threads is in neither one's queues. So a thread empties its HandoffQueue
// before each report, a report includes the packets handed off since the previous one, and the
// result joins two rounds. At the start of the later round each unfinished packet is in a thread,
// whose report in that round has it, or was handed off and is in a report of either round.
class ProgressBoard {
 public:
  ProgressBoard(std::size_t thread_count, MonotonicTime now);

  void add_report(std::size_t thread_index, const EdgeProgress& progress);
  EdgeProgress get_progress() const;

  InputWatermarks& get_input_watermarks() { return input_watermarks_; }
  RefusedFlows& get_refused_flows() { return refused_flows_; }

 private:
  InputWatermarks input_watermarks_;
  RefusedFlows refused_flows_;
  mutable std::mutex mutex_;
  std::vector<bool> has_reported_;  // In the current round, by thread.
  EdgeProgress current_round_;
  EdgeProgress previous_round_;
  EdgeProgress result_;
};

}  // namespace chainkeeper
