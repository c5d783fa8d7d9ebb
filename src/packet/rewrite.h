// Changes to packet bytes. Checksums are adjusted incrementally (RFC 1624), so a valid checksum
// stays valid and an invalid one stays invalid.
#pragma once

#include <cstdint>

#include "base/byte_writer.h"
#include "chainkeeper/packet.h"

namespace chainkeeper {

// Replaces the local address and port of an IPv4 packet, as Context::translate describes. Safe on
// any bytes; changes nothing in a packet that is not IPv4.
void rewrite_local_endpoint(MutableByteView bytes, Direction direction, std::uint32_t address,
                            std::uint16_t port);

// Safe on any bytes; changes nothing in a packet that is not IPv4.
void rewrite_ip_id(MutableByteView bytes, std::uint16_t ip_id);

inline constexpr std::size_t kMaxIcmpErrorBytes = 96;

// Appends an ICMP error for the sender of the well-formed IPv4 packet `original`. It quotes the IP
// header and up to 8 more bytes.
void build_icmp_error(ByteView original, std::uint8_t type, std::uint8_t code,
                      std::uint32_t source_address, ByteWriter& writer);

}  // namespace chainkeeper
