#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "collector/event_query.h"
#include "verify/state_listing.h"

namespace chainkeeper {
namespace {

struct StateOptions : OperatorOptions {
  std::optional<std::string> function;
  std::optional<std::string> table;
  std::optional<IpAddress> address;
};

Snapshot read_snapshot(ClusterSession& session, const GroupId& group, Duration timeout) {
  std::optional<Snapshot> result;
  session.client.get_snapshot_reader().read_snapshot(
      group, [&](Snapshot&& snapshot) { result = std::move(snapshot); });
  session.run_until([&] { return result.has_value(); }, timeout,
                    session.cluster.access.layout.format_group(group) + " sent its state");
  return std::move(*result);
}

// The rows of a subscriber or of a public address are in one partition. A remote address can be in
// all of them.
bool may_have_rows(const StateOptions& options, const RunningCluster& cluster,
                   const GroupId& group) {
  if (!group.is_partition()) {
    return !options.function ||
           *options.function == cluster.access.layout.functions[group.function_index].name;
  }
  const AddressPlan& plan = cluster.plan;
  const bool is_local = options.address && (plan.is_subscriber(*options.address) ||
                                            plan.find_public_index(*options.address));
  return !is_local || group.index == plan.get_partition(*options.address);
}

bool is_selected(const StateOptions& options, const Json& row) {
  return (!options.function || row["function"] == *options.function) &&
         (!options.table || row["table"] == *options.table) &&
         (!options.address || mentions_address(format_json_line(row), *options.address));
}

int run_state(const StateOptions& options, const FunctionRegistry& registry) {
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  ClusterSession session(etcd);
  const ClusterLayout& layout = session.cluster.access.layout;
  if (options.function) get_function_index(layout, *options.function);
  const LoadedChain chain =
      load_chain(fetch_config_bundle(etcd, session.cluster.config_version), registry);

  std::uint64_t row_count = 0;
  const auto print_row = [&](const Json& row) {
    if (!is_selected(options, row)) return;
    ++row_count;
    if (options.prints_json) return print_json(row);
    fmt::print("{}  {}  {}  {}\n", format_cell(row["function"]), format_cell(row["table"]),
               format_cell(row["key"]), format_cell(row["value"]));
  };
  // One partition at a time bounds the memory. The shards need only the partitions' times.
  SnapshotMap shards_and_summaries;
  for (const GroupId& group : layout.list_groups()) {
    if (!may_have_rows(options, session.cluster, group)) continue;
    Snapshot snapshot = read_snapshot(session, group, options.timeout);
    if (group.is_partition()) {
      visit_state_rows(chain, {{group, snapshot}}, print_row);
      snapshot.resize(1);
    }
    shards_and_summaries[group] = std::move(snapshot);
  }
  visit_state_rows(chain, shards_and_summaries, print_row);
  if (row_count == 0 && !options.prints_json) fmt::print("No row matches.\n");
  return kExitSuccess;
}

}  // namespace

void add_state_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand("state", "List the functions' committed state");
  auto& options = command.create_options<StateOptions>();
  command.add_option("--address ADDRESS", options.address,
                     "Only rows with this address. For a subscriber they show why packets are "
                     "dropped: a NAT limit, a block or a rate limit");
  command.add_option("--function NAME", options.function, "Only this function");
  command.add_option("--table NAME", options.table, "Only this table, such as blocks");
  add_operator_options(
      command, options, 60s,
      "Prints one row per line. Each partition and shard is read at its own moment, "
      "within --timeout.");
  command.set_action([&] { return run_state(options, registry); });
}

}  // namespace chainkeeper
