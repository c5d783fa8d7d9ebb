#pragma once

#include "edge/cluster_client.h"
#include "verify/history.h"

namespace chainkeeper {

// Reads snapshots of a running cluster that form one cut: each shard has executed exactly the
// operations of the partitions' checkpoints. That holds if no partition logs an event from before
// the first snapshot until after the last, so it retries until the cluster is that quiet.
// It performs no I/O: the caller drives `client`, and calls poll after each step.
class InitialStateReader {
 public:
  // Starts the client's event reader. A HistoryCollector can take that over at the cut.
  InitialStateReader(ClusterClient& client, const ClusterLayout& layout);

  // Returns true once the snapshots are complete.
  bool poll();

  SnapshotMap take_snapshots() { return std::move(snapshots_); }

 private:
  bool has_read_past_snapshots() const;

  ClusterClient& client_;
  ClusterLayout layout_;
  std::vector<GroupId> groups_;
  SnapshotMap snapshots_;
  bool has_requested_snapshots_ = false;
  bool has_new_event_ = false;
};

}  // namespace chainkeeper
