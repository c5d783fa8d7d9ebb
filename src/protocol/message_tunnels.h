#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "protocol/datagram_stream.h"
#include "protocol/peer_monitor.h"

namespace chainkeeper {

// Followed by a StreamHeader. Each frame is a sequence of MessageFragment.
struct TunnelHeader {
  static constexpr DatagramType kType = DatagramType::kTunnel;
  std::uint64_t receiver_incarnation = 0;
  std::uint64_t sender_incarnation = 0;
  bool is_link_lossy = false;  // The sender's verdict, which makes the receiver use the tunnel too.
};

struct MessageFragment {
  std::uint32_t message_index = 0;
  std::uint32_t offset = 0;
  bool is_last = false;
  ByteView bytes;
};

// Carries the messages that packets wait for in a DatagramStream, for as long as their link is
// lossy. TCP takes random loss for congestion, and waits up to 200 ms to repeat a last segment.
// Opening or closing a tunnel can reorder or lose messages, as Transport allows.
class MessageTunnels final : private MessageRoute {
 public:
  using MessageHandler = absl::FunctionRef<void(const NodeId& from, ByteView message)>;

  explicit MessageTunnels(Transport& transport) : transport_(transport), output_{transport} {}
  MessageTunnels(const MessageTunnels&) = delete;
  MessageTunnels& operator=(const MessageTunnels&) = delete;
  ~MessageTunnels() override { transport_.set_message_route(nullptr); }

  bool is_in_use() const { return !tunnels_.empty(); }

  // Returns false for other datagrams. Sends nothing itself. Throws DecodeError.
  bool handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now,
                       MessageHandler handle_message);
  // Sends the messages since the previous call, so call it last. Returns the next deadline.
  MonotonicTime poll(const PeerMonitor& peers, MonotonicTime now);

 private:
  struct Tunnel {
    DatagramStream stream;
    bool is_link_lossy = false;
    MonotonicTime request_end;  // Until then the peer's verdict holds.
    MonotonicTime input_time;
    MonotonicTime send_time;  // Of the last frame or probe.

    std::deque<ByteWriter> unsent_frames;
    std::uint32_t input_message_index = 0;
    ByteWriter partial_message;
  };

  bool send_message(const NodeId& to, const MessageBuffer& message) override;
  Tunnel& get_or_add_tunnel(const NodeId& peer);
  static void receive_frame(const NodeId& peer, Tunnel& tunnel, ByteView frame,
                            MessageHandler handle_message);
  MonotonicTime poll_tunnel(const NodeId& peer, Tunnel& tunnel, Duration round_trip_time);
  StreamOutput& prepare_output(const NodeId& peer, Tunnel& tunnel);

  Transport& transport_;
  StreamOutput output_;
  std::map<NodeId, Tunnel> tunnels_;
  // A peer may remember a tunnel that this node has forgotten, so neither of these is reused.
  std::uint64_t first_stream_offset_ = 0;
  std::uint32_t message_count_ = 0;
  std::uint64_t heartbeat_count_ = 0;  // At the last poll.
  MonotonicTime now_;
};

}  // namespace chainkeeper
