// Trains: consecutive packets of one flow.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "bench/packet_writer.h"
#include "bench/traffic_model.h"

namespace chainkeeper::bench {

// Two flows fill a cache line.
struct alignas(32) Flow {
  std::uint32_t subscriber_index = 0;
  std::uint32_t remote_index = 0;
  std::uint32_t public_address = 0;               // For IPv4: where remote hosts send to.
  std::array<std::uint32_t, 2> next_sequences{};  // By direction.
  std::uint16_t local_port = 0;
  std::uint16_t remote_port = 0;
  std::uint16_t public_port = 0;
  std::uint16_t end_probability = 0;  // After each train, in units of 2^-16.
  bool is_tcp = false;
  bool is_ipv6 = false;
  bool is_established = false;
  FlowProtocol protocol : 3 = FlowProtocol::kRandomBytes;
  bool is_reserved : 1 = false;  // In `mobile`: no random choice may take it.

  std::uint32_t& get_next_sequence(Direction direction) {
    return next_sequences[static_cast<std::size_t>(direction)];
  }

  // Derived from the remote host, so that a flow needs no field for its stream offset.
  std::uint32_t get_initial_inbound_sequence() const { return remote_index * 0x9e3779b1U; }
};

// The packets that a stream has planned and not yet written. Each method advances the TCP
// sequence numbers of `flow`.
class Train {
 public:
  explicit Train(const TrafficModel& model)
      : model_(model), is_small_(model.options.workload == Workload::kSmall) {}

  bool is_empty() const { return next_index_ == size_; }
  std::uint32_t get_size() const { return size_; }
  void clear() { size_ = next_index_ = 0; }
  const PacketSpec& take_packet() { return packets_[next_index_++]; }
  const PacketSpec& get_taken_packet() const { return packets_[next_index_ - 1]; }

  std::uint32_t count_bytes() const {
    std::uint32_t byte_count = 0;
    for (std::uint32_t index = 0; index < size_; ++index)
      byte_count += packets_[index].ip_byte_count;
    return byte_count;
  }

  // Returns the direction of the last data, unless a packet in the other direction follows it.
  std::optional<Direction> find_unacknowledged_direction() const {
    for (std::uint32_t index = size_; index-- > 0;) {
      const PacketSpec& packet = packets_[index];
      if (packet.direction != packets_[size_ - 1].direction) break;
      if (packet.payload_byte_count != 0) return packet.direction;
    }
    return std::nullopt;
  }

  // Adds a TCP segment without payload.
  void add_segment(Flow& flow, Direction direction, std::uint8_t tcp_flags) {
    add_packet(flow, direction, tcp_flags, /*payload_byte_count=*/0, /*payload_offset=*/0);
  }

  // Adds the close of a TCP connection by its subscriber.
  void add_close(Flow& flow) {
    add_segment(flow, Direction::kOutbound, kTcpFin | kTcpAck);
    add_segment(flow, Direction::kInbound, kTcpFin | kTcpAck);
    add_segment(flow, Direction::kOutbound, kTcpAck);
  }

  void add_data(Flow& flow, PacketShape shape, std::uint32_t payload_offset) {
    add_packet(flow, shape.direction, kTcpAck, get_payload_byte_count(flow, shape), payload_offset);
  }

  std::uint16_t get_payload_byte_count(const Flow& flow, PacketShape shape) const {
    constexpr std::uint16_t kUdpAcknowledgementBytes = 32;
    const std::uint16_t ip_byte_count = is_small_ ? kSmallPacketBytes : shape.ip_byte_count;
    if (ip_byte_count == 0) return flow.is_tcp ? 0 : kUdpAcknowledgementBytes;
    return ip_byte_count - get_header_byte_count(flow.is_ipv6, flow.is_tcp);
  }

 private:
  void add_packet(Flow& flow, Direction direction, std::uint8_t tcp_flags,
                  std::uint16_t payload_byte_count, std::uint32_t payload_offset);

  const TrafficModel& model_;
  bool is_small_;
  // Also fits a close, a TLS handshake and its acknowledgement.
  std::array<PacketSpec, 2 * kMaxTrainLength + 1> packets_;
  std::uint32_t size_ = 0;
  std::uint32_t next_index_ = 0;
};

inline void Train::add_packet(Flow& flow, Direction direction, std::uint8_t tcp_flags,
                              std::uint16_t payload_byte_count, std::uint32_t payload_offset) {
  const Population& population = model_.population;
  const bool is_outbound = direction == Direction::kOutbound;
  PacketSpec& packet = packets_[size_++];
  Endpoint& local = is_outbound ? packet.source : packet.destination;
  Endpoint& remote = is_outbound ? packet.destination : packet.source;
  if (flow.is_ipv6) {
    local = {population.get_subscriber_network(flow.subscriber_index), flow.local_port};
    remote = {Population::get_remote_network(flow.remote_index), flow.remote_port};
  } else {
    local = {
        is_outbound ? population.get_subscriber_ipv4(flow.subscriber_index) : flow.public_address,
        is_outbound ? flow.local_port : flow.public_port};
    remote = {population.get_remote_ipv4(flow.remote_index), flow.remote_port};
  }
  // Without a learned translation, an inbound packet is as a tap on the inside shows it.
  packet.is_nat64 =
      (flow.subscriber_index & kNat64IndexFlag) != 0 &&
      (is_outbound || flow.public_address == population.get_subscriber_ipv4(flow.subscriber_index));
  if (packet.is_nat64) local.address = population.get_subscriber_network(flow.subscriber_index);
  packet.is_ipv6 = flow.is_ipv6 || packet.is_nat64;
  const auto sender = static_cast<std::size_t>(direction);
  const std::uint16_t unpadded_byte_count =
      get_header_byte_count(packet.is_ipv6, flow.is_tcp) + payload_byte_count;
  packet.tcp_sequence = flow.next_sequences[sender];
  packet.tcp_acknowledgement = (tcp_flags & kTcpAck) != 0 ? flow.next_sequences[1 - sender] : 0;
  packet.payload_offset = payload_offset;
  packet.payload_byte_count = payload_byte_count;
  packet.ip_byte_count = is_small_ ? kSmallPacketBytes : unpadded_byte_count;
  packet.tcp_flags = tcp_flags;
  packet.is_tcp = flow.is_tcp;
  packet.direction = direction;
  packet.local_endpoint_id = std::uint64_t{flow.subscriber_index} << 16U | flow.local_port;
  flow.next_sequences[sender] += payload_byte_count + ((tcp_flags & (kTcpSyn | kTcpFin)) != 0);
}

}  // namespace chainkeeper::bench
