// Starts a new cluster from saved state.
#pragma once

#include <map>
#include <stop_token>

#include "control/controller_client.h"
#include "control/state_directory.h"

namespace chainkeeper {

class StateRestorer {
 public:
  // Reads, checks and migrates the whole set, and changes no file. Throws InputError if the set is
  // damaged, or does not fit `chain` or this program.
  StateRestorer(StateDirectory directory, const LoadedChain& chain,
                const FunctionRegistry& registry);

  // Throws InputError if the set is consumed.
  void check_not_outdated() const;

  // Returns whether the cluster with `layout` was started from this set.
  bool has_started(const ClusterLayout& layout) const;

  // Sends `request`, which describes the chain, in a form that starts the groups from the set, and
  // then reloads to the chain's configuration. With the ID of a cluster that this set has started,
  // it completes that start. Returns once every group has all its replicas. The snapshots are
  // served on the interface that leads to `store_address`. If `is_reachable` is false, no edge or
  // collector can find the cluster yet, and the caller must call mark_set_consumed before one can.
  void initialize_cluster(InitRequest& request, const SocketAddress& store_address,
                          ControllerClient& client, bool is_reachable);

  void mark_set_consumed() const { directory_.mark_consumed(manifest_.id); }

 private:
  LoadedChain load_initial_chain(const LoadedChain& chain, const FunctionRegistry& registry) const;
  std::string describe_set() const;
  void serve_snapshots(SocketTransport& transport, const std::stop_token& token) const;

  StateDirectory directory_;
  Manifest manifest_;
  ConfigRevision initial_config_;
  RestorePoint restore_point_;
  std::map<GroupId, Snapshot> snapshots_;
};

}  // namespace chainkeeper
