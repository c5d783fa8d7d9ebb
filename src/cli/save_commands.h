#pragma once

#include "control/etcd_client.h"
#include "control/state_directory.h"

namespace chainkeeper {

// Pauses the cluster, waits until it is flushed, and writes one consistent set to `directory`. The
// cluster stays paused. After a failure it resumes, unless it was paused before. Throws.
SavedSetId save_state(const EtcdEndpoints& etcd, const StateDirectory& directory, Duration timeout,
                      bool expects_collector);

}  // namespace chainkeeper
