#include "control/config_reconciler.h"

#include <set>
#include <utility>

#include "control/chain_change.h"
#include "protocol/document_revision.h"

namespace chainkeeper {
namespace {

// Lets the leader's report show the effect of a record before another is submitted.
constexpr Duration kResubmitDelay = 1s;

// One death during a load can have another cause.
constexpr std::size_t kMinFatalLoadCount = 2;

bool contains_version(const std::vector<ConfigVersion>& versions, ConfigVersion version) {
  return std::ranges::find(versions, version) != versions.end();
}

bool lacks_version(const NodeReport& instance, ConfigVersion version) {
  return !contains_version(instance.loaded_versions, version) &&
         !contains_version(instance.loading_versions, version);
}

// An instance that has left the placement can be the only one of its build, and must then finish
// the batches that it may have started.
std::set<NodeId> list_needed_instances(const ClusterView& view, const Placement& placement,
                                       std::size_t segment) {
  std::set<NodeId> ids;
  for (const Candidate& instance : placement.segments[segment].instances) ids.insert(instance.id);
  for (const GroupView& group : view.groups) {
    if (const PartitionReport* report = group.find_partition_report()) {
      ids.insert(report->assignment[segment].begin(), report->assignment[segment].end());
    }
  }
  return ids;
}

bool has_loaded(const ClusterView& view, const NodeId& instance, ConfigVersion version) {
  const KnownNode* node = view.registry.find_live_node(instance);
  return node != nullptr && contains_version(node->report.loaded_versions, version);
}

bool has_loaded_segment(const ClusterView& view, const std::string& segment,
                        ConfigVersion version) {
  return std::ranges::any_of(view.instances, [&](const KnownNode* instance) {
    return instance->report.segment == segment && has_loaded(view, instance->id, version);
  });
}

// Only reports show that a configuration loads. So each of its segments needs one, and so does each
// instance that a leader uses, whether or not this controller hears it.
bool is_load_confirmed(const ClusterView& view, const ConfigRevision& config) {
  return std::ranges::all_of(config.chain.segments, [&](const SegmentConfig& segment) {
    const std::size_t index = *find_segment(view.spec.layout.segments, segment.name);
    const auto is_ready = [&](const GroupView& group) {
      const PartitionReport* report = group.find_partition_report();
      return report == nullptr ||
             std::ranges::all_of(report->segments[index].warm_instances, [&](const NodeId& id) {
               return has_loaded(view, id, config.version);
             });
    };
    return has_loaded_segment(view, segment.name, config.version) &&
           std::ranges::all_of(view.groups, is_ready);
  });
}

void unload_removed_segments(const ClusterView& view, CommandSender& sender) {
  for (const KnownNode* instance : view.instances) {
    const std::string& segment = instance->report.segment;
    if (segment.empty() || find_segment(view.spec.layout.segments, segment)) continue;
    sender.send_command(instance->id, UnloadSegment{view.get_cluster_id(), segment});
  }
}

void clear_obsolete_errors(const ClusterView& view, CommandSender& sender) {
  for (const KnownNode* instance : view.instances) {
    for (const auto& [version, error] : instance->report.load_errors) {
      if (view.needs_version(instance->id, version) &&
          !refuses_former_libraries(view.spec.table_layouts, error)) {
        continue;
      }
      sender.send_command(instance->id, ClearLoadError{view.get_cluster_id(), version});
    }
  }
}

}  // namespace

bool ConfigReconciler::reconcile_config(const ClusterView& view, const Placement& placement,
                                        bool is_spec_published, CommandSender& sender,
                                        MonotonicTime now) {
  observe_spec(view, now);
  observe_loads(view);
  const bool is_replicated = replicator_.replicate_bundles(view, sender);
  clear_obsolete_errors(view, sender);
  if (is_spec_published) unload_removed_segments(view, sender);
  is_loaded_ = load_segments(view, placement, sender);
  is_active_ = activate_config(view, is_spec_published, now);
  // A report can be older than the outcome of a reload that has since been rolled back.
  const bool are_reports_current = std::ranges::all_of(reload_ends_, [&](const auto& entry) {
    const GroupView& group = view.groups[entry.first];
    const PartitionReport* report = group.find_partition_report();
    return group.generation != entry.second.first ||
           (report != nullptr && report->committed_record_count >= entry.second.second);
  });
  settled_version_.reset();
  if (is_active_ && are_reports_current && now >= activation_time_) {
    settled_version_ = view.spec.config.version;
  }
  if (is_loaded_) load_messages_.clear();
  return is_replicated && is_loaded_ && is_active_ && !view.spec.pending_config;
}

std::optional<ClusterSpec> ConfigReconciler::advance_reload(const ClusterView& view) const {
  const ClusterSpec& spec = view.spec;
  if (!spec.pending_config) {
    if (spec.bundles.size() == 1 || !is_active_ || !spec.origins.empty()) return std::nullopt;
    ClusterSpec next = spec;
    std::erase_if(next.bundles,
                  [&](const auto& item) { return item.first != spec.config.version; });
    next.bundle_layouts.clear();
    reduce_layout(next);
    return next;
  }
  const ConfigVersion version = spec.pending_config->version;
  // A version is a hash of the bundle, and an instance loads from the bundle alone, so an error
  // from an earlier reload of `version` holds for this one too.
  const auto failed = std::ranges::find_if(view.instances, [&](const KnownNode* instance) {
    const NodeReport& report = instance->report;
    return report.load_errors.contains(version) && !report.loaded_versions.empty() &&
           view.needs_version(instance->id, version);
  });
  const bool is_loaded = is_loaded_ && is_load_confirmed(view, *spec.pending_config);
  std::string error;
  if (const std::optional<GroupId> shard = find_lost_pending_shard(view)) {
    error = spec.layout.format_group(*shard) + " lost its store nodes as it started";
  } else if (const KnownNode* store = find_refusing_store(view)) {
    error = fmt::format("{}: {}", store->report.name, store->report.join_error);
  } else if (!is_loaded && failed != view.instances.end()) {
    const NodeReport& report = (*failed)->report;
    error = fmt::format("{}: {}", report.name, report.load_errors.at(version));
  } else if (const std::optional<std::string> segment = find_fatal_segment(view)) {
    error = fmt::format(
        "the instances of {} were lost while they loaded it, as when they lack memory", *segment);
  } else if (!is_loaded || !is_pending_chain_ready(view)) {
    return std::nullopt;
  }
  ClusterSpec next = spec;
  next.pending_config.reset();
  next.reload_error = error;
  if (error.empty()) {
    next.config = *spec.pending_config;
    if (next.bundle_layouts.erase(version) > 0) {
      next.table_layouts = spec.get_table_layouts(version);
      for (const auto& [earlier, bundle] : spec.bundles) {
        if (earlier != version) next.bundle_layouts.try_emplace(earlier, spec.table_layouts);
      }
    }
  } else {
    next.bundle_layouts.erase(version);
    next.bundles.erase(version);
    if (has_pending_chain_change(spec)) reduce_layout(next);
  }
  return next;
}

// Returns a segment whose instances die of the pending configuration. Each successor would too.
std::optional<std::string> ConfigReconciler::find_fatal_segment(const ClusterView& view) const {
  const auto has_ended = [&](const NodeId& id) {
    return view.registry.find_live_node(id) == nullptr;
  };
  for (const auto& [segment, ids] : loading_instances_) {
    if (std::cmp_greater_equal(std::ranges::count_if(ids, has_ended), kMinFatalLoadCount) &&
        !has_loaded_segment(view, segment, *loading_version_)) {
      return segment;
    }
  }
  return std::nullopt;
}

void ConfigReconciler::observe_loads(const ClusterView& view) {
  const auto& pending = view.spec.pending_config;
  const auto version = pending ? std::optional(pending->version) : std::nullopt;
  if (std::exchange(loading_version_, version) != version) loading_instances_.clear();
  if (!version) return;
  for (const KnownNode* instance : view.instances) {
    const NodeReport& report = instance->report;
    if (contains_version(report.loading_versions, *version)) {
      loading_instances_[report.segment].insert(instance->id);
    } else if (contains_version(report.loaded_versions, *version)) {
      loading_instances_[report.segment].erase(instance->id);
    }
  }
}

void ConfigReconciler::observe_spec(const ClusterView& view, MonotonicTime now) {
  const ClusterSpec& spec = view.spec;
  // A new controller does not know how long ago its predecessor published the plan.
  const std::uint64_t plan_hash = hash_bytes(encode_to_bytes(spec.config.plan).get_view());
  if (plan_hash_ ? *plan_hash_ != plan_hash : spec.bundles.size() > 1) {
    activation_time_ = MonotonicTime::max();
  }
  plan_hash_ = plan_hash;
  const auto has_document = [&](const NodeId& voter) {
    const KnownNode* store = view.registry.find_live_node(voter);
    return store != nullptr && store->report.document_revision >= spec.revision;
  };
  // No edge can renew its lease on the previous plan any more.
  if (activation_time_ == MonotonicTime::max() && view.groups.front().has_quorum(has_document)) {
    activation_time_ = now + kPlanLeaseDuration;
  }
}

bool ConfigReconciler::load_segments(const ClusterView& view, const Placement& placement,
                                     CommandSender& sender) {
  std::map<ConfigVersion, const PackedBundle*> bundles;
  for (const auto* source : {&view.spec.bundles, &replicator_.get_restored_bundles()}) {
    for (const auto& [version, bundle] : *source) bundles.try_emplace(version, &bundle);
  }
  std::vector<ConfigVersion> versions;
  versions.reserve(bundles.size());
  for (const auto& [version, bundle] : bundles) versions.push_back(version);
  if (std::exchange(needed_versions_, versions) != versions) load_messages_.clear();

  bool is_loaded = true;
  std::size_t byte_count = 0;
  for (std::size_t segment = 0; segment < placement.segments.size(); ++segment) {
    std::set<NodeId> ids = list_needed_instances(view, placement, segment);
    for (const auto& [index, reserve] : view.reserve_instances) {
      if (index == segment) ids.insert(reserve->id);
    }
    for (const NodeId& id : ids) {
      const KnownNode* node = view.registry.find_live_node(id);
      if (node == nullptr) continue;
      for (const auto& [version, bundle] : bundles) {
        is_loaded &=
            contains_version(node->report.loaded_versions, version) ||
            std::ranges::count(placement.segments[segment].instances, id, &Candidate::id) == 0;
        if (!lacks_version(node->report, version) ||
            byte_count > kMaxUnacknowledgedBundleByteCount) {
          continue;
        }
        const SharedBytes& message = get_load_message(view.spec, version, *bundle, segment);
        sender.send_encoded_command(node->id, static_cast<std::uint64_t>(version), message);
        byte_count += message.size();
      }
    }
  }
  return is_loaded;
}

const SharedBytes& ConfigReconciler::get_load_message(const ClusterSpec& spec,
                                                      ConfigVersion version,
                                                      const PackedBundle& bundle,
                                                      std::uint8_t segment_index) {
  SharedBytes& message = load_messages_[{version, segment_index}];
  if (message.empty()) {
    const ClusterLayout& layout = spec.layout;
    const SegmentConfig& segment = layout.segments[segment_index];
    LoadSegment command{layout.cluster_id, segment.name, {},
                        version,           bundle,       spec.get_table_layouts(version),
                        needed_versions_};
    for (const FunctionConfig& function : segment.select_functions(layout.functions)) {
      command.function_names.push_back(function.name);
    }
    message = CommandSender::encode_message(command);
  }
  return message;
}

bool ConfigReconciler::activate_config(const ClusterView& view, bool is_spec_published,
                                       MonotonicTime now) {
  const ConfigVersion version = view.spec.config.version;
  bool is_active = edge_ == nullptr || edge_->get_edge().get_pending_count() == 0;
  for (std::uint32_t partition = 0; partition < view.spec.layout.partition_count; ++partition) {
    const GroupView& group = view.groups[partition];
    const PartitionReport* report = group.find_partition_report();
    if (report != nullptr && report->config_version == version &&
        report->stamped_config_version == version)
      continue;
    is_active = false;
    if (report == nullptr || !is_spec_published || now < activation_time_) continue;
    if (!group.has_quorum([&](const NodeId& voter) { return has_bundle(view, voter, version); })) {
      continue;
    }
    if (edge_ == nullptr) {
      edge_ = std::make_unique<ClusterClient>(transport_, ClusterAccess{view.spec.layout},
                                              EdgeOptions{.sends_commands = true});
      edge_->get_edge().set_outcome_handler([this](std::uint32_t index, const Outcome& outcome) {
        if (outcome.verdict != Verdict::kLost) reload_ends_[index].second = outcome.sequence + 1;
      });
      next_submit_times_.resize(view.spec.layout.partition_count);
    }
    edge_->get_locator().add_routes({{group.group, group.leader.report->voters}});
    if (edge_->get_edge().get_pending_count(partition) > 0) {
      next_submit_times_[partition] = now + kResubmitDelay;
    } else if (now >= next_submit_times_[partition]) {
      const SharedBytes reload = encode_to_bytes(ConditionalReload{
          version, report->committed_record_count, view.spec.revision, view.spec.config.chain});
      reload_ends_[partition] = {group.generation, 0};
      edge_->get_edge().advance_time(now);
      edge_->get_edge().submit_record(partition, {RecordKind::kReload, {}, reload.get_view()});
      next_submit_times_[partition] = now + kResubmitDelay;
    }
  }
  if (edge_ != nullptr) edge_->get_edge().flush();
  return is_active;
}

}  // namespace chainkeeper
