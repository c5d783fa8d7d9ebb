#include "control/leader_placement.h"

#include <algorithm>
#include <map>
#include <tuple>

#include <absl/container/flat_hash_map.h>

namespace chainkeeper {
namespace {

class LeaderPlacer {
 public:
  LeaderPlacer(ReplicaPlacement& placement, const ReplicaConstraints& constraints)
      : placement_(placement),
        leader_slots_(placement.leader_slots),
        set_size_(constraints.replica_count),
        shard_function_ids_(constraints.shard_function_ids),
        partition_count_(leader_slots_.size() - shard_function_ids_.size()),
        nodes_(placement.list_slot_nodes()),
        sets_(placement.replica_sets.size()),
        partition_counts_(nodes_.size()),
        shard_counts_(nodes_.size()) {
    absl::flat_hash_map<NodeId, const Candidate*> stores;
    for (const Candidate& store : constraints.stores) stores[store.id] = &store;
    for (std::uint32_t slot = 0; slot < nodes_.size(); ++slot) {
      const Candidate* store = stores[nodes_[slot]];
      sets_[slot / set_size_].is_complete &= store != nullptr;
      sets_[slot / set_size_].holds_only_shards |= store != nullptr && store->holds_only_shards;
    }
    for (std::size_t group = 0; group < leader_slots_.size(); ++group) count_group(group, 1);
  }

  void place() {
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      for (std::size_t shard = leader_slots_.size(); shard-- > partition_count_;) {
        has_moved |= place_shard(shard);
      }
    }
    place_partitions(compute_partition_quotas());
    if (set_size_ > 1) place_successors();
  }

 private:
  struct SetProperties {
    bool is_complete = true;
    bool holds_only_shards = false;
    std::map<std::uint8_t, int> shard_counts;  // By function ID.
  };

  std::uint8_t get_function_id(std::size_t shard) const {
    return shard_function_ids_[shard - partition_count_];
  }

  void count_group(std::size_t group, int increment) {
    const std::uint32_t slot = leader_slots_[group];
    if (slot == kUnplaced) return;
    (group < partition_count_ ? partition_counts_ : shard_counts_)[slot] += increment;
    if (group < partition_count_) return;
    sets_[slot / set_size_].shard_counts[get_function_id(group)] += increment;
    for (const NodeId& member : placement_.replica_sets[slot / set_size_]) {
      shard_replica_counts_[member.get_host()] += increment;
    }
  }

  // Every replica of a shard works for all partitions, so shards avoid each other's hosts. A
  // function has several shards because one node is too slow for it, so those also avoid each
  // other's sets. Otherwise they fill the last set, which may then have no partition. Returns
  // whether the shard has moved.
  bool place_shard(std::size_t shard) {
    const std::uint32_t old_slot = leader_slots_[shard];
    count_group(shard, -1);
    const std::uint32_t new_slot = find_cheapest(nodes_.size(), [&](std::uint32_t slot) {
      SetProperties& set = sets_[slot / set_size_];
      int neighbor_count = 0;
      for (const NodeId& member : placement_.replica_sets[slot / set_size_]) {
        neighbor_count += shard_replica_counts_[member.get_host()];
      }
      return std::tuple(slot != old_slot && !set.is_complete, !set.holds_only_shards,
                        shard_counts_[slot], neighbor_count,
                        set.shard_counts[get_function_id(shard)], slot != old_slot,
                        -std::int64_t{slot});
    });
    placement_.move_leader(shard, new_slot);
    count_group(shard, 1);
    return new_slot != old_slot;
  }

  // Without weights, a shard's leader gets only the partitions that would otherwise raise the
  // highest count of any node.
  std::vector<std::uint32_t> compute_partition_quotas() const {
    const bool has_general_set = !std::ranges::all_of(sets_, &SetProperties::holds_only_shards);
    std::vector<std::uint32_t> preferred_slots;
    std::vector<std::uint32_t> overflow_slots;
    for (std::uint32_t slot = 0; slot < nodes_.size(); ++slot) {
      if (has_general_set && sets_[slot / set_size_].holds_only_shards) continue;
      const bool is_preferred = shard_counts_[slot] == 0 || !placement_.weights.empty();
      (is_preferred ? preferred_slots : overflow_slots).push_back(slot);
    }
    const std::size_t max_count =
        divide_rounding_up(partition_count_, preferred_slots.size() + overflow_slots.size());
    const std::size_t preferred_count =
        std::min(partition_count_, max_count * preferred_slots.size());
    std::vector<std::uint32_t> quotas(nodes_.size());
    const WeightedBins bins{nodes_, placement_.weights, partition_counts_};
    bins.divide_items(preferred_count, preferred_slots, quotas);
    bins.divide_items(partition_count_ - preferred_count, overflow_slots, quotas);
    return quotas;
  }

  void place_partitions(const std::vector<std::uint32_t>& quotas) {
    for (const MoveCost max_cost :
         {MoveCost::kWarm, MoveCost::kLoadsCache, MoveCost::kCopiesState}) {
      for (std::size_t partition = 0; partition < partition_count_; ++partition) {
        const std::uint32_t slot = leader_slots_[partition];
        if (slot == kUnplaced ? max_cost != MoveCost::kCopiesState
                              : partition_counts_[slot] <= quotas[slot]) {
          continue;
        }
        const auto is_unsuitable = [&](std::uint32_t target) {
          return partition_counts_[target] >= quotas[target] ||
                 placement_.get_move_cost(partition, target) > max_cost;
        };
        const std::uint32_t target = find_cheapest(nodes_.size(), [&](std::uint32_t candidate) {
          return std::tuple(is_unsuitable(candidate), partition_counts_[candidate]);
        });
        if (is_unsuitable(target)) continue;
        count_group(partition, -1);
        placement_.move_leader(partition, target);
        count_group(partition, 1);
      }
    }
  }

  // Returns the other slots of the group's set, cyclically from its leader's. A node that leads
  // only shards succeeds no partition's leader, unless no other can.
  std::vector<std::uint32_t> list_possible_successors(std::size_t group) const {
    const std::uint32_t leader = leader_slots_[group];
    std::vector<std::uint32_t> slots;
    for (std::uint32_t offset = 1; offset < set_size_; ++offset) {
      slots.push_back(leader - leader % set_size_ + (leader + offset) % set_size_);
    }
    const auto leads_only_shards = [&](std::uint32_t slot) {
      return shard_counts_[slot] > 0 && partition_counts_[slot] == 0;
    };
    if (group < partition_count_ && !std::ranges::all_of(slots, leads_only_shards)) {
      std::erase_if(slots, leads_only_shards);
    }
    return slots;
  }

  // Divides the groups of each leader evenly among its followers.
  void place_successors() {
    absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> pair_counts;
    std::vector<std::uint32_t> successor_counts(nodes_.size());
    const auto count_successor = [&](std::size_t group) {
      ++pair_counts[{leader_slots_[group], placement_.successor_slots[group]}];
      ++successor_counts[placement_.successor_slots[group]];
    };
    std::vector<std::size_t> unplaced_groups;
    for (std::size_t group = 0; group < leader_slots_.size(); ++group) {
      const std::uint32_t leader = leader_slots_[group];
      const std::uint32_t successor = placement_.successor_slots[group];
      const std::vector<std::uint32_t> slots = list_possible_successors(group);
      const std::size_t quota =
          divide_rounding_up(partition_counts_[leader] + shard_counts_[leader], slots.size());
      if (std::ranges::count(slots, successor) > 0 && pair_counts[{leader, successor}] < quota) {
        count_successor(group);
      } else {
        unplaced_groups.push_back(group);
      }
    }
    for (const std::size_t group : unplaced_groups) {
      placement_.successor_slots[group] =
          std::ranges::min(list_possible_successors(group), {}, [&](std::uint32_t slot) {
            return std::pair(pair_counts[{leader_slots_[group], slot}], successor_counts[slot]);
          });
      count_successor(group);
    }
  }

  ReplicaPlacement& placement_;
  const std::vector<std::uint32_t>& leader_slots_;
  std::uint32_t set_size_;
  const std::vector<std::uint8_t>& shard_function_ids_;
  std::size_t partition_count_;
  std::vector<NodeId> nodes_;  // By slot.
  std::vector<SetProperties> sets_;
  std::vector<std::uint32_t> partition_counts_;  // By leader slot.
  std::vector<std::uint32_t> shard_counts_;      // By leader slot.
  absl::flat_hash_map<HostIp, int> shard_replica_counts_;
};

}  // namespace

void place_leaders(ReplicaPlacement& placement, const ReplicaConstraints& constraints) {
  if (!placement.replica_sets.empty()) LeaderPlacer(placement, constraints).place();
}

}  // namespace chainkeeper
