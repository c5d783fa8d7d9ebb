#include "control/restart_source.h"

#include <algorithm>

#include "raft/membership.h"

namespace chainkeeper {
namespace {

// Returns the live store nodes that have, or have replaced, the directory of one of `voters`.
std::vector<NodeId> list_source_holders(const ClusterView& view, const GroupView& group,
                                        const std::vector<NodeId>& voters) {
  std::vector<NodeId> holders;
  for (const KnownNode* store : view.stores) {
    const auto image = std::ranges::find(group.images, store->id, &ImageView::node);
    const auto holds_voter = [&](const NodeId& voter) {
      return store->id == voter || store->is_successor_of(voter) ||
             (image != group.images.end() && contains_node(image->report->writers, voter));
    };
    if (std::ranges::any_of(voters, holds_voter)) holders.push_back(store->id);
  }
  return holders;
}

bool is_source_majority(const std::vector<NodeId>& holders, const std::vector<NodeId>& voters) {
  return 2 * holders.size() > voters.size();
}

}  // namespace

void record_restart_source(const ClusterView& view, const GroupView& group,
                           const std::vector<NodeId>& voters, ClusterSpec& next) {
  if (next.layout.protocol_version >= decltype(next.restart_sources)::kAddedVersion &&
      next.replica_count > 1 && voters.size() > 1 &&
      is_source_majority(list_source_holders(view, group, voters), voters)) {
    next.restart_sources.value[group.group] = voters;
  }
}

std::optional<std::vector<NodeId>> choose_source_voters(const ClusterView& view,
                                                        const GroupView& group) {
  const ReplicaReport* leader = group.leader.report;
  const auto source = view.spec.restart_sources.value.find(group.group);
  if (source == view.spec.restart_sources.value.end() || leader == nullptr ||
      leader->min_voter_count <= 1 || leader->voters.size() > 1) {
    return std::nullopt;
  }
  const std::vector<NodeId>& voters = source->second;
  std::vector<NodeId> holders = list_source_holders(view, group, voters);
  std::erase_if(holders, [&](const NodeId& id) {
    return view.registry.find_live_node(id)->report.disk.condition.has_failed;
  });
  std::ranges::stable_partition(holders, [&](const NodeId& id) { return id == group.leader.node; });
  std::vector<NodeId> candidates = holders;
  std::erase_if(candidates, [&](const NodeId& id) { return !view.is_candidate(id); });
  if (is_source_majority(candidates, voters)) return candidates;
  return is_source_majority(holders, voters) ? holders : std::vector<NodeId>{};
}

bool lacks_source_voters(const ClusterView& view, const GroupView& group) {
  const auto voters = choose_source_voters(view, group);
  return voters && voters->empty() && !view.spec.origins.contains(group.group);
}

bool are_restart_sources_obsolete(const ClusterView& view) {
  const auto& sources = view.spec.restart_sources.value;
  return !sources.empty() && std::ranges::all_of(view.groups, [&](const GroupView& group) {
    const ReplicaReport* leader = group.leader.report;
    return !sources.contains(group.group) ||
           (leader != nullptr && leader->min_voter_count == 0 && leader->is_membership_stable &&
            leader->is_membership_durable);
  });
}

}  // namespace chainkeeper
