// Chooses the instances of each segment.
#include <algorithm>
#include <tuple>

#include <absl/container/flat_hash_map.h>

#include "control/instance_placement.h"

namespace chainkeeper {
namespace {

class InstanceSelector {
 public:
  InstanceSelector(SegmentPlacement& segment, std::size_t segment_index,
                   const StoreTopology& topology)
      : instances_(segment.instances), segment_index_(segment_index) {
    for (const PartitionSite& site : topology.partitions) ++hosts_[site.leader_host].leader_count;
    for (const InstancePair& pair : segment.partitions) ++active_counts_[pair.active];
    for (const Candidate& instance : instances_) count_instance(instance, 1);
  }

  void remove_instance() {
    const auto instance = find_least_useful();
    count_instance(*instance, -1);
    instances_.erase(instance);
  }

  // Returns how urgently the segment needs the best of `unused`, least first, or nothing if none
  // can run it. One that would leave a complete segment on a single host is better used elsewhere.
  std::optional<std::pair<bool, std::size_t>> rank_need(
      const std::vector<InstanceCandidate>& unused, std::size_t instance_count) {
    if (unused.empty() || instances_.size() >= instance_count) return std::nullopt;
    const InstanceCandidate& best = unused[find_best_candidate(unused)];
    if (!can_run_segment(best)) return std::nullopt;
    const bool completes_on_one_host =
        !instances_.empty() && instances_.size() + 1 == instance_count &&
        hosts_[best.node.id.get_host()].instance_count == std::ssize(instances_) &&
        domain_counts_[best.node.domain] == std::ssize(instances_);
    return std::pair(completes_on_one_host, instances_.size());
  }

  // Moves the best of `unused` to the segment. Requires that one can run it.
  void add_instance(std::vector<InstanceCandidate>& unused) {
    const std::uint32_t best = find_best_candidate(unused);
    count_instance(instances_.emplace_back(unused[best].node), 1);
    unused.erase(unused.begin() + best);
  }

  // Leaders move to other hosts in a repair, or when hosts are added. Gives such a host one of its
  // `unused` instances, in exchange for one that is not the only local instance of any leader.
  void follow_leaders(std::vector<InstanceCandidate>& unused) {
    for (InstanceCandidate& candidate : unused) {
      if (instances_.empty() || !can_run_segment(candidate) ||
          compute_supply(candidate.node, 0) > 0) {
        continue;
      }
      Candidate& replaced = *find_least_useful();
      const bool leaves_one_domain =
          instances_.size() > 1 && replaced.domain != candidate.node.domain &&
          domain_counts_[candidate.node.domain] + 1 == std::ssize(instances_);
      if (compute_supply(replaced, -1) == 0 || leaves_one_domain) continue;
      exchange_instance(replaced, candidate);
    }
  }

  // If one failure could end all instances, exchanges one for an `unused` one in another domain,
  // or else on another host.
  void separate_instances(std::vector<InstanceCandidate>& unused) {
    if (instances_.size() < 2 || unused.empty()) return;
    const auto get_overlap = [&](const Candidate& node) {
      return std::pair(domain_counts_[node.domain] == std::ssize(instances_),
                       hosts_[node.id.get_host()].instance_count == std::ssize(instances_));
    };
    InstanceCandidate& best = unused[find_cheapest(unused.size(), [&](std::uint32_t index) {
      const auto& [node, segment_index] = unused[index];
      return std::tuple(!can_run_segment(unused[index]), get_overlap(node), !segment_index,
                        compute_supply(node, 0));
    })];
    if (can_run_segment(best) && get_overlap(best.node) < get_overlap(instances_.front())) {
      exchange_instance(*find_least_useful(), best);
    }
  }

 private:
  struct HostCounts {
    int leader_count = 0;
    int instance_count = 0;
  };

  bool can_run_segment(const InstanceCandidate& candidate) const {
    return candidate.segment_index.value_or(segment_index_) == segment_index_;
  }

  std::uint32_t find_best_candidate(const std::vector<InstanceCandidate>& unused) {
    return find_cheapest(unused.size(), [&](std::uint32_t index) {
      const auto& [node, segment_index] = unused[index];
      const int domain_count = domain_counts_[node.domain];
      return std::tuple(!can_run_segment(unused[index]), !segment_index,
                        domain_count == std::ssize(instances_), compute_supply(node, 0),
                        domain_count);
    });
  }

  void count_instance(const Candidate& instance, int increment) {
    domain_counts_[instance.domain] += increment;
    hosts_[instance.id.get_host()].instance_count += increment;
  }

  void exchange_instance(Candidate& replaced, InstanceCandidate& unused) {
    count_instance(replaced, -1);
    count_instance(unused.node, 1);
    std::swap(replaced, unused.node);
    unused.segment_index = segment_index_;
  }

  // Returns the instances per led partition of the host of `node`, after adding `increment`.
  double compute_supply(const Candidate& node, int increment) {
    const HostCounts& host = hosts_[node.id.get_host()];
    if (host.leader_count == 0) return std::numeric_limits<double>::infinity();
    return static_cast<double>(host.instance_count + increment) / host.leader_count;
  }

  std::vector<Candidate>::iterator find_least_useful() {
    std::erase_if(domain_counts_, [](const auto& entry) { return entry.second == 0; });
    const auto get_cost = [&](std::uint32_t index) {
      const Candidate& instance = instances_[index];
      const int active_count = active_counts_[instance.id];
      const int domain_count = domain_counts_[instance.domain];
      const bool leaves_one_domain = domain_counts_.size() == 2 && domain_count == 1;
      return std::tuple(leaves_one_domain, -compute_supply(instance, -1), active_count > 0,
                        -domain_count, active_count, -std::int64_t{index});
    };
    return instances_.begin() + find_cheapest(instances_.size(), get_cost);
  }

  std::vector<Candidate>& instances_;
  std::size_t segment_index_;
  absl::flat_hash_map<HostIp, HostCounts> hosts_;
  absl::flat_hash_map<NodeId, int> active_counts_;
  std::map<std::uint64_t, int> domain_counts_;
};

}  // namespace

void select_instances(std::vector<SegmentPlacement>& segments,
                      const std::vector<std::uint32_t>& instance_counts,
                      const std::vector<InstanceCandidate>& candidates,
                      const StoreTopology& topology) {
  absl::flat_hash_map<NodeId, std::optional<std::uint8_t>> unselected;
  for (const auto& [node, segment_index] : candidates) unselected[node.id] = segment_index;
  std::vector<InstanceSelector> selectors;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    SegmentPlacement& segment = segments[index];
    std::erase_if(segment.instances, [&](const Candidate& instance) {
      const auto found = unselected.find(instance.id);
      return found == unselected.end() || found->second.value_or(index) != index;
    });
    InstanceSelector& selector = selectors.emplace_back(segment, index, topology);
    while (segment.instances.size() > instance_counts[index]) selector.remove_instance();
    for (const Candidate& instance : segment.instances) unselected.erase(instance.id);
  }
  std::vector<InstanceCandidate> unused = candidates;
  std::erase_if(unused, [&](const auto& entry) { return !unselected.contains(entry.node.id); });
  while (!segments.empty()) {
    const auto rank_need = [&](std::uint32_t index) {
      const auto rank = selectors[index].rank_need(unused, instance_counts[index]);
      return std::pair(!rank, rank);
    };
    const std::uint32_t neediest = find_cheapest(segments.size(), rank_need);
    if (rank_need(neediest).first) break;
    selectors[neediest].add_instance(unused);
  }
  for (InstanceSelector& selector : selectors) selector.separate_instances(unused);
  for (InstanceSelector& selector : selectors) selector.follow_leaders(unused);
}

}  // namespace chainkeeper
