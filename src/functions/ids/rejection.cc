#include "rejection.h"

#include <algorithm>

#include "flow.h"
#include "packet_headers.h"

namespace chainkeeper::ids {
namespace {

// RFC 9293 section 3.5.2. Each RST has the sequence number that its receiver expects next.
void send_resets(const Rejection& rejection, const Packet& packet, Context& context) {
  if ((rejection.tcp_flags & kTcpRst) != 0) return;
  const auto send_reset = [&](Direction direction, std::uint32_t sequence, std::uint32_t ack) {
    emit_flow_packet({.protocol = kTcp,
                      .tcp_flags = kTcpRst | kTcpAck,
                      .tcp_sequence = sequence,
                      .tcp_acknowledgement = ack,
                      .tcp_window = 0},
                     direction, packet, context);
  };
  if (rejection.notifies_source != 0) {
    send_reset(reverse_direction(rejection.direction), rejection.acknowledgement,
               rejection.next_sequence);
  }
  if (rejection.notifies_destination != 0) {
    send_reset(rejection.direction, rejection.sequence, rejection.acknowledgement);
  }
}

bool is_group_address(const IpAddress& address) {
  return address.is_ipv4() ? address.to_ipv4() >= 0xe000'0000U : address.bytes[0] == 0xff;
}

// RFC 1122 section 3.2.2 and RFC 4443 section 2.4. Of ICMP messages only echo requests get one.
bool allows_icmp_error(const Packet& packet) {
  return packet.fragment_offset == 0 && !is_group_address(packet.flow.remote_address) &&
         (packet.protocol != kIcmp || packet.icmp_type == 8) &&
         (packet.protocol != kIcmpV6 || packet.icmp_type == 128);
}

// "Administratively prohibited", with the packet as its sender wrote it.
void send_unreachable(const Packet& packet, Context& context) {
  constexpr std::size_t kQuotedDataBytes = 8;
  constexpr std::size_t kMaxQuoteBytes = 512;
  if (packet.is_nat64() && packet.is_outbound()) {
    return context.send_icmp_error(3, 10, packet.flow.remote_address.to_ipv4());
  }
  const std::size_t quote_byte_count =
      std::min({find_headers(packet).network.size() + kQuotedDataBytes, packet.bytes.size(),
                kMaxQuoteBytes});
  PacketSpec spec = packet.is_ipv4()
                        ? PacketSpec{.protocol = kIcmp, .icmp_type = 3, .icmp_code = 10}
                        : PacketSpec{.protocol = kIcmpV6, .icmp_type = 1, .icmp_code = 1};
  spec.payload = get_text(packet.bytes.first(quote_byte_count));
  emit_flow_packet(spec, reverse_direction(packet.direction), packet, context);
}

}  // namespace

// A generated packet does not pass the NAT, so an outbound one needs the public endpoint. With
// NAT64 an inbound one is IPv4 too, and the edge replaces its address.
void emit_flow_packet(PacketSpec spec, Direction direction, const Packet& packet,
                      Context& context) {
  const bool is_outbound = direction == Direction::kOutbound;
  const Endpoint remote{packet.flow.remote_address, packet.flow.remote_port};
  Endpoint local{packet.flow.local_address, packet.flow.local_port};
  if (packet.is_translated && is_outbound) local.port = packet.public_port;
  if (packet.is_translated && (is_outbound || packet.is_nat64())) {
    local.address = IpAddress::from_ipv4(packet.public_address);
  }
  spec.source = is_outbound ? local : remote;
  spec.destination = is_outbound ? remote : local;
  context.emit_packet(direction, build_packet(spec));
}

Rejection make_rejection(const Rule& rule, const Packet& packet) {
  const std::uint32_t length = packet.payload.size() + ((packet.tcp_flags & kTcpFin) != 0 ? 1 : 0);
  return {.sequence = packet.tcp_sequence,
          .next_sequence = get_payload_sequence(packet) + length,
          .acknowledgement = (packet.tcp_flags & kTcpAck) != 0 ? packet.tcp_acknowledgement : 0,
          .direction = packet.direction,
          .tcp_flags = packet.tcp_flags,
          .notifies_source = rule.rejects_source,
          .notifies_destination = rule.rejects_destination};
}

void send_rejection(const Rejection& rejection, const Packet& packet, Context& context) {
  if (packet.protocol == kTcp) {
    if (packet.has_ports) send_resets(rejection, packet, context);
  } else if (rejection.notifies_source != 0 && allows_icmp_error(packet)) {
    send_unreachable(packet, context);
  }
}

}  // namespace chainkeeper::ids
