// Feeds arbitrary stream headers and fragments to the tunnel from one peer.
#include <algorithm>

#include "protocol/edge_frames.h"
#include "protocol/message_tunnels.h"
#include "support/discarding_transport.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  DiscardingTransport transport;
  const PeerMonitor peers(transport, {});
  MessageTunnels tunnels(transport);
  const auto echo_message = [&](const NodeId& peer, ByteView bytes) {
    MessageBuffer message;
    message.write_bytes(bytes);
    transport.route_message(peer, message);
  };
  ByteReader reader({data, size});
  for (MonotonicTime now; !reader.is_at_end(); now += 5ms) {
    const std::size_t byte_count = reader.read<std::uint8_t>();
    ByteWriter datagram;
    set_datagram_header(datagram, TunnelHeader{1, 2, /*is_link_lossy=*/true});
    datagram.write_bytes(reader.read_bytes(std::min(byte_count, reader.get_remaining().size())));
    try {
      tunnels.handle_datagram({}, datagram.get_view(), now, echo_message);
    } catch (const DecodeError&) {
      // A transport discards the input.
    }
    tunnels.poll(peers, now);
  }
  return 0;
}
