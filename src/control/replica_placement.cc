#include "control/replica_placement.h"

#include <algorithm>
#include <deque>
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
using MembersBySet = std::map<std::size_t, std::vector<Candidate>>;

// Keeps every set part of a placement with the least FailureRisk that the store nodes allow, and
// makes as many sets as possible uniform: complete, and of one kind of node, ordinary or only for
// shards. A position that no spare can fill at that risk stays open for a substitute.
class SetBuilder {
 public:
  SetBuilder(ReplicaPlacement& placement, const ReplicaConstraints& constraints)
      : placement_(placement),
        sets_(placement.replica_sets),
        constraints_(constraints),
        set_size_(constraints.replica_count),
        best_replicas_(complete_replicas({}, constraints.stores, set_size_)) {
    absl::flat_hash_set<std::uint64_t> domains;
    for (const Candidate& store : constraints.stores) {
      stores_[store.id] = store;
      domains.insert(store.domain);
    }
    domain_count_ = domains.size();
  }

  // Earlier steps take precedence: separate hosts and domains, then redundancy, then capacity.
  void build() {
    for (ReplicaSet& set : sets_) release_misplaced_members(set);
    do {
      update_available_stores();
    } while (make_sets_uniform() || replace_absent_members() || dissolve_set() ||
             add_uniform_set(/*is_for_shards=*/false) || add_uniform_set(/*is_for_shards=*/true) ||
             add_first_set());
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

  static bool is_mostly_for_shards(const std::vector<Candidate>& members) {
    return !members.empty() &&
           2 * std::ranges::count_if(members, &Candidate::holds_only_shards) >= std::ssize(members);
  }

  static std::vector<Candidate> select_kind(std::vector<Candidate> stores, bool is_for_shards) {
    std::erase_if(stores,
                  [&](const Candidate& store) { return store.holds_only_shards != is_for_shards; });
    return stores;
  }

  static bool is_mixed(const std::vector<Candidate>& members) {
    return holds_only_shards(members) &&
           !std::ranges::all_of(members, &Candidate::holds_only_shards);
  }

  FailureRisk compute_completed_risk(const std::vector<Candidate>& members) const {
    return compute_risk(complete_replicas(members, constraints_.stores, set_size_), set_size_);
  }

  // Returns whether `members` are part of a placement with the least risk.
  bool is_optimal(const std::vector<Candidate>& members) const {
    return compute_completed_risk(members) <= compute_risk(best_replicas_, set_size_);
  }

  bool can_add_member(std::vector<Candidate> members, const Candidate& store) const {
    members.push_back(store);
    return is_optimal(members);
  }

  void update_available_stores() {
    const std::vector<NodeId> slot_nodes = placement_.list_slot_nodes();
    const absl::flat_hash_set<NodeId> member_ids(slot_nodes.begin(), slot_nodes.end());
    spares_ = constraints_.stores;
    std::erase_if(spares_, [&](const Candidate& store) { return member_ids.contains(store.id); });
    available_stores_ = spares_;
    for (const ReplicaSet& set : sets_) {
      const std::vector<Candidate> members = list_live_members(set);
      if (is_mixed(members)) std::ranges::copy(members, std::back_inserter(available_stores_));
    }
  }

  // The groups keep such a member until its replacement has caught up.
  void release_misplaced_members(ReplicaSet& set) {
    for (auto members = list_live_members(set); !is_optimal(members);
         members = list_live_members(set)) {
      const std::uint32_t worst = find_cheapest(members.size(), [&](std::uint32_t index) {
        const std::vector<Candidate> others = remove_replica(members, index);
        return std::pair(compute_completed_risk(others), compute_risk(others, set_size_));
      });
      std::ranges::replace(set, members[worst].id, NodeId{});
    }
  }

  // Adds a member to the set at `set_index`, with the fewest exchanges: one of `available` joins
  // it, or replaces a member of some set, which then does the same. This is the augmenting path of
  // a matroid partition. The first `fixed_count` members stay. Returns the node of `available` that
  // it used, or nullopt if there is no path.
  std::optional<Candidate> extend_set(MembersBySet& sets, std::size_t set_index,
                                      std::size_t fixed_count,
                                      const std::vector<Candidate>& available) const {
    struct ExchangePath {
      Candidate first_store;
      Candidate unplaced_store;
      MembersBySet changed_sets;
    };
    std::deque<ExchangePath> paths;
    absl::flat_hash_set<std::pair<HostIp, std::uint64_t>> visited_locations;
    const auto get_location = [](const Candidate& store) {
      return std::pair(store.id.get_host(), store.domain);
    };
    const auto start_path = [&](const Candidate& store) {
      if (visited_locations.insert(get_location(store)).second) paths.push_back({store, store});
    };
    start_path(complete_replicas(sets[set_index], available, set_size_)[sets[set_index].size()]);
    std::ranges::for_each(available, start_path);
    for (; !paths.empty(); paths.pop_front()) {
      const ExchangePath& path = paths.front();
      const auto get_members = [&](std::size_t index) -> const std::vector<Candidate>& {
        return (path.changed_sets.contains(index) ? path.changed_sets : sets).at(index);
      };
      if (can_add_member(get_members(set_index), path.unplaced_store)) {
        for (const auto& [index, members] : path.changed_sets) sets[index] = members;
        sets[set_index].push_back(path.unplaced_store);
        return path.first_store;
      }
      for (const auto& [index, original_members] : sets) {
        const std::vector<Candidate>& members = get_members(index);
        for (std::size_t position = index == set_index ? fixed_count : 0; position < members.size();
             ++position) {
          if (visited_locations.contains(get_location(members[position])) ||
              !can_add_member(remove_replica(members, position), path.unplaced_store)) {
            continue;
          }
          visited_locations.insert(get_location(members[position]));
          ExchangePath& next = paths.emplace_back(path);
          std::swap((next.changed_sets[index] = members)[position], next.unplaced_store);
        }
      }
    }
    return std::nullopt;
  }

  // Those of `members` that `set` has keep their positions, and so their leaderships.
  static void assign_members(ReplicaSet& set, std::vector<Candidate> members) {
    std::vector<NodeId*> open_positions;
    for (NodeId& id : set) {
      if (std::erase_if(members, [&](const Candidate& member) { return member.id == id; }) == 0) {
        open_positions.push_back(&id);
      }
    }
    for (std::size_t index = 0; index < members.size(); ++index) {
      *open_positions[index] = members[index].id;
    }
  }

  // Fills the set at `set_index` with nodes of one kind: those of `available`, in their order, or
  // else those that uniform sets can exchange for them. Changes nothing unless that completes it.
  bool make_set_uniform(std::size_t set_index, bool is_for_shards,
                        std::vector<Candidate> available) {
    const auto list_members = [&](std::size_t index) {
      return select_kind(list_live_members(sets_[index]), is_for_shards);
    };
    std::erase_if(available, [&](const Candidate& store) {
      return store.holds_only_shards != is_for_shards || contains_node(sets_[set_index], store.id);
    });
    const std::size_t fixed_count = list_members(set_index).size();
    if (fixed_count + available.size() < set_size_) return false;
    MembersBySet sets;
    for (std::size_t index = 0; index < sets_.size(); ++index) {
      std::vector<Candidate> members = list_members(index);
      if (index == set_index || members.size() == set_size_) sets[index] = std::move(members);
    }
    std::vector<NodeId> used_ids;
    while (sets[set_index].size() < set_size_) {
      const std::optional<Candidate> store = extend_set(sets, set_index, fixed_count, available);
      if (!store) return false;
      std::erase(available, *store);
      used_ids.push_back(store->id);
    }
    for (ReplicaSet& set : sets_) {
      for (const NodeId& id : used_ids) std::ranges::replace(set, id, NodeId{});
    }
    for (const auto& [index, members] : sets) assign_members(sets_[index], members);
    update_available_stores();
    return true;
  }

  // A set that is mostly for shards keeps that kind, because its absent members may return.
  bool make_sets_uniform() {
    bool has_changed = false;
    for (std::size_t index = 0; index < sets_.size(); ++index) {
      const std::vector<Candidate> members = list_live_members(sets_[index]);
      if (members.size() == set_size_ && !is_mixed(members)) continue;
      has_changed |= (!is_mostly_for_shards(members) &&
                      make_set_uniform(index, /*is_for_shards=*/false, available_stores_)) ||
                     (holds_only_shards(members) &&
                      make_set_uniform(index, /*is_for_shards=*/true, available_stores_));
    }
    return has_changed;
  }

  // Takes the spare that suits `members` best, unless a member of another set would give a lower
  // risk. A node for shards joins only a set that is mostly of its kind.
  std::optional<NodeId> take_spare_for(const std::vector<Candidate>& members) {
    if (spares_.empty()) return std::nullopt;
    const auto is_allowed = [&](const Candidate& store) {
      return !store.holds_only_shards || is_mostly_for_shards(members);
    };
    const Candidate spare = std::ranges::min(spares_, {}, [&](const Candidate& store) {
      return std::tuple(!is_allowed(store), compute_risk(members, store, set_size_),
                        !store.holds_only_shards);
    });
    if (!is_allowed(spare) || !can_add_member(members, spare)) return std::nullopt;
    std::erase(spares_, spare);
    return spare.id;
  }

  // Three replicas in two domains survive more failures than two replicas do, so a spare in a
  // domain that the set already uses is better than none.
  bool replace_absent_members() {
    bool has_changed = false;
    for (ReplicaSet& set : sets_) {
      for (NodeId& member : set) {
        if (stores_.contains(member)) continue;
        const auto spare = take_spare_for(list_live_members(set));
        if (!spare) continue;
        member = *spare;
        has_changed = true;
      }
    }
    return has_changed;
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
    if (std::ranges::all_of(set, &NodeId::is_empty)) return true;
    const auto is_drained = [&](const NodeId& id) {
      return contains_node(constraints_.drained_nodes, id);
    };
    const bool is_lost = !has_majority(set, [&](const NodeId& id) { return stores_.contains(id); });
    if (std::ranges::any_of(set, is_drained) || (is_lost && constraints_.is_recovering)) {
      // A set without a live member gets no substitutes, so add_first_set must replace the only
      // one.
      return sets_.size() > 1 ||
             (list_live_members(set).empty() && best_replicas_.size() == set_size_);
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

  // Each group can use a leader of its own. Every replica of a shard executes all its operations,
  // so the shards of one function can use a set each.
  std::size_t count_useful_nodes(bool is_for_shards) const {
    if (!is_for_shards) return placement_.leader_slots.size();
    const auto& function_ids = constraints_.shard_function_ids;
    std::size_t count = function_ids.size();
    for (const std::uint8_t id : function_ids)
      count = std::max<std::size_t>(count, set_size_ * std::ranges::count(function_ids, id));
    return count;
  }

  // Taking from the domains with the most spares, or from such hosts if there are too few domains,
  // leaves the later sets the fewest exchanges.
  bool add_uniform_set(bool is_for_shards) {
    std::vector<Candidate> available = select_kind(available_stores_, is_for_shards);
    const std::size_t set_count = std::ranges::count_if(sets_, [&](const ReplicaSet& set) {
      return holds_only_shards(list_live_members(set)) == is_for_shards;
    });
    if (set_count * set_size_ >= count_useful_nodes(is_for_shards)) return false;
    absl::flat_hash_map<std::uint64_t, int> domain_counts;
    absl::flat_hash_map<HostIp, int> host_counts;
    for (const Candidate& store : available) {
      ++domain_counts[store.domain];
      if (domain_count_ < set_size_) ++host_counts[store.id.get_host()];
    }
    std::ranges::stable_sort(available, std::greater{}, [&](const Candidate& store) {
      return std::pair(domain_counts[store.domain], host_counts[store.id.get_host()]);
    });
    sets_.emplace_back(set_size_);
    const bool is_added = make_set_uniform(sets_.size() - 1, is_for_shards, std::move(available));
    if (!is_added) sets_.pop_back();
    placement_.substitutes.resize(sets_.size());
    return is_added;
  }

  // Mixes both kinds of node, because the groups have no other set.
  bool add_first_set() {
    if (!sets_.empty() || best_replicas_.size() < set_size_) return false;
    ReplicaSet& set = sets_.emplace_back();
    for (const Candidate& member : best_replicas_) set.push_back(member.id);
    placement_.substitutes.emplace_back();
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
        std::vector<Candidate> stores = constraints_.stores;
        std::erase_if(stores, [&](auto& store) { return std::ranges::count(voters, store) > 0; });
        const auto take_cheapest_store = [&] {
          const Candidate cheapest = std::ranges::min(stores, {}, [&](const Candidate& store) {
            return std::tuple(compute_risk(voters, store, set_size_), store.holds_only_shards,
                              std::ranges::find(previous, store.id), set_counts[store.id]);
          });
          std::erase(stores, cheapest);
          return cheapest;
        };
        // One suits, because the voters are part of a placement with the least risk.
        Candidate store = take_cheapest_store();
        while (!can_add_member(voters, store)) store = take_cheapest_store();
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
  std::vector<Candidate> best_replicas_;  // One of the placements with the least risk.
  absl::flat_hash_map<NodeId, Candidate> stores_;
  std::vector<Candidate> spares_;
  std::vector<Candidate> available_stores_;  // The spares, and then the members of mixed sets.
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
