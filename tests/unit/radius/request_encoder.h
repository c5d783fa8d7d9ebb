// Builds Accounting-Request packets with the shared secret "secret".
#pragma once

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "radius/accounting_request.h"

namespace chainkeeper {

using Bytes = std::vector<std::uint8_t>;
using Attributes = std::vector<std::pair<std::uint8_t, std::string>>;

inline std::string encode_integer(std::uint32_t value) {
  return std::string(get_text(get_bytes(__builtin_bswap32(value))));
}

inline Bytes sign_request(Bytes packet) {
  store_big_endian16(&packet[2], packet.size());
  std::fill_n(&packet[4], 16, 0);
  sign_radius_packet(packet, "secret");
  return packet;
}

inline Bytes encode_request(const Attributes& attributes, std::uint8_t identifier = 4) {
  Bytes packet(20, 4);
  packet[1] = identifier;
  for (const auto& [type, value] : attributes) {
    packet.insert(packet.end(), {type, static_cast<std::uint8_t>(value.size() + 2)});
    packet.insert(packet.end(), value.begin(), value.end());
  }
  return sign_request(packet);
}

}  // namespace chainkeeper
