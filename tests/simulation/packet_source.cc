#include "simulation/packet_source.h"

#include <fmt/core.h>

#include "packet/parser.h"

namespace chainkeeper::simulation {
namespace {

constexpr std::string_view kText = "signature 0 signature 1 signature 2 signature and other text ";
constexpr std::uint32_t kSubscriberNetwork = 0x6440'0000;  // 100.64.0.0
constexpr std::uint32_t kPublicNetwork = 0xc612'0000;      // 198.18.0.0
constexpr std::uint32_t kRemoteNetwork = 0xcb00'7100;      // 203.0.113.0
constexpr std::uint32_t kRemoteSequence = 7000;

}  // namespace

PacketSource::PacketSource(std::uint64_t seed, int max_payload_byte_count,
                           int max_flow_packet_count)
    : random_(seed),
      max_payload_byte_count_(max_payload_byte_count),
      max_flow_packet_count_(max_flow_packet_count),
      flows_(kFlowCount) {
  while (text_.size() < kText.size() + max_payload_byte_count) text_ += kText;
}

SourcePacket PacketSource::generate_packet() {
  if (!queued_packets_.empty()) {
    SourcePacket packet = std::move(queued_packets_.front());
    queued_packets_.pop_front();
    return packet;
  }
  const int choice = random_.draw_between(0, 49);
  if (choice < 4) return {Direction::kInbound, generate_inbound_scan()};

  Flow& flow = flows_[random_.draw_below(flows_.size())];
  if (flow.remaining_packet_count == 0) start_flow(flow);
  PacketBytes bytes = continue_flow(flow);
  if (choice == 4) bytes.resize(random_.draw_below(bytes.size()));
  if (choice == 5) {
    for (PacketBytes& fragment : fragment_packet(bytes, 24, flow.next_packet.ip_id)) {
      queued_packets_.push_back({Direction::kOutbound, std::move(fragment)});
    }
    return generate_packet();
  }
  return {Direction::kOutbound, std::move(bytes)};
}

void PacketSource::handle_forwarded_packet(ByteView bytes) {
  Packet packet;
  if (parse_packet(bytes, Direction::kOutbound, packet) != ParseError::kNone ||
      packet.is_fragment() || !random_.draw_chance(0.4)) {
    return;
  }
  const bool is_syn = (packet.tcp_flags & kTcpSyn) != 0;
  const std::uint8_t syn_reply = random_.draw_element({kTcpSyn, kTcpSyn, kTcpRst});
  queued_packets_.push_back(
      {Direction::kInbound,
       build_packet({.source = {packet.flow.remote_address, packet.flow.remote_port},
                     .destination = {packet.flow.local_address, packet.flow.local_port},
                     .protocol = packet.protocol,
                     .tcp_flags = static_cast<std::uint8_t>(kTcpAck | (is_syn ? syn_reply : 0)),
                     .tcp_sequence = kRemoteSequence + (is_syn ? 0 : 1),
                     .tcp_acknowledgement = packet.tcp_sequence + 1})});
}

void PacketSource::start_flow(Flow& flow) {
  const int subscriber = random_.draw_between(1, 12);
  const int remote = random_.draw_between(1, 20);
  PacketSpec spec{.source = {IpAddress::from_ipv4(kSubscriberNetwork + subscriber)},
                  .destination = {IpAddress::from_ipv4(kRemoteNetwork + remote)},
                  .protocol = random_.draw_element({kTcp, kUdp}),
                  .tcp_flags = kTcpSyn,
                  .tcp_sequence = static_cast<std::uint32_t>(random_.draw()),
                  .tcp_acknowledgement = kRemoteSequence + 1};
  if (subscriber > 10) {
    spec.source = make_endpoint(fmt::format("2001:db8:{}::1", subscriber));
    spec.destination = make_endpoint(fmt::format("2001:2::{}", remote));
  }
  spec.source.port = random_.draw_between(2000, 2020);
  spec.destination.port = random_.draw_between(80, 83);
  flow = {spec, random_.draw_below(kText.size()),
          random_.draw_element({1, 1, 4, max_flow_packet_count_})};
}

PacketBytes PacketSource::continue_flow(Flow& flow) {
  PacketSpec& spec = flow.next_packet;
  const bool is_syn = spec.protocol == kTcp && spec.tcp_flags == kTcpSyn;
  const int byte_count = is_syn ? 0 : random_.draw_between(1, max_payload_byte_count_);
  spec.payload = std::string_view(text_).substr(flow.text_offset, byte_count);
  spec.ip_id = random_.draw();
  PacketBytes bytes = build_packet(spec);
  flow.text_offset = (flow.text_offset + spec.payload.size()) % kText.size();
  spec.tcp_sequence += is_syn ? 1 : spec.payload.size();
  spec.tcp_flags = kTcpAck | (--flow.remaining_packet_count == 1 ? kTcpFin : 0);
  return bytes;
}

PacketBytes PacketSource::generate_inbound_scan() {
  return build_packet(
      {.source = {IpAddress::from_ipv4(kRemoteNetwork + random_.draw_between(100, 101)), 4000},
       .destination = {IpAddress::from_ipv4(kPublicNetwork + random_.draw_between(0, 15)), 23},
       .protocol = kTcp,
       .tcp_flags = kTcpSyn});
}

}  // namespace chainkeeper::simulation
