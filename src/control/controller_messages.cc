#include "control/controller_messages.h"

#include <cmath>

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>

#include <fmt/format.h>

namespace chainkeeper {

ConfigRevision make_config_revision(const LoadedChain& chain) {
  return {chain.version, chain.config.plan, chain.config.get_chain()};
}

ReloadRequest make_reload_request(const LoadedChain& chain, ConfigVersion replaced_version) {
  return {replaced_version, make_config_revision(chain), pack_bundle(chain.bundle),
          describe_table_layouts(chain)};
}

FinalizeRequest make_finalize_request(LoadedChain chain, const TableLayouts& running,
                                      const ProgramVersion& program) {
  check_running_table_layouts(running, describe_table_layouts(chain, running));
  const ConfigVersion replaced_version = chain.version;
  const std::vector<std::string> versions = list_state_versions(describe_table_layouts(chain));
  if (versions != list_state_versions(running)) {
    chain.bundle.files[kStateVersionsPath] = fmt::format(
        "{:016x}\n{}", static_cast<std::uint64_t>(replaced_version), fmt::join(versions, "\n"));
    chain.version = compute_config_version(chain.bundle);
  }
  return {program, make_reload_request(chain, replaced_version)};
}

InitRequest make_init_request(const LoadedChain& chain, ClockMode clock_mode,
                              std::uint64_t cluster_id, std::uint64_t random_seed) {
  return {make_cluster_layout(chain.config, chain.version, clock_mode, cluster_id, random_seed),
          chain.config.cluster.replica_count,
          make_config_revision(chain),
          pack_bundle(chain.bundle),
          /*node_count=*/0,
          describe_table_layouts(chain)};
}

MoveRequest make_move_request(const ClusterStatus& status, std::size_t segment_index,
                              const std::vector<std::uint16_t>& partitions, const NodeId& target) {
  const std::vector<InstancePair>& pairs = status.segments.at(segment_index).placement.partitions;
  MoveRequest request{status.layout->segments[segment_index].name};
  for (const std::uint16_t partition : partitions) {
    if (partition >= pairs.size()) {
      throw InputError(fmt::format("partition {} does not exist; the cluster has {} partitions",
                                   partition, pairs.size()));
    }
    const NodeId& instance = target.is_empty() ? pairs[partition].standby : target;
    if (instance.is_empty()) {
      throw InputError(
          fmt::format("{} has no second instance to move to; use `scale` first", request.segment));
    }
    request.active_instances[partition] = instance;
  }
  return request;
}

std::vector<std::uint16_t> choose_partitions(const SegmentPlacement& placement, double fraction,
                                             const NodeId& target) {
  const std::vector<InstancePair>& pairs = placement.partitions;
  std::vector<std::uint16_t> movable;
  absl::flat_hash_map<NodeId, int> active_counts;
  for (std::size_t partition = 0; partition < pairs.size(); ++partition) {
    ++active_counts[pairs[partition].active];
    if (target.is_empty() || pairs[partition].active != target) movable.push_back(partition);
  }
  const auto get_target = [&](std::uint16_t partition) -> const NodeId& {
    return target.is_empty() ? pairs[partition].standby : target;
  };
  const double count = std::max(1.0, std::round(fraction * pairs.size()));
  std::vector<std::uint16_t> chosen;
  while (chosen.size() < count && !movable.empty()) {
    const std::uint16_t partition = std::ranges::max(movable, {}, [&](std::uint16_t index) {
      const int source_count = active_counts[pairs[index].active];
      return source_count - active_counts[get_target(index)];
    });
    --active_counts[pairs[partition].active];
    ++active_counts[get_target(partition)];
    std::erase(movable, chosen.emplace_back(partition));
  }
  return chosen;
}

}  // namespace chainkeeper
