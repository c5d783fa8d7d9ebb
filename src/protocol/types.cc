#include "protocol/types.h"

#include <algorithm>

#include <fmt/format.h>

#include "runtime/action.h"

namespace chainkeeper {

bool ClusterLayout::has_group(const GroupId& group) const {
  if (group.is_partition()) return group.index < partition_count;
  const FunctionConfig* function = find_function(group.function_id);
  return function != nullptr && group.index < function->shard_count;
}

const FunctionConfig* ClusterLayout::find_function(FunctionId id) const {
  const auto index = find_function_index(functions, id);
  return index ? &functions[*index] : nullptr;
}

std::vector<GroupId> ClusterLayout::list_shards(const SegmentConfig& segment) const {
  std::vector<GroupId> shards;
  for (const FunctionConfig& function : segment.select_functions(functions)) {
    for (std::size_t shard = 0; shard < function.shard_count; ++shard) {
      shards.push_back(GroupId::for_shard(function.id, shard));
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
  std::sort(groups.begin() + partition_count, groups.end());
  return groups;
}

std::string ClusterLayout::format_group(const GroupId& group) const {
  if (group.is_partition()) return fmt::format("partition {}", group.index);
  const FunctionConfig* function = find_function(group.function_id);
  return fmt::format("{} shard {}", function != nullptr ? function->name : "removed", group.index);
}

std::uint8_t get_function_index(const ClusterLayout& layout, const std::string& name) {
  if (const auto index = find_function_index(layout.functions, name)) return *index;
  throw InputError(fmt::format("the chain has no function \"{}\"; it has {}", name,
                               fmt::join(layout.get_chain().list_function_names(), ", ")));
}

std::uint8_t get_segment_index(const ClusterLayout& layout, const std::string& name) {
  const std::optional<std::uint8_t> index = find_segment(layout.segments, layout.functions, name);
  return index ? *index : get_function_index(layout, name);  // The second throws.
}

DropName get_drop_name(const ClusterLayout& layout, const FunctionRegistry& registry,
                       std::size_t stage, std::uint8_t reason) {
  if (stage == kParserStage) return {"parser", std::string(get_drop_reason_name(nullptr, reason))};
  const FunctionConfig* function = layout.find_function(to_function_id(stage));
  if (function == nullptr) return {std::to_string(stage), std::to_string(reason)};
  const auto type = std::ranges::find(registry, function->type, &FunctionType::name);
  if (type == registry.end()) return {function->name, std::to_string(reason)};
  return {function->name, std::string(get_drop_reason_name(&*type, reason))};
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
  if (!layout.get_chain().is_valid())
    throw InputError("the chain has invalid segments, shards or IDs");
  std::vector<const FunctionType*> types;
  for (const FunctionConfig& function : layout.functions) {
    types.push_back(&get_function_type(registry, function.type));
    if ((function.shard_count > 0) != static_cast<bool>(types.back()->create_shared_state)) {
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
