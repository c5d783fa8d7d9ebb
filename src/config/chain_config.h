#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "chainkeeper/function.h"
#include "config/chain.h"

namespace chainkeeper {

// A configuration file with every file that it names: all that a node needs to load it.
struct ConfigBundle {
  std::string path;  // For messages.
  std::string text;
  std::map<std::string, std::string> files;  // By ConfigFile::path.
};

// Identifies the content of a ConfigBundle. Never zero.
enum class ConfigVersion : std::uint64_t {};

ConfigVersion compute_config_version(const ConfigBundle& bundle);

// The [cluster] table.
struct ClusterConfig {
  std::uint32_t partition_count = 16;  // partitions: 1 to 4,096
  std::uint32_t replica_count = 3;     // replicas: 1, 3 or 5
  std::uint32_t store_node_count = 3;  // store_nodes: at least replicas; default replicas
  std::uint32_t host_count = 3;        // hosts: at least replicas; default replicas
  // window: the bound on one partition's stamped packets that no receiver has acknowledged.
  std::uint64_t window_byte_count = std::uint64_t{64} << 20U;
};

inline constexpr std::uint32_t kMaxPartitionCount = 4096;

struct ChainConfig {
  ClusterConfig cluster;
  AddressPlan plan;
  std::vector<FunctionConfig> functions;
  std::vector<SegmentConfig> segments;
  std::vector<Prefix> drained_prefixes;  // The public addresses that a reload may remove.

  Chain get_chain() const { return {functions, segments}; }
};

// A fully validated configuration with its functions ready to run.
struct LoadedChain {
  ConfigBundle bundle;
  ConfigVersion version{};
  ChainConfig config;
  std::vector<FunctionType> types;         // Parallel to config.functions.
  std::vector<FunctionFactory> factories;  // Parallel to config.functions.
  std::vector<std::string> warnings;
  std::vector<std::string> notices;                  // See ConfigReader::inform.
  std::map<std::string, std::uint64_t> item_counts;  // See ConfigReader::record_item_count.
};

// All functions below throw InputError.

// Reads the file at `path` and the files that it names.
LoadedChain load_chain_file(const std::filesystem::path& path, const FunctionRegistry& registry);

LoadedChain load_chain(const ConfigBundle& bundle, const FunctionRegistry& registry);

// Like load_chain, but the result has only those files of `bundle` that its text names.
LoadedChain load_chain_and_select_files(const ConfigBundle& bundle,
                                        const FunctionRegistry& registry);

// Reads only the keys of ChainConfig. Quick, because it loads no function.
ChainConfig parse_chain_config(const ConfigBundle& bundle, const FunctionRegistry& registry);

// Loads only the function at `function_index`.
FunctionFactory load_function(const ConfigBundle& bundle, const FunctionRegistry& registry,
                              std::size_t function_index);

// Checks that a running chain can change from `current` to `next`: the same partitions and
// replicas, and as in check_plan_change and check_chain_change.
void check_reload(const ChainConfig& current, const ChainConfig& next);

// Checks that `next` keeps at least half of the items, such as rules, of each key of `current`.
void check_item_counts(const ConfigBundle& current, const LoadedChain& next,
                       const FunctionRegistry& registry);

const FunctionType& get_function_type(const FunctionRegistry& registry, std::string_view name);

std::vector<std::string> list_type_names(const FunctionRegistry& registry);

}  // namespace chainkeeper
