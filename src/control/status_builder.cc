#include "control/status_builder.h"

#include <cmath>
#include <map>
#include <set>

#include "control/build_reserves.h"
#include "control/disk_restart.h"
#include "control/power_cut_survival.h"
#include "control/restart_source.h"
#include "control/survivors.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

std::uint32_t count_replicas(const ClusterView& view, const GroupView& group) {
  if (group.leader.report == nullptr) return group.replicas.size();
  return std::ranges::count_if(group.leader.report->caught_up_voters, [&](const NodeId& voter) {
    return view.registry.find_live_node(voter) != nullptr;
  });
}

bool shares_failure_domain(const ClusterView& view, const std::vector<NodeId>& voters) {
  std::set<std::string_view> domains;
  return std::ranges::any_of(voters, [&](const NodeId& voter) {
    const KnownNode* node = view.registry.find_live_node(voter);
    return node != nullptr && !domains.insert(node->report.failure_domain).second;
  });
}

// A node may use several transports, and reports from one of them.
NodeId find_reporting_node(const GroupView& group, const PeerLink& link) {
  const auto client = std::ranges::find(group.waiting_clients, link,
                                        [](const auto& waiting) { return waiting.stall->client; });
  return client == group.waiting_clients.end() ? link.peer : client->node;
}

// Returns whether the group may run, judged by the last reports of the unreported nodes.
bool runs_unreported(const ClusterView& view, const GroupView& group) {
  const auto is_running = [&](const NodeId& voter) {
    return group.has_replica_on(voter) || view.links.is_unreported(voter);
  };
  return std::ranges::any_of(view.links.get_unreported_nodes(), [&](const NodeId& id) {
    const std::vector<ReplicaReport>& replicas = view.registry.get_nodes().at(id).report.replicas;
    const auto replica = std::ranges::find(replicas, group.group, &ReplicaReport::group);
    return replica != replicas.end() && replica->generation == group.generation &&
           (replica->is_leader || has_majority(replica->voters, is_running));
  });
}

// Returns whether a quorum follows a leader that they hear, and that the controller does not.
bool follows_unreported_leader(const ClusterView& view, const GroupView& group) {
  constexpr Duration kMaxLeaderSilence = 500ms;
  return std::ranges::any_of(group.replicas, [&](const ReplicaView& witness) {
    const NodeId& leader = witness.report->leader;
    if (view.registry.get_nodes().contains(leader)) return false;
    return group.has_quorum([&](const NodeId& voter) {
      const auto follower = std::ranges::find(group.replicas, voter, &ReplicaView::node);
      if (follower == group.replicas.end()) return voter == leader;
      const auto& silences = view.registry.find_live_node(voter)->report.peer_silences;
      return follower->report->leader == leader && silences.contains(leader) &&
             silences.at(leader) < kMaxLeaderSilence;
    });
  });
}

void describe_disks(const ClusterView& view, const GroupView& group, GroupStatus& status) {
  status.restart_obstacle = decide_restart(view, group).obstacle;
  const auto image =
      find_better_image(group, find_survivor(view, group, /*accepts_replaced=*/false));
  if (!image) return;
  status.has_survivor = status.is_survivor_on_disk = true;
  status.is_survivor_replaced = has_only_replaced_state(view, group);
  status.survivor_time = image->report->time;
}

GroupStatus describe_group(const ClusterView& view, const GroupView& group) {
  GroupStatus status{.group = group.group,
                     .generation = group.generation,
                     .health = get_group_health(view, group),
                     .leader = group.leader.node,
                     .replica_count = count_replicas(view, group)};
  status.stall_duration = group.stall_duration;
  status.outage_duration = group.outage_duration;
  const auto survivor = status.health == GroupHealth::kLost
                            ? find_survivor(view, group, /*accepts_replaced=*/true)
                            : std::nullopt;
  if (survivor) {
    status.has_survivor = true;
    status.is_survivor_replaced = contains_node(view.spec.replaced_stores, survivor->node);
    status.survivor_time = survivor->report->state_time;
    status.survivor_lag = estimate_lag(view, group, *survivor);
  }
  if (status.health == GroupHealth::kLost) describe_disks(view, group, status);
  if (view.spec.layout.protocol_version >= decltype(status.power_cut_obstacle)::kAddedVersion)
    status.power_cut_obstacle.value = predict_restart_obstacle(view, group);
  if (const ReplicaReport* report = group.find_newest_report()) {
    for (const PeerLink& link : report->missing_links) {
      status.missing_peers.insert(find_reporting_node(group, link));
    }
    status.voters = report->voters;
    status.shares_failure_domain = shares_failure_domain(view, report->voters);
    status.state_byte_count = report->state_byte_count;
    status.shared_operation_count = report->shared_operation_count;
    status.suppressed_operation_count = report->suppressed_operation_count;
    status.partition = report->partition;
    status.pause_revision = report->pause_revision;
    status.protocol_version = report->protocol_version;
    status.is_flushed = group.is_flushed_at(view.spec.pause_revision);
  }
  return status;
}

// The nodes of a status, and which of them the cluster uses or is about to use.
class NodeUsage {
 public:
  explicit NodeUsage(std::vector<NodeStatus>& nodes) {
    for (NodeStatus& node : nodes) nodes_[node.id] = &node;
  }

  void add_group(const GroupView& group) {
    for (const ReplicaView& replica : group.replicas) {
      add_use(replica.node, replica.node == group.leader.node);
      nodes_.at(replica.node)->state_byte_count += replica.report->state_byte_count;
    }
    if (const ReplicaReport* leader = group.leader.report) {
      for (const auto* members : {&leader->voters, &leader->outgoing_voters, &leader->learners}) {
        used_nodes_.insert(members->begin(), members->end());
      }
    }
    const PartitionReport* partition = group.find_partition_report();
    lacks_partition_report_ |= group.group.is_partition() && partition == nullptr;
    if (partition == nullptr) return;
    for (const SegmentReport& segment_report : partition->segments) {
      for (const NodeId& warm : segment_report.warm_instances)
        add_use(warm, warm == segment_report.active_instance);
    }
    for (const std::vector<NodeId>& instances : partition->assignment) {
      used_nodes_.insert(instances.begin(), instances.end());
    }
  }

  void add_placement(const Placement& placement) {
    for (const SegmentPlacement& segment : placement.segments) {
      for (const Candidate& instance : segment.instances) used_nodes_.insert(instance.id);
    }
  }

  NodeState get_state(const ClusterView& view, const KnownNode& node, bool is_redundant) const {
    if (!node.is_alive) return NodeState::kDead;
    if (!node.is_member_of(view.get_cluster_id())) return NodeState::kForeign;
    if (node.report.role == NodeRole::kGateway) return NodeState::kInUse;
    const bool is_used = used_nodes_.contains(node.id);
    const bool is_store = node.report.role == NodeRole::kStore;
    if (view.is_drained(node.id)) {
      // Only a partition's leader reports which instances it uses.
      const bool may_be_needed =
          is_store ? !is_redundant
                   : lacks_partition_report_ && node.report.cached_partition_count > 0;
      return is_used || may_be_needed ? NodeState::kDraining : NodeState::kDrained;
    }
    if (!is_used) return NodeState::kSpare;
    return !is_store && node.report.loaded_versions.empty() ? NodeState::kLoading
                                                            : NodeState::kInUse;
  }

 private:
  void add_use(const NodeId& id, bool is_primary) {
    used_nodes_.insert(id);
    const auto found = nodes_.find(id);
    if (found == nodes_.end()) return;
    ++(is_primary ? found->second->primary_count : found->second->secondary_count);
  }

  std::map<NodeId, NodeStatus*> nodes_;
  std::set<NodeId> used_nodes_;
  bool lacks_partition_report_ = false;
};

// A report has an obsolete error until the instance has received ClearLoadError.
std::string find_node_error(const ClusterView& view, const KnownNode& node) {
  if (!node.report.join_error.empty()) return "cannot join the cluster: " + node.report.join_error;
  if (!node.repair_error.empty()) return node.repair_error;
  for (const auto& [version, error] : node.report.load_errors) {
    if (view.needs_version(node.id, version)) return error;
  }
  return "";
}

void describe_node_usage(const ClusterView& view, const Placement& placement,
                         ClusterStatus& status) {
  NodeUsage usage(status.nodes);
  for (const GroupView& group : view.groups) usage.add_group(group);
  usage.add_placement(placement);
  const bool is_redundant = status.is_redundant();
  const std::vector<const KnownNode*> placeable = list_placeable_instances(view);
  for (NodeStatus& node : status.nodes) {
    const KnownNode& known = view.registry.get_nodes().at(node.id);
    node.state = usage.get_state(view, known, is_redundant);
    if (node.state != NodeState::kForeign) node.error = find_node_error(view, known);
    node.lacks_second_domain = node.role == NodeRole::kInstance &&
                               node.state == NodeState::kSpare && node.error.empty() &&
                               !node.is_stand_in && std::ranges::count(placeable, &known) == 0;
    if (view.spec.layout.protocol_version >= node.partition_shares.kAddedVersion) {
      for (const auto& [partition, share] : known.partition_shares)
        node.partition_shares.value[partition] = std::lround(1000 * share);
    }
    node.segment_index = view.get_segment_index(known.report);
    if (node.segment_index.value_or(0) >= view.spec.segments.size()) {
      node.segment_index.reset();
      if (node.state == NodeState::kForeign || known.report.requested_segment.empty()) continue;
      node.error = fmt::format("the chain has no function \"{}\"", known.report.requested_segment);
    }
  }
}

}  // namespace

bool ClusterStatus::is_redundant() const {
  return std::ranges::all_of(
      groups, [](const GroupStatus& group) { return group.health == GroupHealth::kRedundant; });
}

bool ClusterStatus::is_active_in_all_partitions(ConfigVersion version) const {
  return std::ranges::all_of(groups, [&](const GroupStatus& group) {
    return !group.group.is_partition() ||
           (group.partition && group.partition->config_version == version &&
            group.partition->stamped_config_version == version);
  });
}

bool ClusterStatus::are_drained(const std::vector<NodeId>& ids) const {
  const auto is_warm = [&](const NodeId& id) {
    return std::ranges::any_of(groups, [&](const GroupStatus& group) {
      return group.partition && std::ranges::any_of(group.partition->segments, [&](auto& segment) {
               return contains_node(segment.warm_instances, id);
             });
    });
  };
  return is_spec_published && std::ranges::all_of(ids, [&](const NodeId& id) {
           const NodeStatus* node = find_node(id);
           if (node != nullptr && node->state != NodeState::kDead) {
             return node->state == NodeState::kDrained;
           }
           // A node that only stopped reporting may still run, or have the last copy of a group.
           const bool is_instance = node != nullptr && node->role == NodeRole::kInstance;
           return (is_instance || is_redundant()) && !is_warm(id);
         });
}

const NodeStatus* ClusterStatus::find_node(const NodeId& id) const {
  const auto found = std::ranges::find(nodes, id, &NodeStatus::id);
  return found == nodes.end() ? nullptr : &*found;
}

GroupHealth get_group_health(const ClusterView& view, const GroupView& group) {
  const auto origin = view.spec.origins.find(group.group);
  if (lacks_source_voters(view, group)) return GroupHealth::kLost;
  if (group.leader.report != nullptr) {
    // `init` must not mark the set before the disks of a quorum have replaced it.
    if (origin != view.spec.origins.end() && !origin->second.snapshot_source.is_empty() &&
        !group.leader.report->is_membership_durable) {
      return GroupHealth::kLeaderless;
    }
    const bool is_redundant = group.leader.report->outgoing_voters.empty() &&
                              count_replicas(view, group) >= view.spec.replica_count;
    return is_redundant ? GroupHealth::kRedundant : GroupHealth::kDegraded;
  }
  if (runs_unreported(view, group) || follows_unreported_leader(view, group) ||
      (view.stores.empty() && view.links.has_unknown_store())) {
    return GroupHealth::kUnreported;
  }
  const auto is_alive = [&](const NodeId& id) {
    return view.registry.find_live_node(id) != nullptr;
  };
  const auto can_start_on = [&](const NodeId& id) {
    return origin->second.has_survivor ? has_origin_state(group, origin->second, id) : is_alive(id);
  };
  const bool can_start =
      origin != view.spec.origins.end() && has_majority(origin->second.voters, can_start_on);
  const bool has_quorum =
      group.has_quorum() || (group.had_recent_quorum && group.has_quorum(is_alive));
  return can_start || has_quorum || decide_restart(view, group).origin ? GroupHealth::kLeaderless
                                                                       : GroupHealth::kLost;
}

ClusterStatus build_status(const NodeRegistry& registry) {
  ClusterStatus status;
  for (const auto& [id, node] : registry.get_nodes()) {
    const NodeReport& report = node.report;
    const NodeState live_state = report.cluster_id == 0 ? NodeState::kSpare : NodeState::kForeign;
    status.nodes.push_back(
        {.id = id,
         .name = report.name,
         .failure_domain = report.failure_domain,
         .role = report.role,
         .state = node.is_alive ? live_state : NodeState::kDead,
         .records_per_second = node.is_alive ? node.records_per_second : 0,
         .counters = report.counters,
         .error = report.load_errors.empty() ? "" : report.load_errors.begin()->second,
         .load_percent = static_cast<std::uint8_t>(node.is_alive ? 100 * node.load : 0),
         .gateway = report.gateway,
         .is_silent = !node.is_alive && !node.has_exited,
         .version = report.version,
         .disk = report.disk.condition,
         .is_stand_in = node.is_stand_in()});
  }
  std::ranges::stable_sort(status.nodes, [](const NodeStatus& left, const NodeStatus& right) {
    return left.role != right.role ? left.role < right.role : is_name_less(left.name, right.name);
  });
  return status;
}

ClusterStatus build_status(const ClusterView& view, const Placement& placement) {
  const ClusterSpec& spec = view.spec;
  ClusterStatus status = build_status(view.registry);
  status.layout = spec.layout;
  status.revision = spec.revision;
  status.replica_count = spec.replica_count;
  status.drained_nodes = view.drained_nodes;
  status.config = spec.config;
  if (spec.pending_config) status.pending_version = spec.pending_config->version;
  status.reload_error = spec.reload_error;
  status.pause_revision = spec.pause_revision;
  status.state_directories = spec.state_directories;
  status.table_layouts = spec.table_layouts;
  status.failed_links = view.links.list_failed_links();
  status.unreported_nodes = view.links.get_unreported_nodes();
  for (const GroupView& group : view.groups) status.groups.push_back(describe_group(view, group));
  for (std::size_t index = 0; index < spec.segments.size(); ++index) {
    status.segments.push_back({spec.segments[index].instance_count, placement.segments[index]});
  }
  describe_node_usage(view, placement, status);
  return status;
}

}  // namespace chainkeeper
