// `restart`: a rolling restart or upgrade of the local cluster.
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "cli/program_version.h"
#include "cli/running_config.h"
#include "cli/status_problems.h"
#include "control/cluster_lookup.h"
#include "control/convergence_tracker.h"
#include "launcher/kept_programs.h"
#include "launcher/restart_lock.h"
#include "launcher/supervisor.h"

namespace chainkeeper {
namespace {

struct RestartOptions : OperatorOptions {
  bool upgrades = false;
};

// Until the controller has noticed a process's end, its last report counts as a replica.
ClusterStatus wait_until_healthy(ControllerClient& client, const NodeId& supervisor,
                                 std::string_view goal) {
  RestartGate gate;
  return client.wait_for_status(
      [&](const ClusterStatus& status) {
        const auto seems_alive = [&](const NodeId& id) {
          const NodeStatus* node = status.find_node(id);
          return node != nullptr && node->state != NodeState::kDead;
        };
        return gate.record_status(status, get_monotonic_time()) && is_healthy_for_restart(status) &&
               std::ranges::none_of(request_ended_nodes(supervisor), seems_alive);
      },
      goal);
}

// Throws InputError if the cluster has no node that could take over the work.
void drain_nodes(ControllerClient& client, const RestartLock& lock, const std::vector<NodeId>& ids,
                 std::string_view goal) {
  lock.write_drained_nodes(ids);
  client.send_request(DrainRequest{ids});
  client.wait_for_status([&](const ClusterStatus& status) { return status.are_drained(ids); },
                         goal);
}

// The supervisor keeps its program, so it cannot read the status after a new protocol is final.
bool can_supervisor_read(const LocalEndpoints& local, const ClusterStatus& status) {
  return local.protocol_version >= status.layout->protocol_version;
}

// Returns false, and leaves `node` running, if the cluster has changed since its health check.
bool try_restart_node(ControllerClient& client, const RestartLock& lock,
                      const LocalEndpoints& local, RestartProcess request, const NodeStatus& node,
                      const ClusterStatus& checked) {
  try {
    drain_nodes(client, lock, {node.id}, node.name + " was drained");
    request.must_be_drained = can_supervisor_read(local, checked);
  } catch (const InputError&) {
    if (node.role == NodeRole::kStore && checked.replica_count == 1) {
      lock.write_drained_nodes({});
      throw InputError(fmt::format(
          "{} has the only copy of its state; start another store node first", node.name));
    }
    // The supervisor does not notice a node that is paused, or that it has not started.
    const ClusterStatus status = client.fetch_status();
    if (!is_healthy_for_restart(status) || (checked.is_converged && !status.is_converged))
      return false;
  }
  const std::optional<NodeId> new_id = request_restart(local.supervisor, request);
  if (!new_id) return false;
  RestartGate gate;
  client.wait_for_status(
      [&](const ClusterStatus& status) {
        return status.find_node(node.id) == nullptr && status.find_node(*new_id) != nullptr &&
               gate.record_status(status, get_monotonic_time()) && is_healthy_for_restart(status);
      },
      fmt::format("the cluster was healthy after the restart of {}; see `status`", node.name));
  return true;
}

// An interrupted `restart` can leave nodes drained, with which the cluster never becomes healthy.
void cancel_drains(ControllerClient& client, const RestartLock& lock) {
  const std::vector<NodeId> ids = lock.read_drained_nodes();
  if (!ids.empty()) client.send_request(DrainRequest{ids, /*is_cancelled=*/true});
  lock.write_drained_nodes({});
}

void restart_when_healthy(const RestartOptions& options, const LocalEndpoints& local,
                          const RestartLock& lock, const std::string& name) {
  ControllerClient client({local.etcd}, options.get_timeout());
  while (true) {
    const RestartProcess request{name, request_ended_nodes(local.supervisor)};
    const ClusterStatus status = wait_until_healthy(
        client, local.supervisor,
        fmt::format("the cluster was healthy enough to restart {}; see `status`", name));
    request_library_check(local.supervisor);
    if (!options.prints_json) fmt::print(stderr, "Restarting {}\n", name);
    const auto node = std::ranges::find(status.nodes, name, &NodeStatus::name);
    if (node == status.nodes.end()
            ? request_restart(local.supervisor, request).has_value()
            : try_restart_node(client, lock, local, request, *node, status)) {
      return;
    }
    print_warnings({fmt::format("the cluster has changed, so {} keeps running for now", name)});
    cancel_drains(client, lock);
  }
}

// Makes the supervisor use this program. Throws InputError if that cannot run the cluster's chain.
void select_this_program(const LocalEndpoints& local, const ClusterStatus& status,
                         const FunctionRegistry& registry) {
  const LoadedChain chain = load_chain(fetch_running_config({local.etcd}).bundle, registry);
  check_running_table_layouts(status.table_layouts,
                              describe_table_layouts(chain, status.table_layouts));
  request_executable(local.supervisor, std::filesystem::read_symlink("/proc/self/exe"));
}

// The new instances start before the old ones are drained, so each build always has its standbys.
// Returns the names of the old ones.
std::vector<std::string> replace_instances(ControllerClient& client, const RestartLock& lock,
                                           const NodeId& supervisor, const std::string& segment) {
  RestartGate gate;
  const ClusterStatus status = client.wait_for_status(
      [&](const ClusterStatus& current) {
        return gate.record_status(current, get_monotonic_time());
      },
      "the cluster was stable; see `status`");
  const std::vector<NodeStatus> instances = list_segment_instances(status, segment);
  std::vector<NodeId> ids;
  std::vector<std::string> names;
  for (const NodeStatus& instance : instances) {
    if (instance.version.build == get_program_version().build) continue;
    ids.push_back(instance.id);
    names.push_back(instance.name);
  }
  const SegmentConfig& config = status.layout->segments[get_segment_index(*status.layout, segment)];
  const std::uint32_t count =
      std::max(status.get_segment(segment).instance_count,
               config.scaling.is_enabled() ? config.scaling.max_instance_count : 0);
  start_local_instances(client, supervisor, segment, ids.size() + count);
  drain_nodes(client, lock, ids, fmt::format("the old instances of {} were drained", segment));
  stop_local_nodes(client, supervisor, ids);
  start_local_instances(client, supervisor, segment, count);  // If a new one has died meanwhile.
  return names;
}

int run_restart(const RestartOptions& options, const FunctionRegistry& registry) {
  const std::optional<LocalEndpoints> local = find_local_endpoints(options.cluster);
  if (!local)
    throw InputError(
        "`restart` is for the cluster of `up`; docs/upgrades.md has the procedure for several "
        "hosts");
  if (local->protocol_version < get_program_protocols().oldest &&
      !local->is_supervisor_compatible()) {
    throw InputError(fmt::format(
        "the supervisor has protocol {}, and this program {}; run `down` with the previous "
        "program, and then `up`",
        local->protocol_version, to_string(get_program_protocols())));
  }
  const ClusterDirectory directory = get_cluster_directory(options.cluster);
  const RestartLock lock(directory);
  OperatorSession session(options);
  // The supervisor answers only after any restart that an interrupted command has left it. If it
  // cannot check the drain of that node, the drain must outlast the request.
  if (!can_supervisor_read(*local, session.status)) request_ended_nodes(local->supervisor);
  cancel_drains(session.client, lock);
  request_ended_nodes(local->supervisor);
  start_pending_segments(session.client, local->supervisor);
  // An interrupted `reload` leaves the instances of a removed segment running.
  const ClusterStatus initial = session.client.wait_for_status(
      [](const ClusterStatus& status) {
        return !status.pending_version && status.layout->functions == status.config.chain.functions;
      },
      "the running reload was complete");
  stop_removed_segments(session.client, local->supervisor);
  std::vector<std::string> names = list_process_names(directory);
  std::erase(names, "etcd");
  if (options.upgrades) {
    select_this_program(*local, initial, registry);
    keep_running_program(directory.get_program_directory(), get_program_version().build);
    for (const NodeStatus& node : initial.nodes) {
      if (node.role == NodeRole::kInstance) std::erase(names, node.name);
    }
  }
  if (!is_healthy_for_restart(session.status)) {
    print_warnings({"waiting until the cluster is healthy; `status` shows why it is not"});
  }
  for (const std::string& name : names) {
    restart_when_healthy(options, *local, lock, name);
  }
  for (const SegmentConfig& segment : initial.config.chain.segments) {
    if (!options.upgrades) break;
    if (!options.prints_json) fmt::print(stderr, "Replacing the instances of {}\n", segment.name);
    ControllerClient client({local->etcd}, options.get_timeout());
    std::ranges::move(replace_instances(client, lock, local->supervisor, segment.name),
                      std::back_inserter(names));
  }
  lock.write_drained_nodes({});
  ControllerClient client({local->etcd}, options.get_timeout());
  wait_until_healthy(client, local->supervisor, "the cluster was healthy");
  return print_result(options, {{"restarted", names}},
                      fmt::format("Restarted {} processes.", names.size()));
}

}  // namespace

void add_restart_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "restart", "Restart the local cluster's processes one at a time, under load");
  auto& options = command.create_options<RestartOptions>();
  command.add_flag("--upgrade", options.upgrades, "Make the new processes run this program");
  add_operator_options(command, options, 300s,
                       "Drains each node if another can take its work, and waits until the cluster "
                       "is healthy before the next. --timeout is per process.");
  command.set_action([&] { return run_restart(options, registry); });
}

}  // namespace chainkeeper
