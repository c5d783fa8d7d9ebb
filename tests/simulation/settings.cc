#include "simulation/settings.h"

#include <fmt/format.h>

#include "chainkeeper/program.h"
#include "simulation/digest_function.h"
#include "simulation/ledger_function.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::string_view kNatKeys = R"(public_prefixes = ["198.18.0.0/28"]
port_block_size = 4
max_blocks_per_subscriber = 2
block_reuse_delay = "50ms"
udp_timeout = "{}ms"
tcp_established_timeout = "400ms"
tcp_transitory_timeout = "100ms"
)";

constexpr std::string_view kScanDetectorKeys = R"(threshold = {}
window = "400ms"
attempt_timeout = "60ms"
block_duration = "100ms"
udp_timeout = "200ms"
short_flow_timeout = "100ms"
)";

constexpr std::string_view kRateLimiterKeys = R"(rate = "{0}kbit/s"
burst = "2kB"
idle_timeout = "1s"
[[function.plan]]
prefixes = ["100.64.0.0/29"]
rate = "1Mbit/s"
burst = "20kB"
aggregate_rate = "{0}kbit/s"
aggregate_burst = "2kB"
)";

constexpr std::string_view kRules =
    R"(alert tcp any any -> any any (msg:"stream"; content:"signature {0}"; sid:1;)
drop udp any any -> any any (msg:"datagram"; content:"{0} signature"; sid:2;)
)";

std::string format_function_keys(const Settings& settings, std::string_view type, int revision) {
  if (type == "nat" && !settings.nat_keys.empty()) return settings.nat_keys + "\n";
  if (type == "nat") return fmt::format(kNatKeys, 150 + 10 * revision);
  if (type == "scan_detector") {
    if (!settings.scan_detector_keys.empty()) return settings.scan_detector_keys;
    return settings.uses_default_scan_timeouts ? fmt::format("threshold = {}\n", 4 + revision)
                                               : fmt::format(kScanDetectorKeys, 4 + revision);
  }
  if (type == "rate_limiter" && !settings.rate_limiter_keys.empty())
    return settings.rate_limiter_keys;
  if (type == "rate_limiter") return fmt::format(kRateLimiterKeys, 40 + 8 * revision);
  if (type == "ids") return "rules = [\"simulation.rules\"]\n";
  if (type != "digest") return "";
  return fmt::format("salt = {}\nmax_flows = {}\n", revision, 24 + revision);
}

}  // namespace

const FunctionRegistry& get_simulated_functions() {
  static const FunctionRegistry registry = [] {
    FunctionRegistry types = get_builtin_functions();
    types.push_back(make_ledger_type());
    types.push_back(make_digest_type());
    return types;
  }();
  return registry;
}

ConfigBundle make_config_bundle(const Settings& settings, int revision) {
  ConfigBundle bundle{.path = "simulation.toml"};
  bundle.text = fmt::format(
      "# Revision {}\n[cluster]\npartitions = {}\nreplicas = {}\nwindow = {}\n"
      "[network]\nsubscriber_prefixes = [\"100.64.0.0/10\", \"2001:db8::/32\"]\n",
      revision, settings.partition_count, settings.replica_count, settings.window_byte_count);
  std::size_t first_index = 0;  // Of the segment.
  for (std::size_t index = 0; index < settings.function_types.size(); ++index) {
    const std::string& type = settings.function_types[index];
    if (!settings.joined_functions.contains(index)) first_index = index;
    if (settings.absent_functions[revision % settings.absent_functions.size()].contains(index))
      continue;
    bundle.text += fmt::format("[[function]]\ntype = \"{}\"\nname = \"{}\"\ninstances = {}\n", type,
                               get_function_name(settings, index), settings.instance_count);
    if (settings.joined_functions.contains(first_index + 1)) {
      bundle.text += fmt::format("segment = \"segment_{}\"\n", first_index);
    }
    if (get_function_type(settings.registry, type).create_shared_state) {
      bundle.text += fmt::format("shards = {}\n", settings.shard_count);
    }
    bundle.text += format_function_keys(settings, type, revision);
    if (type != "ids") continue;
    bundle.text += fmt::format("stream_depth = {}\n", settings.stream_depth * (revision + 1));
    bundle.files["simulation.rules"] = fmt::format(kRules, revision % 3);
  }
  return bundle;
}

std::string get_function_name(const Settings& settings, std::size_t index) {
  return fmt::format("{}_{}", settings.function_types[index], index);
}

std::string to_string(const Settings& settings) {
  return fmt::format(
      "chain {} in {} segments, {} partitions, {} replicas on {} stores, {} instances, {} shards, "
      "{} edges, "
      "{} controllers, {} clock, latency {} us",
      fmt::join(settings.function_types, "+"), settings.count_segments(), settings.partition_count,
      settings.replica_count, settings.store_count, settings.instance_count, settings.shard_count,
      settings.edge_count, settings.controller_count,
      settings.clock_mode == ClockMode::kLive ? "live" : "capture", settings.network.latency / 1us);
}

}  // namespace chainkeeper::simulation
