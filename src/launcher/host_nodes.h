// The store nodes and instances of one host of a cluster.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "launcher/process_group.h"

namespace chainkeeper {

struct HostOptions {
  std::string name;       // The prefix of each node's name.
  SocketAddress address;  // The nodes take consecutive ports from it, or free ones for port 0.
  std::optional<SocketAddress> metrics_address;  // Likewise.
  std::vector<std::uint32_t> cpus;               // Those that the nodes may use.
  std::optional<std::uint16_t> store_count;      // By default, these two follow from `cpus`.
  std::optional<std::uint16_t> instance_count;
  bool holds_only_shards = false;
  bool has_dedicated_cpus = false;
  std::filesystem::path data_directory;  // Has one for each store node. Empty for their default.
  std::vector<std::string> node_arguments;
  std::vector<std::string> store_arguments;
  std::vector<std::string> instance_arguments;
};

std::string get_host_name();

// Returns the --data-dir of a store node whose host or local cluster has `directory`.
std::filesystem::path get_store_directory(const std::filesystem::path& directory,
                                          std::size_t store_index);

// Returns the store nodes, then the instances. Throws InputError if they do not fit the ports or
// the dedicated CPUs.
std::vector<ProcessSpec> plan_host_nodes(const HostOptions& options);

// Starts `nodes`, calls `handle_start` for each, and restarts any that exits, until a signal ends
// this process and them. Throws std::runtime_error if a node fails in its first start.
[[noreturn]] void run_host_nodes(
    const std::vector<ProcessSpec>& nodes,
    const std::function<void(const std::string& name, const NodeId& id)>& handle_start);

}  // namespace chainkeeper
