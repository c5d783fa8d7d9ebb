#include "unit/raft/raft_cluster.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace chainkeeper {

TestReplica::TestReplica(RaftCluster& owner, const NodeId& node_id, std::uint64_t seed)
    : cluster(owner), id(node_id), raft(owner.options, node_id, seed, *this) {}

void TestReplica::send_raft_message(const NodeId& to, RaftMessage&& message) {
  const int from_index = RaftCluster::get_index(id);
  const int to_index = RaftCluster::get_index(to);
  if (cluster.observe_message) cluster.observe_message(from_index, to_index, message);
  cluster.transmit(from_index, to_index, [this, to_index, bytes = encode_to_bytes(message)] {
    cluster.get_raft(to_index).handle_message(id, decode_from_bytes<RaftMessage>(bytes),
                                              cluster.now);
  });
}

std::optional<EntryReplacement> TestReplica::apply_entry(LogIndex index, const SharedBytes& data) {
  values.push_back(decode_from_bytes<std::uint64_t>(data));
  if (values.size() > cluster.committed_values.size()) {
    cluster.committed_values.push_back(values.back());
  }
  EXPECT_EQ(values.back(), cluster.committed_values.at(values.size() - 1)) << "index " << index;
  applied_byte_count += data.size();
  std::optional<EntryReplacement> replacement = std::exchange(padded_entry, std::nullopt);
  if (cluster.replaces_entries && data.size() > sizeof(std::uint64_t)) {
    padded_entry = {index, encode_to_bytes(values.back())};
  }
  return replacement;
}

bool TestReplica::is_peer_alive(const NodeId& peer) const {
  return !cluster.has_failure_detector ||
         cluster.is_reachable(RaftCluster::get_index(peer), RaftCluster::get_index(id));
}

void TestReplica::offer_snapshot(const NodeId& to, Term leader_term,
                                 const SnapshotMetadata& at_applied_index) {
  TestReplica* target = &cluster.get_replica(RaftCluster::get_index(to));
  const auto finish_fetch = [target, at_applied_index, snapshot = values] {
    target->is_fetching = false;
    if (!target->raft.restore(at_applied_index, target->cluster.now)) return;
    target->values = snapshot;
    target->padded_entry.reset();
    ++target->restore_count;
  };
  cluster.transmit(RaftCluster::get_index(id), RaftCluster::get_index(to), [=, this] {
    if (!target->raft.accept_snapshot_offer(id, leader_term, at_applied_index, cluster.now)) return;
    if (std::exchange(target->is_fetching, true)) return;
    cluster.events_.emplace(cluster.now + cluster.snapshot_duration, finish_fetch);
  });
}

RaftCluster::RaftCluster(int node_count, int voter_count, const RaftOptions& raft_options,
                         std::uint64_t seed)
    : options(raft_options), random_(seed) {
  Membership membership;
  for (int index = 0; index < node_count; ++index) {
    replicas_.push_back(std::make_unique<TestReplica>(*this, get_id(index), random_()));
    if (index < voter_count) membership.voters.push_back(get_id(index));
  }
  for (int index = 0; index < voter_count; ++index) get_raft(index).bootstrap(membership, now);
}

std::vector<NodeId> RaftCluster::get_ids(const std::vector<int>& indexes) {
  std::vector<NodeId> ids(indexes.size());
  std::ranges::transform(indexes, ids.begin(), get_id);
  return ids;
}

int RaftCluster::find_leader() const {
  const TestReplica* leader = nullptr;
  for (const auto& replica : replicas_) {
    if (!replica->is_running || !replica->raft.can_propose()) continue;
    if (leader == nullptr || replica->raft.get_term() > leader->raft.get_term()) {
      leader = replica.get();
    }
  }
  return leader != nullptr ? get_index(leader->id) : -1;
}

int RaftCluster::wait_for_leader() {
  EXPECT_TRUE(run_until([&] { return find_leader() >= 0; }));
  return find_leader();
}

void RaftCluster::propose_values(int index, int count, std::size_t byte_count) {
  for (; count > 0; --count) {
    std::vector<std::uint8_t> bytes(byte_count);
    store_unaligned(bytes.data(), ++last_value_);
    get_raft(index).propose(SharedBytes::copy_from(bytes));
  }
}

void RaftCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool RaftCluster::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const MonotonicTime deadline = now + timeout;
  while (!predicate()) {
    if (now >= deadline) return false;
    run_step();
  }
  return true;
}

void RaftCluster::isolate(int index) {
  for (int other = 0; other < std::ssize(replicas_); ++other) {
    cut_links.insert({{index, other}, {other, index}});
  }
}

bool RaftCluster::is_reachable(int from, int to) const {
  return replicas_[from]->is_running && replicas_[to]->is_running &&
         !cut_links.contains({from, to});
}

void RaftCluster::run_step() {
  now += step_duration;
  while (!events_.empty() && events_.begin()->first <= now) {
    events_.extract(events_.begin()).mapped()();
  }
  for (const auto& replica : replicas_) {
    if (!replica->is_running) continue;
    replica->raft.poll(now);
    if (replica->raft.is_leader()) check_leader(*replica);
  }
}

void RaftCluster::check_leader(const TestReplica& replica) {
  const Term term = replica.raft.get_term();
  ASSERT_EQ(leader_by_term_.emplace(term, replica.id).first->second, replica.id) << "term " << term;
}

void RaftCluster::transmit(int from, int to, const std::function<void()>& deliver) {
  if (!is_reachable(from, to) || std::cmp_less(draw_below(100), loss_percent)) return;
  const int copy_count = std::cmp_less(draw_below(100), duplicate_percent) ? 2 : 1;
  for (int copy = 0; copy < copy_count; ++copy) {
    const Duration delay = latency + Duration(draw_below(jitter.count() + 1));
    events_.emplace(now + delay, [this, to, deliver] {
      if (get_replica(to).is_running) deliver();
    });
  }
}

}  // namespace chainkeeper
