#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bench/builtin_chain.h"
#include "bench/capture_generator.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/workload_options.h"
#include "traffic/capture_writer.h"

namespace chainkeeper {
namespace {

constexpr std::uint64_t kPacketsPerFlow = 100;
constexpr double kDefaultSeconds = 10;

struct GenerateFlags {
  WorkloadFlags workload;
  std::filesystem::path output_path;
  std::filesystem::path config_path;
  std::filesystem::path config_output_path;
  std::uint64_t packet_count = 200'000;
  std::optional<double> rate;
  bool prints_json = false;
};

// A short capture has few probes, so the threshold is a third of those of one scanner. No other
// attempt fails, so a low threshold blocks nobody else.
std::uint32_t choose_scan_threshold(const bench::TrafficOptions& traffic,
                                    std::uint64_t packet_count) {
  const double attempt_count =
      traffic.flow_count + static_cast<double>(packet_count) / bench::kPacketsPerNewFlow;
  const double probe_count =
      attempt_count * bench::kScannerAttemptShare / 2 / bench::get_scanner_partition_count(traffic);
  return static_cast<std::uint32_t>(std::clamp(probe_count / 3, 2.0, 100.0));
}

ConfigBundle make_matching_chain(const GenerateFlags& flags, const bench::TrafficOptions& traffic) {
  bench::ChainOptions options =
      bench::get_default_chain_options(traffic.workload, /*core_count=*/1);
  options.scan_threshold = choose_scan_threshold(traffic, flags.packet_count);
  options.tcp_transitory_timeout = std::chrono::seconds{240};  // RFC 5382 REQ-5.
  options.generated_rules_name = flags.config_output_path.stem().string() + ".rules";
  if (!flags.config_output_path.empty()) options.rules_path = choose_rules_path(flags.workload);
  return bench::make_builtin_chain(traffic, options);
}

int run_generate(const GenerateFlags& flags, const FunctionRegistry& registry) {
  check_range("--packets", flags.packet_count, 1, 1e12);
  const bench::TrafficOptions traffic = make_traffic_options(
      flags.workload,
      std::clamp<std::uint64_t>(flags.packet_count / kPacketsPerFlow, 1, bench::kMaxFlowCount));
  const double rate = check_range(
      "--rate", flags.rate.value_or(std::clamp(flags.packet_count / kDefaultSeconds, 1.0, 1e7)), 1,
      1e9);
  if (!flags.config_path.empty() && !flags.config_output_path.empty()) {
    throw InputError("--config and --write-config exclude each other");
  }
  check_different_files("--output", flags.output_path, "--config", flags.config_path);
  check_different_files("--output", flags.output_path, "--rules", flags.workload.rules_path);
  check_different_files("--write-config", flags.config_output_path, "--rules",
                        flags.workload.rules_path);
  const ConfigBundle bundle = flags.config_path.empty()
                                  ? make_matching_chain(flags, traffic)
                                  : load_chain_and_warn(flags.config_path, registry).bundle;
  const bench::TrafficModel model(traffic, parse_chain_config(bundle, registry).plan);
  if (!flags.config_output_path.empty()) write_chain_files(bundle, flags.config_output_path);

  CaptureWriter writer(flags.output_path, /*has_nanosecond_times=*/true);
  const bench::StreamCounters counters = bench::generate_capture(
      model, rate, flags.packet_count,
      [&](Time time, ByteView packet) { writer.write_packet(time, packet); });
  writer.flush();
  if (flags.prints_json) {
    print_json({{"packets", counters.packet_count},
                {"bytes", counters.byte_count},
                {"flows", counters.new_flow_count},
                {"scanner_probes", counters.probe_count},
                {"over_limit_packets", counters.over_limit_count},
                {"signatures_planted", counters.signature_count}});
  } else {
    fmt::print(
        "Wrote {}: {} packets of {} flows, with {} probes, {} packets over a rate limit and {} "
        "signatures\n",
        flags.output_path.string(), counters.packet_count, counters.new_flow_count,
        counters.probe_count, counters.over_limit_count, counters.signature_count);
  }
  return kExitSuccess;
}

}  // namespace

void add_generate_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "generate",
      "Write the benchmark's traffic to a capture, as a tap on the inside would see it");
  auto& flags = command.create_options<GenerateFlags>();
  command.add_required_option("--output FILE", flags.output_path, "The pcap file to write");
  command.add_option("--packets N", flags.packet_count,
                     "Packets, including those that open the flows; default 200000");
  add_workload_options(command, flags.workload, "one per 100 packets");
  command.add_option("--rate PPS", flags.rate,
                     "Packets per second of capture time; default: the capture spans about 10 s");
  command.add_option("--write-config FILE", flags.config_output_path,
                     "Also write the matching chain configuration, and its rules beside it");
  command.add_option("--config FILE", flags.config_path,
                     "Take the addresses from this chain configuration");
  command.add_flag("--json", flags.prints_json, "Print the totals as one line of JSON");
  command.set_footer(
      "Example:\n"
      "  chainkeeper generate --output traffic.pcap --write-config chain.toml\n"
      "  chainkeeper run --config chain.toml --input traffic.pcap --output-dir out");
  command.set_action([&flags, &registry] { return run_generate(flags, registry); });
}

}  // namespace chainkeeper
