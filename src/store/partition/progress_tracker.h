#pragma once

#include <map>

#include "store/partition/leader_context.h"

namespace chainkeeper {

// No packet waits longer for its stamp. It has a margin below the 65.535 s of a WaitCode.
inline constexpr Duration kMaxOutageWait = 60s;

// Returns how long a packet may wait in its gateway while the partition runs.
inline Duration get_max_packet_wait(const Timeouts& timeouts) {
  return std::min(timeouts.edge_timeout, kMaxOutageWait);
}

// Computes a partition's Progress from the statuses of the edges, and keeps its list of gateways.
//
// Only a gateway knows what it has received, so each registered one holds `complete_until` back
// until it reports, for at most the edge timeout. It stays registered until it reports a stop, a
// gateway with its name or its interfaces starts after its last status, one with both runs, an
// operator forgets it or, if it announces its routes, the edge timeout has passed.
//
// While the partition has no leader or is stalled, the gateways cannot send their packets. The edge
// timeout is then suspended until they have had time to.
class ProgressTracker {
 public:
  explicit ProgressTracker(LeaderContext& context) : context_(context) {}

  // Returns a record that may follow `previous`, and proposes the changes of the gateways.
  Progress compute_progress(const Progress& previous);

  // Returns the time before which the last computation stopped waiting for packets.
  Time get_timeout_time() const { return timeout_time_; }

  // As of the last computation. `delivery_time` is when an edge last acknowledged a packet.
  void fill_report(PartitionReport& report, MonotonicTime delivery_time) const;

 private:
  void extend_suspension(Time pending_time);
  PartitionProgress get_progress(const ReportedEdge& edge) const;
  Time to_group_time(const ReportedEdge& edge, MonotonicTime time) const;
  void record_losses(EdgeId id, const ReportedEdge& edge);
  void register_gateway(EdgeId id, const ReportedEdge& edge, Time complete_until);
  bool update_registration(EdgeId id, GatewayRegistration& gateway);
  bool has_successor(EdgeId id, const GatewayRegistration& gateway) const;

  LeaderContext& context_;
  MonotonicTime start_time_ = context_.store.now;
  Time now_ = context_.state.get_time();  // Of the current computation.
  MonotonicTime resubmission_deadline_;
  Time drained_time_;  // The oldest waiting packet's arrival time at the last extension.
  Time timeout_time_;
  // Until then `complete_until` waits for the packets of a gateway that has withdrawn its routes.
  Time withdrawal_deadline_;
  // With the proposed changes.
  std::map<EdgeId, GatewayRegistration> gateways_ = context_.state.get_progress().gateways;
  Time loss_time_ = context_.state.get_progress().gateway_loss_time;
  Time hairpin_loss_time_;
  // Each reported loss is converted once, because the result varies with the clock's offset.
  std::map<EdgeId, PartitionProgress> converted_losses_;
  bool are_all_gateways_late_ = false;
};

}  // namespace chainkeeper
