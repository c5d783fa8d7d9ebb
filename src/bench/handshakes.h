// Generates the TLS, QUIC and DNS messages with which the flows of the `mobile` workload start.
// What only the endpoints could decrypt is random.
#pragma once

#include <string>
#include <vector>

#include "bench/random.h"
#include "chainkeeper/packet.h"

namespace chainkeeper::bench {

// Stream bytes, or one datagram.
struct Flight {
  Direction direction = Direction::kOutbound;
  std::string bytes;
};

// TLS 1.3, of which half are resumed, or for 15% TLS 1.2 with two certificates.
std::vector<Flight> make_tls_handshake(Random& random);
std::vector<Flight> make_quic_handshake(Random& random);
std::vector<Flight> make_dns_exchange(Random& random);

// Returns a TLS record of `byte_count` bytes, including its header.
std::string make_tls_data_record(std::size_t byte_count, Random& random);

}  // namespace chainkeeper::bench
