#include "cli/operator_options.h"

#include <fmt/format.h>

#include "cli/output.h"
#include "launcher/supervisor.h"

namespace chainkeeper {
namespace {

// Covers the election of another controller.
constexpr Duration kConnectTimeout = 6s;

ClusterStatus fetch_initialized_status(const EtcdEndpoints& etcd, Duration timeout) {
  ClusterStatus status = ControllerClient(etcd, timeout).fetch_status();
  if (!status.layout) throw std::runtime_error("there is no cluster; run `init` first");
  return status;
}

// FUNCTION:INDEX means that instance of the function's segment.
std::string resolve_instance_name(const ClusterLayout& layout, const std::string& name) {
  const std::string prefix = name.substr(0, name.find(':'));
  const auto index = find_segment(layout.segments, layout.functions, prefix);
  return index ? layout.segments[*index].name + name.substr(prefix.size()) : name;
}

// `host` is an IP address, or the --name of a `host` command.
bool is_on_host(const NodeStatus& node, const std::string& host) {
  return to_string(node.id.address).starts_with(host + ":") ||
         node.name.starts_with(host + ":store:") || node.name.starts_with(host + ":instance:");
}

}  // namespace

void add_operator_options(Command& command, OperatorOptions& options,
                          std::chrono::seconds default_timeout, const std::string& notes) {
  options.default_timeout = default_timeout;
  add_cluster_options(command, options.cluster);
  command.add_option("--timeout TIME", options.explicit_timeout,
                     fmt::format("How long to wait (default: {}s)", default_timeout.count()));
  command.add_flag("--json", options.prints_json, "Print the result as JSON");
  command.set_footer(notes +
                     "\nExit status: 0 on success, 1 on a failure or a timeout, 2 for bad "
                     "input or a refused request.");
}

OperatorSession::OperatorSession(const OperatorOptions& options)
    : etcd(get_etcd_endpoints(options.cluster)),
      status(fetch_initialized_status(etcd, options.explicit_timeout.value_or(kConnectTimeout))),
      client(etcd, options.get_timeout()) {}

int print_result(const OperatorOptions& options, const Json& json, const std::string& text) {
  if (options.prints_json) {
    print_json(json);
  } else {
    fmt::print("{}\n", text);
  }
  return kExitSuccess;
}

std::vector<NodeId> list_named_nodes(const ClusterStatus& status, const std::string& name) {
  const std::string node_name = resolve_instance_name(*status.layout, name);
  std::vector<NodeId> nodes;
  for (const NodeStatus& node : status.nodes) {
    const bool is_named = node.name == name || node.name == node_name ||
                          node.failure_domain == name || to_string(node.id.address) == name ||
                          is_on_host(node, name);
    if (is_named && node.role != NodeRole::kGateway && node.state != NodeState::kForeign) {
      nodes.push_back(node.id);
    }
  }
  return nodes;
}

std::vector<NodeId> find_nodes(const ClusterStatus& status, const std::string& name) {
  std::vector<NodeId> nodes = list_named_nodes(status, name);
  std::erase_if(nodes,
                [&](const NodeId& id) { return status.find_node(id)->state == NodeState::kDead; });
  if (!nodes.empty()) return nodes;
  throw InputError(fmt::format(
      "no live node has the name, address, host or failure domain \"{}\"; `status` lists them",
      name));
}

std::string get_node_name(const ClusterStatus& status, const NodeId& id) {
  if (id.is_empty()) return "";
  const NodeStatus* node = status.find_node(id);
  return node == nullptr ? to_string(id.address) : node->name;
}

std::string format_version(ConfigVersion version) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(version));
}

void start_local_instances(ControllerClient& client, const NodeId& supervisor,
                           const std::string& segment, std::uint32_t count) {
  const std::vector<NodeId> started = request_instances(supervisor, segment, count);
  const auto have_reported = [&](const ClusterStatus& status) {
    return std::ranges::all_of(started, [&](const NodeId& id) { return status.find_node(id); });
  };
  client.wait_for_status(have_reported, "the new instances reported to the controller");
}

void start_pending_segments(ControllerClient& client, const NodeId& supervisor) {
  const ClusterStatus status = client.fetch_status();
  if (!status.pending_version) return;
  for (const SegmentConfig& segment : status.layout->segments) {
    if (find_segment(status.config.chain.segments, segment.name)) continue;
    start_local_instances(client, supervisor, segment.name,
                          std::max(segment.instance_count, segment.scaling.max_instance_count));
  }
}

std::vector<NodeStatus> list_segment_instances(const ClusterStatus& status,
                                               const std::string& segment) {
  const std::uint8_t index = get_segment_index(*status.layout, segment);
  std::vector<NodeStatus> nodes = status.nodes;
  std::erase_if(nodes, [&](const NodeStatus& node) {
    return node.segment_index != index || node.state == NodeState::kDead || node.is_stand_in;
  });
  return nodes;
}

void stop_local_nodes(ControllerClient& client, const NodeId& supervisor,
                      const std::vector<NodeId>& ids) {
  if (ids.empty()) return;
  const std::vector<NodeId> stopped = request_stop(supervisor, ids);
  const auto are_dead = [&](const ClusterStatus& status) {
    return std::ranges::all_of(stopped, [&](const NodeId& id) {
      const NodeStatus* node = status.find_node(id);
      return node == nullptr || node->state == NodeState::kDead;
    });
  };
  client.wait_for_status(are_dead, "the controller noticed the stopped instances");
}

void stop_removed_segments(ControllerClient& client, const NodeId& supervisor) {
  std::vector<NodeId> ids;
  for (const NodeStatus& node : client.fetch_status().nodes) {
    if (node.role == NodeRole::kInstance && !node.segment_index) ids.push_back(node.id);
  }
  stop_local_nodes(client, supervisor, ids);
}

}  // namespace chainkeeper
