#include <map>
#include <memory>
#include <set>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "base/parallel.h"
#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "cli/running_config.h"
#include "collector/event_query.h"
#include "runtime/shard_executor.h"
#include "verify/chain_executors.h"
#include "verify/state_listing.h"

namespace chainkeeper {
namespace {

struct StateOptions : OperatorOptions {
  std::optional<std::string> function;
  std::optional<std::string> table;
  std::optional<IpAddress> address;
  bool prints_sizes = false;
};

// Reading a snapshot takes a round trip for each part, so several are read at once.
constexpr std::size_t kConcurrentReadCount = 4;

// The rows of a subscriber or of a public address are in one partition. A remote address can be in
// all of them.
bool may_have_rows(const StateOptions& options, const RunningCluster& cluster,
                   const GroupId& group) {
  if (!group.is_partition()) {
    // During a reload, the layout also has the shards of the other chain.
    const auto index = find_function_index(cluster.chain.functions, group.function_id);
    return index &&
           (!options.function || *options.function == cluster.chain.functions[*index].name);
  }
  const AddressPlan& plan = cluster.plan;
  const bool is_local = options.address && (plan.is_subscriber(*options.address) ||
                                            plan.find_public_index(*options.address));
  return !is_local || group.index == plan.get_partition(*options.address);
}

// A misspelled name must not pass for an empty table.
void check_table_name(const StateOptions& options, const LoadedChain& chain) {
  std::set<std::string> names;
  for (std::size_t function = 0; function < chain.types.size(); ++function) {
    if (options.function && chain.config.functions[function].name != *options.function) continue;
    const auto add_names = [&](const TableSet& tables) {
      for (const TableSet::Entry& entry : tables.get_entries()) names.insert(entry.name);
    };
    const std::array chains{&chain};
    add_names(
        make_function_executor(chains, chain.version, /*partition=*/0, function, /*random_seed=*/0)
            ->get_tables());
    if (chain.config.functions[function].shard_count > 0) {
      add_names(ShardExecutor(chain.types[function]).get_tables());
    }
  }
  if (names.contains(*options.table)) return;
  throw InputError(fmt::format("--table: there is no table \"{}\"; the tables are {}",
                               *options.table, fmt::join(names, ", ")));
}

TextBlocks format_rows(const StateOptions& options, const LoadedChain& chain, const GroupId& group,
                       const Snapshot& snapshot, Time latest_time) {
  TextBlocks rows;
  std::string line;
  const std::optional<AddressMatcher> address(options.address);
  for (std::size_t function = 0; function < chain.types.size(); ++function) {
    const std::string& name = chain.config.functions[function].name;
    if (options.function && name != *options.function) continue;
    StateRowFormatter formatter(name);
    const auto add_row = [&](std::string_view table, const Json& key, const Json& value) {
      line.clear();
      if (options.prints_json) {
        formatter.append_row(table, key, value, line);
      } else {
        fmt::format_to(std::back_inserter(line), "{}  {}  {}  {}\n", name, table, format_cell(key),
                       format_cell(value));
      }
      if (!address || address->is_mentioned(line)) {
        rows.get_open_block() += line;
      }
    };
    visit_state_rows(chain, function, group, snapshot, latest_time, add_row,
                     options.table.value_or(""));
  }
  return rows;
}

// Tells whether a reload has removed a shard that does not answer.
class RemovalDetector {
 public:
  RemovalDetector(const EtcdEndpoints& etcd, ClusterLayout layout)
      : etcd_(etcd), layout_(std::move(layout)) {}

  bool is_removed(const GroupId& group) const { return !layout_.has_group(group); }
  void postpone_lookup() { lookup_time_ = get_monotonic_time() + kLookupInterval; }

  void refresh_layout() {
    if (get_monotonic_time() < lookup_time_) return;
    try {
      const ClusterLayout layout = find_cluster(etcd_).access.layout;
      if (layout.cluster_id == layout_.cluster_id) layout_ = layout;
    } catch (const std::runtime_error&) {
      // The read itself needs no etcd.
    }
    postpone_lookup();
  }

 private:
  static constexpr Duration kLookupInterval = 1s;

  const EtcdEndpoints& etcd_;
  ClusterLayout layout_;
  MonotonicTime lookup_time_;
};

// Calls `visit` with the snapshot of each of `groups` that still exists, in their order.
void read_snapshots(ClusterSession& session, const EtcdEndpoints& etcd,
                    std::span<const GroupId> groups, Duration timeout,
                    const std::function<void(const GroupId&, Snapshot&&)>& visit) {
  RemovalDetector removals(etcd, session.cluster.access.layout);
  for (; !groups.empty(); groups = groups.subspan(std::min(groups.size(), kConcurrentReadCount))) {
    // The read of a removed shard outlives this iteration.
    const auto snapshots = std::make_shared<std::vector<std::optional<Snapshot>>>(
        std::min(groups.size(), kConcurrentReadCount));
    for (std::size_t index = 0; index < snapshots->size(); ++index) {
      if (removals.is_removed(groups[index])) continue;
      session.client.get_snapshot_reader().read_snapshot(
          groups[index],
          [snapshots, index](Snapshot&& snapshot) { (*snapshots)[index] = std::move(snapshot); });
    }
    removals.postpone_lookup();
    for (std::size_t index = 0; index < snapshots->size(); ++index) {
      const auto is_done = [&] {
        if (!groups[index].is_partition()) removals.refresh_layout();
        return (*snapshots)[index].has_value() || removals.is_removed(groups[index]);
      };
      session.run_until(
          is_done, timeout,
          session.cluster.access.layout.format_group(groups[index]) + " sent its state");
    }
    // `visit` may block on the output, and a read in progress would time out meanwhile.
    for (std::size_t index = 0; index < snapshots->size(); ++index) {
      if ((*snapshots)[index]) visit(groups[index], std::move(*(*snapshots)[index]));
    }
  }
}

void print_table_sizes(const StateOptions& options, const LoadedChain& chain,
                       ClusterSession& session, const EtcdEndpoints& etcd,
                       std::span<const GroupId> groups) {
  const std::vector<FunctionConfig>& functions = chain.config.functions;
  std::vector<std::map<std::string, TableSize>> sizes(functions.size());
  read_snapshots(session, etcd, groups, options.get_timeout(),
                 [&](const GroupId& group, Snapshot&& snapshot) {
                   for (std::size_t index = 0; index < functions.size(); ++index) {
                     if (options.function && *options.function != functions[index].name) continue;
                     add_table_sizes(chain, index, group, snapshot, sizes[index]);
                   }
                 });
  TextTable rows{{"FUNCTION", "TABLE", "ROWS", "BYTES"}};
  for (std::size_t index = 0; index < functions.size(); ++index) {
    for (const auto& [table, size] : sizes[index]) {
      if (options.table && *options.table != table) continue;
      if (options.prints_json) {
        print_json({{"function", functions[index].name},
                    {"table", table},
                    {"rows", size.row_count},
                    {"bytes", size.byte_count}});
      }
      rows.push_back({functions[index].name, table, std::to_string(size.row_count),
                      std::to_string(size.byte_count)});
    }
  }
  if (!options.prints_json) print_table(rows);
}

int run_state(const StateOptions& options, const FunctionRegistry& registry) {
  if (options.prints_sizes && options.address)
    throw InputError("--sizes counts whole tables, so it excludes --address");
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  const RunningConfig running = fetch_running_config(etcd);
  ClusterSession session(running.cluster);
  const ClusterLayout& layout = session.cluster.access.layout;
  if (options.function) get_function_index(layout, *options.function);
  LoadedChain chain = load_chain(running.bundle, registry);
  copy_function_ids(running.cluster.chain.functions, chain.config.functions);
  if (options.table) check_table_name(options, chain);
  bind_tables(chain, running.cluster.table_layouts);

  std::vector<GroupId> groups = layout.list_groups();
  std::erase_if(groups, [&](const GroupId& group) {
    return !may_have_rows(options, session.cluster, group);
  });
  if (options.prints_sizes) {
    print_table_sizes(options, chain, session, etcd, groups);
    return kExitSuccess;
  }
  // The shards need the times of the partitions.
  std::ranges::stable_partition(groups, &GroupId::is_partition);

  bool has_rows = false;
  OrderedPipeline<TextBlocks> pipeline([&](const TextBlocks& rows) {
    has_rows |= !rows.get_blocks().empty();
    for (const std::string& block : rows.get_blocks()) {
      fmt::print("{}", escape_terminal_controls(block));
    }
  });
  Time latest_time;
  read_snapshots(
      session, etcd, groups, options.get_timeout(), [&](const GroupId& group, Snapshot&& snapshot) {
        if (group.is_partition()) {
          latest_time = std::max(latest_time, read_summary<PartitionSummary>(snapshot).time);
        }
        pipeline.submit_task([&, group, latest_time, snapshot = std::move(snapshot)] {
          return format_rows(options, chain, group, snapshot, latest_time);
        });
      });
  pipeline.drain_results();
  if (!has_rows && !options.prints_json) fmt::print("No row matches.\n");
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
  command.add_flag("--sizes", options.prints_sizes,
                   "Print the rows and bytes of every table, including internal ones, whose rows "
                   "are not listed");
  add_operator_options(
      command, options, 60s,
      "Prints one row per line. Each partition and shard is read at its own moment, "
      "within --timeout.");
  command.set_action([&] { return run_state(options, registry); });
}

}  // namespace chainkeeper
