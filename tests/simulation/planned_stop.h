#pragma once

#include "simulation/cluster.h"

namespace chainkeeper::simulation {

// The protocol of `save`, and then of `resume` or of a restore. The files are not simulated. The
// caller may inject faults between the steps. The functions throw Violation.
class PlannedStop {
 public:
  // Pauses the cluster, and starts reading the snapshots. Unlike `save`, it does not wait until the
  // status shows them as flushed, so the leaders' own check must suffice.
  explicit PlannedStop(Cluster& cluster);

  // Heals the cluster and waits for all snapshots. Returns false if `save` would fail, because a
  // reload or a loss of etcd's disk overlapped it.
  bool finish_save();

  void resume();

  // Replaces every process, and starts a new cluster from the snapshots. Requires a finished save.
  void restore();

  const SnapshotMap& get_snapshots() const { return snapshots_; }
  ConfigVersion get_saved_version() const;
  // Starts the process that serves the snapshots.
  Process& start_source();

 private:
  Cluster& cluster_;
  PauseRevision pause_revision_ = 0;
  Process* reader_ = nullptr;
  std::vector<GroupId> groups_;  // A reload that changes them fails the save.
  SnapshotMap snapshots_;
};

}  // namespace chainkeeper::simulation
