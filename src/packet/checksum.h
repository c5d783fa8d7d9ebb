// The Internet checksum (RFC 1071). Sums and checksums are of 16-bit words as they lie in memory,
// so they need no byte swap (RFC 1071 section 2B).
#pragma once

#include <cstdint>

#include "chainkeeper/address.h"
#include "chainkeeper/bytes.h"

namespace chainkeeper {

// Returns an unfolded sum. Sums of ranges that start at even offsets can be added.
std::uint64_t sum_words(ByteView bytes);

// Returns the sum of the pseudo-header that the checksum of `protocol` covers: 0 for ICMPv4.
std::uint64_t sum_pseudo_header(const IpAddress& source, const IpAddress& destination,
                                std::uint8_t protocol, std::size_t transport_byte_count);

// Returns the complement of the folded `sum`. It is 0 if `sum` covers a valid checksum.
inline std::uint16_t finish_checksum(std::uint64_t sum) {
  sum = (sum & 0xffffffffU) + (sum >> 32U);
  sum = (sum & 0xffffU) + (sum >> 16U);
  sum = (sum & 0xffffU) + (sum >> 16U);
  sum = (sum & 0xffffU) + (sum >> 16U);
  return static_cast<std::uint16_t>(~sum);
}

// Computes and stores the checksum of a complete IPv4 header.
void set_ipv4_checksum(MutableByteView header);

// Computes and stores the checksum of a complete TCP, UDP or ICMP message.
void set_transport_checksum(const IpAddress& source, const IpAddress& destination,
                            std::uint8_t protocol, MutableByteView message);

}  // namespace chainkeeper
