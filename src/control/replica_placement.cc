#include "control/replica_placement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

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
      domains_[store.id] = store.domain;
      domains.insert(store.domain);
      if (!members.contains(store.id)) spares_.push_back(store);
    }
    required_domain_count_ = std::min<std::size_t>(constraints.replica_count, domains.size());
  }

  // Earlier steps take precedence: redundancy, then separate domains, then capacity.
  void build() {
    while (replace_absent_members(/*requires_new_domain=*/true) ||
           replace_absent_members(/*requires_new_domain=*/false) || separate_domains() ||
           dissolve_set() || add_set()) {
    }
  }

 private:
  std::size_t count_in_domain(const ReplicaSet& set, std::uint64_t domain) const {
    return std::ranges::count_if(set, [&](const NodeId& member) {
      const auto found = domains_.find(member);
      return found != domains_.end() && found->second == domain;
    });
  }

  bool is_complete(const ReplicaSet& set) const {
    return std::ranges::all_of(set, [&](const NodeId& id) { return domains_.contains(id); });
  }

  NodeId take_spare(std::size_t index) {
    const NodeId id = spares_[index].id;
    spares_.erase(spares_.begin() + index);
    return id;
  }

  std::optional<NodeId> take_spare_for(const ReplicaSet& set, bool requires_new_domain) {
    if (spares_.empty()) return std::nullopt;
    const auto count_neighbors = [&](std::uint32_t spare) {
      return count_in_domain(set, spares_[spare].domain);
    };
    const std::uint32_t index = find_cheapest(spares_.size(), count_neighbors);
    if (requires_new_domain && count_neighbors(index) > 0) return std::nullopt;
    return take_spare(index);
  }

  void release_member(const NodeId& member) {
    const auto found = domains_.find(member);
    if (found != domains_.end()) spares_.push_back({member, found->second});
  }

  // Three replicas in two domains survive more failures than two replicas do, so a spare in a
  // domain that the set already uses is better than none.
  bool replace_absent_members(bool requires_new_domain) {
    bool has_changed = false;
    for (ReplicaSet& set : sets_) {
      for (NodeId& member : set) {
        if (domains_.contains(member)) continue;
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
        const auto found = domains_.find(member);
        if (found == domains_.end() || count_in_domain(set, found->second) == 1) continue;
        if (const auto spare = take_spare_for(set, /*requires_new_domain=*/true)) {
          release_member(std::exchange(member, *spare));
          return true;
        }
      }
    }
    return false;
  }

  bool should_dissolve(const ReplicaSet& set, std::size_t complete_set_count) const {
    const auto is_drained = [&](const NodeId& id) {
      return contains_node(constraints_.drained_nodes, id);
    };
    const bool is_lost =
        !has_majority(set, [&](const NodeId& id) { return domains_.contains(id); });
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
    for (std::uint32_t& slot : placement_.leader_slots) {
      if (slot == kUnplaced || slot < first_slot) continue;
      slot = slot < first_slot + set->size() ? kUnplaced : slot - set->size();
    }
    sets_.erase(set);
    return true;
  }

  // Taking from the domains with the most spares leaves the most sets possible.
  bool add_set() {
    absl::flat_hash_map<std::uint64_t, int> spare_counts;
    for (const Candidate& spare : spares_) ++spare_counts[spare.domain];
    if (spares_.size() < constraints_.replica_count ||
        spare_counts.size() < required_domain_count_ ||
        sets_.size() * constraints_.replica_count >= placement_.leader_slots.size()) {
      return false;
    }
    ReplicaSet& set = sets_.emplace_back();
    while (set.size() < constraints_.replica_count) {
      set.push_back(take_spare(find_cheapest(spares_.size(), [&](std::uint32_t spare) {
        const std::uint64_t domain = spares_[spare].domain;
        return std::tuple(count_in_domain(set, domain), -spare_counts[domain]);
      })));
    }
    return true;
  }

  ReplicaPlacement& placement_;
  std::vector<ReplicaSet>& sets_;
  const ReplicaConstraints& constraints_;
  absl::flat_hash_map<NodeId, std::uint64_t> domains_;  // Of every candidate.
  std::vector<Candidate> spares_;
  std::size_t required_domain_count_ = 0;
};

void balance_leaders(ReplicaPlacement& placement, std::uint32_t replica_count) {
  std::vector<std::uint32_t>& slots = placement.leader_slots;
  std::vector<std::uint32_t> counts(placement.replica_sets.size() * replica_count);
  if (counts.empty()) return;
  for (const std::uint32_t slot : slots) {
    if (slot != kUnplaced) ++counts[slot];
  }
  const std::vector<std::uint32_t> quotas =
      compute_quotas(placement.list_slot_nodes(), placement.weights, counts, slots.size());
  // A move within a set copies no state, so those come first.
  for (const bool stays_in_set : {true, false}) {
    for (std::uint32_t& slot : slots) {
      if (slot == kUnplaced ? stays_in_set : counts[slot] <= quotas[slot]) continue;
      const auto is_unsuitable = [&](std::uint32_t target) {
        return counts[target] >= quotas[target] ||
               (stays_in_set && target / replica_count != slot / replica_count);
      };
      const std::uint32_t target = find_cheapest(counts.size(), [&](std::uint32_t candidate) {
        return std::tuple(is_unsuitable(candidate), counts[candidate]);
      });
      if (is_unsuitable(target)) continue;
      if (slot != kUnplaced) --counts[slot];
      ++counts[slot = target];
    }
  }
}

// Returns the distinct voter lists. During a repair the new list has more live members than the
// old one, so those with the most live members come first, then the most common.
std::vector<ReplicaSet> rank_voter_lists(const std::vector<ObservedGroup>& groups,
                                         const std::vector<Candidate>& stores) {
  std::set<NodeId> candidates;
  for (const Candidate& store : stores) candidates.insert(store.id);
  std::map<ReplicaSet, std::pair<std::size_t, std::size_t>> scores;
  for (const ObservedGroup& group : groups) {
    ReplicaSet voters = group.voters;
    std::ranges::sort(voters);
    const std::size_t live_count =
        std::ranges::count_if(voters, [&](const NodeId& id) { return candidates.contains(id); });
    if (live_count > 0) scores[voters] = {live_count, scores[voters].second + 1};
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

ReplicaPlacement place_replicas(ReplicaPlacement current, const ReplicaConstraints& constraints) {
  SetBuilder(current, constraints).build();
  balance_leaders(current, constraints.replica_count);
  return current;
}

ReplicaPlacement infer_replica_placement(const std::vector<ObservedGroup>& groups,
                                         const ReplicaConstraints& constraints) {
  ReplicaPlacement placement;
  std::map<NodeId, std::uint32_t> slots;
  const auto has_slot = [&](const NodeId& id) { return slots.contains(id); };
  for (ReplicaSet& voters : rank_voter_lists(groups, constraints.stores)) {
    if (std::ranges::any_of(voters, has_slot)) continue;
    voters.resize(constraints.replica_count);
    std::uint32_t slot = placement.replica_sets.size() * constraints.replica_count;
    for (const NodeId& voter : voters) {
      if (!voter.is_empty()) slots[voter] = slot++;
    }
    placement.replica_sets.push_back(std::move(voters));
  }
  for (const ObservedGroup& group : groups) {
    std::vector<NodeId> members{group.leader};
    members.insert(members.end(), group.voters.begin(), group.voters.end());
    const auto member = std::ranges::find_if(members, has_slot);
    placement.leader_slots.push_back(member == members.end() ? kUnplaced : slots[*member]);
  }
  return placement;
}

}  // namespace chainkeeper
