#include "protocol/link_probes.h"

namespace chainkeeper {

bool answer_probe_datagram(Transport& transport, const SocketAddress& from, ByteView datagram,
                           Duration min_ping_interval) {
  const std::uint64_t incarnation = transport.get_id().incarnation;
  return dispatch(
      datagram,
      [&](const Ping& ping) {
        if (ping.receiver_incarnation != incarnation) return;
        transport.send_datagram(from, Pong{incarnation, ping.nonce, transport.get_slowdown(),
                                           min_ping_interval, ping.padding});
      },
      [&](const StreamQuery& query) {
        if (query.receiver_incarnation != incarnation) return;
        const NodeId peer{query.sender_incarnation, from};
        const StreamStatus status = transport.get_stream_status(peer);
        transport.send_datagram(from, StreamReport{incarnation, status});
        if (status.received_byte_count > 0) transport.send_message(peer, StreamPong{});
      });
}

bool answer_probe_message(Transport& transport, const NodeId& from, ByteView message,
                          Duration min_ping_interval) {
  return dispatch(message, [&](const StreamPing& ping) {
    transport.send_message(from, StreamPong{ping.heartbeat, ping.padding, transport.get_slowdown(),
                                            min_ping_interval});
  });
}

}  // namespace chainkeeper
