// The steps that `save` and `backup` share.
#pragma once

#include <functional>

#include "cli/cluster_session.h"
#include "control/cluster_status.h"
#include "control/state_directory.h"

namespace chainkeeper {

// Returns whether no reload is under way.
bool has_one_config(const ClusterStatus& status);

// Throws unless every group has a majority, and a new set may replace the one in `directory`.
void check_can_write_set(const ClusterStatus& status, const StateDirectory& directory);

Manifest make_manifest(const EtcdEndpoints& etcd, const ClusterStatus& status,
                       const SavedSetId& id);

// Reads a group from its leader: during `revision` if that is a pause, or else at a pace that
// leaves the store node to the traffic. Calls `check_interrupt` while it waits. Throws.
Snapshot fetch_snapshot(ClusterSession& session, const GroupId& group, PauseRevision revision,
                        MonotonicTime deadline, const std::function<void()>& check_interrupt);

bool have_same_generations(const ClusterStatus& first, const ClusterStatus& second);

}  // namespace chainkeeper
