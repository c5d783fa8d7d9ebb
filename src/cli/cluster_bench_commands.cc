// `bench-cluster` and `bench-generator`: the benchmark on separate machines.
#include <algorithm>
#include <functional>

#include <fmt/format.h>

#include "bench/builtin_chain.h"
#include "bench/cluster_benchmark.h"
#include "bench/remote_generator.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/workload_options.h"
#include "control/controller_client.h"

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;

constexpr double kSearchStartRatePerNode = 2'000;

struct CoordinatorFlags {
  ClusterOptions cluster;
  WorkloadFlags workload;
  std::uint32_t partition_count = 0;
  std::uint32_t shard_count = 1;
  std::string layout;
  std::vector<std::string> instance_counts;
  std::vector<std::string> scenarios;
  bench::ClusterBenchmarkOptions benchmark{.duration = 20s,
                                           .search_duration = 20s,
                                           .search_latency_limit = 1s,
                                           .latency_limit = 50ms,
                                           .flush_interval = 2ms,
                                           .start_timeout = 300s};
};

void check_flags(const CoordinatorFlags& flags) {
  const bench::ClusterBenchmarkOptions& options = flags.benchmark;
  check_range("--partitions", flags.partition_count, 1, 4096);
  check_range("--shards", flags.shard_count, 1, 64);
  check_range("--generators", options.generator_count, 1, flags.partition_count);
  for (const double rate : options.rates) check_range("--rate", rate, 1, 1e9);
  check_range("--search-from", options.search_start_rate, 0, 1e9);
  for (const auto& [name, duration] : {std::pair{"--duration", options.duration},
                                       {"--search-duration", options.search_duration}}) {
    if (duration < 10ms || duration > 24h)
      throw InputError(fmt::format("{}: expected 10ms to 24h", name));
  }
  if (flags.scenarios.size() > options.rates.size()) {
    throw InputError("each --scenario needs a --rate");
  }
  if (options.flush_interval < 1us || options.flush_interval > 100ms) {
    throw InputError("--flush-interval: expected 1us to 100ms");
  }
  if (options.address.ip == 0 || options.address.port == 0) {
    throw InputError("--listen: expected an address and a port that the generators can reach");
  }
}

void apply_defaults(CoordinatorFlags& flags) {
  bench::ClusterBenchmarkOptions& options = flags.benchmark;
  if (options.rates.empty() && options.search_start_rate == 0) {
    options.search_start_rate = kSearchStartRatePerNode * options.node_count;
  }
  for (const std::string& name : flags.scenarios) {
    options.scenarios.push_back(bench::parse_scenario(name));
  }
}

LoadedChain load_builtin_chain(const CoordinatorFlags& flags, const bench::TrafficOptions& traffic,
                               const FunctionRegistry& registry) {
  bench::ChainOptions options = bench::get_default_chain_options(
      traffic.workload, 1,
      choose_layout(flags.layout, flags.instance_counts, bench::Layout::kSeparate));
  options.partition_count = flags.partition_count;
  options.shard_count = flags.shard_count;
  options.rules_path = choose_rules_path(flags.workload);
  for (const std::string& text : flags.instance_counts) {
    apply_instance_count(text, options);
  }
  std::uint64_t instance_count = 0;
  for (const auto& [function, count] : options.instance_counts) {
    instance_count = count + (options.layout == bench::Layout::kSeparate ? instance_count : 0);
  }
  if (flags.benchmark.node_count < instance_count + 3) {
    throw InputError(fmt::format("--nodes: {} is less than {} instances and 3 store nodes",
                                 flags.benchmark.node_count, instance_count));
  }
  options.store_node_count = flags.benchmark.node_count - instance_count;
  return load_chain(bench::make_builtin_chain(traffic, options), registry);
}

// The line must outlast a run that fails later.
void print_result_line(const char* key, const Json& value) {
  print_json({{key, value}});
  flush_standard_output();
}

int run_coordinator(CoordinatorFlags& flags, const FunctionRegistry& registry) {
  check_flags(flags);
  apply_defaults(flags);
  bench::TrafficOptions traffic = make_traffic_options(
      flags.workload, bench::get_default_flow_count(bench::parse_workload(flags.workload.name)));
  traffic.keeps_translated_flows =
      std::ranges::any_of(flags.benchmark.scenarios, bench::withholds_commits);
  const bool expects_power_cut = flags.benchmark.expects_power_cut();
  if (expects_power_cut && !bench::runs_as_deployed(traffic.workload)) {
    throw InputError("--scenario power-cut needs --workload mobile");
  }
  const LoadedChain chain = load_builtin_chain(flags, traffic, registry);
  flags.benchmark.etcd = get_etcd_endpoints(flags.cluster);
  flags.benchmark.handle_trial = std::bind_front(print_result_line, "trial");
  const bench::TrafficModel model(traffic, chain.config.plan);
  const bench::ClusterReport result = bench::run_cluster_benchmark(chain, model, flags.benchmark);

  std::vector<std::string> errors;
  // A power cut loses the alerts that no generator has read.
  if (!expects_power_cut) errors = bench::check_expected_counts(chain, result.report);
  errors.insert(errors.end(), result.scenario_errors.begin(), result.scenario_errors.end());
  if (const auto violation = result.report.verification.value_or(VerificationResult{}).violation) {
    errors.insert(errors.begin(), *violation);
  }
  for (const std::string& error : errors) fmt::print(stderr, "error: {}\n", error);
  Json summary = bench::make_report_summary(chain, traffic, result.report);
  // The coordinator cannot see the processes of other machines.
  for (const char* key : {"cpu_seconds", "packets_per_core_second"}) {
    summary.erase(key);
  }
  summary["ready_seconds"] = std::chrono::duration<double>(result.start_duration).count();
  summary["verification_method"] = expects_power_cut ? "leases" : "re-execution";
  if (expects_power_cut) summary["checked_port_blocks"] = result.checked_block_count;
  if (!errors.empty()) summary.update({{"verified", false}, {"error", errors.front()}});
  print_json(summary);
  return errors.empty() ? kExitSuccess : kExitFailure;
}

void add_coordinator_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "bench-cluster", "Create a cluster from running nodes, measure it, and verify the run");
  auto& flags = command.create_options<CoordinatorFlags>();
  bench::ClusterBenchmarkOptions& options = flags.benchmark;
  add_cluster_options(command, flags.cluster);
  command.add_required_option("--listen HOST:PORT", options.address,
                              "The address at which generators and store nodes reach this process");
  command.add_required_option("--nodes N", options.node_count,
                              "Store nodes and instances to wait for");
  command.add_required_option("--generators N", options.generator_count,
                              "`bench-generator` processes to wait for");
  command.add_required_option("--partitions N", flags.partition_count, "Such as 2 per store node");
  command.add_option(
      "--layout NAME", flags.layout,
      "combined: each instance runs all functions; separate: one function. Default: separate");
  command.add_option("--instances [FUNCTION=]N", flags.instance_counts,
                     "Instances of every function or of one; default 4, or 20 for `shared`");
  command.add_option("--shards N", flags.shard_count,
                     "Shards of the scan detector and of the rate limiter; default 1");
  add_workload_options(command, flags.workload, "4000000, or 1000000 for `shared`");
  command.add_option("--rate PPS", options.rates,
                     "Packets per second of one trial; may be repeated");
  command.add_option("--duration TIME", options.duration, "Length of such a trial; default 20s");
  command.add_option(
      "--scenario NAME", flags.scenarios,
      "Run `scale-out` or `long-replay` in the last --rate trial, or if repeated in "
      "the last trials; the nodes need --allow-fault-injection. With `power-cut`, you cut the "
      "power of all store nodes during that trial, and start them again");
  command.add_option("--scenario-packets N", options.scenario_packet_count,
                     "Packets that must be in flight; default 50000, or 1000000 for `long-replay`");
  command.add_option("--search-from PPS", options.search_start_rate,
                     "After those trials, climb from this rate to the highest with no loss and a "
                     "p99 latency within --search-limit; default without --rate: 2000 per node");
  command.add_option("--search-duration TIME", options.search_duration,
                     "Length of a trial of the search; default 20s");
  command.add_option("--search-limit TIME", options.search_latency_limit,
                     "The highest p99 latency that the search accepts; default 1s");
  command.add_option("--latency-limit TIME", options.latency_limit,
                     "In a --rate trial, a packet with a longer latency is late; default 50ms");
  command.add_option("--flush-interval TIME", options.flush_interval,
                     "How often a generator sends the packets that are due; default 2ms");
  command.add_option("--timeout TIME", options.start_timeout,
                     "How long to wait for nodes and generators; default 300s");
  command.set_footer(
      "The nodes must belong to no cluster. Prints one line of JSON after each trial, and the "
      "summary as the last.\n"
      "Exit status: 0 if the run was verified; 1 if not, or if it did not finish; 2 for bad "
      "input.");
  command.set_action([&flags, &registry] { return run_coordinator(flags, registry); });
}

}  // namespace

void add_cluster_bench_commands(Command& program, const FunctionRegistry& registry) {
  add_coordinator_command(program, registry);
  Command& command = program.add_subcommand(
      "bench-generator", "Send and verify a part of the traffic of `bench-cluster`");
  auto& coordinator = command.create_options<SocketAddress>();
  command.add_required_option("--coordinator HOST:PORT", coordinator,
                              "The --listen address of `bench-cluster`");
  command.set_footer(
      "Uses one thread, prints one line of JSON for each second of traffic, and exits when it has "
      "verified that traffic.");
  command.set_action([&coordinator, &registry] {
    bench::run_remote_generator(find_source_address(coordinator), coordinator, registry,
                                std::bind_front(print_result_line, "second"));
    return kExitSuccess;
  });
}

}  // namespace chainkeeper
