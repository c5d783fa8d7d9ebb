// The header fields that Packet does not have.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "chainkeeper/packet.h"

namespace chainkeeper::ids {

// The size of an IPv4 or TCP header without options.
inline constexpr std::size_t kFixedHeaderBytes = 20;

// The matches of rate rules in the versions of a datagram, of which a receiver gets only one.
struct CountedMatches {
  std::vector<std::uint64_t> hashes;  // Of the rule and the flow, once for each counted match.
  std::vector<std::uint64_t>
      unrepeated_hashes;  // Those of earlier versions that this one has not had.
};

// Both views are empty for the segment that stands for the end of a message.
struct PacketHeaders {
  ByteView network;    // Of a reassembled datagram: that of the fragment which completed it.
  ByteView transport;  // Empty for a fragment, and for a protocol other than TCP, UDP and ICMP.
  bool is_reassembled = false;
  bool has_unknown_checksum = false;  // It may be bad or cover a source route's destination.
  // The datagram may join fragments of several. Only drop rules act on it.
  bool is_speculative = false;
  CountedMatches* counted_matches = nullptr;  // Set for a reassembled datagram other than TCP.
};

// Requires `packet.bytes`.
PacketHeaders find_headers(const Packet& packet);

// Returns whether `network` has an IPv4 source route or an IPv6 Routing header. The transport
// checksum may then cover another destination (RFC 1122 section 3.2.1.8, RFC 8200 section 8.1).
bool has_source_route(ByteView network);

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
