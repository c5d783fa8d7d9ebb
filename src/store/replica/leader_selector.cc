#include "store/replica/leader_selector.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include <spdlog/spdlog.h>

namespace chainkeeper {
namespace {

constexpr Duration kClientRetention = 60s;
// A client repeats ClientWaiting more often than this.
constexpr Duration kClientWaitLifetime = 1s;
// Each client in the sample can cost every replica heartbeats and probes. All clients of an
// overloaded shard wait, and probes for all of them would keep it overloaded.
constexpr std::size_t kMaxShardClientCount = 8;
// A partition has all its edges in the sample, because an edge has no standby.
constexpr std::size_t kMaxPartitionClientCount = 2048;
// A client stays in the sample for this long after its wait, since its link stays monitored.
constexpr Duration kMinClientRetention = 4s;
// A peer that resumes after a pause answers all replicas within this time, which is no reason to
// hand over.
constexpr Duration kHandoverDelay = 100ms;
// A reader of events that waits for a CPU looks silent to the nodes in turn. No packet waits for
// it, but packets do wait for a handover.
constexpr Duration kSlowReaderTimeout = 1s;
// Added to the usual timeout, since a slow leader may pause between any two steps of a transfer.
constexpr Duration kSlowTransferTimeout = 400ms;
// Within this time, both followers of a slow leader find out whether they lack a link.
constexpr Duration kFailedHandoverInterval = 3s;

}  // namespace

bool LeaderSelector::record_waiting_client(const PeerLink& link) {
  Client* client = find_or_add_client(link, /*is_waiting=*/true);
  if (client == nullptr) return true;
  has_new_wait_ |= store_.now >= client->wait_end;
  client->wait_end = store_.now + kClientWaitLifetime;
  // The budget of the client's notices also bounds these.
  if (raft_.is_leader() && uses_checks(link)) store_.peers.start_check(link);
  if (store_.now < client->news_time + kClientWaitLifetime / 2) return false;
  client->news_time = store_.now;
  return true;
}

// The controller repeats its command for as long as it wants the transfer.
void LeaderSelector::request_transfer(const NodeId& target) {
  if (target != store_.transport.get_id() && raft_.get_membership().is_voter(target) &&
      !find_faster_leader()) {
    set_transfer_request(target);
  }
}

void LeaderSelector::set_transfer_request(const NodeId& target) {
  constexpr Duration kRequestLifetime = 400ms;
  if (!transfer_request_ || transfer_request_->target != target)
    transfer_request_ = {target, store_.peers.get_heartbeat_count() - 1};
  transfer_request_->deadline = store_.now + kRequestLifetime;
}

void LeaderSelector::record_leader_slowdown() {
  const NodeId& leader = raft_.get_leader();
  if (leader.is_empty()) return;
  slowdowns_.record_sample(
      leader,
      raft_.is_leader() ? store_.transport.get_slowdown() : store_.peers.get_slowdown(leader),
      store_.now);
}

void LeaderSelector::poll(PartitionLeader* leader) {
  const std::uint64_t heartbeat_count = store_.peers.get_heartbeat_count();
  const MonotonicTime now = store_.now;
  if (std::exchange(term_, raft_.get_term()) != raft_.get_term()) {
    best_time_ = now;
    transfer_request_.reset();
    has_work_returned_ =
        slow_handover_time_ && now - *slow_handover_time_ < kFailedHandoverInterval;
  } else if (heartbeat_count_ == heartbeat_count) {
    return;
  }
  heartbeat_count_ = heartbeat_count;
  const PartitionState* partition = leader != nullptr ? &leader->get_state() : nullptr;
  if (leader != nullptr) {
    verify_instance_links(partition->get_assignment());
    eligible_instances_ = leader->get_dispatcher().list_eligible_instances();
  }
  update_impaired_links();
  prepare_handover(partition);
  if (transfer_request_ && now >= transfer_request_->deadline) transfer_request_.reset();

  const std::optional<NodeId> successor = find_better_leader(partition);
  if (!successor) {
    best_time_ = now;
    const std::optional<NodeId> faster_voter = find_faster_leader();
    if (faster_voter) set_transfer_request(*faster_voter);
    if (!transfer_request_) return;
    // A slow node needs seconds for a verification, whose parts expire meanwhile. A successor that
    // lacks a link hands the leadership back instead.
    const bool skips_verification = faster_voter && !has_work_returned_;
    // An earlier answer may precede a pause that both nodes have had.
    if (skips_verification
            ? !store_.peers.has_answered_after(*faster_voter, transfer_request_->heartbeat_count)
            : !verify_transfer(partition, *transfer_request_)) {
      return;
    }
    if (faster_voter) {
      slow_handover_time_ = now;
      ++store_.counters.slow_node_switch_count;
      spdlog::warn("handing {} over to {}, because this node is descheduled {}% of the time",
                   store_.layout.format_group(group_), to_string(*faster_voter),
                   store_.transport.get_slowdown().descheduled_percent);
    }
    raft_.transfer_leadership(std::exchange(transfer_request_, std::nullopt)->target, now,
                              faster_voter ? kSlowTransferTimeout : 0s);
  } else if (confirm_impaired_links()) {
    spdlog::warn("handing {} over to {}, because the link to {} {}",
                 store_.layout.format_group(group_), to_string(*successor),
                 to_string(impaired_links_.front().peer),
                 missing_links_.empty() ? "loses most packets" : "has failed");
    best_time_ = now;
    raft_.transfer_leadership(*successor, now);
  }
}

// A follower has had the better links since `best_time_`. Returns whether the heartbeats that this
// node has sent since then have had time for their answers.
bool LeaderSelector::confirm_impaired_links() {
  Duration answer_delay{};
  for (const PeerLink& link : missing_links_) {
    if (!uses_checks(link)) continue;
    store_.peers.request_heartbeat(link);
    answer_delay = std::max(answer_delay, store_.peers.get_answer_delay(link));
  }
  return store_.now - best_time_ >= kHandoverDelay + answer_delay;
}

// A check's verdict is early, and is safe only with followers that answer for its time.
bool LeaderSelector::uses_checks(const PeerLink& link) const {
  return link.channel == Channel::kDatagrams &&
         store_.layout.protocol_version >= decltype(LinkQuery::failure_ages)::kAddedVersion;
}

void LeaderSelector::fill_report(const PartitionState* partition, ReplicaReport& report) const {
  if (missing_links_.empty()) return;
  report.missing_links = missing_links_;
  for (const PeerLink& link : list_clients(partition)) {
    if (std::ranges::count(missing_links_, link) == 0) report.client_links.push_back(link);
  }
}

LeaderSelector::Client* LeaderSelector::find_or_add_client(const PeerLink& link, bool is_waiting) {
  auto found = clients_.find(link);
  if (found == clients_.end()) {
    std::erase_if(clients_, [&](const auto& entry) {
      return store_.now - entry.second.contact_time > kClientRetention;
    });
    if (clients_.size() >=
        (group_.is_partition() ? kMaxPartitionClientCount : kMaxShardClientCount)) {
      if (!is_waiting) return nullptr;
      const auto oldest = std::ranges::min_element(
          clients_, {}, [](const auto& entry) { return entry.second.wait_end; });
      const MonotonicTime wait_end = oldest->second.wait_end;
      if (wait_end != MonotonicTime{} && store_.now < wait_end + kMinClientRetention)
        return nullptr;
      clients_.erase(oldest);
    }
    found = clients_.try_emplace(link).first;
  }
  found->second.contact_time = store_.now;
  return &found->second;
}

std::set<PeerLink> LeaderSelector::list_clients(const PartitionState* partition) const {
  std::set<PeerLink> links;
  for (const auto& [link, client] : clients_) {
    if (store_.now - client.contact_time <= kClientRetention) links.insert(link);
  }
  if (partition == nullptr) return links;
  for (const auto& [incarnation, session] : partition->get_sessions()) {
    // The sender of a command counts only once it waits.
    if (!session.has_packets || partition->get_time() - session.last_time > kClientRetention)
      continue;
    links.insert({{incarnation, session.address}, Channel::kDatagrams});
  }
  return links;
}

// A standby's link would otherwise carry its first full-size segment only after a failover. On a
// slow network a client always waits, so a further link whose probe is late has the same effect as
// a new wait. Waiting for its verdict would double the time until all have one.
void LeaderSelector::verify_instance_links(const InstanceAssignment& assignment) {
  int failed_count = 0;
  for (const NodeId& instance : std::views::join(assignment)) {
    failed_count +=
        store_.peers.is_alive(instance) && !store_.peers.is_backlogged(instance) ? 0 : 1;
  }
  const bool has_new_failure = failed_count > std::exchange(failed_instance_count_, failed_count);
  if (!std::exchange(has_new_wait_, false) && !has_new_failure) return;
  for (const NodeId& instance : std::views::join(assignment)) store_.peers.verify({instance});
}

void LeaderSelector::update_impaired_links() {
  missing_links_.clear();
  impaired_links_.clear();
  const auto is_alive = [&](const NodeId& instance) { return store_.peers.is_alive(instance); };
  for (const std::vector<NodeId>& instances : eligible_instances_) {
    if (std::ranges::count_if(instances, is_alive) > 0) continue;
    for (const NodeId& instance : instances) missing_links_.push_back({instance});
  }
  for (auto& [link, client] : clients_) {
    const LinkQuality quality =
        store_.now < client.wait_end ? rate_own_link(link) : LinkQuality::kWorking;
    if (quality == LinkQuality::kLossy) impaired_links_.push_back(link);
    if (quality != LinkQuality::kFailed) {
      client.failure_time.reset();
      continue;
    }
    client.failure_time = client.failure_time.value_or(store_.now);
    const bool is_slow_reader = group_.is_partition() && link.channel == Channel::kStream &&
                                store_.peers.get_slowdown(link.peer).has_penalty;
    if (!is_slow_reader || store_.now - *client.failure_time >= kSlowReaderTimeout)
      missing_links_.push_back(link);
  }
  impaired_links_.insert(impaired_links_.begin(), missing_links_.begin(), missing_links_.end());
}

// A link in doubt counts as working.
LeaderSelector::LinkQuality LeaderSelector::rate_own_link(const PeerLink& link) const {
  if (!store_.peers.is_usable(link)) return LinkQuality::kFailed;
  return store_.peers.get_loss(link) == LinkLoss::kHeavy ? LinkQuality::kLossy
                                                         : LinkQuality::kWorking;
}

// A link in doubt counts as failed. It is better than a lossy one only once that is measured.
// An edge answers heartbeats in order, however late. So a follower's link is better than a failed
// one only if the edge has answered a heartbeat that the follower sent after that failure.
LeaderSelector::LinkQuality LeaderSelector::rate_remote_link(const NodeId& voter,
                                                             const PeerLink& link) const {
  const std::optional<MonotonicTime> failure_time =
      uses_checks(link) ? store_.peers.find_failure_time(link.peer) : std::nullopt;
  if (!store_.remote_links.verify(voter, link, store_.now, failure_time))
    return LinkQuality::kFailed;
  const LinkLoss loss = store_.remote_links.get_loss(voter, link);
  const bool is_lossy =
      loss == LinkLoss::kHeavy ||
      (loss == LinkLoss::kUnknown && store_.peers.get_loss(link) == LinkLoss::kHeavy);
  return is_lossy ? LinkQuality::kLossy : LinkQuality::kWorking;
}

// A connection that delivers nothing is seldom the only one. The followers therefore verify their
// links while the verdicts on the other connections are still pending.
void LeaderSelector::prepare_handover(const PartitionState* partition) {
  constexpr Duration kPreparationDuration = 500ms;
  bool has_new_fault = false;
  for (const FailedLink& failed : store_.peers.list_failed_links()) {
    if (failed.fault != LinkFault::kStreamBlocked || failed.duration > kPreparationDuration)
      continue;
    has_new_fault |= clients_.contains({failed.peer}) ||
                     std::ranges::count(std::views::join(eligible_instances_), failed.peer) > 0;
  }
  if (!has_new_fault) return;
  for (const NodeId& voter : raft_.get_caught_up_voters()) {
    if (voter == store_.transport.get_id()) continue;
    compute_coverage(partition,
                     [&](const PeerLink& link) { return rate_remote_link(voter, link); });
  }
}

// It asks about every link, so that all are verified at the same time.
LeaderSelector::Coverage LeaderSelector::compute_coverage(const PartitionState* partition,
                                                          const LinkRater& rate_link) const {
  const auto has_stream = [&](const NodeId& peer) {
    return rate_link({peer}) != LinkQuality::kFailed;
  };
  Coverage coverage{.can_commit = raft_.get_membership().has_quorum(has_stream)};
  for (const std::vector<NodeId>& instances : eligible_instances_) {
    coverage.can_commit &= std::ranges::count_if(instances, has_stream) > 0;
  }
  for (const PeerLink& link : list_clients(partition)) {
    const LinkQuality quality = rate_link(link);
    if (quality == LinkQuality::kFailed) continue;
    if (link.channel == Channel::kDatagrams && quality == LinkQuality::kWorking)
      ++coverage.working_edge_count;
    ++(link.channel == Channel::kDatagrams ? coverage.edge_count : coverage.other_client_count);
  }
  return coverage;
}

std::optional<NodeId> LeaderSelector::find_better_leader(const PartitionState* partition) {
  if (impaired_links_.empty()) return std::nullopt;
  std::optional<NodeId> best_voter;
  Coverage best_coverage;
  for (const NodeId& voter : raft_.get_caught_up_voters()) {
    const auto rate_link = [&](const PeerLink& link) { return rate_remote_link(voter, link); };
    const auto is_better = [&](const PeerLink& link) {
      return rate_link(link) > rate_own_link(link);
    };
    if (voter == store_.transport.get_id() || std::ranges::none_of(impaired_links_, is_better))
      continue;
    const Coverage coverage = compute_coverage(partition, rate_link);
    // Equal followers share the groups of a leader.
    if (coverage > best_coverage ||
        (coverage == best_coverage && hash_value(group_.index) % 2 == 0)) {
      best_voter = voter;
      best_coverage = coverage;
    }
  }
  const auto rate_link = [&](const PeerLink& link) { return rate_own_link(link); };
  // This is computed without a candidate too, because the controller needs the failed links.
  return best_coverage > compute_coverage(partition, rate_link) ? best_voter : std::nullopt;
}

// The voters are in the controller's order of preference.
std::optional<NodeId> LeaderSelector::find_faster_leader() const {
  const Slowdown& slowdown = store_.transport.get_slowdown();
  if (!slowdown.has_penalty || !raft_.can_propose()) return std::nullopt;
  for (const NodeId& voter : raft_.get_caught_up_voters()) {
    if (voter != store_.transport.get_id() && !store_.slow_links.has_penalty(voter, store_.now) &&
        slowdown.should_yield_to(
            slowdowns_.predict_slowdown(voter, store_.peers.get_slowdown(voter), store_.now),
            store_.get_usual_descheduled_percent())) {
      return voter;
    }
  }
  return std::nullopt;
}

bool LeaderSelector::verify_transfer(const PartitionState* partition, TransferRequest& request) {
  if (store_.slow_links.has_penalty(request.target, store_.now) ||
      !slowdowns_.may_return_work(store_.transport.get_slowdown(), request.target,
                                  store_.peers.get_slowdown(request.target),
                                  store_.get_usual_descheduled_percent(), store_.now)) {
    return false;
  }
  const auto check_link = [&](const PeerLink& link) {
    const LinkQuality quality = rate_own_link(link);
    if (quality != LinkQuality::kFailed && rate_remote_link(request.target, link) < quality)
      request.unverified_link = link;
    return quality;
  };
  const std::optional<PeerLink> previous = std::exchange(request.unverified_link, std::nullopt);
  if (previous) check_link(*previous);
  if (!request.unverified_link) compute_coverage(partition, check_link);
  return !request.unverified_link;
}

}  // namespace chainkeeper
