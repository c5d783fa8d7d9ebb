// Starts a new cluster from saved state.
#pragma once

#include <map>
#include <stop_token>
#include <vector>

#include "control/controller_client.h"
#include "control/state_directory.h"

namespace chainkeeper {

class StateRestorer {
 public:
  // Reads, checks and migrates the whole set, and changes no file. Throws InputError if the set is
  // damaged, or does not fit `chain` or this program. If `chain` omits cluster.partitions, it gets
  // the count of the set.
  StateRestorer(StateDirectory directory, LoadedChain& chain, const FunctionRegistry& registry);

  // Marks the set if one of `specs`, from the disks, shows a cluster that has run past it. That one
  // can have started from a copy, or from another directory of the same pause.
  void mark_set_if_superseded(const std::vector<ClusterSpec>& specs) const;

  // A restored cluster keeps the seed of its set.
  bool is_of_same_site(const ClusterSpec& spec) const {
    return spec.layout.random_seed == manifest_.layout.random_seed;
  }

  // Throws InputError if the set is a backup, or consumed.
  void check_not_outdated() const;

  // Returns the chain's segments. Each has its saved instance count, unless the chain file has
  // changed `instances`.
  const std::vector<SegmentConfig>& get_segments() const { return segments_; }

  // Returns whether the cluster with `layout` was started from this set.
  bool has_started(const ClusterLayout& layout) const;

  // Sends `request`, which describes the chain, in a form that starts the groups from the set, and
  // then reloads to the chain's configuration. `started` is null, or the status of a cluster that
  // this set has started, whose start it completes. Returns once the cluster is active, and every
  // group has all its replicas. The snapshots are served on the interface that leads to
  // `store_address`. If `is_reachable` is false, no edge or collector can find the cluster yet, and
  // the caller must call mark_set_consumed before one can.
  void initialize_cluster(InitRequest& request, const SocketAddress& store_address,
                          ControllerClient& client, const ClusterStatus* started,
                          bool is_reachable);

  void mark_set_consumed() const { directory_.mark_consumed(manifest_.id); }

 private:
  LoadedChain load_saved_chain(const LoadedChain& chain, const FunctionRegistry& registry);
  void read_snapshots();
  void add_recovery();
  void append_to_partitions(const SnapshotPiece& piece);
  bool needs_immediate_reload(ConfigVersion version, ControllerClient& client,
                              const ClusterStatus* started) const;
  bool has_run_past_set(const ClusterSpec& spec) const;
  bool changes_partition_count() const {
    return manifest_.layout.partition_count != partition_count_;
  }
  std::string describe_set() const;
  void serve_snapshots(const InitRequest& init, SocketTransport& transport,
                       const std::stop_token& token) const;

  StateDirectory directory_;
  Manifest manifest_;
  std::uint32_t partition_count_ = 0;  // Of the new cluster.
  std::vector<SegmentConfig> segments_;
  LoadedChain initial_chain_;
  ConfigRevision initial_config_;
  RestorePoint restore_point_;
  std::map<GroupId, Snapshot> snapshots_;
};

}  // namespace chainkeeper
