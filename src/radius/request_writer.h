// Builds Accounting-Request packets, as a RADIUS client does.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "radius/accounting_request.h"
#include "radius/attributes.h"

namespace chainkeeper {

using RadiusAttributes = std::vector<std::pair<std::uint8_t, std::string>>;  // Types and values.

inline std::string encode_radius_integer(std::uint32_t value) {
  return std::string(get_text(get_bytes(__builtin_bswap32(value))));
}

inline std::vector<std::uint8_t> write_accounting_request(const RadiusAttributes& attributes,
                                                          std::uint8_t identifier,
                                                          std::string_view secret) {
  std::vector<std::uint8_t> packet{radius::kRequestCode, identifier};
  packet.resize(radius::kHeaderBytes);
  for (const auto& [type, value] : attributes) {
    packet.insert(packet.end(), {type, static_cast<std::uint8_t>(value.size() + 2)});
    packet.insert(packet.end(), value.begin(), value.end());
  }
  store_big_endian16(&packet[radius::kLengthOffset], packet.size());
  sign_radius_packet(packet, secret);
  return packet;
}

}  // namespace chainkeeper
