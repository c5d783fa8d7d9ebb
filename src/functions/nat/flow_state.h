// The state of one flow, which selects its idle timeout.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string_view>

#include "chainkeeper/packet.h"
#include "nat_config.h"

namespace chainkeeper::nat {

class FlowState {
 public:
  // Applies a TCP segment of the flow.
  void add_segment(Direction direction, std::uint8_t tcp_flags) {
    const bool is_outbound = direction == Direction::kOutbound;
    if ((tcp_flags & kTcpRst) != 0) {
      bits_ |= is_outbound ? kOutboundReset : kInboundReset;
      return;
    }
    const bool has_ack = (tcp_flags & kTcpAck) != 0;
    if ((tcp_flags & kTcpSyn) != 0 && !has_ack && allows_new_connection(is_outbound)) bits_ = 0;
    // RFC 7857 section 2.2: an inbound RST may be forged, so any later segment cancels it. Data
    // that was in flight must not cancel the subscriber's own RST.
    bits_ &= ~(is_outbound ? kInboundReset | kOutboundReset : kInboundReset);
    if (has_ack) bits_ |= is_outbound ? kOutboundAck : kInboundAck;
    if ((tcp_flags & kTcpFin) != 0) bits_ |= is_outbound ? kOutboundFin : kInboundFin;
  }

  // `is_dns_only`: the mapping of this UDP flow has sent only to port 53 (RFC 4787 REQ-5a).
  void set_dns_only(bool is_dns_only) { bits_ = is_dns_only ? bits_ | kDnsOnly : 0; }

  // A drain has given the same two sockets a newer flow. Never true for TCP.
  bool is_superseded() const { return has_any(kSuperseded); }
  void mark_superseded() { bits_ |= kSuperseded; }

  // Applies a packet of the flow.
  void add_packet(const Packet& packet) {
    if (packet.protocol == kTcp) return add_segment(packet.direction, packet.tcp_flags);
    if (!has_any(kDnsOnly) || has_all(kPendingQueryMask)) return;
    if (packet.is_outbound()) ++bits_;
    if (!packet.is_outbound() && has_any(kPendingQueryMask)) --bits_;
  }

  // Returns how long the flow must have been idle to give way to a new flow of its subscriber, or
  // nothing if it is live.
  std::optional<Duration> get_reclaim_idle_time(std::uint8_t protocol) const {
    using namespace std::chrono_literals;
    if (protocol != kTcp) {
      if (has_any(kDnsOnly) && !has_any(kPendingQueryMask)) return 0s;
      return std::nullopt;
    }
    // RFC 7857 section 2.2: the RST may be forged, so traffic gets time to cancel it.
    if (bits_ == (kOutboundAck | kInboundAck | kInboundReset)) return 2s;
    if (is_closed()) return 0s;
    // The remote host has no state, so a retransmitted SYN can use a new mapping.
    if (!has_any(kInboundAck)) return 30s;
    return std::nullopt;
  }

  Duration get_timeout(std::uint8_t protocol, const IdleTimeouts& timeouts) const {
    if (protocol == kTcp) {
      return is_established() ? timeouts.tcp_established : timeouts.tcp_transitory;
    }
    if (protocol == kUdp) return has_any(kDnsOnly) ? timeouts.dns : timeouts.udp;
    return timeouts.icmp;
  }

  // An ACK from each side ends every kind of handshake, and picks up a connection in mid-stream.
  bool is_established() const { return has_all(kOutboundAck | kInboundAck) && !is_closed(); }

  bool has_inbound_fin() const { return has_any(kInboundFin); }

  // Both FINs have passed, but either may still be retransmitted with data.
  bool is_closed_without_reset() const {
    return is_closed() && !has_any(kOutboundReset | kInboundReset);
  }

  std::string_view get_tcp_state_name() const {
    if (is_closed()) return "closed";
    return is_established() ? "established" : "opening";
  }

 private:
  static constexpr std::uint8_t kOutboundAck = 0x01;
  static constexpr std::uint8_t kInboundAck = 0x02;
  static constexpr std::uint8_t kOutboundFin = 0x04;
  static constexpr std::uint8_t kInboundFin = 0x08;
  static constexpr std::uint8_t kOutboundReset = 0x10;
  static constexpr std::uint8_t kInboundReset = 0x20;
  static constexpr std::uint8_t kDnsOnly = 0x40;
  static constexpr std::uint8_t kSuperseded = 0x80;
  // With kDnsOnly: the number of unanswered queries. The maximum means unknown, and is final.
  static constexpr std::uint8_t kPendingQueryMask = 0x3f;

  bool has_all(std::uint8_t mask) const { return (bits_ & mask) == mask; }
  bool has_any(std::uint8_t mask) const { return (bits_ & mask) != 0; }

  // A half-closed connection still carries data, so it counts as established.
  bool is_closed() const {
    return has_all(kOutboundFin | kInboundFin) || has_any(kOutboundReset | kInboundReset);
  }

  // On an open connection, a SYN is a late duplicate or forged, and must not shorten the timeout.
  bool allows_new_connection(bool is_outbound) const {
    return is_closed() || (is_outbound && has_any(kOutboundFin | kInboundFin));
  }

  std::uint8_t bits_ = 0;
};

}  // namespace chainkeeper::nat
