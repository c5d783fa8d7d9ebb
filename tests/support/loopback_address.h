#pragma once

#include <unistd.h>

#include <cstdint>

namespace chainkeeper {

// Returns an address in 127.64.0.0/10 that depends on the process ID. On 127.0.0.1, the clusters of
// concurrent tests take a port that a test has released, share its SO_REUSEPORT ports, and keep
// sending heartbeats to the ports of their dead nodes.
inline std::uint32_t get_process_loopback_ip() { return 0x7f400000 + getpid(); }

}  // namespace chainkeeper
