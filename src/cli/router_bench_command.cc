#include <ctime>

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

bench::RouterOptions make_router_options(const RouterFlags& flags) {
  if (flags.interfaces.mode == "tun") {
    throw InputError("--mode: expected vxlan, xdp-vxlan or xdp-ethernet");
  }
  if (flags.duration < 10ms || flags.duration > std::chrono::hours{24}) {
    throw InputError("--duration: expected 10ms to 24h");
  }
  for (const double rate : flags.rates) check_range("--rate", rate, 1, 1e9);
  check_range("--window", flags.window_packet_count, 1, bench::ForwardingChecker::kCapacity / 2.0);
  check_range("--threads", flags.thread_count, 1, 64);
  check_range("--packet-size", flags.packet_byte_count.value_or(bench::kFullPacketBytes),
              bench::kSmallPacketBytes, bench::kFullPacketBytes);
  return {flags.thread_count, flags.rates, flags.window_packet_count, flags.duration};
}

Json summarize_router_trial(const bench::RouterTrial& trial, Duration duration) {
  return {{"packets_per_second", trial.traffic.packet_count / to_seconds(duration)},
          {"gigabits_per_second", trial.traffic.byte_count * 8e-9 / to_seconds(duration)},
          {"latency_us",
           {{"p50", trial.latencies.get_quantile(0.5) / 1us},
            {"p99", trial.latencies.get_quantile(0.99) / 1us},
            {"max", trial.latencies.get_max() / 1us}}}};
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
      chain.partition_count = check_range("--partitions", *flags.partition_count, 1, 255);
      chain.store_node_count = (chain.partition_count + 2) / 3 * 3;
      apply_instance_count(std::to_string(std::max(chain.partition_count, 4U)), chain);
    }
    chain.rules_path = choose_rules_path(flags.workload);
    // The routers send a reply without awaiting the packet that it answers, so it can reach the
    // gateway first. The normalizer would drop it, and nothing is retransmitted.
    chain.normalize = false;
    // A saturated gateway delays or sheds a handshake. With a short timeout its mapping would
    // expire, and the flow's next port would count as a wrong translation.
    chain.tcp_transitory_timeout = std::chrono::seconds{240};  // The NAT's default.
    write_chain_files(bench::make_builtin_chain(traffic_options, chain), flags.config_output_path);
    return kExitSuccess;
  }

  bench::RouterOptions options = make_router_options(flags);
  const InterfaceOpener open_interfaces = make_interface_opener(flags.interfaces);
  const AddressPlan plan = load_chain_file(flags.config_path, registry).config.plan;
  std::optional<bench::TrafficModel> model;
  bench::RouterTraffic traffic =
      flags.packet_byte_count
          ? bench::make_uniform_traffic(traffic_options, plan, *flags.packet_byte_count,
                                        options.thread_count)
          : bench::make_workload_traffic(model.emplace(traffic_options, plan), plan);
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
