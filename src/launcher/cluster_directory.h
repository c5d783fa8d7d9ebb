#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>

#include "base/node_id.h"
#include "base/protocol_version.h"
#include "control/etcd_client.h"
#include "launcher/descriptor_path.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

struct LocalEndpoints {
  EtcdEndpoint etcd;
  NodeId supervisor;  // Receives the requests of supervisor.h.
  // The newest of the supervisor; 0 for any version before 3.
  std::uint16_t protocol_version = get_program_protocols().newest;

  // From protocol 8 on, a supervisor accepts every later program.
  bool is_supervisor_compatible() const {
    const ProtocolRange protocols = get_program_protocols();
    return protocol_version <= protocols.newest &&
           (protocol_version >= 8 || protocol_version >= protocols.oldest);
  }
};

// The files of the long-running local cluster that `up` starts.
class ClusterDirectory {
 public:
  // The supervisor outlives the working directory and the links through which `path` leads.
  explicit ClusterDirectory(const std::filesystem::path& path) : path_(resolve_path(path)) {}

  // The paths of the result are as those of open_descriptor_path.
  ClusterDirectory follow_renames() const;

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_log_directory() const { return path_ / "logs"; }
  std::filesystem::path get_events_directory() const { return path_ / "events"; }
  std::filesystem::path get_state_directory() const { return path_ / "state"; }
  std::filesystem::path get_stores_directory() const { return path_ / "stores"; }
  std::filesystem::path get_credentials_directory() const { return path_ / "credentials"; }
  std::filesystem::path get_program_directory() const { return path_ / "programs"; }
  std::filesystem::path get_processes_path() const { return path_ / "processes.json"; }
  std::filesystem::path get_restart_path() const { return path_ / "restart"; }

  // Waits until no other supervisor is starting, or is stopping because its start was interrupted.
  // The result must outlive that of acquire_lock, unless the cluster has started.
  FileDescriptor acquire_start_lock() const;

  // These return whether a process holds the start lock, and the lock of the saved state.
  bool is_starting() const;
  bool is_saving() const;
  bool is_restarting() const;  // See RestartLock.

  // Makes this process the supervisor until it ends or closes the result. Throws InputError if
  // there is one already.
  FileDescriptor acquire_lock() const;

  // The kernel releases the lock of a dead process, so the result is never outdated. The supervisor
  // itself must not call this or find_endpoints, which would release its lock. Throws InputError if
  // the supervisor is out of reach, because it has another user or PID namespace.
  std::optional<pid_t> find_supervisor() const;

  // Returns nothing unless a supervisor runs and its cluster is ready. Calls adopt_credentials.
  std::optional<LocalEndpoints> find_endpoints() const;
  // Calls `prepare` once only a rename is left to do, which needs no free space.
  void write_endpoints(const LocalEndpoints& endpoints, const std::function<void()>& prepare) const;
  void remove_runtime_files() const;

  // Returns whether the store nodes' directories hold a cluster that was up, and was not stopped.
  bool has_interrupted_cluster() const;
  // Makes that true, durably.
  void mark_cluster_started() const;
  void remove_stores() const;

  // From now on this process's new files are private, and belong to the cluster's owner even if
  // root runs it.
  void act_as_owner() const;

 private:
  std::filesystem::path path_;
};

}  // namespace chainkeeper
