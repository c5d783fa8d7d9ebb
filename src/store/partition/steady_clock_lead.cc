#include "store/partition/steady_clock_lead.h"

#include <algorithm>

namespace chainkeeper {
namespace {

// Each change of the lead costs a progress record.
constexpr Duration kMinLeadChange = 100us;
constexpr Duration kLeadDecayInterval = kMinLeadChange * kMaxDriftDivisor;

}  // namespace

SteadyClockLead::SteadyClockLead(const PartitionState& state, const GroupClock& clock,
                                 MonotonicTime now)
    : state_(state), clock_(clock) {
  if (!clock.is_ready()) return;  // Time comes from a capture.
  for (const auto& [id, session] : state.get_sessions()) {
    if (session.has_packets) mappings_[id] = session.steady_mapping;
  }
  // The previous leader may have stamped the pending batches with a lead.
  const Duration delay = state.get_time() - state.get_clock_step_sum() - get_lower_bound(now);
  if (delay > 0s) commit_times_[state.get_checkpoint().batch + 1] = now + std::min(delay, kMaxLead);
}

void SteadyClockLead::raise_lead(EdgeId edge, Duration clock_offset, MonotonicTime now) {
  const auto found = mappings_.find(edge);
  if (found == mappings_.end()) return;
  SteadyMapping& mapping = found->second;
  const Duration drift = (get_lower_bound(now) - mapping.time) / kMaxDriftDivisor;
  const Duration required_lead = mapping.offset - drift - (clock_offset - clock_.get_step_sum());
  // A measured offset can still decrease, so the mapping is kept until it is far behind.
  if (required_lead < -kMaxLead) {
    mappings_.erase(found);
    return;
  }
  const Duration lead = std::min(required_lead, kMaxLead);
  mapping.offset -= required_lead - lead;
  if (lead - lead_ < kMinLeadChange) return;
  lead_ = lead;
  decay_time_ = now + kLeadDecayInterval;
}

void SteadyClockLead::poll(MonotonicTime now) {
  if (lead_ > 0s && now >= decay_time_) {
    lead_ -= std::min(lead_, kMinLeadChange);
    decay_time_ = now + kLeadDecayInterval;
  }
  commit_times_.erase(commit_times_.begin(),
                      commit_times_.upper_bound(state_.get_checkpoint().batch));
}

Duration SteadyClockLead::get_commit_delay(BatchIndex batch, MonotonicTime now) const {
  const auto found = commit_times_.find(batch);
  return found == commit_times_.end() ? 0s : std::max(found->second - now, Duration::zero());
}

}  // namespace chainkeeper
