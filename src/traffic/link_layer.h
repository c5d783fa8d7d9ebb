// Finds the IP packet behind the link-layer headers of a captured frame.
#pragma once

#include <cstdint>
#include <optional>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

// `link_type` is a LINKTYPE_ value of draft-ietf-opsawg-pcaplinktype.
bool is_link_type_supported(std::uint16_t link_type);

// Returns the bytes from the outermost IP header on, or nothing if the frame has none.
std::optional<ByteView> find_ip_packet(std::uint16_t link_type, ByteView frame);

}  // namespace chainkeeper
