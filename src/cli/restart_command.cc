// `restart`: a rolling restart of the local cluster.
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "cli/status_problems.h"
#include "launcher/supervisor.h"

namespace chainkeeper {
namespace {

bool is_healthy(const ClusterStatus& status) {
  return status.is_converged && get_cluster_health(status) == ClusterHealth::kHealthy;
}

// Returns false if the cluster has no node that could take over the work.
bool drain_node(ControllerClient& client, const NodeStatus& node) {
  try {
    client.send_request(DrainRequest{{node.id}});
  } catch (const InputError&) {
    return false;
  }
  client.wait_for_status([&](const ClusterStatus& status) { return status.are_drained({node.id}); },
                         node.name + " was drained");
  return true;
}

void restart_node(ControllerClient& client, const NodeId& supervisor, const NodeStatus& node,
                  std::uint32_t replica_count) {
  if (!drain_node(client, node) && node.role == NodeRole::kStore && replica_count == 1) {
    throw InputError(fmt::format(
        "{} has the only copy of its state; start another store node first", node.name));
  }
  const NodeId new_id = request_restart(supervisor, node.name);
  // Until the controller has noticed the old process's end, its last report counts as a replica.
  client.wait_for_status(
      [&](const ClusterStatus& status) {
        return status.find_node(node.id) == nullptr && status.find_node(new_id) != nullptr &&
               is_healthy(status);
      },
      fmt::format("the cluster was healthy after the restart of {}; see `status`", node.name));
}

int run_restart(const OperatorOptions& options) {
  const std::optional<LocalEndpoints> local = find_local_endpoints(options.cluster);
  if (!local)
    throw InputError(
        "`restart` is for the cluster of `up`; docs/deployment.md has the procedure for several "
        "hosts");
  std::vector<std::string> names = list_process_names(get_cluster_directory(options.cluster));
  std::erase(names, "etcd");
  if (!is_healthy(ControllerClient({local->etcd}, options.timeout).fetch_status())) {
    print_warnings({"waiting until the cluster is healthy; `status` shows why it is not"});
  }
  for (const std::string& name : names) {
    ControllerClient client({local->etcd}, options.timeout);
    const ClusterStatus status = client.wait_for_status(
        is_healthy,
        fmt::format("the cluster was healthy enough to restart {}; see `status`", name));
    if (!options.prints_json) fmt::print(stderr, "Restarting {}\n", name);
    const auto node = std::ranges::find(status.nodes, name, &NodeStatus::name);
    if (node == status.nodes.end()) {
      request_restart(local->supervisor, name);
    } else {
      restart_node(client, local->supervisor, *node, status.replica_count);
    }
  }
  ControllerClient({local->etcd}, options.timeout)
      .wait_for_status(is_healthy, "the cluster was healthy");
  return print_result(options, {{"restarted", names}},
                      fmt::format("Restarted {} processes.", names.size()));
}

}  // namespace

void add_restart_command(Command& program) {
  Command& command = program.add_subcommand(
      "restart", "Restart the local cluster's processes one at a time, under load");
  auto& options = command.create_options<OperatorOptions>();
  add_operator_options(command, options, 300s,
                       "Drains each node if another can take its work, and waits until the cluster "
                       "is healthy before the next. --timeout is per process.");
  command.set_action([&] { return run_restart(options); });
}

}  // namespace chainkeeper
