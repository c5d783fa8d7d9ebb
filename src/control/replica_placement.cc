#include "control/replica_placement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "control/leader_placement.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

using ReplicaSet = std::vector<NodeId>;

class SetBuilder {
 public:
  SetBuilder(ReplicaPlacement& placement, const ReplicaConstraints& constraints)
      : placement_(placement), sets_(placement.replica_sets), constraints_(constraints) {
    absl::flat_hash_set<NodeId> members;
    for (const ReplicaSet& set : sets_) members.insert(set.begin(), set.end());
    absl::flat_hash_set<std::uint64_t> domains;
    for (const Candidate& store : constraints.stores) {
      stores_[store.id] = store;
      domains.insert(store.domain);
      if (!members.contains(store.id)) spares_.push_back(store);
    }
    domain_count_ = domains.size();
    required_domain_count_ = std::min<std::size_t>(constraints.replica_count, domain_count_);
  }

  // Earlier steps take precedence: redundancy, then separate domains, then capacity.
  void build() {
    while (replace_absent_members(/*requires_new_domain=*/true) ||
           replace_absent_members(/*requires_new_domain=*/false) || separate_domains() ||
           dissolve_set() || add_set(/*is_for_shards=*/false) || add_set(/*is_for_shards=*/true)) {
    }
    choose_substitutes();
  }

 private:
  std::size_t count_in_domain(const ReplicaSet& set, std::uint64_t domain) const {
    return std::ranges::count_if(set, [&](const NodeId& member) {
      const auto found = stores_.find(member);
      return found != stores_.end() && found->second.domain == domain;
    });
  }

  bool is_complete(const ReplicaSet& set) const {
    return std::ranges::all_of(set, [&](const NodeId& id) { return stores_.contains(id); });
  }

  bool holds_only_shards(const ReplicaSet& set) const {
    return std::ranges::any_of(set, [&](const NodeId& member) {
      const auto found = stores_.find(member);
      return found != stores_.end() && found->second.holds_only_shards;
    });
  }

  // Returns whether each absent member can have a substitute in a domain of its own. That is safer
  // than a spare in a member's domain, and copies less than dissolving the set.
  bool can_use_substitutes(const ReplicaSet& set) const {
    std::set<std::uint64_t> domains;
    std::size_t absent_count = 0;
    for (const NodeId& member : set) {
      if (const auto found = stores_.find(member); found != stores_.end()) {
        domains.insert(found->second.domain);
      } else {
        ++absent_count;
      }
    }
    return 2 * absent_count < set.size() && domains.size() + absent_count <= domain_count_;
  }

  NodeId take_spare(std::size_t index) {
    const NodeId id = spares_[index].id;
    spares_.erase(spares_.begin() + index);
    return id;
  }

  std::optional<NodeId> take_spare_for(const ReplicaSet& set, bool requires_new_domain) {
    if (spares_.empty()) return std::nullopt;
    const bool is_for_shards = holds_only_shards(set);
    const auto count_neighbors = [&](std::uint32_t spare) {
      return count_in_domain(set, spares_[spare].domain);
    };
    const auto is_unsuitable = [&](std::uint32_t spare) {
      return (spares_[spare].holds_only_shards && !is_for_shards) ||
             (requires_new_domain && count_neighbors(spare) > 0);
    };
    const std::uint32_t index = find_cheapest(spares_.size(), [&](std::uint32_t spare) {
      return std::tuple(is_unsuitable(spare), count_neighbors(spare),
                        !spares_[spare].holds_only_shards);
    });
    if (is_unsuitable(index)) return std::nullopt;
    return take_spare(index);
  }

  void release_member(const NodeId& member) {
    const auto found = stores_.find(member);
    if (found != stores_.end()) spares_.push_back(found->second);
  }

  // Three replicas in two domains survive more failures than two replicas do, so a spare in a
  // domain that the set already uses is better than none.
  bool replace_absent_members(bool requires_new_domain) {
    bool has_changed = false;
    for (ReplicaSet& set : sets_) {
      if (!requires_new_domain && can_use_substitutes(set)) continue;
      for (NodeId& member : set) {
        if (stores_.contains(member)) continue;
        if (const auto spare = take_spare_for(set, requires_new_domain)) {
          member = *spare;
          has_changed = true;
        }
      }
    }
    return has_changed;
  }

  bool separate_domains() {
    for (ReplicaSet& set : sets_) {
      for (NodeId& member : set) {
        const auto found = stores_.find(member);
        if (found == stores_.end() || count_in_domain(set, found->second.domain) == 1) continue;
        if (const auto spare = take_spare_for(set, /*requires_new_domain=*/true)) {
          release_member(std::exchange(member, *spare));
          return true;
        }
      }
    }
    return false;
  }

  bool should_dissolve(const ReplicaSet& set, std::size_t complete_set_count) const {
    if (can_use_substitutes(set)) return false;
    const auto is_drained = [&](const NodeId& id) {
      return contains_node(constraints_.drained_nodes, id);
    };
    const bool is_lost = !has_majority(set, [&](const NodeId& id) { return stores_.contains(id); });
    if (std::ranges::any_of(set, is_drained) || (is_lost && constraints_.is_recovering)) {
      return sets_.size() > 1;
    }
    // The loss of a whole domain degrades most sets. Unless enough domains remain, regrouping would
    // copy most of the state onto fewer nodes, and gain no tolerance of the next domain failure.
    const bool has_enough_domains = required_domain_count_ == constraints_.replica_count;
    return constraints_.dissolves_degraded_sets && !is_complete(set) &&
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

  // Taking from the domains with the most spares leaves the most sets possible.
  bool add_set(bool is_for_shards) {
    const auto is_unsuitable = [&](const Candidate& spare) {
      return spare.holds_only_shards != is_for_shards;
    };
    absl::flat_hash_map<std::uint64_t, int> spare_counts;
    for (const Candidate& spare : spares_) {
      if (!is_unsuitable(spare)) ++spare_counts[spare.domain];
    }
    const std::size_t set_count = std::ranges::count_if(
        sets_, [&](const ReplicaSet& set) { return holds_only_shards(set) == is_for_shards; });
    const std::size_t group_count =
        is_for_shards ? constraints_.shard_count : placement_.leader_slots.size();
    if (spares_.size() - std::ranges::count_if(spares_, is_unsuitable) <
            constraints_.replica_count ||
        spare_counts.size() < required_domain_count_ ||
        set_count * constraints_.replica_count >= group_count) {
      return false;
    }
    ReplicaSet& set = sets_.emplace_back();
    placement_.substitutes.emplace_back();
    while (set.size() < constraints_.replica_count) {
      set.push_back(take_spare(find_cheapest(spares_.size(), [&](std::uint32_t index) {
        const Candidate& spare = spares_[index];
        return std::tuple(is_unsuitable(spare), count_in_domain(set, spare.domain),
                          -spare_counts[spare.domain]);
      })));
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
      ReplicaSet voters = sets_[index];
      std::erase_if(voters, [&](const NodeId& member) { return !stores_.contains(member); });
      while (!voters.empty() && voters.size() < constraints_.replica_count) {
        const auto get_cost = [&](const Candidate& store) {
          return std::tuple(count_in_domain(voters, store.domain), store.holds_only_shards,
                            std::ranges::find(previous, store.id), set_counts[store.id]);
        };
        const Candidate& store =
            constraints_
                .stores[find_cheapest(constraints_.stores.size(), [&](std::uint32_t store_index) {
                  return get_cost(constraints_.stores[store_index]);
                })];
        if (count_in_domain(voters, store.domain) > 0) break;
        voters.push_back(placement_.substitutes[index].emplace_back(store.id));
        ++set_counts[store.id];
      }
    }
  }

  ReplicaPlacement& placement_;
  std::vector<ReplicaSet>& sets_;
  const ReplicaConstraints& constraints_;
  absl::flat_hash_map<NodeId, Candidate> stores_;
  std::vector<Candidate> spares_;
  std::size_t domain_count_ = 0;
  std::size_t required_domain_count_ = 0;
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
