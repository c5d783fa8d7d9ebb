#include "simulation/state_description.h"

#include <fmt/format.h>

#include "instance/instance_node.h"

namespace chainkeeper::simulation {
namespace {

std::string format_nodes(const Network& network, const std::vector<NodeId>& ids) {
  std::vector<std::string> names;
  for (const NodeId& id : ids) {
    const Process* process = network.find_process(id);
    if (process == nullptr) continue;
    names.push_back(process->get_name() + (process->is_alive() ? "" : " (dead)"));
  }
  return fmt::format("[{}]", fmt::join(names, ", "));
}

std::string format_version(ConfigVersion version) {
  return fmt::format("{:04x}", static_cast<std::uint16_t>(version));
}

std::string describe_partition(const Network& network, const PartitionReport& partition) {
  std::string text =
      fmt::format("    configuration {}, {} of {} records committed {}\n",
                  format_version(partition.config_version), partition.committed_record_count,
                  partition.stamped_record_count, partition.alarm);
  for (std::size_t index = 0; index < partition.segments.size(); ++index) {
    const SegmentReport& segment_report = partition.segments[index];
    text += fmt::format("    function {}: assigned {}, warm {}, active {}, {} records pending\n",
                        index, format_nodes(network, partition.assignment[index]),
                        format_nodes(network, segment_report.warm_instances),
                        format_nodes(network, {segment_report.active_instance}),
                        segment_report.pending_record_count);
  }
  return text;
}

std::string describe_instance(const Process& instance) {
  const NodeReport report = instance.get_node<InstanceNode>().make_report();
  std::string text = fmt::format("  {}: configurations", instance.get_name());
  for (const ConfigVersion version : report.loaded_versions) text += " " + format_version(version);
  return text + "\n";
}

std::string describe_status(const Network& network, const ClusterStatus& status) {
  std::string text =
      fmt::format("  status: configuration {}, pending {}\n", format_version(status.config.version),
                  format_version(status.pending_version.value_or(ConfigVersion{})));
  for (const GroupStatus& group : status.groups) {
    if (group.health == GroupHealth::kRedundant) continue;
    text += fmt::format("    {}: generation {}, leader {}, {} replicas\n",
                        status.layout->format_group(group.group), group.generation,
                        format_nodes(network, {group.leader}), group.replica_count);
  }
  return text;
}

}  // namespace

std::string describe_state(Cluster& cluster, const ClusterStatus& status) {
  const Network& network = cluster.get_network();
  std::string text;
  for (const GroupId& group : cluster.get_layout().list_groups()) {
    for (const auto& [process, report] : cluster.list_replicas(group)) {
      text += fmt::format(
          "  {} on {}: generation {}, term {}, leader {}, log {}/{}, voters {}{}, learners {}\n",
          cluster.get_layout().format_group(group), process->get_name(), report.generation,
          report.term, format_nodes(network, {report.leader}), report.applied_index,
          report.last_index, format_nodes(network, report.voters),
          format_nodes(network, report.outgoing_voters), format_nodes(network, report.learners));
      if (report.partition) text += describe_partition(network, *report.partition);
    }
  }
  for (const Process* instance : cluster.get_instances()) {
    if (instance->is_alive()) text += describe_instance(*instance);
  }
  return text + describe_status(network, status);
}

}  // namespace chainkeeper::simulation
