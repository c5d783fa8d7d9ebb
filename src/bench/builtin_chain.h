// The chain configuration that matches the synthetic traffic.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "bench/workload.h"
#include "config/chain_config.h"

namespace chainkeeper::bench {

enum class Layout : std::uint8_t {
  kCombined,  // Every instance runs all functions.
  kSeparate,  // Each function has its own instances.
};

struct ChainOptions {
  std::uint32_t partition_count = 0;
  std::uint32_t store_node_count = 0;
  std::uint32_t host_count = 3;
  std::uint32_t shard_count = 1;                         // Of each function with shared state.
  std::map<std::string, std::uint32_t> instance_counts;  // By function.
  Layout layout = Layout::kSeparate;
  std::uint32_t scan_threshold = 100;
  // Closed connections expire within a run, so that it measures the cost of their removal too.
  std::chrono::seconds tcp_transitory_timeout{5};
  std::optional<std::chrono::milliseconds> udp_timeout;  // Of each function that has one.
  std::optional<bool> normalize;  // The IDS's key. Unset, it follows the cluster's clock.
  std::string generated_rules_name = "generated.rules";
  // If set, its rules replace the generated ones, except those of the planted signatures.
  std::filesystem::path rules_path;
};

ChainOptions get_default_chain_options(Workload workload, std::uint32_t core_count,
                                       Layout layout = Layout::kSeparate);

// The plans, the pool and the quotas grow with the flow count, so that only scanners and throttled
// subscribers lose packets, up to twice the target rate. Throws InputError.
ConfigBundle make_builtin_chain(const TrafficOptions& traffic, const ChainOptions& options);

// Makes each IDS of `bundle`, which is valid, use the rules at `rules_path`. Throws InputError.
void replace_rules(ConfigBundle& bundle, const std::filesystem::path& rules_path);

// Requires a file of the result of make_builtin_chain.
void rename_rule_file(ConfigBundle& bundle, const std::string& name, const std::string& new_name);

}  // namespace chainkeeper::bench
