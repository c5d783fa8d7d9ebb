#include "protocol/message_tunnels.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/edge_frames.h"

namespace chainkeeper {
namespace {

constexpr Duration kTunnelRequestLifetime = 200ms;
constexpr Duration kTunnelRetention = 1s;
constexpr Duration kMinTunnelProbeDelay = 1ms;
// A frame of this size fits the datagrams of one system call, at a 1,500 B MTU.
constexpr std::size_t kTunnelFrameBytes = 58'000;
constexpr std::size_t kMaxUnsentFrameCount = 1024;
// Larger messages are rare, and stay on the connection.
constexpr std::size_t kMaxTunneledMessageBytes = std::size_t{4} << 20U;

bool is_tunneled(std::uint8_t type) {
  const auto message_type = static_cast<MessageType>(type);
  return message_type == MessageType::kRaft || (message_type >= MessageType::kProbeInstance &&
                                                message_type < MessageType::kRequestReport);
}

}  // namespace

bool MessageTunnels::handle_datagram(const SocketAddress& from, ByteView datagram,
                                     MonotonicTime now, MessageHandler handle_message) {
  ByteReader reader(datagram);
  if (reader.read<DatagramType>() != TunnelHeader::kType) return false;
  const auto header = decode<TunnelHeader>(reader);
  const auto stream_header = decode<StreamHeader>(reader);
  if (header.receiver_incarnation != transport_.get_id().incarnation) return true;
  now_ = now;
  const NodeId peer{header.sender_incarnation, from};
  Tunnel& tunnel = get_or_add_tunnel(peer);
  tunnel.input_time = now;
  if (header.is_link_lossy) tunnel.request_end = now + kTunnelRequestLifetime;
  tunnel.stream.handle_datagram(stream_header, reader.get_remaining(), datagram.size(),
                                [&](ByteView frame) {
                                  receive_frame(peer, tunnel, frame, handle_message);
                                  return true;
                                });
  return true;
}

MonotonicTime MessageTunnels::poll(const PeerMonitor& peers, MonotonicTime now) {
  now_ = now;
  if (std::exchange(heartbeat_count_, peers.get_heartbeat_count()) != peers.get_heartbeat_count()) {
    for (auto& [peer, tunnel] : tunnels_) tunnel.is_link_lossy = false;
    for (const NodeId& peer : peers.list_lossy_peers())
      get_or_add_tunnel(peer).is_link_lossy = true;
    std::erase_if(tunnels_, [&](const auto& entry) {
      const Tunnel& tunnel = entry.second;
      first_stream_offset_ = std::max(first_stream_offset_, tunnel.stream.get_end_offset());
      return !tunnel.is_link_lossy && now - tunnel.input_time >= kTunnelRetention;
    });
  }
  transport_.set_message_route(is_in_use() ? this : nullptr);
  MonotonicTime deadline = MonotonicTime::max();
  for (auto& [peer, tunnel] : tunnels_) {
    deadline = std::min(deadline, poll_tunnel(peer, tunnel, peers.get_round_trip_time()));
  }
  return deadline;
}

bool MessageTunnels::send_message(const NodeId& to, const MessageBuffer& message) {
  const auto found = tunnels_.find(to);
  if (found == tunnels_.end() || message.size() > kMaxTunneledMessageBytes) return false;
  Tunnel& tunnel = found->second;
  std::optional<std::uint8_t> type;
  message.visit_parts([&](ByteView part) {
    if (!type && !part.empty()) type = part.front();
  });
  std::deque<ByteWriter>& frames = tunnel.unsent_frames;
  if ((!tunnel.is_link_lossy && now_ >= tunnel.request_end) || !is_tunneled(type.value()) ||
      frames.size() >= kMaxUnsentFrameCount) {
    return false;
  }
  MessageFragment fragment{++message_count_};
  message.visit_parts([&](ByteView part) {
    for (; !part.empty(); part = part.subspan(fragment.bytes.size())) {
      if (frames.empty() || frames.back().size() >= kTunnelFrameBytes) {
        frames.emplace_back().write(FrameSize{});
      }
      fragment.bytes = part.first(std::min(part.size(), kTunnelFrameBytes - frames.back().size()));
      fragment.is_last = fragment.offset + fragment.bytes.size() == message.size();
      encode(frames.back(), fragment);
      fragment.offset += fragment.bytes.size();
    }
  });
  return true;
}

MessageTunnels::Tunnel& MessageTunnels::get_or_add_tunnel(const NodeId& peer) {
  const auto [found, is_new] = tunnels_.try_emplace(peer);
  if (is_new) {
    found->second.stream = DatagramStream(first_stream_offset_);
    found->second.input_time = now_;
  }
  return found->second;
}

void MessageTunnels::receive_frame(const NodeId& peer, Tunnel& tunnel, ByteView frame,
                                   MessageHandler handle_message) {
  for (ByteReader reader(frame); !reader.is_at_end();) {
    const auto fragment = decode<MessageFragment>(reader);
    ByteWriter& message = tunnel.partial_message;
    if (fragment.offset == 0) {
      message.clear();
      tunnel.input_message_index = fragment.message_index;
    }
    // The start of the message was in a tunnel that one end has forgotten.
    if (fragment.message_index != tunnel.input_message_index || fragment.offset != message.size()) {
      continue;
    }
    if (message.size() + fragment.bytes.size() > kMaxTunneledMessageBytes) {
      throw DecodeError(
          fmt::format("a tunneled message exceeds {} bytes", kMaxTunneledMessageBytes));
    }
    message.write_bytes(fragment.bytes);
    if (!fragment.is_last) continue;
    const auto type = ByteReader(message.get_view()).read<std::uint8_t>();
    if (!is_tunneled(type)) throw DecodeError(fmt::format("a tunneled message has type {}", type));
    handle_message(peer, message.get_view());
  }
}

MonotonicTime MessageTunnels::poll_tunnel(const NodeId& peer, Tunnel& tunnel,
                                          Duration round_trip_time) {
  DatagramStream& stream = tunnel.stream;
  if (stream.has_lost_segments()) {
    stream.resend_lost_segments(prepare_output(peer, tunnel));
    tunnel.send_time = now_;
  }
  for (auto& frames = tunnel.unsent_frames; !frames.empty() && stream.can_send_frame();
       frames.pop_front()) {
    stream.send_frame(frames.front().release(), now_, prepare_output(peer, tunnel));
    tunnel.send_time = now_;
  }
  // A silent peer gets ever fewer probes.
  const Duration probe_delay =
      std::max({kMinTunnelProbeDelay, 2 * round_trip_time, (now_ - tunnel.input_time) / 16});
  const bool is_probe_due = stream.has_frames_in_flight() && now_ >= tunnel.send_time + probe_delay;
  if (is_probe_due) tunnel.send_time = now_;
  if (is_probe_due || stream.is_report_due()) {
    stream.send_report(is_probe_due, prepare_output(peer, tunnel));
  }
  return stream.has_frames_in_flight() ? tunnel.send_time + probe_delay : MonotonicTime::max();
}

StreamOutput& MessageTunnels::prepare_output(const NodeId& peer, Tunnel& tunnel) {
  output_.peer = peer.address;
  tunnel.stream.set_max_payload_bytes(transport_.get_max_payload_bytes(peer.address));
  set_datagram_header(
      output_.header,
      TunnelHeader{peer.incarnation, transport_.get_id().incarnation, tunnel.is_link_lossy});
  return output_;
}

}  // namespace chainkeeper
