// The process that owns a long-running local cluster.
#pragma once

#include <functional>
#include <vector>

#include "launcher/cluster_directory.h"
#include "launcher/local_cluster.h"
#include "launcher/supervisor_messages.h"

namespace chainkeeper {

// Starts a cluster and its event collector, calls `handle_ready`, and then serves until the cluster
// is stopped. It restarts only the collector, without which the partitions would stop. The caller
// holds the lock of `directory`.
//
// SIGINT, SIGTERM and SIGHUP end the process while the cluster starts. Later they run `down`.
// `start_lock` is closed once the cluster is ready, and no such `down` is due or running.
void run_supervisor(const LoadedChain& chain, const ClusterDirectory& initial_directory,
                    LocalClusterOptions options, FileDescriptor& start_lock,
                    const std::function<void(const SocketAddress& etcd)>& handle_ready);

// Ends `supervisor` and its cluster without saving, and waits until it has released `directory`.
void stop_supervisor(const ClusterDirectory& directory, pid_t supervisor);

// Makes the supervisor start instances of a segment until `count` run. Returns the new ones.
std::vector<NodeId> request_instances(const NodeId& supervisor, const std::string& segment,
                                      std::uint32_t count);

// Makes the supervisor kill a process and start it again. Returns its new ID, which is empty for a
// collector, or nothing if a condition of `request` no longer holds.
std::optional<NodeId> request_restart(const NodeId& supervisor, const RestartProcess& request);

// Makes the supervisor kill those of `ids` that it has started, and returns them.
std::vector<NodeId> request_stop(const NodeId& supervisor, const std::vector<NodeId>& ids);

// Throws InputError unless the supervisor can start an instance with the cluster's libraries.
void request_library_check(const NodeId& supervisor);

// Makes the supervisor start etcd and the controllers again, if they have exited.
void request_control_plane(const NodeId& supervisor);

// Returns the supervisor's nodes that have ended, which the controller may not know yet.
std::vector<NodeId> request_ended_nodes(const NodeId& supervisor);

// Makes the supervisor start all further processes from the file that is now at `path`, even after
// that is moved, replaced or deleted.
void request_executable(const NodeId& supervisor, const std::string& path);

// Returns the names of the supervisor's running processes.
std::vector<std::string> list_process_names(const ClusterDirectory& directory);

}  // namespace chainkeeper
