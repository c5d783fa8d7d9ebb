#include "control/cluster_view.h"

#include "control/chain_change.h"
#include "net/slowdown.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

void raise_generation(GroupView& group, Generation generation) {
  if (generation <= group.generation) return;
  group.generation = generation;
  group.obsolete_replicas.insert(group.obsolete_replicas.end(), group.replicas.begin(),
                                 group.replicas.end());
  group.replicas.clear();
}

void add_replica(GroupView& group, const ReplicaView& replica) {
  raise_generation(group, replica.report->generation);
  const bool is_current = replica.report->generation == group.generation;
  (is_current ? group.replicas : group.obsolete_replicas).push_back(replica);
}

void find_leader(GroupView& group) {
  for (const ReplicaView& replica : group.replicas) {
    if (replica.report->is_leader &&
        (group.leader.report == nullptr || replica.report->term > group.leader.report->term)) {
      group.leader = replica;
    }
  }
  if (const PartitionReport* report = group.find_partition_report()) {
    group.stall_duration = report->stall_duration;
  }
}

}  // namespace

const ReplicaReport* GroupView::find_newest_report() const {
  if (leader.report != nullptr || replicas.empty()) return leader.report;
  const auto get_index = [](const ReplicaView& view) { return view.report->membership_index; };
  return std::ranges::max(replicas, {}, get_index).report;
}

const PartitionReport* GroupView::find_partition_report() const {
  return leader.report != nullptr && leader.report->partition ? &*leader.report->partition
                                                              : nullptr;
}

bool GroupView::has_replica_on(const NodeId& node) const {
  return std::ranges::find(replicas, node, &ReplicaView::node) != replicas.end();
}

bool GroupView::has_quorum(const std::function<bool(const NodeId&)>& predicate) const {
  const ReplicaReport* report = find_newest_report();
  if (report == nullptr) return false;
  const Membership membership{.voters = report->voters, .outgoing_voters = report->outgoing_voters};
  return membership.has_quorum(predicate);
}

bool GroupView::has_quorum() const {
  return has_quorum([&](const NodeId& voter) { return has_replica_on(voter); });
}

ClusterView::ClusterView(const ClusterSpec& cluster_spec, const NodeRegistry& node_registry)
    : spec(cluster_spec),
      registry(node_registry),
      stores(registry.list_members(get_cluster_id(), NodeRole::kStore)),
      instances(registry.list_members(get_cluster_id(), NodeRole::kInstance)) {
  for (const GroupId& group : spec.layout.list_groups()) {
    groups.push_back({.group = group, .generation = spec.get_generation(group)});
  }
  const auto shards = std::span(groups).subspan(spec.layout.partition_count);
  const auto get_group = [&](const GroupId& id) -> GroupView& {
    return id.is_partition() ? groups[id.index]
                             : *std::ranges::lower_bound(shards, id, {}, &GroupView::group);
  };
  for (const KnownNode* store : stores) {
    for (const ReplicaReport& report : store->report.replicas) {
      if (report.is_empty || !spec.layout.has_group(report.group)) continue;
      add_replica(get_group(report.group), {store->id, &report});
    }
    if (store->report.disk.cluster_id != get_cluster_id()) continue;
    for (const ImageReport& image : store->report.disk.images) {
      if (!spec.layout.has_group(image.group)) continue;
      raise_generation(get_group(image.group), image.generation);
      get_group(image.group).images.push_back({store->id, &image});
    }
  }
  for (GroupView& group : groups) find_leader(group);
  for (const KnownNode* store : stores)
    usual_descheduled_percent += std::min(store->descheduled_percent, kSlowPercent);
  usual_descheduled_percent /= std::max(static_cast<int>(stores.size()), 1);
  for (const auto& [id, node] : registry.get_nodes()) {
    if (node.report.cluster_id != get_cluster_id()) continue;
    const auto drain = spec.drained_domains.find(node.report.failure_domain);
    if (drain != spec.drained_domains.end() && node.report.join_revision < drain->second &&
        node.report.role != NodeRole::kGateway && !is_drained(id)) {
      drained_nodes.push_back(id);
    }
    if (!node.is_alive) continue;
    for (const StalledGroup& stall : node.report.stalled_groups) {
      if (!spec.layout.has_group(stall.group)) continue;
      GroupView& group = get_group(stall.group);
      group.waiting_clients.push_back({id, &stall});
      group.stall_duration = std::max(group.stall_duration, stall.duration);
    }
  }
}

bool ClusterView::is_drained(const NodeId& node) const {
  return contains_node(drained_nodes, node);
}

bool ClusterView::is_candidate(const NodeId& node) const {
  const KnownNode* known = registry.find_live_node(node);
  if (known == nullptr) return false;
  // A member that refuses the functions of a pending reload ends that, and is not replaced.
  const NodeReport& report = known->report;
  const bool accepts_layout =
      report.join_error.empty() ||
      (report.cluster_id != 0 &&
       (has_pending_addition(spec) || report.functions_hash == hash_functions(spec.layout)));
  return known->is_member_of(get_cluster_id()) && accepts_layout && known->repair_error.empty() &&
         !is_drained(node);
}

bool ClusterView::has_failed_to_load(const NodeReport& instance) const {
  return instance.load_errors.contains(spec.config.version) ||
         (!instance.load_errors.empty() && instance.loaded_versions.empty());
}

bool ClusterView::is_slow(const NodeId& node) const {
  const KnownNode* known = registry.find_live_node(node);
  return known != nullptr &&
         known->descheduled_percent >=
             std::max(kSlowPercent, get_tolerated_percent(usual_descheduled_percent));
}

bool ClusterView::is_cut_off(const NodeId& instance, std::size_t segment_index,
                             std::size_t partition) const {
  if (!links.has_failed_links()) return false;
  const auto functions =
      spec.layout.segments[segment_index].select_functions(spec.layout.functions);
  const auto is_cut_shard = [&](const GroupView& shard) {
    return find_function_index(functions, shard.group.function_id) &&
           links.is_cut(instance, shard.leader.node);
  };
  return links.is_cut(instance, groups[partition].leader.node) ||
         std::ranges::any_of(std::span(groups).subspan(spec.layout.partition_count), is_cut_shard);
}

bool ClusterView::needs_version(const NodeId& instance, ConfigVersion version) const {
  const auto uses_version = [&](const GroupView& group) {
    const PartitionReport* report = group.find_partition_report();
    return report != nullptr &&
           (report->config_version == version || report->stamped_config_version == version);
  };
  return !is_drained(instance) &&
         (spec.bundles.contains(version) || std::ranges::any_of(groups, uses_version));
}

std::optional<std::uint8_t> ClusterView::get_segment_index(const NodeReport& instance) const {
  if (!instance.segment.empty()) {
    return find_segment(spec.layout.segments, instance.segment).value_or(kUnknownSegment);
  }
  if (instance.requested_segment.empty()) return std::nullopt;
  return find_segment(spec.layout.segments, spec.layout.functions, instance.requested_segment)
      .value_or(kUnknownSegment);
}

}  // namespace chainkeeper
