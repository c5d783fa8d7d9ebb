#pragma once

#include "protocol/stream_headers.h"
#include "simulation/network.h"

namespace chainkeeper::simulation {

struct EdgeSegment {
  StreamHeader header;
  ByteView bytes;
};

// `envelope` has a `Header`, which is IngressHeader or EgressHeader.
template <typename Header>
EdgeSegment read_edge_segment(const Envelope& envelope) {
  ByteReader reader(envelope.bytes.get_view().subspan(1));
  decode<Header>(reader);
  const auto header = decode<StreamHeader>(reader);
  return {header, header.feedback.report ? ByteView() : reader.get_remaining()};
}

}  // namespace chainkeeper::simulation
