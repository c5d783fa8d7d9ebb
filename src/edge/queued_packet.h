#pragma once

#include <cstdint>

#include "edge/packet_origin.h"
#include "runtime/record.h"

namespace chainkeeper {

struct QueuedPacket {
  RecordKind kind{};
  ByteView bytes;
  PacketOrigin origin;
  std::uint64_t tag = 0;  // For the caller.
};

}  // namespace chainkeeper
