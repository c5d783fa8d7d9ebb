// Encrypts QUIC version 1 Initial packets (RFC 9001 section 5).
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace chainkeeper::bench {

// The size of an Initial packet without its frames and its connection ID.
inline constexpr std::size_t kInitialOverheadBytes = 27;

// `connection_id` is the destination of the client's packets; both endpoints choose an empty one as
// their own. `frames` has at least 3 bytes.
std::string protect_initial_packet(std::string_view connection_id, bool is_from_client,
                                   std::uint8_t packet_number, std::string_view frames);

}  // namespace chainkeeper::bench
