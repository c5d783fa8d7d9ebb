#pragma once

#include "control/etcd_client.h"
#include "control/state_directory.h"

namespace chainkeeper {

// Pauses the cluster, waits until it is flushed, and writes one consistent set to `directory`,
// whose lock the caller holds. The cluster stays paused. After a failure or an interrupt it
// resumes, unless it was paused before. From the pause on, an interrupt no longer ends the process.
// Throws.
SavedSetId save_state(const EtcdEndpoints& etcd, const StateDirectory& directory, Duration timeout,
                      bool expects_collector);

// Resumes the cluster if it is paused only for a save to `directory`, which has no current set.
void end_interrupted_save(const EtcdEndpoints& etcd, const StateDirectory& directory);

}  // namespace chainkeeper
