// The header fields that Packet does not have.
#pragma once

#include <cstddef>
#include <cstdint>

#include "chainkeeper/packet.h"

namespace chainkeeper::ids {

// The size of an IPv4 or TCP header without options.
inline constexpr std::size_t kFixedHeaderBytes = 20;

// Both views are empty for the segment that stands for the end of a message.
struct PacketHeaders {
  ByteView network;    // Of a reassembled datagram: that of the fragment which completed it.
  ByteView transport;  // Empty for a fragment, and for a protocol other than TCP, UDP and ICMP.
  bool is_reassembled = false;
};

// Requires `packet.bytes`.
PacketHeaders find_headers(const Packet& packet);

// Returns whether `network` has an IPv4 source route or an IPv6 Routing header. The transport
// checksum may then cover another destination (RFC 1122 section 3.2.1.8, RFC 8200 section 8.1).
bool has_source_route(ByteView network);

// Returns whether the checksum of the TCP `segment` is the sum of its pseudo-header, which a sender
// with checksum offload leaves for its network card to complete. `headers` are those of `segment`.
bool has_partial_checksum(const Packet& segment, const PacketHeaders& headers);

// Also returns true for any experimental option (RFC 6994).
bool has_fast_open_option(ByteView tcp_header);

// MP_CAPABLE or MP_JOIN (RFC 8684 sections 3.1 and 3.2).
bool has_multipath_handshake_option(ByteView tcp_header);

// That of RFC 2385 or RFC 5925, which covers the sequence number and the payload.
bool has_signature_option(ByteView tcp_header);

// Calls `visit(type, data)` for each option of an IPv4 or TCP `header`, which share one encoding
// (RFC 791 section 3.1, RFC 9293 section 3.1). Stops at a malformed option.
template <typename Visitor>
void visit_header_options(ByteView header, Visitor visit) {
  constexpr std::uint8_t kEndOfOptions = 0;
  constexpr std::uint8_t kNoOperation = 1;
  for (std::size_t offset = kFixedHeaderBytes; offset < header.size();) {
    const std::uint8_t type = header[offset];
    if (type <= kNoOperation) {
      visit(type, ByteView{});
      if (type == kEndOfOptions) return;
      ++offset;
      continue;
    }
    const std::size_t length = offset + 1 < header.size() ? header[offset + 1] : 0;
    if (length < 2 || offset + length > header.size()) return;
    visit(type, header.subspan(offset + 2, length - 2));
    offset += length;
  }
}

// Returns the data of the last option with this type and data size, or null.
inline const std::uint8_t* find_header_option(ByteView header, std::uint8_t type,
                                              std::size_t data_byte_count) {
  const std::uint8_t* found = nullptr;
  visit_header_options(header, [&](std::uint8_t option_type, ByteView data) {
    if (option_type == type && data.size() == data_byte_count) found = data.data();
  });
  return found;
}

}  // namespace chainkeeper::ids
