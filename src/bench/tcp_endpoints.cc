#include "bench/tcp_endpoints.h"

#include <algorithm>

#include "packet/headers.h"

namespace chainkeeper::bench {
namespace {

std::uint32_t count_sequence_numbers(std::uint32_t payload_byte_count, std::uint8_t tcp_flags) {
  return payload_byte_count + ((tcp_flags & (kTcpSyn | kTcpFin)) != 0 ? 1 : 0);
}

bool is_later_sequence(std::uint32_t sequence, std::uint32_t other) {
  return static_cast<std::int32_t>(sequence - other) > 0;
}

}  // namespace

ConnectionKey get_connection_key(const PacketSpec& spec) {
  const Endpoint& remote = spec.direction == Direction::kOutbound ? spec.destination : spec.source;
  return mix_hash(mix_hash(0, remote.address), spec.local_endpoint_id) | 1U;
}

ConnectionKey get_acknowledged_connection(const PacketSpec& spec) {
  return spec.is_tcp && count_sequence_numbers(spec.payload_byte_count, spec.tcp_flags) > 0
             ? get_connection_key(spec)
             : 0;
}

std::uint32_t read_end_sequence(ByteView packet) {
  const ByteView segment =
      packet.subspan(packet[0] >> 4U == 4 ? ipv4::kMinHeaderBytes : ipv6::kHeaderBytes);
  const std::size_t header_byte_count = std::size_t{4} * (segment[tcp::kHeaderLengthOffset] >> 4U);
  return load_big_endian32(&segment[tcp::kSequenceOffset]) +
         count_sequence_numbers(segment.size() - header_byte_count, segment[tcp::kFlagsOffset]);
}

bool TcpEndpoints::Connection::is_idle() const {
  return std::ranges::all_of(
      senders, [](const Sender& sender) { return sender.arrived_end == sender.sent_end; });
}

bool TcpEndpoints::Connection::acknowledges_unarrived_bytes(const PacketSpec& spec) {
  const Sender& peer = get_sender(get_opposite(spec.direction));
  return (spec.tcp_flags & kTcpAck) != 0 && peer.arrived_end != peer.sent_end;
}

void TcpEndpoints::Connection::record_sent_segment(const PacketSpec& spec) {
  Sender& sender = get_sender(spec.direction);
  if (sender.arrived_end == sender.sent_end) sender.arrived_end = spec.tcp_sequence;
  sender.sent_end =
      spec.tcp_sequence + count_sequence_numbers(spec.payload_byte_count, spec.tcp_flags);
  sender.is_syn_in_flight |= (spec.tcp_flags & kTcpSyn) != 0;
}

bool TcpEndpoints::hold_packet(const DuePacket& packet) {
  const PacketSpec& spec = packet.spec;
  if (!spec.is_tcp || packet.is_drop_expected) return false;
  const auto [entry, is_new] = connections_.try_emplace(get_connection_key(spec));
  Connection& connection = entry->second;
  if (is_new) connection.progress_time = now_;
  if (connection.held_packets.empty() && !connection.acknowledges_unarrived_bytes(spec)) {
    connection.record_sent_segment(spec);
    if (connection.is_idle()) connections_.erase(entry);
    return false;
  }
  connection.held_packets.push_back(packet);
  ++unsent_count_;
  release_packets(connection, packet.due_time);
  return true;
}

void TcpEndpoints::record_arrival(const SegmentArrival& arrival) {
  const auto entry = connections_.find(arrival.connection);
  if (entry == connections_.end()) return;
  Connection& connection = entry->second;
  Sender& sender = connection.get_sender(arrival.direction);
  // A segment that arrives after kLossTimeout can be outside of the range in flight.
  if (!is_later_sequence(arrival.end_sequence, sender.arrived_end) ||
      is_later_sequence(arrival.end_sequence, sender.sent_end)) {
    return;
  }
  sender.arrived_end = arrival.end_sequence;
  sender.is_syn_in_flight = false;
  connection.progress_time = now_;
  release_packets(connection, arrival.time);
  if (connection.is_idle()) connections_.erase(entry);
}

void TcpEndpoints::expire_segments(MonotonicTime now, Time stream_time) {
  now_ = now;
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + kLossTimeout / 10;
  absl::erase_if(connections_, [&](auto& entry) {
    Connection& connection = entry.second;
    if (now < connection.progress_time + kLossTimeout) return false;
    connection.senders = {};
    connection.progress_time = now;
    release_packets(connection, stream_time);
    return connection.is_idle();
  });
}

std::optional<DuePacket> TcpEndpoints::take_released_packet() {
  if (released_packets_.empty()) return std::nullopt;
  const DuePacket packet = released_packets_.front();
  released_packets_.pop_front();
  --unsent_count_;
  return packet;
}

// Afterwards, a connection without a segment in flight has no held packet.
void TcpEndpoints::release_packets(Connection& connection, Time time) {
  std::vector<DuePacket>& packets = connection.held_packets;
  std::size_t count = 0;
  for (; count < packets.size(); ++count) {
    DuePacket& packet = packets[count];
    if (connection.acknowledges_unarrived_bytes(packet.spec)) {
      const Sender& peer = connection.get_sender(get_opposite(packet.spec.direction));
      if (peer.is_syn_in_flight || packets.size() - count <= kMaxHeldCount) break;
      packet.spec.tcp_acknowledgement = peer.arrived_end;
    }
    connection.record_sent_segment(packet.spec);
    packet.due_time = std::max(packet.due_time, time);
    released_packets_.push_back(packet);
  }
  packets.erase(packets.begin(), packets.begin() + static_cast<std::ptrdiff_t>(count));
}

}  // namespace chainkeeper::bench
