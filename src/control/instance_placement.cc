#include "control/instance_placement.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

namespace chainkeeper {
namespace {

absl::flat_hash_map<std::uint64_t, int> count_by_domain(const std::vector<Candidate>& instances) {
  absl::flat_hash_map<std::uint64_t, int> counts;
  for (const Candidate& instance : instances) ++counts[instance.domain];
  return counts;
}

void remove_instance(SegmentPlacement& segment) {
  auto domain_counts = count_by_domain(segment.instances);
  absl::flat_hash_map<NodeId, int> active_counts;
  for (const InstancePair& pair : segment.partitions) ++active_counts[pair.active];
  const auto get_cost = [&](std::uint32_t index) {
    const Candidate& instance = segment.instances[index];
    const int count = active_counts[instance.id];
    return std::tuple(count > 0, -domain_counts[instance.domain], count, -std::int64_t{index});
  };
  segment.instances.erase(segment.instances.begin() +
                          find_cheapest(segment.instances.size(), get_cost));
}

// Moves the best of `unused` to `segment`. Returns false if none can run it.
bool add_instance(SegmentPlacement& segment, std::size_t segment_index,
                  std::vector<InstanceCandidate>& unused) {
  if (unused.empty()) return false;
  auto domain_counts = count_by_domain(segment.instances);
  const auto is_unsuitable = [&](std::uint32_t index) {
    return unused[index].segment_index.value_or(segment_index) != segment_index;
  };
  const std::uint32_t best = find_cheapest(unused.size(), [&](std::uint32_t index) {
    return std::tuple(is_unsuitable(index), !unused[index].segment_index,
                      domain_counts[unused[index].node.domain]);
  });
  if (is_unsuitable(best)) return false;
  segment.instances.push_back(unused[best].node);
  unused.erase(unused.begin() + best);
  return true;
}

// Works with indexes into SegmentPlacement::instances.
class PartitionPlacer {
 public:
  PartitionPlacer(SegmentPlacement& placement, const std::vector<std::uint32_t>& leader_slots)
      : placement_(placement),
        instances_(placement.instances),
        leader_slots_(leader_slots),
        order_(placement.partitions.size()),
        actives_(placement.partitions.size(), kUnplaced),
        standbys_(placement.partitions.size(), kUnplaced),
        active_counts_(instances_.size()),
        standby_counts_(instances_.size()),
        has_several_domains_(count_by_domain(instances_).size() > 1) {
    for (std::uint32_t index = 0; index < instances_.size(); ++index) {
      indexes_[instances_[index].id] = index;
    }
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::stable_sort(order_, {}, [&](std::uint32_t index) { return leader_slots[index]; });
  }

  void place(const std::map<std::uint16_t, NodeId>& pins) {
    for (const std::uint32_t partition : order_) {
      const auto pin = pins.find(partition);
      set_active(partition,
                 find_index(pin != pins.end() ? pin->second : get_old(partition).active));
    }
    const std::vector<std::uint32_t> quotas = compute_quotas(
        placement_.list_instance_nodes(), placement_.weights, active_counts_, order_.size());
    if (pins.empty()) evict_excess_actives(quotas);
    place_actives(quotas);
    if (instances_.size() > 1) place_standbys();
    for (const std::uint32_t partition : order_) {
      placement_.partitions[partition] = {get_id(actives_[partition]),
                                          get_id(standbys_[partition])};
    }
  }

 private:
  const InstancePair& get_old(std::uint32_t partition) const {
    return placement_.partitions[partition];
  }

  NodeId get_id(std::uint32_t index) const {
    return index == kUnplaced ? NodeId{} : instances_[index].id;
  }

  std::uint32_t find_index(const NodeId& id) const {
    const auto found = indexes_.find(id);
    return found == indexes_.end() ? kUnplaced : found->second;
  }

  // Returns, by instance, how many partitions of the leader of `partition` use it in either role.
  std::vector<int>& get_link_counts(std::uint32_t partition) {
    return link_counts_.try_emplace(leader_slots_[partition], instances_.size()).first->second;
  }

  void assign(std::uint32_t partition, std::uint32_t instance, std::vector<std::uint32_t>& role,
              std::vector<std::uint32_t>& counts) {
    if (const std::uint32_t old = std::exchange(role[partition], instance); old != kUnplaced) {
      --counts[old];
      --get_link_counts(partition)[old];
    }
    if (instance == kUnplaced) return;
    ++counts[instance];
    ++get_link_counts(partition)[instance];
  }

  void set_active(std::uint32_t partition, std::uint32_t instance) {
    assign(partition, instance, actives_, active_counts_);
  }

  void set_standby(std::uint32_t partition, std::uint32_t instance) {
    assign(partition, instance, standbys_, standby_counts_);
  }

  // An instance gives up the leaders for which it does least, so that it loses peers.
  void evict_excess_actives(const std::vector<std::uint32_t>& quotas) {
    std::vector<std::uint32_t> partitions = order_;
    std::erase_if(partitions, [&](std::uint32_t index) { return actives_[index] == kUnplaced; });
    std::ranges::stable_sort(partitions, {}, [&](std::uint32_t partition) {
      return get_link_counts(partition)[actives_[partition]];
    });
    for (const std::uint32_t partition : partitions) {
      const std::uint32_t instance = actives_[partition];
      if (active_counts_[instance] > quotas[instance]) set_active(partition, kUnplaced);
    }
  }

  void place_actives(const std::vector<std::uint32_t>& quotas) {
    for (const std::uint32_t partition : order_) {
      if (actives_[partition] != kUnplaced) continue;
      const std::vector<int>& links = get_link_counts(partition);
      const std::uint32_t warm = find_index(get_old(partition).standby);
      set_active(partition, find_cheapest(instances_.size(), [&](std::uint32_t index) {
                   return std::tuple(active_counts_[index] >= quotas[index], index != warm,
                                     links[index] == 0);
                 }));
    }
  }

  bool can_be_standby(std::uint32_t partition, std::uint32_t instance) const {
    const std::uint32_t active = actives_[partition];
    return instance != kUnplaced && instance != active &&
           (!has_several_domains_ || instances_[instance].domain != instances_[active].domain);
  }

  // An instance with no active partition is the best standby: a failover overloads nothing.
  std::uint32_t choose_standby(std::uint32_t partition, std::uint32_t quota) {
    const std::vector<int>& links = get_link_counts(partition);
    return find_cheapest(instances_.size(), [&](std::uint32_t index) {
      const std::uint32_t count = standby_counts_[index];
      return std::tuple(!can_be_standby(partition, index), active_counts_[index] > 0,
                        std::max(count + 1, quota), links[index] == 0, count);
    });
  }

  // The quota is only a goal, because the failure domains may not allow an even split.
  void place_standbys() {
    const std::uint32_t quota = (order_.size() + instances_.size() - 1) / instances_.size();
    for (const std::uint32_t partition : order_) {
      // Both of the old instances are warm.
      for (const NodeId& old : {get_old(partition).active, get_old(partition).standby}) {
        if (can_be_standby(partition, find_index(old))) set_standby(partition, find_index(old));
      }
    }
    for (const std::uint32_t partition : order_) {
      if (standbys_[partition] != kUnplaced) continue;
      set_standby(partition, choose_standby(partition, quota));
    }
    for (const std::uint32_t partition : order_) {
      const std::uint32_t standby = standbys_[partition];
      if (standby_counts_[standby] <= quota || active_counts_[standby] == 0) continue;
      const std::uint32_t instance = choose_standby(partition, quota);
      if (standby_counts_[instance] < quota) set_standby(partition, instance);
    }
  }

  SegmentPlacement& placement_;
  const std::vector<Candidate>& instances_;
  const std::vector<std::uint32_t>& leader_slots_;
  std::vector<std::uint32_t> order_;  // The partitions, with those of one leader adjacent.
  std::vector<std::uint32_t> actives_;
  std::vector<std::uint32_t> standbys_;
  std::vector<std::uint32_t> active_counts_;
  std::vector<std::uint32_t> standby_counts_;
  bool has_several_domains_;
  absl::flat_hash_map<NodeId, std::uint32_t> indexes_;
  std::map<std::uint32_t, std::vector<int>> link_counts_;  // By leader slot.
};

}  // namespace

std::vector<NodeId> SegmentPlacement::list_instance_nodes() const {
  std::vector<NodeId> nodes;
  nodes.reserve(instances.size());
  for (const Candidate& instance : instances) nodes.push_back(instance.id);
  return nodes;
}

void select_instances(std::vector<SegmentPlacement>& segments,
                      const std::vector<std::uint32_t>& instance_counts,
                      const std::vector<InstanceCandidate>& candidates) {
  absl::flat_hash_map<NodeId, std::optional<std::uint8_t>> unselected;
  for (const auto& [node, segment_index] : candidates) unselected[node.id] = segment_index;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    SegmentPlacement& segment = segments[index];
    std::erase_if(segment.instances, [&](const Candidate& instance) {
      const auto found = unselected.find(instance.id);
      return found == unselected.end() || found->second.value_or(index) != index;
    });
    while (segment.instances.size() > instance_counts[index]) remove_instance(segment);
    for (const Candidate& instance : segment.instances) unselected.erase(instance.id);
  }
  std::vector<InstanceCandidate> unused = candidates;
  std::erase_if(unused, [&](const auto& entry) { return !unselected.contains(entry.node.id); });
  for (bool has_added = true; std::exchange(has_added, false);) {
    for (std::size_t index = 0; index < segments.size(); ++index) {
      if (segments[index].instances.size() >= instance_counts[index]) continue;
      has_added |= add_instance(segments[index], index, unused);
    }
  }
}

void place_partitions(SegmentPlacement& placement, const std::vector<std::uint32_t>& leader_slots,
                      const std::map<std::uint16_t, NodeId>& pins) {
  if (placement.instances.empty()) {
    std::ranges::fill(placement.partitions, InstancePair{});
    return;
  }
  PartitionPlacer(placement, leader_slots).place(pins);
}

}  // namespace chainkeeper
