#include "cli/cluster_survey.h"

#include <fmt/format.h>

#include "base/json_text.h"
#include "control/etcd_schema.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxListedNameCount = 10;

const NodeStatus* find_node_at(const ClusterStatus& status,
                               const std::set<SocketAddress>& addresses) {
  const auto found = std::ranges::find_if(
      status.nodes, [&](const NodeStatus& node) { return addresses.contains(node.id.address); });
  return found == status.nodes.end() ? nullptr : &*found;
}

}  // namespace

std::string ClusterSurvey::get_process_name(const ProcessReport& process) const {
  const NodeStatus* node = find_node_at(status, process.addresses);
  return node != nullptr
             ? node->name
             : fmt::format("{}[{}]", escape_terminal_controls(process.command), process.pid);
}

std::vector<std::string> ClusterSurvey::list_unready_processes(const Condition& is_ready) const {
  std::vector<std::string> names;
  for (const ProcessReport& process : processes) {
    if (is_ready(process)) continue;
    names.push_back(
        fmt::format("{} at {}", get_process_name(process), to_string(process.get_address())));
  }
  for (const SocketAddress& address : silent_addresses) {
    const NodeStatus* node = find_node_at(status, {address});
    names.push_back(fmt::format("{} at {} (no answer)", node != nullptr ? node->name : "a process",
                                to_string(address)));
  }
  return names;
}

ClusterSurvey survey_cluster(const OperatorOptions& options) {
  const EtcdEndpoints endpoints = get_etcd_endpoints(options.cluster);
  ClusterStatus status = ControllerClient(endpoints, options.get_timeout()).fetch_status();
  EtcdClient etcd(endpoints);
  const auto controller = decode_etcd_value<NodeId>(
      read_from_any_endpoint(etcd, [&] { return etcd.read_key(kLastControllerKey); }));
  if (!controller) throw std::runtime_error("etcd names no controller");
  std::set seeds{controller->address};
  for (const NodeStatus& node : status.nodes) {
    if (node.state != NodeState::kDead || node.is_silent) seeds.insert(node.id.address);
  }
  if (const auto local = find_local_endpoints(options.cluster)) {
    seeds.insert(local->supervisor.address);
  }
  return {survey_processes(seeds), std::move(status)};
}

std::string format_name_list(const std::vector<std::string>& names) {
  const std::size_t count = std::min(names.size(), kMaxListedNameCount);
  return fmt::format(
      "{}{}", fmt::join(std::span(names).first(count), ", "),
      count == names.size() ? "" : fmt::format(" and {} more", names.size() - count));
}

}  // namespace chainkeeper
