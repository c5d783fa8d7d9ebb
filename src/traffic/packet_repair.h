// Rebuilds the IP packets that a capture shows differently than a wire would.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "chainkeeper/packet_builder.h"

namespace chainkeeper {

// Returns nothing if `packet` states no plausible length.
std::optional<std::size_t> find_ip_length(ByteView packet);

// Returns whether the length field is 0 because segmentation offload was to fill it in.
bool has_offloaded_length(ByteView packet);

// Returns `packet` with zeros for the bytes that the snap length removed, or nothing if it removed
// addresses, ports or flags.
std::optional<PacketBytes> pad_packet(ByteView packet, std::size_t byte_count);

// Returns packets of at most `max_byte_count` bytes, with correct length fields, that carry the
// content of `packet`: several segments if it is larger, or none if it is larger and not TCP.
// Their transport checksums are valid if that of `packet` is. Requires an IP header.
std::vector<PacketBytes> segment_packet(ByteView packet, std::size_t max_byte_count);

}  // namespace chainkeeper
