#include <ctime>
#include <iostream>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "bench/builtin_chain.h"
#include "bench/router_benchmark.h"
#include "cli/commands.h"
#include "cli/interface_options.h"
#include "cli/output.h"
#include "cli/workload_options.h"

namespace chainkeeper {
namespace {

struct RouterFlags {
  WorkloadFlags workload;
  InterfaceOptions interfaces;
  std::filesystem::path config_path;
  std::filesystem::path config_output_path;
  std::optional<std::uint32_t> packet_byte_count;
  std::optional<std::uint32_t> partition_count;
  std::vector<double> rates;
  std::uint32_t window_packet_count = 4096;
  std::uint32_t thread_count = 1;
  Duration duration = 20s;
  Duration poll_interval = 50us;
  bench::RouterShare share;
  bool reads_start_time = false;
  bool reports_seconds = false;
  std::vector<std::uint32_t> pids;
};

double read_process_cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    throw InputError(fmt::format("--watch-pid: there is no process {}", pid));
  }
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

double get_unix_seconds() {
  return to_seconds(std::chrono::system_clock::now().time_since_epoch());
}

MonotonicTime read_start_time() {
  print_json({{"opened", true}});
  flush_standard_output();
  double unix_seconds = 0;
  if (!(std::cin >> unix_seconds))
    throw InputError("--read-start-time: expected a Unix time in seconds on standard input");
  const double delay_seconds = unix_seconds - get_unix_seconds();
  if (delay_seconds < 0 || delay_seconds > 3600) {
    throw InputError(fmt::format("--read-start-time: the time is in {:.3f} s, expected 0 to 3600",
                                 delay_seconds));
  }
  return get_monotonic_time() + Duration{std::llround(delay_seconds * 1e9)};
}

bench::RouterOptions make_router_options(const RouterFlags& flags) {
  if (flags.interfaces.mode == "tun") {
    throw InputError("--mode: expected vxlan, xdp-vxlan or xdp-ethernet");
  }
  if (flags.duration < 10ms || flags.duration > std::chrono::hours{24}) {
    throw InputError("--duration: expected 10ms to 24h");
  }
  for (const double rate : flags.rates) check_range("--rate", rate, 1, 1e9);
  check_range("--window", flags.window_packet_count, 1,
              bench::ForwardingChecker::kMaxCapacity / 2.0);
  check_range("--threads", flags.thread_count, 1, 64);
  check_range("--packet-size", flags.packet_byte_count.value_or(bench::kFullPacketBytes),
              bench::kSmallPacketBytes, bench::kFullPacketBytes);
  if (flags.poll_interval > 100ms) throw InputError("--poll-interval: expected at most 100ms");
  check_range("--router-count", flags.share.count, 1, 4096);
  check_range("--router-index", flags.share.index, 0, flags.share.count - 1);
  return {flags.thread_count,
          flags.rates,
          flags.window_packet_count,
          flags.duration,
          flags.poll_interval,
          flags.reports_seconds,
          flags.reads_start_time ? read_start_time : get_monotonic_time};
}

template <unsigned PrecisionBits>
Json summarize_router_interval(const bench::RouterInterval<PrecisionBits>& interval) {
  return {{"sent", interval.sent_count},
          {"lost", interval.lost_count},
          {"max_send_lag_us", interval.max_send_lag / 1us},
          {"latency_us",
           {{"p50", interval.latencies.get_quantile(0.5) / 1us},
            {"p99", interval.latencies.get_quantile(0.99) / 1us},
            {"max", interval.latencies.get_max() / 1us}}}};
}

Json summarize_router_trial(const bench::RouterTrial& trial, Duration duration) {
  Json summary = summarize_router_interval(trial);
  summary["packets_per_second"] = trial.traffic.packet_count / to_seconds(duration);
  summary["gigabits_per_second"] = trial.traffic.byte_count * 8e-9 / to_seconds(duration);
  return summary;
}

Json summarize_router_report(const bench::RouterReport& report) {
  const bench::ForwardingCounts& checks = report.checks;
  return {{"checked", checks.forwarded_count > 0 && checks.unmatched_count == 0 &&
                          checks.mistranslated_count == 0 && checks.reordered_count == 0},
          {"sent", report.sent.packet_count},
          {"scanner_probes", report.sent.probe_count},
          {"over_limit_packets", report.sent.over_limit_count},
          {"signatures_planted", report.sent.signature_count},
          {"forwarded", checks.forwarded_count},
          {"forwarded_overdue", checks.overdue_count},
          {"missing", checks.missing_count},
          {"dropped_by_routers", report.router_drop_count},
          {"unmatched", checks.unmatched_count},
          {"mistranslated", checks.mistranslated_count},
          {"reordered", checks.reordered_count}};
}

int run_router_bench(const RouterFlags& flags, const FunctionRegistry& registry) {
  const bench::Workload workload = bench::parse_workload(flags.workload.name);
  const bench::TrafficOptions traffic_options =
      make_traffic_options(flags.workload, bench::get_default_flow_count(workload));
  if (flags.workload.nat64_percent != 0) {
    throw InputError("--nat64-percent: the routers can check only NAT44; use `bench`");
  }
  if (flags.config_path.empty() == flags.config_output_path.empty()) {
    throw InputError("expected either --config or --write-config");
  }
  if (flags.config_path.empty()) {
    bench::ChainOptions chain = bench::get_default_chain_options(workload, get_usable_cpu_count(),
                                                                 bench::Layout::kCombined);
    if (flags.partition_count) {
      chain.partition_count = check_range("--partitions", *flags.partition_count, 1, 4096);
      chain.store_node_count = (chain.partition_count + 2) / 3 * 3;
      apply_instance_count(std::to_string(std::max(chain.partition_count, 4U)), chain);
    }
    chain.rules_path = choose_rules_path(flags.workload);
    // A saturated gateway delays or sheds a handshake. With a short timeout its mapping would
    // expire, and the flow's next port would count as a wrong translation.
    chain.tcp_transitory_timeout = std::chrono::seconds{240};  // The NAT's default.
    write_chain_files(bench::make_builtin_chain(traffic_options, chain), flags.config_output_path);
    return kExitSuccess;
  }

  bench::RouterOptions options = make_router_options(flags);
  const InterfaceOpener open_interfaces = make_interface_opener(flags.interfaces);
  const AddressPlan plan = load_chain_file(flags.config_path, registry).config.plan;
  const bench::StreamLayout layout = bench::choose_stream_layout(
      traffic_options.flow_count, plan.partition_count, flags.share.count);
  std::optional<bench::TrafficModel> model;
  bench::RouterTraffic traffic =
      flags.packet_byte_count
          ? bench::make_uniform_traffic(traffic_options, plan, *flags.packet_byte_count,
                                        flags.share, options.thread_count)
          : bench::make_workload_traffic(model.emplace(traffic_options, plan, layout), plan,
                                         flags.share.index);
  std::vector cpu_seconds(options.count_trials(), std::vector<double>(flags.pids.size()));
  options.take_sample = [&](std::size_t trial_index) {  // The second call leaves the differences.
    for (std::size_t index = 0; index < flags.pids.size(); ++index) {
      double& seconds = cpu_seconds[trial_index][index];
      seconds = read_process_cpu_seconds(static_cast<pid_t>(flags.pids[index])) - seconds;
    }
  };
  const bench::RouterReport report = bench::run_routers(*open_interfaces(), plan, traffic, options);
  Json summary = summarize_router_report(report);
  for (std::size_t index = 0; index < report.trials.size(); ++index) {
    Json& trial = summary["trials"][index] =
        summarize_router_trial(report.trials[index], flags.duration);
    trial["cpu_seconds"] = cpu_seconds[index];
  }
  summary["start_time"] = get_unix_seconds() - to_seconds(get_monotonic_time() - report.start_time);
  for (const bench::RouterSecond& second : report.seconds)
    summary["seconds"].push_back(summarize_router_interval(second));
  print_json(summary);
  return summary["checked"] == true ? kExitSuccess : kExitFailure;
}

}  // namespace

void add_router_bench_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "bench-routers", "Send a workload through running gateways, and check each forwarded packet");
  auto& flags = command.create_options<RouterFlags>();
  add_workload_options(command, flags.workload, "4000000");
  command.add_option("--write-config FILE", flags.config_output_path,
                     "Only write the workload's built-in chain, for a cluster on the usable CPUs");
  command.add_option("--partitions N", flags.partition_count,
                     "With --write-config: this many, each with a store node and an instance");
  command.add_option("--config FILE", flags.config_path, "The chain that the cluster runs");
  command.add_option("--packet-size BYTES", flags.packet_byte_count,
                     "Instead of the workload, send UDP packets of this size on random flows");
  command.add_option("--rate PPS", flags.rates,
                     "Offered packets per second; repeat it for further trials. Default: as many "
                     "as --window allows");
  command.add_option("--window N", flags.window_packet_count,
                     "Packets in flight while the flows open, and without --rate; default 4096");
  command.add_option("--duration TIME", flags.duration, "Timed length of each trial; default 20s");
  command.add_option("--threads N", flags.thread_count, "Default 1");
  command.add_option("--poll-interval TIME", flags.poll_interval,
                     "How long a thread without work sleeps; default 50us");
  command.add_option("--router-count N", flags.share.count,
                     "This many processes divide the subscribers, --flows and --rate; default 1");
  command.add_option("--router-index N", flags.share.index, "Of this process, from 0");
  command.add_flag("--read-start-time", flags.reads_start_time,
                   "Print a line once the flows are open, and read the Unix time of the first "
                   "trial from standard input");
  command.add_flag("--per-second", flags.reports_seconds, "Also report each second");
  command.add_option("--watch-pid PID", flags.pids,
                     "Report the CPU time of this process in each trial; may be repeated");
  add_interface_options(command, flags.interfaces);
  command.set_footer(
      "It plays both routers, so the peers are the gateways. It prints one line of JSON, and "
      "exits\n"
      "with 1 if a forwarded packet is wrong. scripts/gateway-load sets up a network for it.");
  command.set_action([&flags, &registry] { return run_router_bench(flags, registry); });
}

}  // namespace chainkeeper
