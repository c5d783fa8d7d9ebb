// `check`, `init` and `reload`: the commands that take a chain configuration.
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/chain_reload.h"
#include "cli/commands.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "cli/status_problems.h"
#include "config/partition_count.h"
#include "control/convergence_tracker.h"
#include "control/state_restorer.h"
#include "control/store_lookup.h"
#include "management/tokens.h"

namespace chainkeeper {
namespace {

constexpr Duration kNodeStartTime = 5s;
// The partition count is taken from the store nodes once none has joined for this long.
constexpr Duration kNodeSettlingTime = 500ms;

struct ConfigOptions : OperatorOptions {
  std::filesystem::path config_path;
  bool uses_capture_time = false;
  bool uses_all_instances = false;
  std::filesystem::path state_directory;
  bool accepts_outdated_state = false;
  bool accepts_item_loss = false;
};

std::string format_notices(const LoadedChain& chain) {
  std::string text;
  for (const std::string& notice : chain.notices) text += notice + "\n";
  return text;
}

int run_check(const ConfigOptions& options, const FunctionRegistry& registry) {
  const LoadedChain chain = load_chain_file(options.config_path, registry);
  // During a reload, the cluster's description has two configurations.
  const ReloadRequest reload = make_reload_request(chain, chain.version);
  check_spec_size({.config = reload.config,
                   .pending_config = reload.config,
                   .table_layouts = reload.table_layouts});
  std::string text;
  for (const std::string& warning : chain.warnings) text += fmt::format("warning: {}\n", warning);
  text += format_notices(chain) + fmt::format("{} is valid.", options.config_path.string());
  return print_result(options,
                      {{"version", format_version(chain.version)},
                       {"warnings", chain.warnings},
                       {"notices", chain.notices}},
                      text);
}

// Returns whether an earlier `init` with the same set and file has created the running cluster.
bool is_repeated_restore(const ClusterStatus& status, const StateRestorer& restorer,
                         const LoadedChain& chain) {
  return status.layout && restorer.has_started(*status.layout) &&
         !is_reload_abandoned(status, chain.version);
}

void check_restored_state_kept(const ClusterStatus& status) {
  for (const GroupStatus& group : status.groups) {
    if (group.health == GroupHealth::kLost) {
      throw InputError(fmt::format(
          "cluster {:016x} was restored from this set, and {} has no majority now. Repeat `init` "
          "once its store nodes have returned, or after `recover` if they will not",
          status.layout->cluster_id, status.layout->format_group(group.group)));
    }
    if (group.generation == 0) continue;
    throw InputError(fmt::format(
        "cluster {:016x} was restored from this set, so `init` is not needed again. {} has lost "
        "its majority since, and has restarted. Keep the data directories: it has every confirmed "
        "change, unless it was restarted by `recover --accept-data-loss`",
        status.layout->cluster_id, status.layout->format_group(group.group)));
  }
}

std::size_t count_store_nodes(const ClusterStatus& status) {
  return std::ranges::count(status.nodes, NodeRole::kStore, &NodeStatus::role);
}

std::vector<NodeId> list_live_store_nodes(const ClusterStatus& status) {
  std::vector<NodeId> ids;
  for (const NodeStatus& node : status.nodes) {
    if (node.role == NodeRole::kStore && node.state != NodeState::kDead) ids.push_back(node.id);
  }
  return ids;
}

// A script may start the nodes and `init` together.
ClusterStatus wait_for_store_nodes(ControllerClient& client, const ConfigOptions& options,
                                   std::size_t min_count, Duration settling_time) {
  MonotonicTime change_time = get_monotonic_time();
  const MonotonicTime deadline = change_time + std::min(options.get_timeout() / 2, kNodeStartTime);
  std::size_t count = 0;
  const auto has_stores = [&](const ClusterStatus& status) {
    const MonotonicTime now = get_monotonic_time();
    if (std::exchange(count, count_store_nodes(status)) != count) change_time = now;
    return (count >= min_count && now >= change_time + settling_time) || now >= deadline;
  };
  return client.wait_for_status(has_stores, "the store nodes reported to the controller");
}

std::vector<std::string> list_partition_count_warnings(const ClusterStatus& status) {
  std::size_t node_count = count_store_nodes(status);
  for (const SegmentStatus& segment : status.segments) {
    node_count = std::max(node_count, segment.placement.instances.size());
  }
  if (status.layout->partition_count >= kMinPartitionsPerNode * node_count) return {};
  return {fmt::format(
      "cluster.partitions is {}, so a failure can double a node's load; with {} nodes of one role, "
      "at least {} spread it",
      status.layout->partition_count, node_count, kMinPartitionsPerNode * node_count)};
}

int run_init(const ConfigOptions& options, const FunctionRegistry& registry) {
  if (options.accepts_outdated_state && options.state_directory.empty()) {
    throw InputError("--accept-outdated-state needs --state-dir");
  }
  LoadedChain chain = load_chain_and_warn(options.config_path, registry);
  std::optional<StateRestorer> restorer;
  if (!options.state_directory.empty())
    restorer.emplace(StateDirectory(options.state_directory), chain, registry);
  const bool chooses_count = !restorer && omits_partition_count(chain.bundle);
  ControllerClient client(get_etcd_endpoints(options.cluster), options.get_timeout());
  const ClusterStatus before = wait_for_store_nodes(
      client, options, chain.config.cluster.replica_count, chooses_count ? kNodeSettlingTime : 0s);
  if (chooses_count) {
    const std::uint32_t count =
        fit_partition_count(chain.config, kMinPartitionsPerNode * count_store_nodes(before));
    set_omitted_partition_count(chain, before.layout ? before.layout->partition_count : count,
                                registry);
  }
  InitRequest request =
      make_init_request(chain, options.uses_capture_time ? ClockMode::kCapture : ClockMode::kLive,
                        generate_random_id(), generate_random_id());
  request.uses_all_instances = options.uses_all_instances;
  if (restorer) {
    const bool is_repeated = is_repeated_restore(before, *restorer, chain);
    if (!before.layout) {
      const std::vector<ClusterSpec> specs = fetch_stored_specs(list_live_store_nodes(before));
      restorer->mark_set_if_superseded(specs);
      // The new cluster replaces these copies, and etcd may have lost a part of them.
      for (const ClusterSpec& spec : specs) {
        if (restorer->is_of_same_site(spec))
          import_tokens(get_etcd_endpoints(options.cluster), spec.api_tokens.value);
      }
    }
    if (is_repeated && !before.is_prepared()) check_restored_state_kept(before);
    if (!is_repeated && !options.accepts_outdated_state) restorer->check_not_outdated();
    if (before.nodes.empty()) {
      throw InputError("no store node is running; start them before `init`");
    }
    restorer->initialize_cluster(request, before.nodes.front().id.address, client,
                                 is_repeated ? &before : nullptr, /*is_reachable=*/true);
  } else {
    client.send_request(request);
  }
  ConvergenceTracker tracker;
  const auto is_ready = [&](const ClusterStatus& status) {
    return tracker.record_status(status) &&
           (!restorer || std::ranges::any_of(status.segments, &SegmentStatus::lacks_instances) ||
            is_reload_complete(status, chain.version)) &&
           can_find_cluster(get_etcd_endpoints(options.cluster), status.layout->cluster_id);
  };
  const ClusterStatus status = client.wait_for_status(is_ready, "the new cluster was ready");
  print_warnings(list_problems(status));
  print_warnings(list_partition_count_warnings(status));
  const std::string id = fmt::format("{:016x}", request.layout.cluster_id);
  return print_result(
      options, {{"cluster_id", id}, {"notices", chain.notices}},
      format_notices(chain) + fmt::format("Initialized cluster {} with {} partitions.", id,
                                          request.layout.partition_count));
}

int run_reload(const ConfigOptions& options, const FunctionRegistry& registry) {
  LoadedChain chain = load_chain_and_warn(options.config_path, registry);
  const bool has_changed = reload_chain(options, chain, registry, {options.accepts_item_loss});
  const std::string version = format_version(chain.version);
  return print_result(options, {{"version", version}, {"changed", has_changed}},
                      fmt::format("Every partition {} uses configuration {}.",
                                  has_changed ? "now" : "already", version));
}

ConfigOptions& add_config_option(Command& command) {
  auto& options = command.create_options<ConfigOptions>();
  command.add_required_option("--config FILE", options.config_path, "The chain configuration");
  return options;
}

}  // namespace

void add_config_commands(Command& program, const FunctionRegistry& registry) {
  Command& check =
      program.add_subcommand("check", "Validate a configuration and print all warnings");
  ConfigOptions& check_options = add_config_option(check);
  check.add_flag("--json", check_options.prints_json, "Print the result as JSON");
  check.set_action([&] { return run_check(check_options, registry); });

  Command& init = program.add_subcommand("init", "Create a cluster from the running nodes");
  ConfigOptions& init_options = add_config_option(init);
  // It uses every running instance, and is off because it overrides the chain file's counts and
  // leaves no spare. Turn it on for nodes that `host` has started (journal/switch-defaults.md).
  init.add_flag("--all-instances", init_options.uses_all_instances,
                "Divide the running instances among the segments that do not autoscale");
  init.add_flag("--capture-time", init_options.uses_capture_time,
                "Take time from replayed captures instead of the clock");
  init.add_option("--state-dir DIR", init_options.state_directory,
                  "Start from the state that `save` wrote here");
  init.add_flag("--accept-outdated-state", init_options.accepts_outdated_state,
                "Load that state even if a cluster has run past it");
  add_operator_options(init, init_options, 120s,
                       "Start etcd, a controller and the store nodes first. Nodes that already "
                       "belong to a cluster are refused.");
  init.set_action([&] { return run_init(init_options, registry); });

  Command& reload = program.add_subcommand(
      "reload", "Change rules, plans, the NAT pool or the list of functions");
  ConfigOptions& reload_options = add_config_option(reload);
  reload.add_flag("--force", reload_options.accepts_item_loss,
                  "Reload even if over half of a function's rules are lost, or a removed "
                  "prefix returns with subscribers of another size");
  add_operator_options(reload, reload_options, 300s,
                       "Each partition switches at one stamp. A bad file changes nothing.");
  reload.set_action([&] { return run_reload(reload_options, registry); });
}

}  // namespace chainkeeper
