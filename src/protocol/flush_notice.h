// What a leader tells an edge that holds packets for disk flushes. Added in protocol 8.
#pragma once

#include <cstdint>
#include <vector>

#include "chainkeeper/host_id.h"
#include "protocol/types.h"

namespace chainkeeper {

// Precedes an IngressHeader in place of its type. The edge has a FlushBuffer, so the leader may
// release outcomes before the flush that they follow.
struct HoldingIngress {
  static constexpr DatagramType kType = DatagramType::kHoldingIngress;
};

// The packets of `hosts`, from `batch` on, depend on the durable changes of that batch.
struct UnflushedChange {
  BatchIndex batch = 0;
  HostRange hosts;
};

// Set in EgressFrameHeader::record_count if a FlushNotice follows that header. Such a frame may
// have no record.
inline constexpr std::uint16_t kFlushNoticeFlag = 0x8000;

struct FlushNotice {
  BatchIndex flushed_batch = 0;  // The disks of a quorum have the durable changes up to here.
  // The later ones up to the frame's batch, except those in earlier frames of this stream.
  std::vector<UnflushedChange> changes;
};

}  // namespace chainkeeper
