#pragma once

#include <set>
#include <string>
#include <vector>

#include "config/chain_config.h"
#include "protocol/data_messages.h"
#include "protocol/edge_frames.h"
#include "protocol/edge_status.h"
#include "protocol/types.h"
#include "simulation/network.h"

namespace chainkeeper::simulation {

// The built-in functions, "digest" and "ledger".
const FunctionRegistry& get_simulated_functions();

// The shape of a simulated cluster and of its traffic.
struct Settings {
  std::uint64_t seed = 1;
  FunctionRegistry registry = get_simulated_functions();
  std::vector<std::string> function_types{"digest"};
  // The functions that are in the segment of their predecessor.
  std::set<std::size_t> joined_functions;
  // Revision n lacks the functions of element n, which repeat if there are more revisions.
  std::vector<std::set<std::size_t>> absent_functions{{}};
  int partition_count = 2;
  int replica_count = 3;
  int store_count = 3;
  // If not 0, the store nodes run on this many hosts in turn, and those are in `domain_count`
  // failure domains in turn. Otherwise each has its own.
  int host_count = 0;
  int domain_count = 0;
  int instance_count = 2;  // Of each segment.
  int spare_count = 0;
  bool shares_hosts = false;  // Whether the instances run on the store nodes' hosts, in turn.
  int shard_count = 2;        // Of each function with shared state.
  int edge_count = 1;
  int controller_count = 1;
  ClockMode clock_mode = ClockMode::kLive;
  std::uint64_t window_byte_count = 1 << 20;
  std::uint64_t max_retained_log_byte_count = 256 << 20;  // Of each store node.
  std::uint64_t max_unsplit_result_byte_count = kMaxBatchResultBytes;
  Timeouts timeouts;
  NetworkConditions network;
  Duration wall_clock_skew{};  // Between each store node and the next.
  std::function<void(std::uint32_t, BatchIndex, ByteView)> save_suspended_batch;
  // With more than 1, the digest functions of the builds differ, and a restarted instance may get
  // any.
  int build_count = 1;
  bool keeps_programs = true;  // Whether every host can start a stand-in of each of those builds.
  bool builds_change_operations = false;  // As in DigestBuild.
  bool waits_for_convergence = true;      // Before the traffic starts.
  bool has_disks = false;
  Duration max_disk_latency = 1ms;
  ProtocolRange protocols = get_program_protocols();  // Of the first nodes.
  bool has_link_limits = false;                       // Random faults also limit packet rates.
  bool allows_lost_outcomes = false;                  // For runs in which edges expire.
  bool allows_divergence = false;                     // For runs that corrupt a replica.
  bool allows_undone_changes = false;                 // For runs that forge a spec.

  std::size_t max_datagram_byte_count = 1472;
  bool sends_commands = true;
  EdgeRole edge_role = EdgeRole::kClient;
  bool uses_default_scan_timeouts = false;
  std::string nat_keys;                // If not empty, this TOML replaces the default keys.
  std::string scan_detector_keys;      // If not empty, this TOML replaces the default keys.
  std::string rate_limiter_keys;       // If not empty, this TOML replaces the default keys.
  Duration mean_burst_interval = 5ms;  // Of each edge.
  int max_burst_packet_count = 8;
  int max_payload_byte_count = 30;
  int max_flow_packet_count = 12;
  int stream_depth = 1 << 20;  // Of the IDS. Revision n has n + 1 times this depth.

  std::size_t count_segments() const { return function_types.size() - joined_functions.size(); }
  std::optional<std::uint32_t> find_host_index(std::size_t node_index) const {
    if (host_count > 0) return node_index % host_count;
    return shares_hosts ? std::optional<std::uint32_t>(node_index % store_count) : std::nullopt;
  }
  std::size_t get_domain_index(std::size_t node_index) const {
    return host_count > 0 ? node_index % host_count % domain_count : node_index % store_count;
  }
};

// Returns a configuration whose timeouts and limits are small enough to be reached within a
// simulated second. Each `revision` has other parameters and rules, and is a valid reload.
ConfigBundle make_config_bundle(const Settings& settings, int revision);

std::string get_function_name(const Settings& settings, std::size_t index);

std::string to_string(const Settings& settings);

}  // namespace chainkeeper::simulation
