// What the commands that operate a running cluster have in common.
#pragma once

#include <string>
#include <vector>

#include "cli/cluster_options.h"
#include "control/controller_client.h"

namespace chainkeeper {

struct OperatorOptions {
  ClusterOptions cluster;
  std::optional<Duration> explicit_timeout;
  Duration default_timeout{};
  bool prints_json = false;

  Duration get_timeout() const { return explicit_timeout.value_or(default_timeout); }
};

// Adds the cluster options, --timeout and --json, and a footer with `notes` and the exit statuses.
void add_operator_options(Command& command, OperatorOptions& options,
                          std::chrono::seconds default_timeout, const std::string& notes);

// A connection to the controller of an initialized cluster.
struct OperatorSession {
  explicit OperatorSession(const OperatorOptions& options);

  EtcdEndpoints etcd;
  // Without --timeout, a missing controller is reported within seconds.
  ClusterStatus status;
  ControllerClient client;
};

// Prints `json` with --json, and otherwise `text` and a newline. Returns kExitSuccess.
int print_result(const OperatorOptions& options, const Json& json, const std::string& text);

// Returns the nodes that have `name` as their name, address, host or failure domain, also silent
// ones.
std::vector<NodeId> list_named_nodes(const ClusterStatus& status, const std::string& name);

// Returns the live ones of those. Throws InputError if there is none.
std::vector<NodeId> find_nodes(const ClusterStatus& status, const std::string& name);

// Returns the node's name, its address if it is unknown, or "" for the empty ID.
std::string get_node_name(const ClusterStatus& status, const NodeId& id);

std::string format_version(ConfigVersion version);

// Makes a local cluster run `count` instances of `segment`, and waits until the new ones report.
void start_local_instances(ControllerClient& client, const NodeId& supervisor,
                           const std::string& segment, std::uint32_t count);

// Starts the instances of the segments that an interrupted `reload` adds, for which that waits.
void start_pending_segments(ControllerClient& client, const NodeId& supervisor);

// Returns the live instances that run `segment`, or were started for it.
std::vector<NodeStatus> list_segment_instances(const ClusterStatus& status,
                                               const std::string& segment);

// Kills those of `ids` that the supervisor has started, and waits until the controller notices.
void stop_local_nodes(ControllerClient& client, const NodeId& supervisor,
                      const std::vector<NodeId>& ids);

// Stops the instances without a segment: the supervisor starts each for one, so they have lost it.
void stop_removed_segments(ControllerClient& client, const NodeId& supervisor);

}  // namespace chainkeeper
