#include "control/replica_reconciler.h"

#include <map>
#include <set>
#include <tuple>

#include "control/bundle_replicator.h"
#include "control/disk_restart.h"
#include "control/failure_risk.h"
#include "control/restart_source.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

// Bounds the snapshots that one store node sends and receives at a time, so that a repair leaves
// room for traffic.
constexpr int kMaxTransfersPerNode = 4;
// The pacing of a snapshot with several parts gives it a quarter of a slow link, so a node sends
// only one of this size at a time.
constexpr std::uint64_t kLargeStateBytes = 1 << 20;

struct MembershipChange {
  const GroupView* group = nullptr;
  std::vector<NodeId> voters;
};

struct LeadershipChange {
  const GroupView* group = nullptr;
  NodeId target;
};

// Returns a store node on each of up to two other hosts.
std::vector<NodeId> choose_clock_witnesses(const ClusterView& view, const NodeId& voter) {
  std::set<HostIp> hosts{voter.get_host()};
  std::vector<NodeId> witnesses;
  for (const KnownNode* store : view.stores) {
    if (witnesses.size() < 2 && hosts.insert(store->id.get_host()).second)
      witnesses.push_back(store->id);
  }
  return witnesses;
}

void start_group(const ClusterView& view, const GroupView& group, const GroupOrigin& origin,
                 CommandSender& sender) {
  const Generation generation = view.spec.get_generation(group.group);
  for (const NodeId& voter : origin.voters) {
    if (group.has_replica_on(voter) || view.registry.find_live_node(voter) == nullptr) continue;
    if (origin.has_survivor) {
      RecoverGroup command{view.get_cluster_id(),
                           group.group,
                           generation,
                           view.spec.config.version,
                           view.spec.config.chain,
                           view.spec.revision,
                           view.spec.pause_revision,
                           origin.image,
                           origin.is_automatic ? get_min_voter_count(view.spec) : 0};
      // A group with one replica would keep their last measurements after their end.
      if (view.spec.layout.protocol_version >= 8 && view.spec.replica_count > 1)
        command.clock_witnesses.value = choose_clock_witnesses(view, voter);
      command.requires_stored_config.value = view.spec.layout.protocol_version >= 8 &&
                                             view.is_spec_provisional && origin.is_automatic &&
                                             group.group.is_partition();
      sender.send_command(voter, command);
    } else {
      sender.send_command(voter, BootstrapGroup{view.get_cluster_id(), group.group, generation,
                                                origin.voters, origin.config_version,
                                                origin.snapshot_source, view.spec.config.chain,
                                                view.spec.revision, view.spec.pause_revision});
    }
  }
}

// A node that has never reported to this controller counts as being in a domain of its own.
std::vector<Candidate> list_candidates(const ClusterView& view, const std::vector<NodeId>& ids) {
  std::vector<Candidate> candidates;
  for (const NodeId& id : ids) {
    const auto known = view.registry.get_nodes().find(id);
    candidates.push_back(known != view.registry.get_nodes().end()
                             ? known->second.make_candidate()
                             : Candidate{id, hash_value(id.address.ip)});
  }
  return candidates;
}

// Returns the index of the one of `members` whose exchange for `node` gives the least risk, and
// that risk. It prefers the last, and skips those for which `is_fixed` holds.
std::pair<std::size_t, FailureRisk> find_best_exchange(
    const ClusterView& view, const std::vector<NodeId>& members, const NodeId& node,
    const std::function<bool(const NodeId&)>& is_fixed) {
  const std::vector<Candidate> replicas = list_candidates(view, members);
  const Candidate added = list_candidates(view, {node}).front();
  const auto get_risk = [&](std::size_t index) {
    return compute_risk(remove_replica(replicas, index), added, view.spec.replica_count);
  };
  const std::uint32_t best = find_cheapest(members.size(), [&](std::uint32_t index) {
    return std::tuple(is_fixed(members[index]), get_risk(index), -std::int64_t{index});
  });
  return {best, get_risk(best)};
}

// A group that moves to an incomplete set keeps a live voter for the open position, which may share
// a host with a member. Returns the store node with the least risk beside `target`, preferably one
// of `current`. Requires a candidate that is not in `target`.
NodeId choose_additional_voter(const ClusterView& view, const std::vector<NodeId>& target,
                               const std::vector<NodeId>& current) {
  std::vector<Candidate> stores;
  for (const KnownNode* store : view.stores) {
    if (view.is_candidate(store->id) && !contains_node(target, store->id)) {
      stores.push_back(store->make_candidate());
    }
  }
  const std::vector<Candidate> replicas = list_candidates(view, target);
  const auto get_cost = [&](const Candidate& store) {
    return std::tuple(compute_risk(replicas, store, view.spec.replica_count),
                      std::ranges::find(current, store.id), store.holds_only_shards);
  };
  return std::ranges::min(stores, {}, get_cost).id;
}

// A restarted group confirms nothing until it has several disks, so it cannot wait for a whole
// replica set. Returns its voters and the best of the available nodes, or nothing if it has enough,
// or `planned` has.
std::vector<NodeId> add_required_voters(const ClusterView& view, const GroupView& group,
                                        const std::vector<NodeId>& planned) {
  const ReplicaReport& leader = *group.leader.report;
  if (std::max(leader.voters.size(), planned.size()) >= leader.min_voter_count) return {};
  std::vector<NodeId> voters = leader.voters;
  const auto is_available = [&](const KnownNode* store) {
    return view.is_candidate(store->id) && !contains_node(voters, store->id);
  };
  while (voters.size() < view.spec.replica_count &&
         std::ranges::any_of(view.stores, is_available)) {
    voters.push_back(choose_additional_voter(view, voters, leader.learners));
  }
  return voters;
}

// Requires that the group has the `planned` members, and that the first of those leads it.
bool has_planned_successor(const GroupView& group, const std::vector<NodeId>& planned) {
  const std::vector<NodeId>& voters = group.leader.report->voters;
  return planned.size() < 2 || voters[voters[0] == planned[0] ? 1 : 0] == planned[1];
}

// Changes that have begun continue first, then the groups with the fewest replicas.
void change_memberships(const ClusterView& view, std::vector<MembershipChange> changes,
                        CommandSender& sender) {
  std::ranges::stable_sort(changes, {}, [](const MembershipChange& change) {
    const ReplicaReport& leader = *change.group->leader.report;
    return std::tuple(leader.is_membership_stable, leader.caught_up_voters.size());
  });
  std::map<NodeId, int> transfer_counts;
  std::set<NodeId> large_senders;
  for (const auto& [group, voters] : changes) {
    std::vector<NodeId> involved = voters;
    std::erase_if(involved, [&, &leader = *group->leader.report](const NodeId& voter) {
      return contains_node(leader.voters, voter);
    });
    if (!involved.empty()) involved.push_back(group->leader.node);
    const auto is_busy = [&](const NodeId& node) {
      return transfer_counts[node] >= kMaxTransfersPerNode;
    };
    if (std::ranges::any_of(involved, is_busy) || !have_bundles_of_group(view, *group, voters))
      continue;
    // A restarted group has no traffic before its transfer.
    const bool is_large = !involved.empty() && group->leader.report->min_voter_count <= 1 &&
                          group->leader.report->state_byte_count >= kLargeStateBytes;
    if (is_large && !large_senders.insert(group->leader.node).second) continue;
    for (const NodeId& node : involved) ++transfer_counts[node];
    sender.send_command(group->leader.node,
                        SetVoters{view.get_cluster_id(), group->group, voters, view.spec.revision});
  }
}

bool remove_excluded_replicas(const ClusterView& view, const GroupView& group,
                              CommandSender& sender) {
  const ReplicaReport& leader = *group.leader.report;
  const auto is_voter = [&](const NodeId& id) { return contains_node(leader.voters, id); };
  std::vector<NodeId> excluded;
  excluded.reserve(group.obsolete_replicas.size());
  for (const ReplicaView& replica : group.obsolete_replicas) excluded.push_back(replica.node);
  for (const ReplicaView& replica : group.replicas) {
    if (!is_voter(replica.node)) excluded.push_back(replica.node);
  }
  // The image of a dead voter still counts for it.
  for (const ImageView& image : group.images) {
    if (!is_voter(image.node) && std::ranges::none_of(image.report->writers, is_voter))
      excluded.push_back(image.node);
  }
  for (const NodeId& node : excluded) {
    sender.send_command(node, RemoveReplica{view.get_cluster_id(), group.group, group.generation,
                                            leader.membership_index, leader.term});
  }
  return excluded.empty();
}

// A node that still receives the state or the log of one group would be a slow leader of another.
void transfer_leaderships(const ClusterView& view, const std::vector<LeadershipChange>& changes,
                          const std::set<NodeId>& lagging_nodes, CommandSender& sender) {
  for (const auto& [group, target] : changes) {
    if (lagging_nodes.contains(target)) continue;
    sender.send_command(group->leader.node,
                        TransferLeadership{view.get_cluster_id(), group->group, target});
  }
}

// The planned leader stays a member if the risk allows, so that the leadership can return to it. A
// group with one replica therefore has two meanwhile.
void add_fallback_node(const ClusterView& view, const NodeId& node, std::vector<NodeId>& members) {
  if (contains_node(members, node) || !view.is_candidate(node)) return;
  if (members.size() >= std::max(view.spec.replica_count, 2U)) {
    const auto is_fixed = [](const NodeId&) { return false; };
    members.erase(members.begin() + find_best_exchange(view, members, node, is_fixed).first);
  }
  members.push_back(node);
}

}  // namespace

std::vector<NodeId> get_planned_members(const ClusterView& view, const ReplicaPlacement& placement,
                                        std::size_t position) {
  const std::uint32_t slot = placement.leader_slots[position];
  if (slot == kUnplaced) return {};
  const std::uint32_t set_size = view.spec.replica_count;
  const std::vector<NodeId>& set = placement.replica_sets[slot / set_size];
  std::vector<NodeId> members = set;
  std::ranges::stable_sort(members, {}, [&](const NodeId& member) {
    return std::pair(member != set[slot % set_size],
                     member != set[placement.successor_slots[position] % set_size]);
  });
  std::ranges::copy(placement.substitutes[slot / set_size], std::back_inserter(members));
  std::erase_if(members, [&](const NodeId& member) { return !view.is_candidate(member); });
  if (members.empty()) return {};
  // A member can return before the plan drops its substitute.
  if (members.size() > set_size) members.resize(set_size);
  const auto fallback = placement.fallback_nodes.find(position);
  if (fallback != placement.fallback_nodes.end())
    add_fallback_node(view, fallback->second, members);
  return members;
}

// A group never shrinks: current voters, even dead ones, fill the positions that the plan cannot.
// Nor does it trade a caught-up voter for a higher risk. The plan lacks such a voter if only the
// controller is cut off from it.
std::vector<NodeId> get_target_voters(const ClusterView& view, const GroupView& group,
                                      std::vector<NodeId> target) {
  const ReplicaReport& leader = *group.leader.report;
  std::vector<NodeId> current = leader.voters;
  std::ranges::stable_sort(current, {}, [&](const NodeId& voter) {
    return std::tuple(!view.is_candidate(voter), !contains_node(leader.caught_up_voters, voter),
                      view.is_drained(voter), view.registry.find_live_node(voter) == nullptr);
  });
  for (const NodeId& voter : current) {
    // A dead voter only keeps the group's size.
    const std::size_t size = view.registry.find_live_node(voter) != nullptr
                                 ? view.spec.replica_count
                                 : std::min<std::size_t>(view.spec.replica_count, current.size());
    while (target.size() < size && !contains_node(target, voter)) {
      target.push_back(view.is_candidate(voter) ? choose_additional_voter(view, target, current)
                                                : voter);
    }
  }
  const auto is_working = [&](const NodeId& id) {
    return contains_node(leader.caught_up_voters, id) && !view.is_drained(id);
  };
  for (const NodeId& voter : current) {
    if (contains_node(target, voter) || !is_working(voter)) continue;
    const auto [index, risk] = find_best_exchange(view, target, voter, is_working);
    if (!is_working(target[index]) &&
        risk < compute_risk(list_candidates(view, target), view.spec.replica_count)) {
      target.erase(target.begin() + index);
      target.push_back(voter);
    }
  }
  return target;
}

std::set<std::uint16_t> reconcile_replicas(const ClusterView& view,
                                           const ReplicaPlacement& placement,
                                           CommandSender& sender) {
  std::set<std::uint16_t> unconverged;
  std::vector<MembershipChange> changes;
  std::vector<LeadershipChange> transfers;
  std::set<NodeId> lagging_nodes;
  for (std::size_t position = 0; position < view.groups.size(); ++position) {
    const GroupView& group = view.groups[position];
    // While its origin is stored, a group keeps its first voters. Otherwise a repeated bootstrap
    // could start it again, empty, on nodes that it has left.
    const auto origin = view.spec.origins.find(group.group);
    if (origin != view.spec.origins.end()) start_group(view, group, origin->second, sender);
    std::vector<NodeId> planned = get_planned_members(view, placement, position);
    if (origin != view.spec.origins.end() || group.leader.report == nullptr) {
      unconverged.insert(position);
      continue;
    }
    if (std::optional<std::vector<NodeId>> voters = choose_source_voters(view, group)) {
      unconverged.insert(position);
      if (!voters->empty()) changes.push_back({&group, std::move(*voters)});
      continue;
    }
    if (std::vector<NodeId> required = add_required_voters(view, group, planned);
        !required.empty()) {
      changes.push_back({&group, std::move(required)});
      continue;
    }
    if (planned.empty()) {
      unconverged.insert(position);
      continue;
    }
    std::vector<NodeId> voters = get_target_voters(view, group, planned);
    std::erase_if(planned, [&](const NodeId& member) { return !contains_node(voters, member); });
    for (const NodeId& member : planned) {
      if (!contains_node(group.leader.report->caught_up_voters, member))
        lagging_nodes.insert(member);
    }
    if (!group.leader.report->is_membership_stable ||
        !std::ranges::is_permutation(voters, group.leader.report->voters)) {
      changes.push_back({&group, std::move(voters)});
      continue;
    }
    if (!remove_excluded_replicas(view, group, sender)) unconverged.insert(position);
    if (planned.empty()) continue;
    if (group.leader.node != planned.front()) {
      if (!view.is_slow(planned.front()) || view.is_slow(group.leader.node) ||
          !contains_node(planned, group.leader.node)) {
        transfers.push_back({&group, planned.front()});
      }
    } else if (voters == planned && !has_planned_successor(group, planned)) {
      changes.push_back({&group, std::move(voters)});
    }
  }
  for (const auto& [group, voters] : changes) unconverged.insert(group - view.groups.data());
  for (const auto& [group, target] : transfers) unconverged.insert(group - view.groups.data());
  transfer_leaderships(view, transfers, lagging_nodes, sender);
  change_memberships(view, std::move(changes), sender);
  return unconverged;
}

bool reconcile_pause(const ClusterView& view, CommandSender& sender) {
  const PauseRevision revision = view.spec.pause_revision;
  bool is_converged = true;
  bool are_partitions_flushed = true;
  for (const GroupView& group : view.groups) {
    if (group.group.is_partition()) {
      are_partitions_flushed &= group.is_flushed_at(revision);
    } else if (!is_paused(revision) || !are_partitions_flushed) {
      break;  // A shard's marker must follow the last operation of every partition.
    }
    if (group.leader.report == nullptr || group.leader.report->pause_revision >= revision) continue;
    sender.send_command(group.leader.node, SetPauseRevision{view.get_cluster_id(), group.group,
                                                            revision, view.spec.revision});
    is_converged = false;
  }
  return is_converged;
}

}  // namespace chainkeeper
