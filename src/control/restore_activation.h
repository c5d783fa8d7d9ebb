// The order of a restore: prepare, mark the set, activate.
#pragma once

#include <functional>

#include "control/controller_messages.h"

namespace chainkeeper {

// Throws std::runtime_error if a majority of the disks of `group` has failed.
void check_disks_of_group(const ClusterStatus& status, const GroupStatus& group);

// Takes the next step of the restore that `init` has started, and returns whether it is complete.
// The caller serves the snapshots meanwhile. Throws std::runtime_error if too many disks fail.
//
// Invariant: the set is marked only while every group is on a quorum of disks, and the cluster
// takes packets only once it is. So after a crash at any step, the set or the disks are current.
bool advance_restore(const ClusterStatus& status, const InitRequest& init,
                     const std::function<void(const OperatorRequest&)>& send_request,
                     const std::function<void()>& mark_set_consumed);

}  // namespace chainkeeper
