// The changes that Context::edit_tcp_segment can make.
#pragma once

#include <cstdint>

namespace chainkeeper {

// Each is a bit, so that one action carries several.
enum class TcpEdit : std::uint8_t {
  kRemoveData = 1,   // Removes the payload, the FIN flag and the Fast Open option (RFC 7413).
  kClearUrgent = 2,  // Clears the URG flag and the urgent pointer.
  // Removes the Multipath TCP options (RFC 8684). A gateway of version 0.2.0 ignores it.
  kRemoveMultipath = 4,
};

constexpr bool has_tcp_edit(unsigned edit_mask, TcpEdit edit) {
  return (edit_mask & static_cast<unsigned>(edit)) != 0;
}

}  // namespace chainkeeper
