#pragma once

#include <map>

#include "store/partition/batch_renumbering.h"
#include "store/partition/partition_state.h"
#include "store/replica/group_clock.h"

namespace chainkeeper {

// A new leader's GroupClock has only a lower bound of the steady time, and its trips to the edges
// differ. So the steady times of an edge's packets could step back, which costs a rate limiter
// tokens. The functions' steady clock therefore runs ahead of the GroupClock's, by the least *lead*
// with which every edge continues its SteadyMapping. A batch commits only once the GroupClock has
// reached its steady time, so each packet's lies between that clock's at its arrival and at its
// departure. The lead decays at the drift that a clock may have.
//
// All monotonic times are StoreContext::host_now.
class SteadyClockLead {
 public:
  // The longest time from a stamp for which a commit is delayed.
  static constexpr Duration kMaxLead = 50ms;

  SteadyClockLead(const PartitionState& state, const GroupClock& clock, MonotonicTime now);

  // Call it before a frame of `edge` is stamped with ArrivalMapping::clock_offset `clock_offset`.
  void continue_mapping(EdgeId edge, Duration clock_offset, MonotonicTime now) {
    if (!mappings_.empty()) [[unlikely]]
      raise_lead(edge, clock_offset, now);
  }
  // `batch` has received records of an edge.
  void delay_commit(BatchIndex batch, MonotonicTime now) {
    if (lead_ > 0s) [[unlikely]]
      commit_times_[batch] = std::max(commit_times_[batch], now + lead_);
  }
  void renumber_batches(const BatchRenumbering& renumbering) {
    renumbering.renumber_keys(commit_times_);
  }
  void poll(MonotonicTime now);

  // Returns the stamp time minus the functions' steady time.
  Duration get_step_sum() const { return clock_.get_step_sum() - lead_; }
  // Returns how long the commit of `batch` must still wait, or zero.
  Duration get_commit_delay(BatchIndex batch, MonotonicTime now) const;

 private:
  void raise_lead(EdgeId edge, Duration clock_offset, MonotonicTime now);
  Time get_lower_bound(MonotonicTime now) const {
    return clock_.get_time(now) - clock_.get_step_sum();
  }

  const PartitionState& state_;
  const GroupClock& clock_;
  std::map<EdgeId, SteadyMapping> mappings_;  // Of earlier leaders, while they can need a lead.
  std::map<BatchIndex, MonotonicTime> commit_times_;
  Duration lead_{};
  MonotonicTime decay_time_;
};

}  // namespace chainkeeper
