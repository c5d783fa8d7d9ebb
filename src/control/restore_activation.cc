#include "control/restore_activation.h"

#include <algorithm>
#include <stdexcept>

#include <fmt/core.h>

#include "raft/membership.h"

namespace chainkeeper {

void check_disks_of_group(const ClusterStatus& status, const GroupStatus& group) {
  const auto has_failed_disk = [&](const NodeId& id) {
    const NodeStatus* node = status.find_node(id);
    return node != nullptr && node->disk.has_failed;
  };
  if (!has_majority(group.voters, has_failed_disk)) return;
  const NodeStatus& node = *status.find_node(*std::ranges::find_if(group.voters, has_failed_disk));
  throw std::runtime_error(fmt::format("a majority of the disks of {} has failed; {}: {}",
                                       status.layout->format_group(group.group), node.name,
                                       node.disk.alarm));
}

bool advance_restore(const ClusterStatus& status, const InitRequest& init,
                     const std::function<void(const OperatorRequest&)>& send_request,
                     const std::function<void()>& mark_set_consumed) {
  // A power cut can take the spec from etcd before any disk has it.
  if (!status.layout || status.layout->cluster_id != init.layout.cluster_id) return false;
  if (!status.is_prepared()) {
    return status.is_redundant() && std::ranges::all_of(status.groups, [&](const auto& group) {
             return !group.group.is_partition() || group.pause_revision == status.pause_revision;
           });
  }
  const auto is_durable = [](const GroupStatus& group) {
    return group.health == GroupHealth::kRedundant || group.health == GroupHealth::kDegraded;
  };
  for (const GroupStatus& group : status.groups) {
    if (!is_durable(group)) check_disks_of_group(status, group);
  }
  if (std::ranges::count(status.groups, GroupHealth::kLost, &GroupStatus::health) > 0) {
    send_request(init);
  } else if (status.is_spec_published && std::ranges::all_of(status.groups, is_durable)) {
    mark_set_consumed();
    send_request(ResumeRequest{kPreparedPauseRevision, {get_restored_set_location()}});
  }
  return false;
}

}  // namespace chainkeeper
