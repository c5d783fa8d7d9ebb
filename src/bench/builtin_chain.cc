#include "bench/builtin_chain.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <sstream>

#include <fmt/format.h>
#include <toml++/toml.h>

#include "bench/generated_rules.h"
#include "bench/mobile_planner.h"
#include "bench/population.h"
#include "config/text_file.h"
#include "control/balance.h"

namespace chainkeeper::bench {
namespace {

constexpr std::string_view kIpv4Subscribers = "100.64.0.0/10";
constexpr std::string_view kIpv6Subscribers = "2001:db8::/32";
constexpr double kMaxMegabitsPerSecond = 80'000;
constexpr std::size_t kMaxRuleFileBytes = std::size_t{128} << 20U;

// UDP flows have no close, so the tables hold ended flows too, until the idle timeout.
std::uint64_t get_partition_row_limit(const TrafficOptions& traffic, const ChainOptions& options) {
  const std::uint64_t returning_count =
      std::uint64_t{kFlowsPerReturningSubscriber} * traffic.returning_subscriber_count;
  return (2 * traffic.flow_count + returning_count + 32'000'000) / options.partition_count +
         1'000'000;
}

std::string format_cluster(const ChainOptions& options) {
  return fmt::format(R"([cluster]
partitions = {}
replicas = 3
store_nodes = {}
hosts = {}

[network]
subscriber_prefixes = ["{}", "{}"]
)",
                     options.partition_count, options.store_node_count, options.host_count,
                     kIpv4Subscribers, kIpv6Subscribers);
}

std::string format_function(const std::string& type, const ChainOptions& options) {
  const bool has_udp_timeout = options.udp_timeout && type != "rate_limiter";
  return fmt::format(
      "\n[[function]]\ntype = \"{}\"\n{}{}instances = {}", type,
      options.layout == Layout::kCombined ? "segment = \"chain\"\n" : "",
      has_udp_timeout ? fmt::format("udp_timeout = \"{}ms\"\n", options.udp_timeout->count()) : "",
      options.instance_counts.at(type));
}

std::string format_nat(const TrafficOptions& traffic, const ChainOptions& options) {
  constexpr std::string_view kNat64Line = "nat64_prefixes = [\"64:ff9b::/96\"]\n";
  const std::uint64_t address_count = std::clamp<std::uint64_t>(
      (get_subscriber_count(traffic) + traffic.returning_subscriber_count) / 24, 4096, 131'072);
  return fmt::format(R"({}
public_prefixes = ["198.18.0.0/{}"]
port_block_size = 512
max_blocks_per_subscriber = 64
max_flows_per_subscriber = {row_limit}
max_flows_per_partition = {row_limit}
max_subscribers_per_partition = {row_limit}
tcp_transitory_timeout = "{timeout}s"
{nat64})",
                     format_function("nat", options), 32 - std::bit_width(address_count - 1),
                     fmt::arg("nat64", traffic.nat64_percent == 0 ? "" : kNat64Line),
                     fmt::arg("timeout", options.tcp_transitory_timeout.count()),
                     fmt::arg("row_limit", get_partition_row_limit(traffic, options)));
}

std::string format_scan_detector(const TrafficOptions& traffic, const ChainOptions& options) {
  return fmt::format(R"({}
shards = {}
threshold = {}
max_subscriber_flows = {row_limit}
max_remote_flows = {row_limit}
)",
                     format_function("scan_detector", options), options.shard_count,
                     options.scan_threshold,
                     fmt::arg("row_limit", get_partition_row_limit(traffic, options)));
}

std::string format_class_prefix(std::string_view prefix, SubscriberClass subscriber_class) {
  return to_string(get_class_prefix(parse_prefix(prefix).value(), subscriber_class));
}

// The aggregate burst covers a partition that is a second ahead of the others.
std::string format_rate_limiter(const TrafficOptions& traffic, const ChainOptions& options) {
  double top_share = get_top_subscriber_share(traffic);
  if (traffic.workload == Workload::kMobile) {
    // A subscriber may have several bulk flows, and the burst must hold their first MiB.
    top_share += 0.002 + estimate_top_bulk_flow_share(traffic.flow_count, options.partition_count);
  }
  const auto megabits_per_second =
      std::max<std::uint64_t>(50, std::ceil(1.5 * top_share * kMaxMegabitsPerSecond));
  return fmt::format(R"({}
shards = {}
rate = "{}Mbit/s"
burst = "{}kB"
max_buckets = {}

[[function.plan]]
name = "aggregate"
prefixes = ["{}", "{}"]
aggregate_rate = "10Gbit/s"
aggregate_burst = "1250MB"

[[function.plan]]
name = "throttled"
prefixes = ["{}"]
rate = "{}kbit/s"
burst = {}
)",
                     format_function("rate_limiter", options), options.shard_count,
                     megabits_per_second, megabits_per_second * 20,
                     get_partition_row_limit(traffic, options),
                     format_class_prefix(kIpv4Subscribers, SubscriberClass::kAggregate),
                     format_class_prefix(kIpv6Subscribers, SubscriberClass::kAggregate),
                     format_class_prefix(kIpv4Subscribers, SubscriberClass::kThrottled),
                     kThrottledLimit.bits_per_second / 1000, kThrottledLimit.burst_byte_count);
}

std::string format_ids(const TrafficOptions& traffic, const ChainOptions& options,
                       const ConfigBundle& bundle) {
  std::ostringstream names;
  for (const auto& [name, content] : bundle.files) {
    names << (names.tellp() == 0 ? "" : ", ") << toml::value(name);
  }
  return fmt::format(R"({}
rules = [{}]
stream_depth = {}
max_flows = {row_limit}
max_flows_per_host = {row_limit}
{})",
                     format_function("ids", options), names.str(), kStreamDepthBytes,
                     options.normalize ? fmt::format("normalize = {}\n", *options.normalize) : "",
                     fmt::arg("row_limit", get_partition_row_limit(traffic, options)));
}

// Returns the name of the file in `bundle`.
std::string add_rule_file(ConfigBundle& bundle, const std::filesystem::path& path) {
  std::string name = std::filesystem::absolute(path);
  bundle.files[name] = read_text_file(path, kMaxRuleFileBytes);
  return name;
}

// Returns the numbers of leaders and of instances whose busier CPUs carry the most. Leaders come in
// replica sets, and the instances must divide their partitions evenly.
std::pair<std::uint32_t, std::uint32_t> divide_cpus(Workload workload, std::uint32_t cpu_count) {
  // What a packet costs a leader's CPU, as a multiple of an instance's (journal/cpu-plan.md).
  const double cost_ratio = workload == Workload::kOperator ? 1.7 : 1;
  const std::pair even(cpu_count / 6 * 3, cpu_count / 6 * 3);
  const std::pair uneven(cpu_count / 5 * 3, cpu_count / 5 * 2);
  const auto get_capacity = [&](const auto& counts) {
    return std::min<double>(counts.first / cost_ratio, counts.second);
  };
  return get_capacity(uneven) > get_capacity(even) ? uneven : even;
}

}  // namespace

// Store nodes get about half of the cores, in equal numbers on the three hosts.
ChainOptions get_default_chain_options(Workload workload, std::uint32_t core_count, Layout layout) {
  const std::uint32_t store_node_count = 3 * std::max(core_count / 8, 1U);
  ChainOptions options{.partition_count = std::max(store_node_count, 6U) * 2,
                       .store_node_count = store_node_count};
  const bool is_large_machine = store_node_count >= 12;
  if (workload == Workload::kShared) {
    options.partition_count = 20;
    options.instance_counts = {{"scan_detector", 20}};
    if (!is_large_machine) return options;
    // The hot shard's leader limits the rate, so each shard gets three nodes with their own CPUs.
    // Each batch sends a request to every shard, so many shards save little.
    constexpr std::uint32_t kPartitionStoreCount = 21;
    options.shard_count = std::min((core_count - kPartitionStoreCount - 1) / 3, 6U);
    options.store_node_count = kPartitionStoreCount + 3 * options.shard_count;
    return options;
  }
  options.instance_counts = {{"nat", 4}, {"scan_detector", 4}, {"rate_limiter", 4}, {"ids", 4}};
  options.layout = layout;
  if (layout == Layout::kCombined && core_count >= 14) {
    // Two cores remain: for the controller, and for a replica set that holds only the shards. With
    // two partitions per node, a failure adds half a node's load to each of two others. More
    // partitions would have smaller batches.
    const auto [leader_count, instance_count] = divide_cpus(workload, core_count - 2);
    options.partition_count = kMinPartitionsPerNode * leader_count;
    options.store_node_count = leader_count + 3;
    for (auto& [function, count] : options.instance_counts) count = instance_count;
    return options;
  }
  if (!is_large_machine) return options;
  // Short packets leave the store nodes little to copy, so the functions get more of the CPUs.
  const bool has_long_packets = workload == Workload::kOperator || workload == Workload::kMobile;
  options.store_node_count = has_long_packets ? store_node_count + 3 : store_node_count - 3;
  // One partition per store node gives the largest batches. The last replica set holds only the
  // shards, whose leaders have the most peers.
  options.partition_count = options.store_node_count - 3;
  options.instance_counts["ids"] = store_node_count / 2;
  if (workload == Workload::kConnections) options.instance_counts["nat"] = store_node_count / 2;
  return options;
}

ConfigBundle make_builtin_chain(const TrafficOptions& traffic, const ChainOptions& options) {
  ConfigBundle bundle{.path = "the built-in chain", .text = format_cluster(options)};
  if (traffic.workload == Workload::kShared) {
    bundle.text += format_scan_detector(traffic, options);
    return bundle;
  }
  bundle.files[options.generated_rules_name] = make_rule_file(
      traffic.seed, options.rules_path.empty() ? kGeneratedRuleCount : kPlantedRuleCount);
  if (!options.rules_path.empty()) add_rule_file(bundle, options.rules_path);
  bundle.text += format_nat(traffic, options) + format_scan_detector(traffic, options) +
                 format_rate_limiter(traffic, options) + format_ids(traffic, options, bundle);
  return bundle;
}

void rename_rule_file(ConfigBundle& bundle, const std::string& name, const std::string& new_name) {
  const auto quote = [](const std::string& text) {
    return (std::ostringstream() << toml::value(text)).str();
  };
  bundle.text.replace(bundle.text.rfind(quote(name)), quote(name).size(), quote(new_name));
  auto file = bundle.files.extract(name);
  file.key() = new_name;
  bundle.files.insert(std::move(file));
}

void replace_rules(ConfigBundle& bundle, const std::filesystem::path& rules_path) {
  const std::string name = add_rule_file(bundle, rules_path);
  toml::table document = toml::parse(bundle.text);
  if (toml::array* functions = document["function"].as_array()) {
    for (toml::node& function : *functions) {
      toml::table& table = *function.as_table();
      if (table["type"] == "ids") table.insert_or_assign("rules", toml::array{name});
    }
  }
  bundle.text = (std::ostringstream() << document).str();
}

}  // namespace chainkeeper::bench
