#pragma once

#include "base/node_id.h"

namespace chainkeeper::bench {

// Sends the traffic of the partitions that the coordinator assigns, in the calling thread. Returns
// once the coordinator has taken the records and disconnected. `address` must be reachable from the
// coordinator and the store nodes. Throws std::runtime_error if the benchmark cannot finish.
void run_remote_generator(const SocketAddress& address, const SocketAddress& coordinator);

}  // namespace chainkeeper::bench
