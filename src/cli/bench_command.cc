#include <algorithm>
#include <cstdlib>
#include <system_error>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "bench/benchmark.h"
#include "bench/builtin_chain.h"
#include "bench/cpu_plan.h"
#include "bench/in_process.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/workload_options.h"
#include "launcher/packet_thread.h"
#include "net/packet_authentication.h"

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;

// Without --rate, the functions of --in-process see the times of the target rate.
constexpr double kInProcessRate = 6'250'000;

constexpr Duration kBusyPollDuration = 2ms;

// The size of `reattach`. The lifetime is the functions' default UDP timeout.
constexpr std::uint32_t kReturningSubscriberCount = 300'000;
constexpr Duration kReturnDuration = 60s;
constexpr Duration kReturningFlowLifetime = 300s;
// The RADIUS Starts per second of `sessions`, with and without a new lease.
constexpr double kLeaseRate = 300;
constexpr double kIdleStartRate = 1700;

struct BenchFlags {
  WorkloadFlags workload;
  std::filesystem::path config_path;
  std::filesystem::path faults_path;
  std::filesystem::path log_directory;
  std::vector<double> rates;
  std::string duration = "20s";
  bool prints_json = false;
  bool runs_in_process = false;
  bool is_soak = false;
  bool is_memory_only = false;
  std::uint32_t reload_count = 0;
  std::string overload_kind;
  std::optional<double> overload_rate;
  std::optional<Duration> overload_duration;
  std::optional<std::uint32_t> overloading_subscriber_count;
  std::optional<std::uint32_t> returning_subscriber_count;
  std::optional<Duration> return_duration;
  std::optional<Duration> returning_flow_lifetime;
  std::uint32_t idle_subscriber_count = 0;
  std::string session_plan;

  std::optional<std::uint32_t> partition_count;
  std::optional<std::uint32_t> store_node_count;
  std::optional<std::uint32_t> host_count;
  std::optional<std::uint32_t> shard_count;
  std::string layout;
  std::vector<std::string> instance_counts;
  std::optional<std::uint32_t> thread_count;
  bench::SenderOptions sender;
  std::optional<std::uint32_t> max_datagram_byte_count;
  std::optional<Duration> flush_interval;
  std::optional<Duration> busy_poll_duration;
  bool pins_cpus = false;
};

// A number without a unit is in seconds.
Duration parse_trial_duration(const std::string& text) {
  const bool has_unit = text.find_first_not_of("0123456789.") != std::string::npos;
  Duration duration{};
  try {
    parse_option_value(has_unit ? text : text + "s", duration);
  } catch (const InputError& error) {
    throw InputError(fmt::format("--duration: {}", error.what()));
  }
  if (duration < 10ms || duration > 24h) throw InputError("--duration: expected 10ms to 24h");
  return duration;
}

bench::ChainOptions make_chain_options(const BenchFlags& flags, bench::Workload workload,
                                       std::uint32_t core_count) {
  bench::ChainOptions options = bench::get_default_chain_options(
      workload, core_count,
      choose_layout(flags.layout, flags.instance_counts, bench::Layout::kCombined));
  // Several partitions per thread even out their loads.
  if (flags.runs_in_process) options.partition_count = 4 * core_count;
  options.partition_count =
      check_range("--partitions", flags.partition_count.value_or(options.partition_count), 1, 4096);
  options.store_node_count = check_range(
      "--store-nodes", flags.store_node_count.value_or(options.store_node_count), 3, 256);
  options.host_count = check_range("--hosts", flags.host_count.value_or(options.host_count), 3,
                                   options.store_node_count);
  options.shard_count =
      check_range("--shards", flags.shard_count.value_or(options.shard_count), 1, 64);
  for (const std::string& text : flags.instance_counts) {
    apply_instance_count(text, options);
  }
  if (flags.returning_flow_lifetime) {
    options.udp_timeout =
        std::chrono::ceil<std::chrono::milliseconds>(*flags.returning_flow_lifetime);
  }
  options.rules_path = choose_rules_path(flags.workload);
  if (workload == bench::Workload::kMobile) options.normalize = true;  // Also in process.
  return options;
}

LoadedChain load_bench_chain(const BenchFlags& flags, const bench::TrafficOptions& traffic,
                             std::uint32_t core_count, const FunctionRegistry& registry) {
  if (flags.config_path.empty()) {
    const bench::ChainOptions options = make_chain_options(flags, traffic.workload, core_count);
    LoadedChain chain = load_chain(bench::make_builtin_chain(traffic, options), registry);
    if (!options.rules_path.empty()) print_warnings(chain.warnings);
    return chain;
  }
  if (flags.partition_count || flags.store_node_count || flags.host_count || flags.shard_count ||
      !flags.instance_counts.empty() || !flags.layout.empty()) {
    throw InputError(
        "with --config, set --partitions, --store-nodes, --hosts, --shards, --layout and "
        "--instances in that file");
  }
  LoadedChain chain = load_chain_file(flags.config_path, registry);
  if (!flags.workload.rules_path.empty()) {
    bench::replace_rules(chain.bundle, flags.workload.rules_path);
    chain = load_chain(chain.bundle, registry);
  }
  print_warnings(chain.warnings);
  return chain;
}

bench::BenchmarkOptions make_benchmark_options(const BenchFlags& flags, const ChainConfig& config,
                                               std::uint32_t core_count) {
  for (const double rate : flags.rates) check_range("--rate", rate, 1, 1e9);
  if (flags.is_soak &&
      (flags.rates.empty() || flags.runs_in_process || !flags.faults_path.empty())) {
    throw InputError("--soak needs --rate, and excludes --faults and --in-process");
  }
  const bench::Workload workload = bench::parse_workload(flags.workload.name);
  if (flags.reload_count > 0 && (flags.runs_in_process || !bench::runs_as_deployed(workload))) {
    throw InputError("--reloads needs --workload mobile, and excludes --in-process");
  }
  if (flags.flush_interval && (*flags.flush_interval < 1us || *flags.flush_interval > 100ms)) {
    throw InputError("--flush-interval: expected 1us to 100ms");
  }
  const std::uint32_t thread_count = check_range(
      "--threads",
      flags.thread_count.value_or(
          flags.runs_in_process ? core_count : bench::choose_thread_count(config, core_count)),
      1, 1024);
  bench::BenchmarkOptions options{
      .rates = flags.rates,
      .duration = parse_trial_duration(flags.duration),
      .reload_count =
          static_cast<std::uint32_t>(check_range("--reloads", flags.reload_count, 0, 20)),
      .is_soak = flags.is_soak,
      .core_count = core_count,
      .generator = {.thread_count = thread_count, .sender = flags.sender},
      .cluster = {.log_directory = flags.log_directory,
                  .is_memory_only = flags.is_memory_only,
                  .clock_mode = bench::get_clock_mode(workload),
                  .random_seed = flags.workload.seed}};
  options.generator.sender.max_datagram_byte_count = check_range(
      "--max-datagram",
      flags.max_datagram_byte_count.value_or(bench::get_default_datagram_byte_count(workload)), 1,
      kMaxDatagramBytes);
  return options;
}

void plan_overload(const BenchFlags& flags, bench::TrafficOptions& traffic,
                   bench::BenchmarkOptions& options) {
  if (flags.overload_kind.empty() && !flags.overload_rate && !flags.overload_duration &&
      !flags.overloading_subscriber_count) {
    return;
  }
  if (flags.overload_kind.empty() || !flags.overload_rate || flags.runs_in_process ||
      !bench::runs_as_deployed(traffic.workload)) {
    throw InputError(
        "an overload needs --overload, --overload-rate and --workload mobile, and excludes "
        "--in-process");
  }
  traffic.overload = bench::parse_overload_kind(flags.overload_kind);
  traffic.overloading_subscriber_count =
      static_cast<std::uint16_t>(check_range("--overload-subscribers",
                                             flags.overloading_subscriber_count.value_or(
                                                 (bench::get_subscriber_count(traffic) + 99) / 100),
                                             1, UINT16_MAX));
  const Duration start = options.duration / 8;
  const Duration duration = flags.overload_duration.value_or(6 * start);
  if (duration < 1ms || duration > options.duration - start) {
    throw InputError("--overload-duration: expected 1ms to 7/8 of --duration");
  }
  options.overload = {check_range("--overload-rate", *flags.overload_rate, 1, 1e9), start,
                      start + duration};
}

bench::OverloadPlan plan_sessions(BenchFlags& flags) {
  const Duration duration = parse_trial_duration(flags.duration);
  if (duration > kReturningFlowLifetime)
    throw InputError("--duration: expected at most 300s for --workload sessions");
  flags.returning_subscriber_count = static_cast<std::uint32_t>(kLeaseRate * to_seconds(duration));
  flags.idle_subscriber_count = static_cast<std::uint32_t>(kIdleStartRate * to_seconds(duration));
  return {.end = duration, .flow_lifetime = kReturningFlowLifetime, .ends_trial = true};
}

// Replaces the workload `reattach` or `sessions` in `flags` by `mobile`, and returns the plan of
// the returns.
std::optional<bench::OverloadPlan> plan_reattach(BenchFlags& flags) {
  const bool is_reattach = flags.workload.name == bench::kReattachName;
  const bool is_sessions = flags.workload.name == bench::kSessionsName;
  if (!is_reattach && (flags.returning_subscriber_count || flags.return_duration ||
                       flags.returning_flow_lifetime)) {
    throw InputError("the --reattach-* options need --workload reattach");
  }
  if (!is_sessions && !flags.session_plan.empty())
    throw InputError("--session-plan needs --workload sessions");
  if (!is_reattach && !is_sessions) return std::nullopt;
  if (flags.runs_in_process || !flags.overload_kind.empty()) {
    throw InputError(
        fmt::format("--workload {} excludes --in-process and --overload", flags.workload.name));
  }
  flags.workload.name = bench::get_name(bench::Workload::kMobile);
  if (is_sessions) return plan_sessions(flags);
  flags.returning_subscriber_count = check_range(
      "--reattach-subscribers",
      flags.returning_subscriber_count.value_or(kReturningSubscriberCount), 1, 1'000'000);
  const Duration duration = flags.return_duration.value_or(kReturnDuration);
  const Duration lifetime = flags.returning_flow_lifetime.value_or(kReturningFlowLifetime);
  if (duration < 10ms || duration > 1h)
    throw InputError("--reattach-duration: expected 10ms to 1h");
  if (lifetime < 1s || lifetime > 1h) throw InputError("--reattach-lifetime: expected 1s to 1h");
  const Duration start = duration / 12;
  return bench::OverloadPlan{.start = start, .end = start + duration, .flow_lifetime = lifetime};
}

// Each process touches the memory for its share of the flows, and for a backlog, before the start.
void plan_heaps(const ClusterConfig& cluster, std::uint64_t flow_count,
                bench::BenchmarkOptions& options) {
  const auto get_mebibytes = [&](std::uint64_t bytes_per_flow) {
    return bytes_per_flow * flow_count >> 20U;
  };
  const std::uint64_t state_mebibytes =
      cluster.replica_count * get_mebibytes(600) / cluster.store_node_count;
  // While a node is replaced, the others keep their logs, and copy the pages of their snapshots.
  const std::uint64_t repair_mebibytes = std::min<std::uint64_t>(state_mebibytes, 384);
  options.cluster.store_prefault_mebibytes =
      state_mebibytes + repair_mebibytes +
      cluster.replica_count * (cluster.window_byte_count >> 20U);
  options.cluster.instance_prefault_mebibytes = 64 + get_mebibytes(80);
  // More partitions divide the same backlog.
  const std::uint64_t window_count = std::min(cluster.partition_count, cluster.store_node_count);
  options.generator.prefault_byte_count =
      100 * flow_count + window_count * cluster.window_byte_count;
}

// Where the machine has enough CPUs, the processes are pinned and poll instead of sleeping.
void assign_cpus(const BenchFlags& flags, const LoadedChain& chain,
                 bench::BenchmarkOptions& options) {
  const std::vector<std::uint32_t> cpus = list_usable_cpus();
  const auto plan = bench::plan_dedicated_cpus(chain, options.generator.thread_count, cpus);
  if (plan) {
    options.cluster.cpus = plan->node_cpus;
    options.cluster.has_dedicated_cpus = true;
    options.cluster.shares_store_cpus = plan->generator_cpus.empty();
    options.cluster.shard_store_count = plan->shard_store_count;
    options.generator.sender.shares_leader_cpu = options.cluster.shares_store_cpus;
    options.generator.cpus = plan->generator_cpus;
    options.service_cpus = plan->service_cpus;
  } else if (flags.pins_cpus) {
    const auto generator_cpus =
        cpus.end() - std::min(options.generator.thread_count, options.core_count / 2);
    options.cluster.cpus.assign(cpus.begin(), generator_cpus);
    options.generator.cpus.assign(generator_cpus, cpus.end());
  }
  options.cluster.busy_poll_duration = options.generator.sender.busy_poll_duration =
      flags.busy_poll_duration.value_or(plan ? kBusyPollDuration : 0ms);
  Duration& flush_interval = options.generator.sender.flush_interval;
  flush_interval = flags.flush_interval.value_or(flush_interval);
  options.generator.scales_flush_interval = plan && !flags.flush_interval;
}

// Returns whether every link is encrypted. The nodes inherit the variable.
bool choose_link_encryption(bench::Workload workload) {
  if (bench::runs_as_deployed(workload) &&
      get_packet_authentication() == PacketAuthentication::kBetweenHosts) {
    setenv(kAuthenticatePacketsVariable, "1", /*overwrite=*/1);
  }
  return get_packet_authentication() == PacketAuthentication::kAlways;
}

int run_bench(BenchFlags flags, const FunctionRegistry& registry) {
  const std::optional<bench::OverloadPlan> reattach = plan_reattach(flags);
  const bench::Workload workload = bench::parse_workload(flags.workload.name);
  const bool encrypts_links = choose_link_encryption(workload);
  bench::TrafficOptions traffic =
      make_traffic_options(flags.workload, bench::get_default_flow_count(workload));
  traffic.returning_subscriber_count = flags.returning_subscriber_count.value_or(0);
  traffic.idle_subscriber_count = flags.idle_subscriber_count;
  traffic.idle_plan = flags.session_plan;
  const std::uint32_t core_count = list_usable_cpus().size();
  const LoadedChain chain = load_bench_chain(flags, traffic, core_count, registry);
  bench::BenchmarkOptions options = make_benchmark_options(flags, chain.config, core_count);
  options.overload = reattach;
  plan_overload(flags, traffic, options);
  assign_cpus(flags, chain, options);
  if (!options.service_cpus.empty()) {
    plan_heaps(chain.config.cluster,
               traffic.flow_count + std::uint64_t{bench::kFlowsPerReturningSubscriber} *
                                        traffic.returning_subscriber_count,
               options);
  }
  if (!flags.faults_path.empty()) {
    if (flags.runs_in_process) throw InputError("--faults needs a cluster; omit --in-process");
    options.faults = load_fault_schedule(flags.faults_path, chain.config);
    options.cluster.controller_count = get_controller_count(options.faults);
  }
  const bench::TrafficModel model(traffic, chain.config.plan);
  const bench::Report report =
      flags.runs_in_process
          ? bench::run_in_process(
                chain, model,
                {flags.rates.empty() ? kInProcessRate : flags.rates.back(), options.duration},
                options.generator.thread_count)
          : bench::run_benchmark(chain, model, options);
  std::vector<std::string> errors;
  if (flags.config_path.empty()) errors = bench::check_expected_counts(chain, report);
  if (report.verification && report.verification->violation) {
    errors.insert(errors.begin(), *report.verification->violation);
  }
  Json summary = bench::make_report_summary(chain, traffic, report);
  summary["links_encrypted"] = encrypts_links && !flags.runs_in_process;
  if (!errors.empty()) summary["verified"] = false;
  std::ranges::move(bench::check_soak(report), std::back_inserter(errors));
  if (!errors.empty()) summary["error"] = errors.front();
  for (const std::string& error : errors) fmt::print(stderr, "error: {}\n", error);
  fmt::print(flags.prints_json ? stderr : stdout, "{}", bench::format_report_summary(summary));
  if (!flags.runs_in_process) {
    fmt::print(flags.prints_json ? stderr : stdout, "Connections among the nodes were {}.\n",
               encrypts_links ? "encrypted, as between hosts" : "plaintext, as within a host");
  }
  if (flags.prints_json) print_json(summary);
  return errors.empty() ? kExitSuccess : kExitFailure;
}

void add_overload_options(Command& command, BenchFlags& flags) {
  command.add_option("--overload KIND", flags.overload_kind,
                     "Further subscribers add load to `mobile`, in the trial that has the faults: "
                     "packets, flows, text or zeros");
  command.add_option("--overload-rate PPS", flags.overload_rate, "Their packets per second");
  command.add_option("--overload-duration TIME", flags.overload_duration,
                     "From 1/8 of the timed part on; default 3/4 of it");
  command.add_option("--overload-subscribers N", flags.overloading_subscriber_count,
                     "Default: 1% of the workload's subscribers");
  command.add_option("--reattach-subscribers N", flags.returning_subscriber_count,
                     "With --workload reattach: the subscribers that return; default 300000");
  command.add_option("--reattach-duration TIME", flags.return_duration,
                     "The time within which they return; default 60s");
  command.add_option("--reattach-lifetime TIME", flags.returning_flow_lifetime,
                     "The idle time after which their flows end, and the built-in chain's "
                     "udp_timeout; default 300s");
  command.add_option("--session-plan NAME", flags.session_plan,
                     "With --workload sessions: the plan in the Starts of the idle subscribers");
}

void add_tuning_options(Command& command, BenchFlags& flags) {
  command.add_option("--partitions N", flags.partition_count, "Default: from the core count");
  command.add_option("--store-nodes N", flags.store_node_count, "Default: from the core count");
  command.add_option("--hosts N", flags.host_count, "Failure domains of the nodes; default 3");
  command.add_option("--layout NAME", flags.layout,
                     "combined: each instance runs all functions; separate: one function. Default: "
                     "combined, unless --instances names a function");
  command.add_option("--instances [FUNCTION=]N", flags.instance_counts,
                     "Instances of every function or of one; default 4, more for some "
                     "functions from 32 cores, or 20 for `shared`");
  command.add_option("--shards N", flags.shard_count,
                     "Shards of the scan detector and of the rate limiter; default 1, or from the "
                     "core count for `shared`");
  command.add_option("--threads N", flags.thread_count,
                     "Generator threads; default from the core count");
  command.add_option("--flush-interval TIME", flags.flush_interval,
                     "How often the generator sends the packets that are due; default 200us to "
                     "2ms, by the rate, if there are enough CPUs to pin it, else 500us");
  command.add_option("--max-datagram BYTES", flags.max_datagram_byte_count,
                     "Largest UDP payload between generator and cluster; 1 sends each packet "
                     "alone; default 65507, or 1472 for `mobile`");
  command.add_flag("--no-payload-bypass", flags.sender.ignores_payload_waivers,
                   "Also send the payload that no function will read");
  command.add_option("--busy-poll TIME", flags.busy_poll_duration,
                     "How long nodes and generator threads poll before they sleep; default 2ms if "
                     "there are enough CPUs to pin them, else 0s");
  // It prevents migrations between CPUs, and is off because pinned processes that share a CPU
  // cannot use an idle one. Turn it on to measure such a layout (journal/cpu-plan.md).
  command.add_flag("--pin", flags.pins_cpus,
                   "Pin nodes and generator threads even if they must share CPUs");
  command.add_flag("--memory-only", flags.is_memory_only,
                   "The store nodes write nothing to disk; otherwise they use $TMPDIR");
  command.add_option("--log-dir DIR", flags.log_directory, "Keep the logs of the nodes there");
}

}  // namespace

void add_bench_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "bench", "Measure a local cluster with synthetic traffic, and verify the run");
  auto& flags = command.create_options<BenchFlags>();
  add_workload_options(command, flags.workload, "4000000, or 1000000 for `shared`");
  command.add_option("--config FILE", flags.config_path,
                     "Chain configuration; default: the built-in chain of the workload");
  command.add_option("--rate PPS", flags.rates,
                     "Offered packets per second; repeat it for several trials. Default: search "
                     "for the highest rate with no "
                     "loss and a p99 latency of at most 5 ms");
  command.add_option("--duration TIME", flags.duration, "Length of the timed part; default 20s");
  command.add_option("--faults FILE", flags.faults_path,
                     "Fault schedule; without --rate it runs at 70% of the highest rate");
  command.add_option("--reloads N", flags.reload_count,
                     "Reload the whole configuration N times, in the trial that has the faults");
  command.add_flag("--soak", flags.is_soak,
                   "Inject a random fault every few seconds, and fail unless memory stays flat");
  command.add_flag("--in-process", flags.runs_in_process,
                   "Run the functions in this process, with no replication or sockets");
  command.add_flag("--json", flags.prints_json, "Print the summary as one line of JSON");
  add_overload_options(command, flags);
  add_tuning_options(command, flags);
  command.set_footer(
      "Exit status: 0 if the run was verified, whether or not it met the limit; 1 if it was not, "
      "or did not finish; 2 for bad input.");
  command.set_action([&flags, &registry] { return run_bench(flags, registry); });
}

}  // namespace chainkeeper
