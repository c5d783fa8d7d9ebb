#include "control/instance_placement.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <tuple>
#include <utility>

#include <absl/container/flat_hash_map.h>

namespace chainkeeper {
namespace {

// The partitions of a failed instance go to at most about this many others. More would lower each
// one's gain little, and every further peer costs a leader a system call per update.
constexpr std::size_t kMaxTakeoverFanOut = 4;

enum class FailureScope : std::uint8_t { kInstance, kDomain, kHost };

// By FailureScope, then by instance.
using TakeoverCounts = std::array<std::vector<std::uint32_t>*, 3>;

// Works with indexes into SegmentPlacement::instances.
class PartitionPlacer {
 public:
  PartitionPlacer(SegmentPlacement& placement, const StoreTopology& topology)
      : placement_(placement),
        instances_(placement.instances),
        topology_(topology),
        sites_(topology.partitions),
        order_(placement.partitions.size()),
        actives_(placement.partitions.size(), kUnplaced),
        standbys_(placement.partitions.size(), kUnplaced),
        active_counts_(instances_.size()),
        standby_counts_(instances_.size()),
        has_several_domains_(std::ranges::count(instances_, instances_[0].domain,
                                                &Candidate::domain) < std::ssize(instances_)) {
    for (std::uint32_t index = 0; index < instances_.size(); ++index) {
      indexes_[instances_[index].id] = index;
      has_several_hosts_ |= get_host(index) != get_host(0);
    }
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::stable_sort(order_, {},
                             [&](std::uint32_t index) { return sites_[index].leader_slot; });
  }

  void place(const std::map<std::uint16_t, NodeId>& pins) {
    for (const std::uint32_t partition : order_) {
      const auto pin = pins.find(partition);
      set_active(partition,
                 find_index(pin != pins.end() ? pin->second : get_old(partition).active));
    }
    compute_active_quotas();
    place_actives(pins.empty() ? remove_actives() : std::vector<std::uint32_t>{});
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
    return link_counts_.try_emplace(sites_[partition].leader_slot, instances_.size()).first->second;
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

  HostIp get_host(std::uint32_t instance) const { return instances_[instance].id.get_host(); }

  // A pool's share is proportional to its instances, plus the partitions that its host leads beyond
  // the mean of all store nodes. So if every host has the same ratio of instances to store nodes,
  // its share is exactly what it leads.
  void compute_active_quotas() {
    std::map<std::optional<HostIp>, std::vector<std::uint32_t>> pools;
    for (std::uint32_t index = 0; index < instances_.size(); ++index) {
      pools[topology_.get_pool(instances_[index].id)].push_back(index);
    }
    double store_count = 0;
    for (const auto& [host, count] : topology_.store_counts) store_count += count;
    std::map<HostIp, std::uint32_t> leader_counts = topology_.count_leaders();
    const auto compute_surplus = [&](std::optional<HostIp> host) {
      if (!host) return 0.0;
      return leader_counts[*host] - sites_.size() * topology_.store_counts.at(*host) / store_count;
    };
    double base_count = sites_.size();
    for (const auto& [host, members] : pools) base_count -= compute_surplus(host);
    std::vector<double> shares;
    std::vector<double> demands;
    for (const auto& [host, members] : pools) {
      shares.push_back(
          std::max(0.0, base_count * members.size() / instances_.size() + compute_surplus(host)));
      // Local partitions take precedence over those that a pool has now.
      double& demand = demands.emplace_back(
          host && leader_counts[*host] > shares.back() ? 2 * sites_.size() : 0);
      for (const std::uint32_t member : members) demand += active_counts_[member];
    }
    const std::vector<std::uint32_t> pool_quotas = compute_quotas(shares, demands, sites_.size());
    const std::vector<NodeId> nodes = placement_.list_instance_nodes();
    const WeightedBins bins{nodes, placement_.weights, active_counts_};
    active_quotas_.resize(nodes.size());
    for (std::size_t index = 0; const auto& [host, members] : pools) {
      bins.divide_items(pool_quotas[index++], members, active_quotas_);
    }
  }

  // Returns the partitions that had an active instance, in the order in which they may keep it. An
  // instance gives up the leaders for which it does least, so that it loses peers.
  std::vector<std::uint32_t> remove_actives() {
    std::vector<std::uint32_t> partitions(order_.rbegin(), order_.rend());
    std::erase_if(partitions, [&](std::uint32_t index) { return actives_[index] == kUnplaced; });
    std::ranges::stable_sort(partitions, std::greater{}, [&](std::uint32_t partition) {
      return get_link_counts(partition)[actives_[partition]];
    });
    for (const std::uint32_t partition : partitions) set_active(partition, kUnplaced);
    return partitions;
  }

  void place_actives(const std::vector<std::uint32_t>& removed_partitions) {
    for (const bool requires_local : {true, false}) {
      const auto is_unsuitable = [&](std::uint32_t partition, std::uint32_t instance) {
        return active_counts_[instance] >= active_quotas_[instance] ||
               (requires_local && get_host(instance) != sites_[partition].leader_host);
      };
      for (const std::uint32_t partition : removed_partitions) {
        const std::uint32_t old = find_index(get_old(partition).active);
        if (actives_[partition] == kUnplaced && !is_unsuitable(partition, old)) {
          set_active(partition, old);
        }
      }
      for (const std::uint32_t partition : order_) {
        if (actives_[partition] != kUnplaced) continue;
        const std::vector<int>& links = get_link_counts(partition);
        const std::uint32_t warm = find_index(get_old(partition).standby);
        const std::uint32_t instance = find_cheapest(instances_.size(), [&](std::uint32_t index) {
          return std::tuple(is_unsuitable(partition, index), index != warm, links[index] == 0);
        });
        if (!requires_local || !is_unsuitable(partition, instance)) set_active(partition, instance);
      }
    }
  }

  bool can_be_standby(std::uint32_t partition, std::uint32_t instance) const {
    const std::uint32_t active = actives_[partition];
    if (instance == kUnplaced || instance == active) return false;
    return has_several_domains_ ? instances_[instance].domain != instances_[active].domain
                                : !has_several_hosts_ || get_host(instance) != get_host(active);
  }

  bool is_near_successor(std::uint32_t partition, std::uint32_t instance) const {
    return get_host(instance) == sites_[partition].successor_host;
  }

  // Returns, for each failure that ends the active instance of `partition`, how many partitions
  // each instance would take over.
  TakeoverCounts get_takeover_counts(std::uint32_t partition) {
    const std::uint32_t active = actives_[partition];
    const auto get_counts = [&](FailureScope scope, std::uint64_t id) {
      return &takeover_counts_.try_emplace({scope, id}, instances_.size()).first->second;
    };
    return {get_counts(FailureScope::kInstance, active),
            get_counts(FailureScope::kDomain, instances_[active].domain),
            get_counts(FailureScope::kHost, static_cast<std::uint64_t>(get_host(active)))};
  }

  void set_standby(std::uint32_t partition, std::uint32_t instance) {
    for (std::vector<std::uint32_t>* counts : get_takeover_counts(partition)) {
      if (standbys_[partition] != kUnplaced) --(*counts)[standbys_[partition]];
      if (instance != kUnplaced) ++(*counts)[instance];
    }
    assign(partition, instance, standbys_, standby_counts_);
  }

  // Moves the standby only if that lowers its cost, because the new one needs a snapshot. Each move
  // lowers the sum of all standbys' costs, so repeated calls end. Returns whether it has moved.
  bool improve_standby(std::uint32_t partition) {
    const std::uint32_t old = standbys_[partition];
    set_standby(partition, kUnplaced);
    const std::uint32_t quota = divide_rounding_up(order_.size(), instances_.size());
    const std::uint32_t share = divide_rounding_up(quota, kMaxTakeoverFanOut);
    const TakeoverCounts takeovers = get_takeover_counts(partition);
    const auto get_cost = [&](std::uint32_t index) {
      return std::tuple(!is_near_successor(partition, index), (*takeovers[0])[index] / share,
                        (*takeovers[1])[index] / share, (*takeovers[2])[index] / share,
                        std::max(standby_counts_[index] + 1, quota));
    };
    // An instance with no active partition is the best standby: a failover overloads nothing.
    const auto get_rank = [&](std::uint32_t index) {
      return std::tuple(!can_be_standby(partition, index), !is_near_successor(partition, index),
                        active_counts_[index] > 0);
    };
    const std::vector<int>& links = get_link_counts(partition);
    const std::uint32_t best = find_cheapest(instances_.size(), [&](std::uint32_t index) {
      // One that has just taken over a partition has no time to load a snapshot.
      const bool is_loaded = active_counts_[index] > median_active_count_;
      const auto cost = get_cost(index);
      return std::tuple(get_rank(index), std::get<1>(cost), is_loaded, cost, links[index] == 0,
                        standby_counts_[index]);
    });
    const bool moves = old == kUnplaced || get_cost(best) < get_cost(old);
    set_standby(partition, moves ? best : old);
    return moves;
  }

  void place_standbys() {
    std::vector<std::uint32_t> sorted_counts = active_counts_;
    std::ranges::sort(sorted_counts);
    median_active_count_ = sorted_counts[sorted_counts.size() / 2];
    for (const std::uint32_t partition : order_) {
      // Both of the old instances are warm.
      for (const NodeId& old : {get_old(partition).active, get_old(partition).standby}) {
        const std::uint32_t instance = find_index(old);
        if (!can_be_standby(partition, instance)) continue;
        const std::uint32_t other = standbys_[partition];
        if (other == kUnplaced || is_near_successor(partition, instance) ||
            !is_near_successor(partition, other)) {
          set_standby(partition, instance);
        }
      }
    }
    for (const std::uint32_t partition : order_) {
      if (standbys_[partition] == kUnplaced) improve_standby(partition);
    }
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      for (const std::uint32_t partition : order_) has_moved |= improve_standby(partition);
    }
  }

  SegmentPlacement& placement_;
  const std::vector<Candidate>& instances_;
  const StoreTopology& topology_;
  const std::vector<PartitionSite>& sites_;
  std::vector<std::uint32_t> order_;  // The partitions, with those of one leader adjacent.
  std::vector<std::uint32_t> actives_;
  std::vector<std::uint32_t> standbys_;
  std::vector<std::uint32_t> active_counts_;
  std::vector<std::uint32_t> active_quotas_;
  std::vector<std::uint32_t> standby_counts_;
  std::uint32_t median_active_count_ = 0;
  bool has_several_domains_;
  bool has_several_hosts_ = false;
  absl::flat_hash_map<NodeId, std::uint32_t> indexes_;
  std::map<std::uint32_t, std::vector<int>> link_counts_;  // By leader slot.
  std::map<std::pair<FailureScope, std::uint64_t>, std::vector<std::uint32_t>> takeover_counts_;
};

}  // namespace

std::vector<NodeId> SegmentPlacement::list_instance_nodes() const {
  std::vector<NodeId> nodes;
  nodes.reserve(instances.size());
  for (const Candidate& instance : instances) nodes.push_back(instance.id);
  return nodes;
}

NodeWeights SegmentPlacement::count_active_partitions() const {
  NodeWeights counts = count_items(list_instance_nodes(), /*bins=*/{});
  for (const InstancePair& pair : partitions) ++counts[pair.active];
  return counts;
}

std::map<HostIp, std::uint32_t> StoreTopology::count_leaders() const {
  std::map<HostIp, std::uint32_t> counts;
  for (const PartitionSite& site : partitions) ++counts[site.leader_host];
  return counts;
}

void place_partitions(SegmentPlacement& placement, const StoreTopology& topology,
                      const std::map<std::uint16_t, NodeId>& pins) {
  placement.is_pinned = !pins.empty();
  if (placement.instances.empty()) {
    std::ranges::fill(placement.partitions, InstancePair{});
    return;
  }
  PartitionPlacer(placement, topology).place(pins);
}

}  // namespace chainkeeper
