#include "protocol/types.h"

#include <algorithm>

#include <fmt/format.h>

#include "runtime/action.h"

namespace chainkeeper {

bool ClusterLayout::has_group(const GroupId& group) const {
  if (group.is_partition()) return group.index < partition_count;
  return group.function_index < functions.size() &&
         group.index < functions[group.function_index].shard_count;
}

bool ClusterLayout::has_valid_segments() const {
  std::size_t end = 0;
  for (const SegmentConfig& segment : segments) {
    if (segment.first_function != end || segment.end_function <= end) return false;
    end = segment.end_function;
  }
  return end == functions.size();
}

std::vector<GroupId> ClusterLayout::list_shards(const SegmentConfig& segment) const {
  std::vector<GroupId> shards;
  for (std::size_t function = segment.first_function; function < segment.end_function; ++function) {
    for (std::size_t shard = 0; shard < functions[function].shard_count; ++shard) {
      shards.push_back(GroupId::for_shard(function, shard));
    }
  }
  return shards;
}

std::vector<GroupId> ClusterLayout::list_groups() const {
  std::vector<GroupId> groups;
  groups.reserve(partition_count);
  for (std::size_t partition = 0; partition < partition_count; ++partition) {
    groups.push_back(GroupId::for_partition(partition));
  }
  const SegmentConfig chain{.end_function = static_cast<std::uint8_t>(functions.size())};
  for (const GroupId& shard : list_shards(chain)) groups.push_back(shard);
  return groups;
}

std::string ClusterLayout::format_group(const GroupId& group) const {
  if (group.is_partition()) return fmt::format("partition {}", group.index);
  return fmt::format("{} shard {}", functions.at(group.function_index).name, group.index);
}

std::uint8_t get_function_index(const ClusterLayout& layout, const std::string& name) {
  std::vector<std::string> names;
  for (const FunctionConfig& function : layout.functions) {
    if (function.name == name) return names.size();
    names.push_back(function.name);
  }
  throw InputError(
      fmt::format("the chain has no function \"{}\"; it has {}", name, fmt::join(names, ", ")));
}

std::uint8_t get_segment_index(const ClusterLayout& layout, const std::string& name) {
  const std::optional<std::uint8_t> index = find_segment(layout.segments, layout.functions, name);
  return index ? *index : get_function_index(layout, name);  // The second throws.
}

bool needs_payload(const SegmentConfig& segment, const std::vector<const FunctionType*>& types) {
  return std::ranges::any_of(segment.select_functions(types), &FunctionType::needs_payload);
}

DropName get_drop_name(const ClusterLayout& layout, const FunctionRegistry& registry,
                       std::size_t stage, std::uint8_t reason) {
  if (stage == kParserStage) return {"parser", std::string(get_drop_reason_name(nullptr, reason))};
  if (stage > layout.functions.size()) return {std::to_string(stage), std::to_string(reason)};
  const FunctionConfig& function = layout.functions[stage - 1];
  const auto type = std::ranges::find(registry, function.type, &FunctionType::name);
  if (type == registry.end()) return {function.name, std::to_string(reason)};
  return {function.name, std::string(get_drop_reason_name(&*type, reason))};
}

std::vector<const FunctionType*> find_function_types(const ClusterLayout& layout,
                                                     const FunctionRegistry& registry) {
  if (layout.functions.empty() || layout.functions.size() > kMaxFunctionCount) {
    throw InputError(fmt::format("the chain has {} functions, expected 1 to {}",
                                 layout.functions.size(), kMaxFunctionCount));
  }
  if (layout.partition_count > kMaxPartitionCount) {
    throw InputError(fmt::format("the cluster has {} partitions, expected at most {}",
                                 layout.partition_count, kMaxPartitionCount));
  }
  if (!layout.has_valid_segments()) throw InputError("the segments do not divide the chain");
  std::vector<const FunctionType*> types;
  for (const FunctionConfig& function : layout.functions) {
    types.push_back(&get_function_type(registry, function.type));
    if (function.shard_count > kMaxShardCount ||
        (function.shard_count > 0) != static_cast<bool>(types.back()->create_shared_state)) {
      throw InputError(fmt::format("function '{}' has {} shards, which its type does not allow",
                                   function.name, function.shard_count));
    }
  }
  return types;
}

ClusterLayout make_cluster_layout(const ChainConfig& config, ConfigVersion version,
                                  ClockMode clock_mode, std::uint64_t cluster_id,
                                  std::uint64_t random_seed) {
  return {cluster_id,
          random_seed,
          clock_mode,
          config.cluster.partition_count,
          config.cluster.window_byte_count,
          config.functions,
          config.segments,
          version};
}

}  // namespace chainkeeper
