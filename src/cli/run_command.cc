#include <cmath>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/replay_support.h"
#include "launcher/fault_injector.h"
#include "launcher/packet_thread.h"

namespace chainkeeper {
namespace {

// Equal inputs then give equal outputs, whatever the faults.
constexpr std::uint64_t kRandomSeed = 1;

struct RunArguments {
  std::filesystem::path config_path;
  std::optional<std::filesystem::path> faults_path;
  bool keeps_record = false;
  ReplayArguments replay;
};

// Returns what the reports say about a partition that releases nothing.
std::string diagnose_partition(const ClusterLayout& layout, const std::vector<NodeReport>& reports,
                               std::uint32_t partition) {
  std::vector<GroupId> led_groups;
  const PartitionReport* leader_report = nullptr;
  for (const NodeReport& report : reports) {
    for (const ReplicaReport& replica : report.replicas) {
      if (replica.is_leader) led_groups.push_back(replica.group);
      if (replica.partition && replica.group.index == partition)
        leader_report = &*replica.partition;
    }
  }
  if (leader_report == nullptr) return ": it has no leader, so a majority of its replicas is lost";
  if (!leader_report->alarm.empty()) return ": " + leader_report->alarm;
  for (std::size_t index = 0; index < leader_report->segments.size(); ++index) {
    const SegmentConfig& segment = layout.segments[index];
    if (leader_report->segments[index].active_instance.is_empty()) {
      return fmt::format(": it has no live instance of {}", segment.name);
    }
    for (const GroupId& shard : layout.list_shards(segment)) {
      if (std::ranges::count(led_groups, shard) == 0) {
        return fmt::format(": {} has no leader", layout.format_group(shard));
      }
    }
  }
  return "";
}

// Returns whether each partition that `node` leads has sent all its packets to the last function.
bool has_dispatched_all_packets(const NodeReport& node) {
  return std::ranges::all_of(node.replicas, [](const ReplicaReport& replica) {
    const std::optional<PartitionReport>& report = replica.partition;
    return !report || report->segments.back().pending_record_count >=
                          report->stamped_record_count - report->committed_record_count;
  });
}

// A packet that still waits in the edge or in a leader would not be replayed. A full window stamps
// nothing until `withholding_end`, which the restart must precede.
void wait_for_dispatch(LocalCluster& cluster, ReplaySession& session,
                       MonotonicTime withholding_end) {
  const MonotonicTime deadline = withholding_end - (withholding_end - get_monotonic_time()) / 2;
  session.wait_until([&] {
    if (get_monotonic_time() >= deadline) return true;
    const TrafficTotals totals = session.get_totals();
    return totals.stamped_count == totals.offered_count &&
           std::ranges::all_of(cluster.collect_reports(), has_dispatched_all_packets);
  });
}

class Run {
 public:
  // Checks every input before any process starts. Throws InputError.
  Run(const RunArguments& arguments, const FunctionRegistry& registry)
      : arguments_(arguments),
        directory_(arguments.replay.output_directory),
        chain_(load_chain_and_warn(arguments.config_path, registry)),
        faults_(arguments.faults_path ? load_fault_schedule(*arguments.faults_path, chain_.config)
                                      : FaultSchedule()),
        capture_(load_input(arguments.replay, chain_)),
        output_(directory_, arguments.replay.input_path, chain_, capture_.has_nanosecond_times),
        store_{kRandomSeed, chain_.bundle} {}

  // Returns the exit status, or nothing if a verified result depends on the timing of a waiver.
  std::optional<int> execute() {
    auto cluster = std::make_unique<LocalCluster>(
        chain_, LocalClusterOptions{.processes_path = directory_ / "processes.json",
                                    .log_directory = directory_ / "logs",
                                    .is_memory_only = true,
                                    .clock_mode = ClockMode::kCapture,
                                    .random_seed = kRandomSeed,
                                    .busy_poll_duration = choose_busy_poll_duration(),
                                    .controller_count = get_controller_count(faults_)});
    const InterruptDelay interrupt;
    use_prefaulted_heap();
    ReplaySession session(chain_, std::move(capture_), cluster->get_access(), get_session_options(),
                          output_, interrupt.get_flag());
    print_input_warnings();
    replay_capture(*cluster, session, interrupt.get_flag());
    if (!interrupt.get_flag()) cluster.reset();
    const TrafficTotals traffic = session.get_totals();
    store_.history = session.take_history();
    if (!verification_.violation) verify_log(session.get_log(), traffic, interrupt.get_flag());
    if (verification_.is_verified() && session.get_log().has_refused_omission())
      return std::nullopt;

    Json summary = make_summary(chain_, traffic, cluster_totals_, store_.history.final_snapshots,
                                verification_);
    add_capture_counts(session.get_replayer(), summary);
    output_.write_results(session.get_replayer().take_results(), store_.history);
    output_.write_summary(summary);
    print_summary(summary, arguments_.replay.prints_json);
    return verification_.is_verified() ? kExitSuccess : kExitFailure;
  }

 private:
  SessionOptions get_session_options() const {
    SessionOptions options = arguments_.replay.session;
    // A stall that the schedule asks for is no failure.
    for (const Fault& fault : faults_) options.progress_timeout += fault.duration;
    return options;
  }

  // The replay of a long capture consists of thousands of round trips through idle nodes, which
  // polling shortens, also on few CPUs (journal/replay-speed.md). Otherwise it only takes CPU time.
  Duration choose_busy_poll_duration() const {
    const bool is_latency_bound = !arguments_.replay.session.replay.packets_per_second &&
                                  choose_max_skew(capture_.packets, std::nullopt) >= 1s;
    return is_latency_bound ? 1ms : 0ms;
  }

  void print_input_warnings() const {
    if (arguments_.faults_path && faults_.empty()) {
      print_warnings({arguments_.faults_path->string() + ": the file has no [[fault]] table"});
    }
  }

  void replay_capture(LocalCluster& cluster, ReplaySession& session,
                      const std::atomic<bool>& is_interrupted) {
    FaultInjector injector(cluster, faults_);
    std::optional<std::uint32_t> stalled_partition;
    try {
      inject_faults(cluster, injector, session);
      session.finish_traffic();
      session.wait_until([&] { return injector.is_finished(); });
      injector.finish();
      session.read_final_state();
    } catch (const ReplayError& error) {
      verification_.violation = fmt::format("the run did not finish: {}", error.what());
      stalled_partition = error.stalled_partition;
    } catch (const std::runtime_error& error) {
      verification_.violation = fmt::format("the run did not finish: {}", error.what());
    }
    cluster_totals_ = {is_interrupted ? std::vector<NodeReport>() : cluster.collect_reports(),
                       cluster.get_cpu_seconds(), injector.get_injected_count()};
    cluster_totals_.cpu_seconds["replayer"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
    if (stalled_partition) {
      *verification_.violation += diagnose_partition(cluster.get_access().layout,
                                                     cluster_totals_.reports, *stalled_partition);
    }
    print_warnings(cluster.get_crashes());
  }

  // Stops at the exact packet of each fault, so that it lands amid the traffic of any capture.
  void inject_faults(LocalCluster& cluster, FaultInjector& injector, ReplaySession& session) {
    Replayer& replayer = session.get_replayer();
    MonotonicTime withholding_end;
    bool follows_withholding = false;
    for (const Fault& fault : faults_) {
      session.send_packets(
          std::llround(fault.at * static_cast<double>(replayer.get_packet_count())));
      if (follows_withholding && fault.action == FaultAction::kRestart) {
        wait_for_dispatch(cluster, session, withholding_end);
      }
      injector.report_progress(fault.at);
      follows_withholding = fault.action == FaultAction::kWithholdCommits;
      if (!follows_withholding) continue;
      withholding_end = std::max(withholding_end, get_monotonic_time() + fault.duration);
      replayer.expect_withheld_commits(withholding_end);
    }
  }

  void verify_log(const ReplayLog& log, const TrafficTotals& traffic,
                  const std::atomic<bool>& is_interrupted) {
    VerifierOptions options = make_verifier_options(traffic.stamped_count);
    options.report_progress = [&, report = options.report_progress](std::uint64_t count) {
      if (is_interrupted) throw ReplayError("the verification was interrupted by a signal");
      report(count);
    };
    try {
      verification_ = verify_replay(log, store_, chain_, options);
      if (arguments_.keeps_record || !verification_.is_verified())
        output_.write_record(log, store_);
    } catch (const ReplayError& error) {
      verification_.violation = error.what();
    }
  }

  const RunArguments& arguments_;
  std::filesystem::path directory_;
  const LoadedChain chain_;
  FaultSchedule faults_;
  Capture capture_;
  RunOutput output_;
  RecordedStore store_;
  ClusterTotals cluster_totals_;
  VerificationResult verification_;
};

int execute_run(RunArguments arguments, const FunctionRegistry& registry) {
  bool& ignores_waivers = arguments.replay.session.edge.ignores_payload_waivers;
  // Which packets follow an omission in flight depends on timing.
  arguments.replay.session.edge.orders_refusals = false;
  // A pipe cannot be read twice.
  std::error_code error;
  ignores_waivers |= !std::filesystem::is_regular_file(arguments.replay.input_path, error);
  if (const std::optional<int> status = Run(arguments, registry).execute()) return *status;
  print_warnings(
      {"a function needed a waived payload, so the run is repeated with --no-payload-bypass"});
  ignores_waivers = true;
  return Run(arguments, registry).execute().value();
}

}  // namespace

void add_run_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "run", "Replay a capture through a temporary local cluster, with faults, and verify it");
  auto& arguments = command.create_options<RunArguments>();
  command.add_required_option("--config FILE", arguments.config_path, "The chain configuration");
  add_replay_options(command, arguments.replay);
  command.add_option("--faults FILE", arguments.faults_path, "A fault schedule (default: none)");
  command.add_option("--max-skew DURATION", arguments.replay.session.replay.max_skew,
                     "How far one partition may run ahead of another in capture time (default: "
                     "chosen from the capture)");
  command.add_flag("--record", arguments.keeps_record,
                   "Keep DIR/record for `verify` even if the run is verified");
  command.set_footer(
      "Exit status: 0 if verified; 1 if a promise was broken or the run did not finish; 2 for bad "
      "input.");
  command.set_action([&arguments, &registry] { return execute_run(arguments, registry); });
}

}  // namespace chainkeeper
