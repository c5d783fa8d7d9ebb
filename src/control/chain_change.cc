#include "control/chain_change.h"

#include <fmt/format.h>

#include "control/replica_reconciler.h"
#include "control/status_builder.h"
#include "runtime/payload_waiver.h"

namespace chainkeeper {
namespace {

// An ID returns only after all others were used, so no message of its last function is left.
FunctionId allocate_function_id(ClusterSpec& spec) {
  const auto has_same_bit = [&](const FunctionConfig& function) {
    return get_stage_bit(to_stage(function.id)) == get_stage_bit(to_stage(spec.next_function_id));
  };
  while (spec.next_function_id == kNoFunctionId ||
         std::ranges::any_of(spec.layout.functions, has_same_bit)) {
    ++spec.next_function_id;
  }
  return spec.next_function_id++;
}

void check_nodes_have_type(const ClusterView& view, const std::string& type) {
  for (const auto* nodes : {&view.stores, &view.instances}) {
    for (const KnownNode* node : *nodes) {
      if (std::ranges::count(node->report.function_types, type) > 0) continue;
      throw InputError(
          fmt::format("the program of {} has no function type \"{}\"; upgrade it first",
                      node->report.name, type));
    }
  }
}

void add_to_layout(const FunctionConfig& function, SegmentConfig segment, ClusterSpec& spec) {
  std::vector<SegmentConfig>& segments = spec.layout.segments;
  const std::size_t index = find_segment(segments, segment.name).value_or(segments.size());
  if (index == segments.size()) {
    segment.first_function = segment.end_function = spec.layout.functions.size();
    spec.segments.push_back({segment.instance_count});
    segments.push_back(std::move(segment));
  }
  spec.layout.functions.insert(spec.layout.functions.begin() + segments[index].end_function++,
                               function);
  for (SegmentConfig& later : std::span(segments).subspan(index + 1)) {
    ++later.first_function;
    ++later.end_function;
  }
}

// A shard starts on the members of some partition, and is placed afterwards.
void add_shard_origins(const ClusterView& view, const Placement& placement,
                       const FunctionConfig& function, ClusterSpec& spec) {
  for (std::size_t shard = 0; shard < function.shard_count; ++shard) {
    std::vector<NodeId> voters = get_planned_members(
        view, placement.replicas, (function.id + shard) % spec.layout.partition_count);
    if (voters.empty()) {
      throw InputError(fmt::format("no store node can hold the shards of {}", function.name));
    }
    spec.origins[GroupId::for_shard(function.id, shard)] = {std::move(voters)};
  }
}

}  // namespace

bool has_pending_chain_change(const ClusterSpec& spec) {
  return spec.pending_config && spec.pending_config->chain.functions != spec.config.chain.functions;
}

bool has_pending_addition(const ClusterSpec& spec) {
  return has_pending_chain_change(spec) &&
         spec.layout.functions.size() > spec.config.chain.functions.size();
}

void extend_layout(const ClusterView& view, const Placement& placement,
                   const TableLayouts& table_layouts, ClusterSpec& next) {
  Chain& chain = next.pending_config->chain;
  check_chain_change(next.config.chain, chain);
  copy_function_ids(next.config.chain.functions, chain.functions);
  if (!has_pending_chain_change(next)) return;
  // Otherwise a name could stand for two functions at once.
  if (next.layout.functions.size() != next.config.chain.functions.size()) {
    throw InputError("an earlier reload is still removing a function; wait for it first");
  }
  for (std::size_t index = 0; index < chain.functions.size(); ++index) {
    FunctionConfig& function = chain.functions[index];
    if (function.id != kNoFunctionId) continue;
    if (next.layout.functions.size() == kMaxFunctionCount) {
      throw InputError(fmt::format(
          "the old and the new chain have over {} functions together; remove some in a reload of "
          "their own",
          kMaxFunctionCount));
    }
    check_nodes_have_type(view, function.type);
    function.id = allocate_function_id(next);
    add_to_layout(function, chain.get_segment_of(index), next);
    add_shard_origins(view, placement, function, next);
    next.table_layouts.merge(select_table_layouts(table_layouts, {&function, 1}));
  }
}

// Each BootstrapGroup of one origin must have the same chain, so that cannot change while one
// exists.
bool is_pending_chain_ready(const ClusterView& view) {
  const ClusterSpec& spec = view.spec;
  if (!has_pending_chain_change(spec)) return true;
  const auto is_loaded = [&](const NodeId& id) {
    const KnownNode* instance = view.registry.find_live_node(id);
    return instance != nullptr &&
           std::ranges::count(instance->report.loaded_versions, spec.pending_config->version) > 0;
  };
  const auto is_ready = [&](const GroupView& group) {
    if (!group.group.is_partition()) {
      // With fewer voters than the others, a new shard would let one failure stop every partition.
      return find_function_index(spec.config.chain.functions, group.group.function_id) ||
             get_group_health(view, group) == GroupHealth::kRedundant;
    }
    const PartitionReport* report = group.find_partition_report();
    if (report == nullptr) return false;
    return std::ranges::all_of(spec.pending_config->chain.segments, [&](const auto& segment) {
      const std::size_t index = *find_segment(spec.layout.segments, segment.name);
      return std::ranges::any_of(report->assignment[index], is_loaded);
    });
  };
  const auto has_functions = [hash = hash_functions(spec.layout)](const KnownNode* store) {
    return store->report.cluster_id == 0 || store->report.functions_hash == hash;
  };
  return spec.origins.empty() && std::ranges::all_of(view.groups, is_ready) &&
         (!has_pending_addition(spec) || std::ranges::all_of(view.stores, has_functions));
}

const KnownNode* find_refusing_store(const ClusterView& view) {
  if (!has_pending_addition(view.spec)) return nullptr;
  const auto found = std::ranges::find_if(
      view.stores, [](const KnownNode* store) { return !store->report.join_error.empty(); });
  return found == view.stores.end() ? nullptr : *found;
}

std::optional<GroupId> find_lost_pending_shard(const ClusterView& view) {
  for (const GroupView& group : std::span(view.groups).subspan(view.spec.layout.partition_count)) {
    if (has_pending_chain_change(view.spec) &&
        !find_function_index(view.spec.config.chain.functions, group.group.function_id) &&
        get_group_health(view, group) == GroupHealth::kLost) {
      return group.group;
    }
  }
  return std::nullopt;
}

void reduce_layout(ClusterSpec& spec) {
  const Chain& chain = spec.config.chain;
  std::vector<SegmentSpec> old_segments = std::exchange(spec.segments, {});
  for (const SegmentConfig& segment : chain.segments) {
    spec.segments.push_back(
        std::move(old_segments[*find_segment(spec.layout.segments, segment.name)]));
  }
  const std::vector<GroupId> old_groups = spec.layout.list_groups();
  spec.layout.functions = chain.functions;
  spec.layout.segments = chain.segments;
  // A store node that is cut off keeps its replicas, which must not count once their ID returns.
  for (const GroupId& group : old_groups) {
    if (!spec.layout.has_group(group)) ++spec.generations[group];
  }
  std::erase_if(spec.origins,
                [&](const auto& origin) { return !spec.layout.has_group(origin.first); });
  spec.table_layouts = select_table_layouts(std::move(spec.table_layouts), chain.functions);
}

}  // namespace chainkeeper
