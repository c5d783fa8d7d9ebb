#include "control/instance_reconciler.h"

#include "raft/membership.h"

namespace chainkeeper {
namespace {

bool is_plan_running(const InstancePair& plan, const SegmentReport& segment_report) {
  return !plan.active.is_empty() && segment_report.active_instance == plan.active &&
         (plan.standby.is_empty() || contains_node(segment_report.warm_instances, plan.standby));
}

// A leader uses the standby while it has left a slow instance for it, or while it is on that
// standby's host instead of its planned one.
InstancePair adapt_to_leader(const ClusterView& view, const Placement& placement,
                             std::size_t segment, std::size_t partition) {
  InstancePair pair = placement.segments[segment].partitions[partition];
  const GroupView& group = view.groups[partition];
  const HostIp host = group.leader.node.get_host();
  if (host != placement.topology.partitions[partition].leader_host &&
      host != pair.active.get_host() && host == pair.standby.get_host() &&
      !placement.segments[segment].is_pinned) {
    std::swap(pair.active, pair.standby);
  }
  if (view.is_slow(pair.active) && !view.is_slow(pair.standby) &&
      group.find_partition_report()->segments[segment].active_instance == pair.standby) {
    std::swap(pair.active, pair.standby);
  }
  return pair;
}

// Appends an instance for each of `assignment` that is cut off. Those stay assigned, so that the
// leader monitors their links and returns to them.
void add_fallback_instances(const ClusterView& view, std::size_t partition,
                            const std::function<bool(const NodeId&)>& is_usable,
                            const std::function<bool(const NodeId&)>& is_cut_off,
                            std::vector<NodeId>& assignment) {
  constexpr std::size_t kActiveAndStandbyCount = 2;
  const std::size_t cut_count = std::ranges::count_if(assignment, is_cut_off);
  if (cut_count == 0) return;
  std::vector<NodeId> candidates;
  for (const KnownNode* instance : view.instances) {
    if (is_usable(instance->id) && !is_cut_off(instance->id)) candidates.push_back(instance->id);
  }
  for (std::size_t step = 0; step < candidates.size(); ++step) {
    if (assignment.size() >= cut_count + kActiveAndStandbyCount) return;
    const NodeId& candidate = candidates[(partition + step) % candidates.size()];
    if (!contains_node(assignment, candidate)) assignment.push_back(candidate);
  }
}

BuildId get_build(const ClusterView& view, const NodeId& id) {
  const KnownNode* node = view.registry.find_live_node(id);
  return node == nullptr ? BuildId{} : node->report.version.build;
}

// Appends an instance of `logged_build` if all those of `assignment` are cut off.
void add_fallback_of_build(const ClusterView& view, BuildId logged_build,
                           const std::function<bool(const NodeId&)>& is_usable,
                           const std::function<bool(const NodeId&)>& is_cut_off,
                           std::vector<NodeId>& assignment) {
  const auto can_replay = [&](const NodeId& id) {
    return get_build(view, id) == logged_build && !is_cut_off(id);
  };
  if (logged_build == BuildId{} || std::ranges::none_of(assignment, is_cut_off) ||
      std::ranges::any_of(assignment, can_replay)) {
    return;
  }
  const auto found = std::ranges::find_if(view.instances, [&](const KnownNode* instance) {
    return can_replay(instance->id) && is_usable(instance->id);
  });
  if (found != view.instances.end()) assignment.push_back((*found)->id);
}

// The placement has only the instances that this controller hears. One that a leader uses works all
// the same, so it keeps its partitions unless it is drained, or a spare has completed the segment.
bool uses_unheard_instance(const ClusterView& view, const Placement& placement, std::size_t segment,
                           const SegmentReport& report) {
  return placement.segments[segment].instances.size() <
             view.spec.segments[segment].instance_count &&
         std::ranges::any_of(report.warm_instances, [&](const NodeId& id) {
           return view.registry.find_live_node(id) == nullptr && !view.is_drained(id);
         });
}

// Returns `plan` as far as it leaves the active instance, and then the standby, as they are.
InstancePair keep_warm_instances(const ClusterView& view, const InstancePair& plan,
                                 const SegmentReport& report) {
  std::vector<NodeId> ids;
  const auto append = [&](const NodeId& id) {
    if (!id.is_empty() && !view.is_drained(id) && !contains_node(ids, id)) ids.push_back(id);
  };
  if (contains_node(report.warm_instances, report.active_instance)) append(report.active_instance);
  std::ranges::for_each(report.warm_instances, append);
  append(plan.active);
  ids.resize(2);
  return {ids[0], ids[1]};
}

// A partition needs the instances of `logged_build` until it has logged another build. A new leader
// reports them as warm only after they have answered it.
void keep_instances_of_build(const ClusterView& view, BuildId logged_build,
                             const std::vector<NodeId>& current, std::vector<NodeId>& assignment) {
  if (logged_build == BuildId{} || assignment.empty() ||
      get_build(view, assignment.front()) == logged_build) {
    return;
  }
  for (const NodeId& id : current) {
    if (get_build(view, id) == logged_build && !contains_node(assignment, id)) {
      assignment.push_back(id);
    }
  }
}

// Only an instance of the same build can replay a batch. Appends one of `logged_build` if there is
// none, and one of the preferred instance's build in another failure domain if there is none.
// Returns the latter, or the empty ID.
NodeId add_instances_of_builds(const ClusterView& view, const SegmentPlacement& placement,
                               std::size_t segment, std::size_t partition, BuildId logged_build,
                               const std::function<bool(const NodeId&)>& is_usable,
                               std::vector<NodeId>& assignment) {
  if (assignment.empty()) return {};
  const NodeId first = assignment.front();
  const BuildId build = get_build(view, first);
  const auto has_first_build = [&](const NodeId& id) { return get_build(view, id) == build; };
  if (build == BuildId{} ||
      (view.reserve_instances.empty() && (logged_build == build || logged_build == BuildId{}) &&
       std::ranges::all_of(assignment, has_first_build))) {
    return {};
  }
  std::vector<NodeId> candidates = assignment;
  for (std::size_t step = 0; step < placement.instances.size(); ++step) {
    candidates.push_back(placement.instances[(partition + step) % placement.instances.size()].id);
  }
  for (const auto& [index, reserve] : view.reserve_instances) {
    if (index == segment) candidates.push_back(reserve->id);
  }
  const auto add_first_candidate = [&](const std::function<bool(const KnownNode&)>& is_eligible) {
    for (const NodeId& id : candidates) {
      const KnownNode* node = view.registry.find_live_node(id);
      if (node == nullptr || !is_eligible(*node) || !is_usable(id)) continue;
      if (!contains_node(assignment, id)) assignment.push_back(id);
      return id;
    }
    return NodeId{};
  };
  add_first_candidate(
      [&](const KnownNode& node) { return node.report.version.build == logged_build; });
  const std::string& domain = view.registry.find_live_node(first)->report.failure_domain;
  for (const bool allows_domain : {false, true}) {
    const NodeId standby = add_first_candidate([&](const KnownNode& node) {
      return node.id != first && node.report.version.build == build &&
             (allows_domain || node.report.failure_domain != domain);
    });
    if (!standby.is_empty()) return standby;
  }
  return {};
}

}  // namespace

std::vector<NodeId> get_next_assignment(const InstancePair& plan,
                                        const SegmentReport& segment_report,
                                        const std::function<bool(const NodeId&)>& is_usable) {
  std::vector<NodeId> assignment;
  const auto append = [&](const NodeId& node) {
    if (!node.is_empty() && !contains_node(assignment, node) && is_usable(node)) {
      assignment.push_back(node);
    }
  };
  append(plan.active);
  // The active instance precedes the standby, so that the partition switches only once.
  append(segment_report.active_instance);
  append(plan.standby);
  if (is_plan_running(plan, segment_report)) return assignment;
  for (const NodeId& warm : segment_report.warm_instances) append(warm);
  return assignment;
}

std::vector<std::set<std::uint16_t>> reconcile_assignments(const ClusterView& view,
                                                           const Placement& placement,
                                                           CommandSender& sender) {
  const std::vector<SegmentPlacement>& segments = placement.segments;
  std::vector<std::set<std::uint16_t>> unconverged_partitions(segments.size());
  for (std::uint16_t partition = 0; partition < view.spec.layout.partition_count; ++partition) {
    const PartitionReport* report = view.groups[partition].find_partition_report();
    if (report == nullptr || report->segments.size() != segments.size()) {
      for (auto& partitions : unconverged_partitions) partitions.insert(partition);
      continue;
    }
    InstanceAssignment current = report->assignment;
    current.resize(segments.size());
    InstanceAssignment next;
    for (std::size_t segment = 0; segment < segments.size(); ++segment) {
      const SegmentReport& segment_report = report->segments[segment];
      // An instance that serves the partition stays, even if it cannot reach the controller.
      const auto is_usable = [&](const NodeId& node) {
        const KnownNode* known = view.registry.find_live_node(node);
        if (known == nullptr) return contains_node(segment_report.warm_instances, node);
        return known->report.segment == view.spec.layout.segments[segment].name &&
               !known->report.loaded_versions.empty();
      };
      InstancePair plan = adapt_to_leader(view, placement, segment, partition);
      if (uses_unheard_instance(view, placement, segment, segment_report))
        plan = keep_warm_instances(view, plan, segment_report);
      next.push_back(get_next_assignment(plan, segment_report, is_usable));
      keep_instances_of_build(view, segment_report.build, current[segment], next.back());
      const NodeId standby = add_instances_of_builds(view, segments[segment], segment, partition,
                                                     segment_report.build, is_usable, next.back());
      if (!standby.is_empty() && !contains_node(segment_report.warm_instances, standby)) {
        unconverged_partitions[segment].insert(partition);
      }
      const auto is_cut_off = [&](const NodeId& node) {
        return view.is_cut_off(node, segment, partition);
      };
      add_fallback_instances(view, partition, is_usable, is_cut_off, next.back());
      add_fallback_of_build(view, segment_report.build, is_usable, is_cut_off, next.back());
      if (next.back().empty() && segment_report.is_in_chain) next.back() = current[segment];
      if (next.back() != current[segment] || !is_plan_running(plan, segment_report)) {
        unconverged_partitions[segment].insert(partition);
      }
    }
    if (next == current) continue;
    AssignInstances command{.cluster_id = view.get_cluster_id(),
                            .partition = partition,
                            .spec_revision = view.spec.revision};
    for (std::size_t segment = 0; segment < next.size(); ++segment) {
      command.assignment[view.spec.layout.segments[segment].name] = std::move(next[segment]);
    }
    sender.send_command(view.groups[partition].leader.node, command);
  }
  return unconverged_partitions;
}

}  // namespace chainkeeper
