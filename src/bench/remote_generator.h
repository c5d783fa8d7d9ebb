#pragma once

#include <functional>

#include "base/node_id.h"
#include "config/chain_config.h"

namespace chainkeeper::bench {

// Sends the traffic of the partitions that the coordinator assigns, reads their events and final
// state, and verifies them, in the calling thread. Its only peers are the coordinator and those
// partitions' store nodes. `handle_second` receives the counts of each second that has traffic.
//
// Returns once the coordinator disconnects. `address` must be reachable from the coordinator and
// the store nodes. Throws std::runtime_error if the traffic cannot finish.
void run_remote_generator(const SocketAddress& address, const SocketAddress& coordinator,
                          const FunctionRegistry& registry,
                          const std::function<void(const Json& second)>& handle_second);

}  // namespace chainkeeper::bench
