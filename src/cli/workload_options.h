// The options that `bench` and `generate` have in common.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "bench/builtin_chain.h"
#include "bench/workload.h"
#include "cli/command.h"
#include "config/chain_config.h"

namespace chainkeeper {

struct WorkloadFlags {
  std::string name = "operator";
  std::optional<std::uint64_t> flow_count;
  std::uint64_t seed = 1;
  std::filesystem::path rules_path;
  std::uint32_t nat64_percent = 0;
};

// Adds --workload, --flows, --seed, --rules and --nat64-percent.
void add_workload_options(Command& command, WorkloadFlags& flags, std::string_view default_flows);

// Throws InputError.
bench::TrafficOptions make_traffic_options(const WorkloadFlags& flags,
                                           std::uint64_t default_flow_count);

// Returns the rule file of the built-in chain, or an empty path for the generated rules.
std::filesystem::path choose_rules_path(const WorkloadFlags& flags);

// Writes `bundle` to `path`, and its generated files beside it. Throws InputError.
// A rule file gets another name instead of replacing a file with other content.
void write_chain_files(const ConfigBundle& bundle, const std::filesystem::path& path);

// Throws InputError if both paths name one existing file.
void check_different_files(std::string_view output_flag, const std::filesystem::path& output_path,
                           std::string_view other_flag, const std::filesystem::path& other_path);

// Without a `name`, an entry FUNCTION=N of `instance_counts` selects separate instances. Throws
// InputError.
bench::Layout choose_layout(const std::string& name,
                            const std::vector<std::string>& instance_counts,
                            bench::Layout default_layout);

// Applies "N", for every function, or "FUNCTION=N", for that function's segment. Throws InputError.
void apply_instance_count(const std::string& text, bench::ChainOptions& options);

// Returns `value`. Throws InputError, which names `flag`, if it is outside the range.
double check_range(std::string_view flag, double value, double minimum, double maximum);

}  // namespace chainkeeper
