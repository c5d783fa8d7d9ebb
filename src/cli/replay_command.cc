#include <nlohmann/json.hpp>

#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/replay_support.h"
#include "launcher/packet_thread.h"

namespace chainkeeper {
namespace {

struct ReplayCommandArguments {
  ClusterOptions cluster;
  ReplayArguments replay{.session = {.is_new_cluster = false, .acknowledges_events = false}};
  bool skips_record = false;
};

// Returns why the replay failed.
std::optional<std::string> run_session(ReplaySession& session, bool skips_record) {
  try {
    if (!skips_record) session.read_initial_state();
    session.finish_traffic();
    if (!skips_record) session.read_final_state();
  } catch (const ReplayError& error) {
    return fmt::format("the replay did not finish: {}", error.what());
  }
  const std::uint64_t lost_count = session.get_totals().lost_count;
  if (lost_count > 0) return fmt::format("the cluster lost {} packets", lost_count);
  return std::nullopt;
}

int replay_to_cluster(const ReplayCommandArguments& arguments, const FunctionRegistry& registry) {
  const ReplayArguments& replay = arguments.replay;
  const EtcdEndpoints etcd = get_etcd_endpoints(arguments.cluster);
  const RunningCluster cluster = find_cluster(etcd);
  const LoadedChain chain = load_running_chain(etcd, cluster, registry);
  Capture capture = load_input(replay, chain);
  RunOutput output(replay.output_directory, replay.input_path, chain, capture.has_nanosecond_times);

  const InterruptDelay interrupt;
  use_prefaulted_heap();
  ReplaySession session(chain, std::move(capture), cluster.access, replay.session, output,
                        interrupt.get_flag());
  const std::optional<std::string> error = run_session(session, arguments.skips_record);
  const RecordedStore store{cluster.access.layout.random_seed, chain.bundle, session.take_history(),
                            chain.config.functions, cluster.table_layouts};
  if (!error && !arguments.skips_record) output.write_record(session.get_log(), store);

  Json summary = make_traffic_summary(chain, session.get_totals());
  add_capture_counts(session.get_replayer(), summary);
  if (error) summary["error"] = *error;
  output.write_results(session.get_replayer().take_results(), store.history);
  output.write_summary(summary);
  print_summary(summary, replay.prints_json);
  return error ? kExitFailure : kExitSuccess;
}

}  // namespace

void add_replay_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "replay", "Send a capture to a running cluster, and record the results for `verify`");
  auto& arguments = command.create_options<ReplayCommandArguments>();
  add_replay_options(command, arguments.replay);
  add_cluster_options(command, arguments.cluster);
  command.add_option("--listen HOST:PORT", arguments.replay.session.listen_address,
                     "An address of this host that the store nodes can reach (default: "
                     "127.0.0.1:0)");
  command.add_flag("--acknowledge-events", arguments.replay.session.acknowledges_events,
                   "Let the store discard the events that were read; a long replay needs this "
                   "unless another reader acknowledges them");
  command.add_flag("--no-record", arguments.skips_record,
                   "Read no state and write no record, for a cluster that has other traffic");
  command.set_footer(
      "Exit status: 0 if finished; 1 if not, or if packets were lost; 2 for bad input.");
  command.set_action([&arguments, &registry] { return replay_to_cluster(arguments, registry); });
}

}  // namespace chainkeeper
