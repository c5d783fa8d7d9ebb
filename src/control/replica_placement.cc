#include "control/replica_placement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "control/failure_risk.h"
#include "control/leader_placement.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

using ReplicaSet = std::vector<NodeId>;

// Keeps every set part of a placement with the least FailureRisk that the store nodes allow. A
// position that no spare can fill in that way stays open for a substitute.
class SetBuilder {
 public:
  SetBuilder(ReplicaPlacement& placement, const ReplicaConstraints& constraints)
      : placement_(placement),
        sets_(placement.replica_sets),
        constraints_(constraints),
        set_size_(constraints.replica_count),
        best_replicas_(complete_replicas({}, constraints.stores, set_size_)) {
    absl::flat_hash_set<NodeId> members;
    for (const ReplicaSet& set : sets_) members.insert(set.begin(), set.end());
    absl::flat_hash_set<std::uint64_t> domains;
    for (const Candidate& store : constraints.stores) {
      stores_[store.id] = store;
      domains.insert(store.domain);
      if (!members.contains(store.id)) spares_.push_back(store);
    }
    domain_count_ = domains.size();
  }

  // Earlier steps take precedence: separate hosts and domains, then redundancy, then capacity.
  void build() {
    for (ReplicaSet& set : sets_) release_misplaced_members(set);
    while (replace_absent_members() || separate_kinds() || dissolve_set() ||
           add_set(/*is_for_shards=*/false) || add_set(/*is_for_shards=*/true) ||
           (sets_.empty() && add_set(/*is_for_shards=*/std::nullopt))) {
    }
    choose_substitutes();
  }

 private:
  std::vector<Candidate> list_live_members(const ReplicaSet& set) const {
    std::vector<Candidate> members;
    for (const NodeId& id : set) {
      const auto found = stores_.find(id);
      if (found != stores_.end()) members.push_back(found->second);
    }
    return members;
  }

  bool is_complete(const ReplicaSet& set) const {
    return std::ranges::all_of(set, [&](const NodeId& id) { return stores_.contains(id); });
  }

  static bool holds_only_shards(const std::vector<Candidate>& members) {
    return std::ranges::any_of(members, &Candidate::holds_only_shards);
  }

  // Returns whether `members` are part of a placement with the least risk.
  bool is_optimal(const std::vector<Candidate>& members) const {
    const auto best_subset = std::span(best_replicas_).first(members.size());
    return compute_risk(members, set_size_) <= compute_risk(best_subset, set_size_) ||
           compute_risk(complete_replicas(members, constraints_.stores, set_size_), set_size_) <=
               compute_risk(best_replicas_, set_size_);
  }

  void release_member(const NodeId& member) {
    const auto found = stores_.find(member);
    if (found != stores_.end()) spares_.push_back(found->second);
  }

  void vacate_position(ReplicaSet& set, const NodeId& member) {
    release_member(std::exchange(*std::ranges::find(set, member), NodeId{}));
  }

  // The groups keep such a member until its replacement has caught up.
  void release_misplaced_members(ReplicaSet& set) {
    for (auto members = list_live_members(set); !is_optimal(members);
         members = list_live_members(set)) {
      const std::uint32_t worst = find_cheapest(members.size(), [&](std::uint32_t index) {
        return compute_risk(remove_replica(members, index), set_size_);
      });
      vacate_position(set, members[worst].id);
    }
  }

  // Takes the spare that suits `members` best among those for which `is_allowed` holds, unless a
  // member of another set would give a lower risk.
  std::optional<NodeId> take_spare_for(std::vector<Candidate> members, const auto& is_allowed) {
    if (spares_.empty()) return std::nullopt;
    const auto spare = spares_.begin() + find_cheapest(spares_.size(), [&](std::uint32_t index) {
                         return std::tuple(!is_allowed(spares_[index]),
                                           compute_risk(members, spares_[index], set_size_),
                                           !spares_[index].holds_only_shards);
                       });
    members.push_back(*spare);
    if (!is_allowed(*spare) || !is_optimal(members)) return std::nullopt;
    spares_.erase(spare);
    return members.back().id;
  }

  // Three replicas in two domains survive more failures than two replicas do, so a spare in a
  // domain that the set already uses is better than none.
  bool replace_absent_members() {
    bool has_changed = false;
    for (ReplicaSet& set : sets_) {
      for (NodeId& member : set) {
        if (stores_.contains(member)) continue;
        const std::vector<Candidate> members = list_live_members(set);
        const auto spare = take_spare_for(members, [&](const Candidate& store) {
          return !store.holds_only_shards || is_mostly_for_shards(members);
        });
        if (!spare) continue;
        member = *spare;
        has_changed = true;
      }
    }
    return has_changed;
  }

  // Exchanges a member whose kind, ordinary or only for shards, is the rarer one in its set. A set
  // without that spare gives the member up if a set of the other kind has a position for it.
  bool separate_kinds() {
    for (ReplicaSet& set : sets_) {
      const std::vector<Candidate> members = list_live_members(set);
      const bool is_for_shards = is_mostly_for_shards(members);
      for (std::size_t index = 0; index < members.size(); ++index) {
        if (members[index].holds_only_shards == is_for_shards) continue;
        const auto spare = take_spare_for(remove_replica(members, index), [&](const auto& store) {
          return store.holds_only_shards == is_for_shards;
        });
        if (!spare && (is_for_shards || !is_needed_for_shards(members[index]))) continue;
        release_member(
            std::exchange(*std::ranges::find(set, members[index].id), spare.value_or(NodeId{})));
        return true;
      }
    }
    return false;
  }

  static bool is_mostly_for_shards(const std::vector<Candidate>& members) {
    return !members.empty() &&
           2 * std::ranges::count_if(members, &Candidate::holds_only_shards) >= std::ssize(members);
  }

  bool is_needed_for_shards(const Candidate& store) const {
    return std::ranges::any_of(sets_, [&](const ReplicaSet& set) {
      std::vector<Candidate> members = list_live_members(set);
      if (!is_mostly_for_shards(members)) return false;
      std::erase_if(members, [](const Candidate& member) { return !member.holds_only_shards; });
      members.push_back(store);
      return members.size() <= set_size_ && is_optimal(members);
    });
  }

  // Returns whether substitutes can complete the set so that it survives any domain's failure. That
  // copies less than dissolving the set.
  bool can_use_substitutes(const ReplicaSet& set) const {
    return has_majority(set, [&](const NodeId& id) { return stores_.contains(id); }) &&
           best_replicas_.size() == set_size_ &&
           compute_risk(best_replicas_, set_size_).domain_excess_count == 0;
  }

  bool should_dissolve(const ReplicaSet& set, std::size_t complete_set_count) const {
    if (is_complete(set) || can_use_substitutes(set)) return false;
    const auto is_drained = [&](const NodeId& id) {
      return contains_node(constraints_.drained_nodes, id);
    };
    const bool is_lost = !has_majority(set, [&](const NodeId& id) { return stores_.contains(id); });
    if (std::ranges::any_of(set, is_drained) || (is_lost && constraints_.is_recovering)) {
      return sets_.size() > 1;
    }
    // The loss of a whole domain degrades most sets. Unless enough domains remain, regrouping would
    // copy most of the state onto fewer nodes, and gain no tolerance of the next domain failure.
    const bool has_enough_domains = domain_count_ >= set_size_;
    return constraints_.dissolves_degraded_sets &&
           (has_enough_domains || 2 * complete_set_count >= sets_.size());
  }

  bool dissolve_set() {
    const std::size_t complete_count =
        std::ranges::count_if(sets_, [&](const ReplicaSet& set) { return is_complete(set); });
    const auto set = std::ranges::find_if(
        sets_, [&](const ReplicaSet& members) { return should_dissolve(members, complete_count); });
    if (set == sets_.end()) return false;
    for (const NodeId& member : *set) release_member(member);
    const std::uint32_t first_slot = (set - sets_.begin()) * constraints_.replica_count;
    for (auto* slots : {&placement_.leader_slots, &placement_.successor_slots}) {
      for (std::uint32_t& slot : *slots) {
        if (slot == kUnplaced || slot < first_slot) continue;
        slot = slot < first_slot + set->size() ? kUnplaced : slot - set->size();
      }
    }
    placement_.substitutes.erase(placement_.substitutes.begin() + (set - sets_.begin()));
    sets_.erase(set);
    return true;
  }

  // Taking from the domains with the most spares leaves the most sets possible, or from such hosts
  // if there are too few domains. Without `is_for_shards`, it mixes both kinds of node, and
  // requires that all are spares.
  bool add_set(std::optional<bool> is_for_shards) {
    std::vector<Candidate> spares = spares_;
    std::erase_if(spares, [&](const Candidate& spare) {
      return is_for_shards && spare.holds_only_shards != *is_for_shards;
    });
    const std::size_t set_count = std::ranges::count_if(sets_, [&](const ReplicaSet& set) {
      return holds_only_shards(list_live_members(set)) == is_for_shards;
    });
    const std::size_t group_count =
        is_for_shards.value_or(false) ? constraints_.shard_count : placement_.leader_slots.size();
    if (spares.size() < set_size_ || set_count * set_size_ >= group_count) return false;
    absl::flat_hash_map<std::uint64_t, int> domain_counts;
    absl::flat_hash_map<HostIp, int> host_counts;
    for (const Candidate& spare : spares) {
      ++domain_counts[spare.domain];
      if (domain_count_ < set_size_) ++host_counts[spare.id.get_host()];
    }
    std::ranges::stable_sort(spares, std::greater{}, [&](const Candidate& spare) {
      return std::pair(domain_counts[spare.domain], host_counts[spare.id.get_host()]);
    });
    const std::vector<Candidate> members =
        is_for_shards ? complete_replicas({}, spares, set_size_) : best_replicas_;
    if (!is_optimal(members)) return false;
    ReplicaSet& set = sets_.emplace_back();
    placement_.substitutes.emplace_back();
    for (const Candidate& member : members) {
      set.push_back(member.id);
      std::erase(spares_, member);
    }
    return true;
  }

  // A substitute receives only the lost replicas, and the remaining members keep leading.
  void choose_substitutes() {
    absl::flat_hash_map<NodeId, int> set_counts;  // For each member, the sets that it serves.
    for (const NodeId& member : placement_.list_slot_nodes()) set_counts[member] = 1;
    for (const ReplicaSet& substitutes : placement_.substitutes) {
      for (const NodeId& substitute : substitutes) ++set_counts[substitute];
    }
    for (std::size_t index = 0; index < sets_.size(); ++index) {
      const ReplicaSet previous = std::exchange(placement_.substitutes[index], {});
      std::vector<Candidate> voters = list_live_members(sets_[index]);
      // After the loss of a domain, substitutes for every set would fill the memory of the others.
      // A set still gets one in place of a spare or of a member that would give a higher risk.
      const bool may_share_domain = !spares_.empty() || contains_node(sets_[index], NodeId{});
      while (!voters.empty() && voters.size() < best_replicas_.size()) {
        const auto get_cost = [&](const Candidate& store) {
          return std::tuple(std::ranges::count(voters, store),
                            compute_risk(voters, store, set_size_), store.holds_only_shards,
                            std::ranges::find(previous, store.id), set_counts[store.id]);
        };
        const Candidate& store =
            constraints_
                .stores[find_cheapest(constraints_.stores.size(), [&](std::uint32_t store_index) {
                  return get_cost(constraints_.stores[store_index]);
                })];
        if (!may_share_domain && compute_risk(voters, store, set_size_).domain_excess_count >
                                     compute_risk(voters, set_size_).domain_excess_count) {
          break;
        }
        voters.push_back(store);
        placement_.substitutes[index].push_back(store.id);
        ++set_counts[store.id];
      }
    }
  }

  ReplicaPlacement& placement_;
  std::vector<ReplicaSet>& sets_;
  const ReplicaConstraints& constraints_;
  std::uint32_t set_size_;
  std::vector<Candidate> best_replicas_;  // Each prefix has the least risk of its size.
  absl::flat_hash_map<NodeId, Candidate> stores_;
  std::vector<Candidate> spares_;
  std::size_t domain_count_ = 0;
};

// Returns the distinct voter lists. During a repair the new list has more live members than the
// old one, so those with the most live members come first. A list with a substitute has fewer
// distinct leaders than the substitute's own set, and one with a fallback node has few groups.
std::vector<ReplicaSet> rank_voter_lists(const std::vector<ObservedGroup>& groups,
                                         const std::vector<Candidate>& stores) {
  std::set<NodeId> candidates;
  for (const Candidate& store : stores) candidates.insert(store.id);
  std::map<ReplicaSet, std::tuple<std::size_t, std::size_t, std::size_t>> scores;
  std::map<ReplicaSet, std::set<NodeId>> leaders;
  for (const ObservedGroup& group : groups) {
    ReplicaSet voters = group.voters;
    std::ranges::sort(voters);
    const std::size_t live_count =
        std::ranges::count_if(voters, [&](const NodeId& id) { return candidates.contains(id); });
    if (live_count == 0) continue;
    leaders[voters].insert(group.leader);
    scores[voters] = {live_count, leaders[voters].size(), std::get<2>(scores[voters]) + 1};
  }
  std::vector<ReplicaSet> lists;
  lists.reserve(scores.size());
  for (const auto& [voters, score] : scores) lists.push_back(voters);
  std::ranges::stable_sort(lists, std::greater{},
                           [&](const ReplicaSet& voters) { return scores.at(voters); });
  return lists;
}

}  // namespace

std::vector<NodeId> ReplicaPlacement::list_slot_nodes() const {
  std::vector<NodeId> nodes;
  for (const ReplicaSet& set : replica_sets) nodes.insert(nodes.end(), set.begin(), set.end());
  return nodes;
}

MoveCost ReplicaPlacement::get_move_cost(std::size_t group, std::uint32_t leader_slot) const {
  if (leader_slot == successor_slots[group]) return MoveCost::kWarm;
  const std::size_t set_size = replica_sets.front().size();
  return leader_slots[group] / set_size == leader_slot / set_size ? MoveCost::kLoadsCache
                                                                  : MoveCost::kCopiesState;
}

void ReplicaPlacement::move_leader(std::size_t group, std::uint32_t leader_slot) {
  if (leader_slot == leader_slots[group]) return;
  successor_slots[group] = leader_slots[group];
  leader_slots[group] = leader_slot;
}

ReplicaPlacement place_replicas(ReplicaPlacement current, const ReplicaConstraints& constraints) {
  current.successor_slots.resize(current.leader_slots.size(), kUnplaced);
  current.substitutes.resize(current.replica_sets.size());
  SetBuilder(current, constraints).build();
  place_leaders(current, constraints);
  return current;
}

ReplicaPlacement infer_replica_placement(const std::vector<ObservedGroup>& groups,
                                         const ReplicaConstraints& constraints) {
  ReplicaPlacement placement;
  std::map<NodeId, std::uint32_t> slots;
  const auto has_slot = [&](const NodeId& id) { return slots.contains(id); };
  for (ReplicaSet& voters : rank_voter_lists(groups, constraints.stores)) {
    const auto is_free = [&](const NodeId& id) {
      return !has_slot(id) && std::ranges::count(constraints.stores, id, &Candidate::id) > 0;
    };
    if (std::ranges::any_of(voters, has_slot) && !has_majority(voters, is_free)) continue;
    std::ranges::copy_if(voters, std::back_inserter(placement.substitutes.emplace_back()),
                         has_slot);
    std::erase_if(voters, has_slot);
    voters.resize(constraints.replica_count);
    std::uint32_t slot = placement.replica_sets.size() * constraints.replica_count;
    for (const NodeId& voter : voters) {
      if (!voter.is_empty()) slots[voter] = slot++;
    }
    placement.replica_sets.push_back(std::move(voters));
  }
  for (const ObservedGroup& group : groups) {
    std::vector<std::uint32_t> member_slots;
    if (has_slot(group.leader)) member_slots.push_back(slots[group.leader]);
    for (const NodeId& voter : group.voters) {
      if (voter != group.leader && has_slot(voter)) member_slots.push_back(slots[voter]);
    }
    member_slots.resize(2, kUnplaced);
    placement.leader_slots.push_back(member_slots[0]);
    placement.successor_slots.push_back(member_slots[1]);
  }
  return placement;
}

}  // namespace chainkeeper
