// The compact form of a parsed packet, for functions that need no payload.
#pragma once

#include "base/byte_reader.h"
#include "base/byte_writer.h"
#include "chainkeeper/packet.h"

namespace chainkeeper {

// Encodes the fields that parse_packet sets, except `bytes` and `payload`.
void encode_descriptor(const Packet& packet, ByteWriter& writer);

// Overwrites every field of `packet` except `time` and `sequence`. Throws DecodeError.
void decode_descriptor(ByteReader& reader, Packet& packet);

}  // namespace chainkeeper
