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
  // damaged, does not fit `chain` or this program, or is consumed and `accepts_outdated_state` is
  // false.
  StateRestorer(StateDirectory directory, const LoadedChain& chain,
                const FunctionRegistry& registry, bool accepts_outdated_state);

  // Sends `request`, which describes the chain, in a form that starts the groups from the set.
  // Returns once every group has all its replicas and the reload to the chain's configuration is
  // ordered. The snapshots are served on the interface that leads to `store_address`. If
  // `is_reachable` is false, no edge or collector can find the cluster yet, and the caller must
  // call mark_set_consumed before one can.
  void initialize_cluster(InitRequest& request, const SocketAddress& store_address,
                          ControllerClient& client, bool is_reachable);

  void mark_set_consumed() const { directory_.mark_consumed(manifest_.id); }

 private:
  void serve_snapshots(SocketTransport& transport, const std::stop_token& token) const;

  StateDirectory directory_;
  Manifest manifest_;
  ConfigRevision saved_config_;
  RestorePoint restore_point_;
  std::map<GroupId, Snapshot> snapshots_;
};

}  // namespace chainkeeper
