#include "control/spec_changes.h"

#include <tuple>

#include "control/chain_change.h"
#include "control/disk_restart.h"
#include "control/finalization.h"
#include "control/replica_reconciler.h"
#include "control/status_builder.h"
#include "control/survivors.h"
#include "raft/membership.h"

namespace chainkeeper {
namespace {

// `plan` is about to replace that of `spec`.
void record_removed_ranges(const AddressPlan& plan, ClusterSpec& spec) {
  std::vector<PublicRange>& removed = spec.removed_public_ranges;
  check_public_owners(removed, plan);
  const std::vector<PublicRange> kept = list_public_ranges(plan);
  for (const PublicRange& range : list_public_ranges(spec.config.plan)) {
    if (std::ranges::count(kept, range) + std::ranges::count(removed, range) == 0) {
      removed.push_back(range);
    }
  }
}

class SpecEditor {
 public:
  SpecEditor(const ClusterView& view, const Placement& placement, ClusterSpec& next)
      : view_(view), placement_(placement), next_(next) {}

  void operator()(const StatusRequest& /*request*/) {}

  void operator()(const InitRequest& request) {
    if (request.layout.cluster_id == view_.get_cluster_id()) {
      if (request.snapshot_sources.empty()) return;
      for (auto& [group, origin] : next_.origins) {
        if (!origin.snapshot_source.is_empty())
          origin.snapshot_source = select_snapshot_source(request, group);
      }
      if (next_.is_prepared()) reload_lost_groups(request);
      return;
    }
    throw InputError(fmt::format(
        "cluster {:016x} is already initialized; `reload` changes its configuration, "
        "`recover` restarts groups that have lost their state, and a new cluster needs new nodes "
        "with empty data directories, and the `etcdctl del` of a planned stop (saved-state.md)",
        view_.get_cluster_id()));
  }

  void operator()(const ScaleRequest& request) {
    // The set of this pause has the instance counts, so its restore would undo the change.
    if (is_paused(next_.pause_revision) && !next_.is_prepared())
      throw InputError("the cluster is paused; run `resume` first");
    next_.segments[get_segment_index(next_.layout, request.segment)] = {.instance_count =
                                                                            request.instance_count};
    check_scale_request(request, next_.layout, next_.config);
  }

  void operator()(const MoveRequest& request) {
    const std::size_t index = get_segment_index(next_.layout, request.segment);
    PinnedPartitions& pins = next_.segments[index].pins;
    const std::vector<NodeId> instances = placement_.segments[index].list_instance_nodes();
    if (!std::ranges::is_permutation(instances, pins.instances)) pins = {instances};
    for (const auto& [partition, instance] : request.active_instances) {
      if (!contains_node(instances, instance)) {
        throw InputError(fmt::format("the target {} is not a running instance of {}",
                                     to_string(instance.address), request.segment));
      }
      pins.active_instances[partition] = instance;
    }
  }

  void operator()(const DrainRequest& request) {
    std::vector<NodeId>& drained = next_.drained_nodes;
    drained = view_.drained_nodes;
    view_.registry.erase_ended_nodes(drained);
    std::erase_if(drained, [&](const NodeId& node) {
      return request.is_cancelled && contains_node(request.nodes, node);
    });
    if (request.is_cancelled) {
      for (const auto& [id, node] : view_.registry.get_nodes()) {
        if (contains_node(request.nodes, id))
          next_.drained_domains.erase(node.report.failure_domain);
      }
      return;
    }
    for (const std::string& domain : request.failure_domains) {
      next_.drained_domains[domain] = next_.revision + 1;
    }
    for (const NodeId& node : request.nodes) {
      if (!contains_node(drained, node)) drained.push_back(node);
    }
    check_remaining_stores(request.nodes);
    check_remaining_instances(request.nodes);
  }

  void operator()(const ReloadRequest& request) {
    const ConfigVersion version = request.config.version;
    if (next_.is_prepared()) throw InputError(kPreparedClusterProblem);
    if (is_paused(next_.pause_revision))
      throw InputError("the cluster is paused; run `resume` first");
    if (next_.pending_config && next_.pending_config->version == version) return;
    if (version != next_.config.version && request.replaced_version != next_.config.version) {
      throw InputError("another reload changed the configuration meanwhile; run `reload` again");
    }
    if (next_.pending_config && !is_in_use(next_.pending_config->version)) {
      next_.bundles.erase(next_.pending_config->version);
    }
    if (has_pending_chain_change(next_)) reduce_layout(next_);
    next_.pending_config.reset();
    std::erase_if(next_.bundle_layouts,
                  [&](const auto& entry) { return !next_.bundles.contains(entry.first); });
    if (version == next_.config.version) return;
    check_config_revision(request.config);
    record_removed_ranges(request.config.plan, next_);
    next_.pending_config = request.config;
    extend_layout(view_, placement_, request.table_layouts, next_);
    next_.bundles[version] = request.bundle;
    next_.reload_error.clear();
    if (next_.bundles.size() > kMaxLoadedVersionCount) {
      throw InputError(
          fmt::format("{} earlier reloads have not reached every partition; wait for them first",
                      kMaxLoadedVersionCount - 1));
    }
  }

  void operator()(const MergeTokensRequest& request) {
    if (next_.layout.protocol_version < decltype(next_.api_tokens)::kAddedVersion)
      throw InputError("the cluster stores tokens only after `upgrade --finalize`");
    next_.api_tokens.value = merge_tokens(next_.api_tokens.value, request.tokens, request.now);
  }

  void operator()(const FinalizeRequest& request) {
    const ReloadRequest& reload = request.reload;
    const ConfigVersion version = reload.config.version;
    const bool changes_state = version != reload.replaced_version;
    if (changes_state && next_.bundles.contains(version)) return;  // The request is repeated.
    check_finalization(view_, request);
    ProtocolVersion& protocol = next_.layout.protocol_version;
    protocol = std::max(protocol, request.program.protocols.newest);
    if (changes_state) {
      (*this)(reload);
      next_.bundle_layouts[version] = reload.table_layouts;
    } else {
      next_.table_layouts = finalize_table_layouts(next_.table_layouts, reload.table_layouts);
    }
  }

  void operator()(const RecoverRequest& request) {
    for (std::size_t position = 0; position < view_.groups.size(); ++position) {
      const GroupView& group = view_.groups[position];
      const auto lost = request.lost_generations.find(group.group);
      if (lost == request.lost_generations.end() || lost->second != group.generation) continue;
      const PartitionReport* report = group.find_partition_report();
      const bool is_halted = report != nullptr && (report->is_halted || report->awaits_build());
      if (!is_halted && get_group_health(view_, group) != GroupHealth::kLost) {
        throw InputError(fmt::format("{} has a quorum again, so nothing was recovered",
                                     next_.layout.format_group(group.group)));
      }
      next_.generations[group.group] = choose_next_generation(view_, group);
      next_.origins[group.group] =
          make_recovery_origin(position, request.accepts_replaced_replicas);
      next_.restart_sources.value.erase(group.group);
    }
  }

  void operator()(const PauseRequest& request) {
    if (next_.is_prepared()) throw InputError(kPreparedClusterProblem);
    if (next_.pause_revision >
        request.observed_revision + (is_paused(request.observed_revision) ? 0 : 1)) {
      throw InputError("another command resumed the cluster meanwhile; repeat this one");
    }
    if (!is_paused(next_.pause_revision)) ++next_.pause_revision;
    next_.state_directories.insert(request.state_directory);
  }

  void operator()(const ResumeRequest& request) {
    if (!is_paused(next_.pause_revision) || request.pause_revision != next_.pause_revision) return;
    for (const StateLocation& location : request.marked_directories) {
      next_.state_directories.erase(location);
    }
    if (next_.state_directories.empty()) ++next_.pause_revision;
  }

 private:
  // It needs no proof that the previous voters have ended, because they have emitted nothing.
  void reload_lost_groups(const InitRequest& request) {
    for (std::size_t position = 0; position < view_.groups.size(); ++position) {
      const GroupView& group = view_.groups[position];
      std::vector<NodeId> voters = get_planned_members(view_, placement_.replicas, position);
      if (get_group_health(view_, group) != GroupHealth::kLost ||
          voters.size() < get_min_voter_count(next_)) {
        continue;
      }
      next_.generations[group.group] = choose_next_generation(view_, group);
      next_.origins[group.group] = {std::move(voters), /*has_survivor=*/false,
                                    request.config.version,
                                    select_snapshot_source(request, group.group)};
    }
  }

  // A pending version can be in use if a reload returns to it.
  bool is_in_use(ConfigVersion version) const {
    return std::ranges::any_of(view_.groups, [&](const GroupView& group) {
      const PartitionReport* report = group.find_partition_report();
      return report != nullptr && report->config_version == version;
    });
  }

  bool remains(const KnownNode* node) const {
    return !contains_node(next_.drained_nodes, node->id);
  }

  void check_remaining_stores(const std::vector<NodeId>& nodes) const {
    const auto is_named = [&](const KnownNode* store) { return contains_node(nodes, store->id); };
    const std::size_t count =
        std::ranges::count_if(view_.stores, [&](const KnownNode* store) { return remains(store); });
    if (count >= next_.replica_count || std::ranges::none_of(view_.stores, is_named)) return;
    throw InputError(fmt::format(
        "{} store nodes would remain, and {} replicas need as many; start another first", count,
        next_.replica_count));
  }

  // A spare can serve only one segment, and those that have no instance already take theirs too.
  void check_remaining_instances(const std::vector<NodeId>& nodes) const {
    std::vector<std::size_t> instance_counts(placement_.segments.size());
    std::ptrdiff_t spare_count = 0;
    for (const KnownNode* node : view_.instances) {
      if (!remains(node) || view_.has_failed_to_load(node->report) || node->is_stand_in()) continue;
      std::optional<std::size_t> index = view_.get_segment_index(node->report);
      for (std::size_t segment = 0; !index && segment < instance_counts.size(); ++segment) {
        if (contains_node(placement_.segments[segment].list_instance_nodes(), node->id)) {
          index = segment;
        }
      }
      if (!index) ++spare_count;
      if (index && *index < instance_counts.size()) ++instance_counts[*index];
    }
    if (std::ranges::count(instance_counts, 0) <= spare_count) return;
    const auto is_named = [&](const Candidate& node) { return contains_node(nodes, node.id); };
    for (std::size_t segment = instance_counts.size(); segment-- > 0;) {
      if (instance_counts[segment] == 0 &&
          std::ranges::any_of(placement_.segments[segment].instances, is_named)) {
        throw InputError(fmt::format("no instance of {} would remain; start another first",
                                     next_.layout.segments[segment].name));
      }
    }
  }

  GroupOrigin make_recovery_origin(std::size_t position, bool accepts_replaced) const {
    const GroupView& group = view_.groups[position];
    if (group.leader.report != nullptr) return {{group.leader.node}, /*has_survivor=*/true};
    const std::optional<ReplicaView> survivor = find_survivor(view_, group, accepts_replaced);
    const auto image = find_better_image(group, survivor);
    if (image && (accepts_replaced || !has_only_replaced_state(view_, group)))
      return make_image_origin(view_, group, *image->report);
    if (survivor) return {{survivor->node}, /*has_survivor=*/true};
    // If its own set has no member left, the group starts on another, and is placed afterwards.
    std::vector<NodeId> voters;
    for (std::size_t offset = 0; offset < view_.groups.size() && voters.empty(); ++offset) {
      voters = get_planned_members(view_, placement_.replicas,
                                   (position + offset) % view_.groups.size());
    }
    if (voters.empty()) {
      throw InputError(fmt::format("no store node can hold {}; start {} store nodes first",
                                   next_.layout.format_group(group.group), next_.replica_count));
    }
    return {std::move(voters), /*has_survivor=*/false, next_.config.version};
  }

  const ClusterView& view_;
  const Placement& placement_;
  ClusterSpec& next_;
};

// Sets the instance counts of the `segments` that do not autoscale. A host whose store nodes are no
// partition's leader or successor keeps its instances as spares.
void divide_instances(const ClusterView& view, const StoreTopology& topology,
                      std::vector<SegmentSpec>& segments) {
  std::set<HostIp> spare_hosts;
  for (const KnownNode* store : view.stores) spare_hosts.insert(store->id.get_host());
  for (const PartitionSite& site : topology.partitions) {
    spare_hosts.erase(site.leader_host);
    spare_hosts.erase(site.successor_host);
  }
  std::vector<std::uint32_t> counts(segments.size());
  std::int64_t free_count = 0;
  for (const KnownNode* instance : view.instances) {
    const std::optional<std::uint8_t> index = view.get_segment_index(instance->report);
    if (!index) free_count += spare_hosts.contains(instance->id.get_host()) ? 0 : 1;
    if (index && *index < counts.size()) ++counts[*index];
  }
  std::vector<std::size_t> fixed_indexes;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    if (view.spec.config.chain.segments.at(index).scaling.is_enabled()) {
      free_count -=
          segments[index].instance_count - std::min(counts[index], segments[index].instance_count);
    } else {
      fixed_indexes.push_back(index);
    }
  }
  for (; free_count > 0 && !fixed_indexes.empty(); --free_count) {
    ++counts[std::ranges::min(fixed_indexes, {}, [&](std::size_t index) { return counts[index]; })];
  }
  for (const std::size_t index : fixed_indexes) {
    segments[index].instance_count = std::clamp<std::uint32_t>(counts[index], 1, kMaxInstanceCount);
  }
}

void check_nodes_are_new(const NodeRegistry& registry) {
  for (const auto& [id, node] : registry.get_nodes()) {
    if (!node.is_live_server() || node.report.cluster_id == 0) continue;
    throw InputError(fmt::format("{} at {} already belongs to cluster {:016x}", node.report.name,
                                 to_string(id.address), node.report.cluster_id));
  }
}

}  // namespace

ClusterSpec make_initial_spec(const InitRequest& request, const NodeRegistry& registry,
                              const ProtocolRange& protocols) {
  check_nodes_are_new(registry);
  const ConfigVersion version = request.config.version;
  ClusterSpec spec{.layout = request.layout,
                   .replica_count = request.replica_count,
                   .config = request.config,
                   .bundles = {{version, request.bundle}},
                   .table_layouts = request.table_layouts,
                   .next_function_id = static_cast<FunctionId>(request.layout.functions.size())};
  for (const SegmentConfig& segment : request.layout.segments) {
    spec.segments.push_back({segment.instance_count});
  }
  // A new cluster starts with the newest version that all its nodes have.
  // A restored one may stay behind, so that a planned stop does not finalize an upgrade.
  spec.layout.protocol_version =
      request.layout.restored_cluster_id == 0
          ? protocols.newest
          : std::clamp(request.layout.protocol_version, protocols.oldest, protocols.newest);
  for (const auto& [id, node] : registry.get_nodes()) {
    if (!node.is_live_server()) continue;
    spec.layout.protocol_version = std::clamp(node.report.version.protocols.newest,
                                              protocols.oldest, spec.layout.protocol_version);
  }
  spec.pending_config = request.pending_config;
  if (spec.pending_config) spec.bundles[spec.pending_config->version] = request.pending_bundle;
  if (!request.snapshot_sources.empty()) {
    spec.pause_revision = kPreparedPauseRevision;
    spec.state_directories = {get_restored_set_location()};
  }
  check_spec(spec);
  if (spec.pending_config) record_removed_ranges(spec.pending_config->plan, spec);

  const ClusterView view(spec, registry);
  if (view.stores.size() < spec.replica_count) {
    throw InputError(fmt::format("{} store nodes are running, and {} replicas need as many",
                                 view.stores.size(), spec.replica_count));
  }
  const Planner planner(view, /*options=*/{}, /*now=*/{});
  if (request.uses_all_instances)
    divide_instances(view, planner.get_placement().topology, spec.segments);
  for (std::size_t position = 0; position < view.groups.size(); ++position) {
    spec.origins[view.groups[position].group] = {
        get_planned_members(view, planner.get_placement().replicas, position),
        /*has_survivor=*/false, version,
        select_snapshot_source(request, view.groups[position].group)};
  }
  return spec;
}

void check_scale_request(const ScaleRequest& request, const ClusterLayout& layout,
                         const ConfigRevision& config) {
  if (request.instance_count == 0 || request.instance_count > kMaxInstanceCount) {
    throw InputError(fmt::format("the instance count is {}, expected 1 to {}",
                                 request.instance_count, kMaxInstanceCount));
  }
  const auto index = find_segment(config.chain.segments,
                                  layout.segments[get_segment_index(layout, request.segment)].name);
  if (index && config.chain.segments[*index].scaling.is_enabled()) {
    const ScalingPolicy& policy = config.chain.segments[*index].scaling;
    if (request.instance_count < policy.min_instance_count ||
        request.instance_count > policy.max_instance_count) {
      throw InputError(fmt::format(
          "the instance count is {}, expected min_instances ({}) to max_instances ({})",
          request.instance_count, policy.min_instance_count, policy.max_instance_count));
    }
  }
}

void apply_request(const OperatorRequest& request, const ClusterView& view,
                   const Placement& placement, ClusterSpec& next) {
  std::visit(SpecEditor(view, placement, next), request);
}

}  // namespace chainkeeper
