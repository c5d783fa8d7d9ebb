// How a command finds a running cluster.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "control/cluster_lookup.h"
#include "launcher/cluster_directory.h"

namespace chainkeeper {

struct ClusterOptions {
  std::vector<std::string> etcd_lists;  // The values of --etcd.
  std::filesystem::path directory;      // Of a local cluster; empty for the default.
  EtcdTlsFiles etcd_tls;
};

// Adds --etcd, its TLS options and --cluster-dir.
void add_cluster_options(Command& command, ClusterOptions& options);

// Adds only --cluster-dir.
void add_directory_option(Command& command, ClusterOptions& options);

// Returns the directory of the local cluster that `options` selects. It may not exist.
ClusterDirectory get_cluster_directory(const ClusterOptions& options);

// Returns nothing if `options` or the environment names an etcd. Otherwise throws unless the local
// cluster is running.
std::optional<LocalEndpoints> find_local_endpoints(const ClusterOptions& options);

// Returns the directory of the cluster of `up` that `options` selects, also by its etcd's address.
std::optional<ClusterDirectory> find_local_directory(const ClusterOptions& options);

// Returns --etcd, or else the etcd of the local cluster that `up` started. Throws if there is
// neither. Pass the result to the functions of control/cluster_lookup.h.
// The key of a local cluster becomes the process's key, so call this before creating a transport.
EtcdEndpoints get_etcd_endpoints(const ClusterOptions& options);

// Returns the flags that give a child process the same options.
std::vector<std::string> list_cluster_flags(const ClusterOptions& options);

// --program-dir, for the executables that a host keeps.
void add_program_directory_option(Command& command, std::filesystem::path& path);
// Returns `path`, or else the default. That is empty without a cluster directory.
std::filesystem::path get_program_directory(const std::filesystem::path& path,
                                            const ClusterOptions& options);

}  // namespace chainkeeper
