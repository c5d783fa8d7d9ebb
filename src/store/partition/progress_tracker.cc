#include "store/partition/progress_tracker.h"

#include <algorithm>
#include <utility>

namespace chainkeeper {
namespace {

// No router sends to a client, so one that is silent for this long has probably exited.
constexpr Duration kSilentClientTimeout = 2s;
// `status` reports a gateway whose `complete_until` is this old, or that receives nothing for as
// long.
constexpr Duration kLateGatewayTimeout = 2s;
// A longer interval without a computation is an outage of the partition.
constexpr Duration kMinOutageDuration = 3s;
// A longer wait for a commit or a flush leaves the gateways without credit.
constexpr Duration kMinStallDuration = 1s;
// A running gateway finds the leader and sends its waiting packets within this time.
constexpr Duration kResubmissionTimeout = 2s;
// Without a suspension, a failover leaves the logged progress at most this far behind the timeout.
constexpr Duration kMaxProgressLag = 5 * kProgressInterval;

}  // namespace

Progress ProgressTracker::compute_progress(const Progress& previous) {
  const StoreContext& store = context_.store;
  const std::map<EdgeId, ReportedEdge>& edges = store.edges.get_edges();
  const Time previous_time = std::exchange(now_, context_.clock.get_time(store.host_now));
  const Duration max_wait = get_max_packet_wait(store.options.node.timeouts);
  // The previous leader may have been replaced while it had suspended the timeout.
  const bool inherits_suspension = timeout_time_ == Time{} &&
                                   resubmission_deadline_ == MonotonicTime{} &&
                                   now_ - previous.complete_until > max_wait + kMaxProgressLag;
  const bool follows_outage = now_ - previous_time > kMinOutageDuration;
  if (previous_time != Time{} && (follows_outage || inherits_suspension))
    resubmission_deadline_ = store.now + kResubmissionTimeout;
  std::erase_if(converted_losses_, [&](const auto& entry) { return !edges.contains(entry.first); });
  for (const auto& [id, edge] : edges) {
    record_losses(id, edge);
    register_gateway(id, edge, previous.complete_until);
  }
  for (auto entry = gateways_.begin(); entry != gateways_.end();) {
    const bool is_kept = update_registration(entry->first, entry->second);
    if (!is_kept) context_.propose(GatewayEntry{entry->first, std::nullopt, loss_time_});
    entry = is_kept ? std::next(entry) : gateways_.erase(entry);
  }

  Time own_until = now_;
  Time hairpin_until = now_;
  const auto add_edge = [&](const ReportedEdge& edge) {
    const PartitionProgress progress = get_progress(edge);
    const Time until = to_group_time(edge, progress.own.complete_until);
    own_until = std::min(own_until, until);
    hairpin_until = std::min(hairpin_until, to_group_time(edge, progress.hairpin.complete_until));
    return until;
  };
  are_all_gateways_late_ = !gateways_.empty();
  for (const auto& [id, gateway] : gateways_) {
    const auto edge = edges.find(id);
    if (edge == edges.end()) own_until = std::min(own_until, previous.complete_until);
    are_all_gateways_late_ &=
        edge == edges.end() ? gateway.silence_start != Time{}
                            : now_ - add_edge(edge->second) >= kLateGatewayTimeout ||
                                  store.now - edge->second.confirmation_time >= kLateGatewayTimeout;
  }
  for (const auto& [id, edge] : edges) {
    if (edge.status.role == EdgeRole::kClient && !edge.status.has_stopped &&
        store.now - edge.contact_time < kSilentClientTimeout) {
      add_edge(edge);
    }
  }

  extend_suspension(std::min(own_until, hairpin_until));
  const Time overdue_time = now_ - max_wait;
  if (store.now >= resubmission_deadline_) timeout_time_ = overdue_time;
  // The previous leader may instead have counted a loss that it could not log. So an inherited
  // suspension expires no packet, but the overdue ones count as a loss.
  const Time loss_time = inherits_suspension && !follows_outage ? overdue_time : timeout_time_;
  if (previous.complete_until < loss_time) {
    if (own_until < loss_time) loss_time_ = std::max(loss_time_, loss_time);
    if (hairpin_until < loss_time) hairpin_loss_time_ = std::max(hairpin_loss_time_, loss_time);
  }
  const Time until = now_ < withdrawal_deadline_ ? Time{} : std::min(own_until, hairpin_until);
  return {std::max({previous.complete_until, timeout_time_, until}),
          std::max(previous.last_loss_time, loss_time_),
          std::max(previous.last_hairpin_loss_time, hairpin_loss_time_)};
}

// `pending_time` is the arrival time of the oldest packet that a gateway still has.
void ProgressTracker::extend_suspension(Time pending_time) {
  const MonotonicTime now = context_.store.now;
  const Duration max_wait = get_max_packet_wait(context_.store.options.node.timeouts);
  // The age of the oldest batch also covers the terms of earlier leaders.
  const PartitionState& state = context_.state;
  const BatchIndex checkpoint = state.get_checkpoint().batch;
  const Time stamp_time = checkpoint < state.get_stamped().batch
                              ? state.get_pending_batch(checkpoint + 1).stamp.end_time
                              : now_;
  const Duration stall_duration = std::max(now_ - stamp_time, context_.gate.get_wait(now));
  // The gateways send their backlog faster than it ages.
  const bool is_draining = now < resubmission_deadline_ && now_ - pending_time > max_wait &&
                           pending_time - drained_time_ > kResubmissionTimeout;
  if (stall_duration < kMinStallDuration && !is_draining) return;
  drained_time_ = pending_time;
  resubmission_deadline_ = now + kResubmissionTimeout;
  timeout_time_ = std::max(timeout_time_, now_ - kMaxOutageWait);
}

PartitionProgress ProgressTracker::get_progress(const ReportedEdge& edge) const {
  return edge.status.progress.get_progress(context_.partition,
                                           context_.state.get_stamped().config_version);
}

Time ProgressTracker::to_group_time(const ReportedEdge& edge, MonotonicTime time) const {
  return now_ - std::max(context_.store.host_now - edge.clock.to_host_time(time), Duration::zero());
}

void ProgressTracker::record_losses(EdgeId id, const ReportedEdge& edge) {
  const PartitionProgress reported = get_progress(edge);
  PartitionProgress& converted = converted_losses_[id];
  if (reported.own.loss_time > converted.own.loss_time) {
    const Time time = to_group_time(edge, reported.own.loss_time);
    // A gateway reports its start as a loss. Before the first packet, that interrupts no traffic.
    if (reported.own.loss_time != edge.status.start_time ||
        time > context_.state.get_progress().first_packet_time + kEdgeStatusInterval) {
      loss_time_ = std::max(loss_time_, time);
    }
  }
  if (reported.hairpin.loss_time > converted.hairpin.loss_time) {
    hairpin_loss_time_ =
        std::max(hairpin_loss_time_, to_group_time(edge, reported.hairpin.loss_time));
  }
  converted.merge_progress(reported);
}

// `complete_until` did not wait for the packets that this gateway already has.
void ProgressTracker::register_gateway(EdgeId id, const ReportedEdge& edge, Time complete_until) {
  const EdgeStatus& status = edge.status;
  if (status.role == EdgeRole::kClient || status.has_stopped || gateways_.contains(id) ||
      edge.is_silent(context_.store.now)) {
    return;
  }
  const PartitionProgress progress = get_progress(edge);
  if (to_group_time(edge, std::min(progress.own.complete_until, progress.hairpin.complete_until)) <
      complete_until) {
    loss_time_ = std::max(loss_time_, complete_until);
  }
  gateways_[id] = {status.identity, edge.address, status.role,
                   to_group_time(edge, status.start_time)};
  context_.propose(GatewayEntry{id, gateways_[id], loss_time_});
}

// Returns false if `gateway` must be unregistered.
bool ProgressTracker::update_registration(EdgeId id, GatewayRegistration& gateway) {
  StoreContext& store = context_.store;
  const auto found = store.edges.get_edges().find(id);
  const ReportedEdge* edge = found == store.edges.get_edges().end() ? nullptr : &found->second;
  if (edge != nullptr && edge->status.has_stopped) return false;
  const bool is_heard = edge != nullptr && !edge->is_silent(store.now);
  if (!is_heard) store.edges.request_status(id, gateway.address, store.now);
  const bool was_silent = gateway.silence_start != Time{};
  const bool is_silent =
      edge != nullptr ? !is_heard : was_silent || store.now - start_time_ >= kEdgeSilenceTimeout;
  if (is_silent != was_silent) {
    if (edge != nullptr) gateway.contact_time = to_group_time(*edge, edge->status.send_time);
    gateway.silence_start = is_silent ? now_ - kEdgeSilenceTimeout : Time{};
    context_.propose(GatewayEntry{id, gateway, loss_time_});
  }
  if (!is_silent) return true;
  const bool has_lost_routes =
      gateway.role == EdgeRole::kAnnouncingGateway &&
      now_ - gateway.silence_start >= store.options.node.timeouts.edge_timeout;
  if (!has_lost_routes && !store.edges.has_forget_request(id) && !has_successor(id, gateway))
    return true;
  if (has_lost_routes)
    withdrawal_deadline_ = now_ + get_max_packet_wait(store.options.node.timeouts);
  loss_time_ = std::max(loss_time_, now_);
  return false;
}

bool ProgressTracker::has_successor(EdgeId id, const GatewayRegistration& gateway) const {
  return std::ranges::any_of(context_.store.edges.get_edges(), [&](const auto& entry) {
    const ReportedEdge& edge = entry.second;
    const GatewayIdentity& identity = edge.status.identity;
    const bool has_same_traffic = identity.interface_hash == gateway.identity.interface_hash &&
                                  edge.address.ip == gateway.address.ip &&
                                  !edge.is_silent(context_.store.now);
    const Duration start_delay = to_group_time(edge, edge.status.start_time) - gateway.contact_time;
    // Until its next status was due, the silent one may have run beside this one.
    if (identity.name == gateway.identity.name)
      return entry.first != id && (has_same_traffic || start_delay > kMaxEdgeStatusInterval);
    // Gateways of two names can share interfaces, and a hung one then keeps its flows.
    return identity.interface_hash != 0 && has_same_traffic && start_delay > 0s;
  });
}

void ProgressTracker::fill_report(PartitionReport& report, MonotonicTime delivery_time) const {
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.silence_start != Time{} && now_ - gateway.silence_start >= kLateGatewayTimeout)
      report.silent_gateways.push_back({id, gateway.identity.name});
  }
  report.lacks_gateway =
      are_all_gateways_late_ && context_.store.now - delivery_time >= kLateGatewayTimeout;
}

}  // namespace chainkeeper
