// Hashes that divide packets among threads and tunnel ports. All are safe on any bytes.
#pragma once

#include <cstdint>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

struct FlowHash {
  std::uint64_t value = 0;
  bool is_fragment = false;  // `value` then differs from that of the flow's whole packets.
};

// Covers the addresses, and the ports of an unfragmented TCP or UDP packet.
FlowHash hash_flow(ByteView packet);

// Returns the thread that sends `packet`, which belongs to `partition`, to the cluster. The threads
// get equal, consecutive shares of the partitions. Where a share ends within a partition, the
// addresses decide, so a flow and its fragments have one thread.
std::size_t choose_sending_thread(ByteView packet, std::uint32_t partition,
                                  std::uint32_t partition_count, std::size_t thread_count);

}  // namespace chainkeeper
