#pragma once

#include "base/node_id.h"
#include "config/chain_config.h"

namespace chainkeeper::bench {

// Sends the traffic of the partitions that the coordinator assigns, and then verifies it, in the
// calling thread. Returns once the coordinator disconnects. `address` must be reachable from the
// coordinator and the store nodes. Throws std::runtime_error if the traffic cannot finish.
void run_remote_generator(const SocketAddress& address, const SocketAddress& coordinator,
                          const FunctionRegistry& registry);

}  // namespace chainkeeper::bench
