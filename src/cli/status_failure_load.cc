#include "cli/status_failure_load.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

namespace chainkeeper {
namespace {

double compute_group_load_percent(const NodeStatus& primary, const GroupId& group) {
  const auto& shares = primary.partition_shares.value;
  const auto share = group.is_partition() ? shares.find(group.index) : shares.end();
  return primary.load_percent * (share != shares.end() ? share->second / 1000.0
                                                       : 1.0 / std::max(primary.primary_count, 1U));
}

}  // namespace

FailureLoad predict_failure_load(const ClusterStatus& status, const SiteGetter& get_site) {
  std::map<NodeId, std::pair<const NodeStatus*, std::string>> live_nodes;  // With their sites.
  for (const NodeStatus& node : status.nodes) {
    if (node.state != NodeState::kDead) live_nodes[node.id] = {&node, get_site(node)};
  }
  std::map<std::pair<std::string, NodeId>, double> gains;  // By lost site and surviving node.
  // `alternatives` are in the order in which they take over.
  const auto add_takeover = [&](const GroupId& group, const NodeId& primary_id,
                                const std::vector<NodeId>& alternatives) {
    if (!live_nodes.contains(primary_id)) return;
    const NodeStatus& primary = *live_nodes.at(primary_id).first;
    const std::string& site = live_nodes.at(primary_id).second;
    const auto survivor = std::ranges::find_if(alternatives, [&](const NodeId& id) {
      return live_nodes.contains(id) && live_nodes.at(id).second != site;
    });
    if (survivor == alternatives.end()) return;
    gains[{site, *survivor}] += compute_group_load_percent(primary, group);
  };
  for (const GroupStatus& group : status.groups) {
    add_takeover(group.group, group.leader, group.voters);
    if (!group.partition) continue;
    for (const SegmentReport& segment : group.partition->segments) {
      add_takeover(group.group, segment.active_instance, segment.warm_instances);
    }
  }
  FailureLoad highest;
  for (const auto& [key, gain] : gains) {
    const NodeStatus& node = *live_nodes.at(key.second).first;
    if (node.load_percent + gain > highest.percent) {
      highest = {node.load_percent + gain, node.name, key.first};
    }
  }
  return highest;
}

}  // namespace chainkeeper
