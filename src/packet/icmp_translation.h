// The types, codes and parameters of ICMP messages in the other IP version (RFC 7915).
#pragma once

#include <cstdint>
#include <optional>

namespace chainkeeper {

struct IcmpHeader {
  std::uint8_t type = 0;
  std::uint8_t code = 0;
  std::uint32_t rest = 0;  // Bytes 4 to 7. The result of an error has no RFC 4884 length.
};

// Both return nothing for a message that is dropped.

// Section 4.2. `quoted_byte_count` is the Total Length of the packet in error.
std::optional<IcmpHeader> translate_to_icmpv6(const IcmpHeader& header,
                                              std::size_t quoted_byte_count);

// Section 5.2. `is_quote_fragment`: the packet in error has a Fragment header.
std::optional<IcmpHeader> translate_to_icmpv4(const IcmpHeader& header, bool is_quote_fragment);

}  // namespace chainkeeper
