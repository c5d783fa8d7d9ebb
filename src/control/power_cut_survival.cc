#include "control/power_cut_survival.h"

#include <algorithm>

#include <fmt/core.h>

#include "control/disk_restart.h"
#include "control/restart_source.h"
#include "raft/membership.h"

namespace chainkeeper {

std::string_view predict_restart_obstacle(const ClusterView& view, const GroupView& group) {
  const std::optional<ImageView> best = find_better_image(group, /*survivor=*/std::nullopt);
  const auto origin = view.spec.origins.find(group.group);
  const bool is_restarting = origin != view.spec.origins.end() && origin->second.is_automatic;
  if (!best || (best->report->generation < group.generation && !is_restarting))
    return "has yet to flush its first image";
  const std::vector<NodeId>& voters = best->report->voters;
  if (!has_source_images(view, group, voters) ||
      view.stores.size() < get_min_voter_count(view.spec))
    return "has its image on too few disks";
  if (!view.has_live_collector && list_source_holders(view, group, voters).size() < voters.size())
    return "lacks a store node, and no collector runs";
  return {};
}

std::optional<std::string> find_power_cut_obstacle(const ClusterStatus& status) {
  if (status.is_prepared()) return "the restore is incomplete";
  for (const GroupStatus& group : status.groups) {
    const auto disk_count = std::ranges::count_if(status.nodes, [&](const NodeStatus& node) {
      return contains_node(group.voters, node.id) && node.state != NodeState::kDead &&
             node.disk.flush_count > 0 && node.disk.is_working();
    });
    const std::string name = status.layout->format_group(group.group);
    if (2 * disk_count <= std::ssize(group.voters)) {
      return fmt::format("{} has {} working disks for {} replicas", name, disk_count,
                         group.voters.size());
    }
    if (!group.power_cut_obstacle.has_default())
      return fmt::format("{} {}", name, group.power_cut_obstacle.value);
  }
  return std::nullopt;
}

}  // namespace chainkeeper
