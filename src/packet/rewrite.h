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

// Replaces the identification of an IPv4 packet by the low 16 bits of `ip_id`, or that of an IPv6
// fragment. Safe on any bytes; changes nothing in another packet.
void rewrite_ip_id(MutableByteView bytes, std::uint32_t ip_id);

// Replaces the identification in the quote of an IPv4 ICMP error. Safe on any bytes; changes
// nothing in another packet.
void rewrite_quoted_ip_id(MutableByteView bytes, std::uint16_t ip_id);

// Applies each TcpEdit in `edit_mask`, and returns the part of `bytes` that remains. Safe on any
// bytes; changes nothing in a packet that is not an unfragmented TCP segment. A `prefix_byte_count`
// from 1 to the payload's size makes TcpEdit::kRemoveData act as Context::remove_tcp_prefix.
MutableByteView rewrite_tcp_segment(MutableByteView bytes, unsigned edit_mask,
                                    std::uint16_t prefix_byte_count = 0);

// As Context::clamp_tcp_mss. Safe on any bytes.
void rewrite_tcp_mss(MutableByteView bytes, std::uint16_t max_byte_count);

inline constexpr std::size_t kMaxIcmpErrorBytes = 96;

// Appends an ICMP error for the sender of the well-formed IPv4 packet `original`. It quotes the IP
// header and up to 8 more bytes.
void build_icmp_error(ByteView original, std::uint8_t type, std::uint8_t code,
                      std::uint32_t source_address, ByteWriter& writer);

}  // namespace chainkeeper
