// Builds Accounting-Request packets with the shared secret "secret".
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "radius/request_writer.h"

namespace chainkeeper {

using Bytes = std::vector<std::uint8_t>;
using Attributes = RadiusAttributes;

inline std::string encode_integer(std::uint32_t value) { return encode_radius_integer(value); }

inline Bytes sign_request(Bytes packet) {
  store_big_endian16(&packet[2], packet.size());
  std::fill_n(&packet[4], 16, 0);
  sign_radius_packet(packet, "secret");
  return packet;
}

inline Bytes encode_request(const Attributes& attributes, std::uint8_t identifier = 4) {
  return write_accounting_request(attributes, identifier, "secret");
}

}  // namespace chainkeeper
