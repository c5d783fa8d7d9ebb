#pragma once

#include <cstdint>

#include "base/monotonic_time.h"

namespace chainkeeper {

// What the kernel knows about the connections to one peer.
struct StreamStatus {
  std::uint64_t received_byte_count = 0;  // In order, whether or not they were read.
  bool has_unread_input = false;
  // The peer's kernel has acknowledged all output that fits its receive window. It does so for a
  // process that hangs, but not across a cut or without a route.
  bool is_acknowledged = false;
};

// Adds the state of the TCP socket `descriptor` to `status`.
void add_socket_status(int descriptor, StreamStatus& status);

// Returns zero unless TCP is backing off. Returns Duration::max() if it connects, or retransmits
// into an open window and the peer has acknowledged no byte beyond `acknowledged_byte_count`, which
// the call updates. Otherwise returns the time since the peer's last segment.
Duration get_backoff_silence(int descriptor, std::uint64_t& acknowledged_byte_count);

}  // namespace chainkeeper
