// A parsed packet, as a function sees it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "chainkeeper/address.h"
#include "chainkeeper/bytes.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

enum class Direction : std::uint8_t {
  kOutbound,  // Entered on the inside: from a subscriber.
  kInbound,   // Entered on the outside: towards a subscriber.
};

inline constexpr std::uint8_t kIcmp = 1;
inline constexpr std::uint8_t kTcp = 6;
inline constexpr std::uint8_t kUdp = 17;
inline constexpr std::uint8_t kIcmpV6 = 58;

inline constexpr std::uint8_t kTcpFin = 0x01;
inline constexpr std::uint8_t kTcpSyn = 0x02;
inline constexpr std::uint8_t kTcpRst = 0x04;
inline constexpr std::uint8_t kTcpPsh = 0x08;
inline constexpr std::uint8_t kTcpAck = 0x10;
inline constexpr std::uint8_t kTcpUrg = 0x20;

// The value of Packet::tcp_window_scale when a segment has no window scale option.
inline constexpr std::uint8_t kNoWindowScale = 0xff;

// Identifies a flow; equal for both of its directions. "Local" is the subscriber's end.
// An ICMP echo identifier is the port of the end that sends the requests, and the other port is 0.
struct FlowKey {
  IpAddress local_address;
  IpAddress remote_address;
  std::uint16_t local_port = 0;
  std::uint16_t remote_port = 0;
  std::uint8_t protocol = 0;
  std::array<std::uint8_t, 3> reserved{};

  friend bool operator==(const FlowKey&, const FlowKey&) = default;
};

// What an earlier function of the chain decided.
enum class DropState : std::uint8_t {
  kNone,
  kRefused,      // Dropped by policy or at a limit.
  kUnreachable,  // Dropped because nothing is at its destination, such as an unmapped public port.
};

struct Packet {
  // The flow as the subscriber sees it. An inbound packet shows the public address and port as its
  // local end until a function translates it. For an ICMP error this is the quoted flow. After
  // NAT64 the remote address is IPv4 in both directions.
  FlowKey flow;
  Time time;  // Of the stamp. It never decreases.
  // When the packet reached its gateway, on the clock of `time`, and at most `time`. Its
  // resolution is 1 ms. It is late by the shortest trip to the store, and by any wait in a kernel
  // queue that has no timestamps. The second pass of a packet between two subscribers keeps that of
  // the first. It can decrease from one packet to the next, but not below Progress::complete_until.
  // In capture time it equals `time`. For a rate, convert it with Context::get_steady_clock.
  Time arrival_time;
  std::uint64_t sequence = 0;  // With the partition, the stamp.

  // The IP packet as it arrived, before any rewrite, and the bytes after its transport header. The
  // payload of a fragment, even the first, is its whole fragment data. Both are empty unless the
  // function's type sets `needs_payload`.
  ByteView bytes;
  ByteView payload;

  IpAddress icmp_error_source;       // The outer source address if is_icmp_error.
  std::uint32_t public_address = 0;  // IPv4 in host byte order; set if is_translated.
  std::uint32_t tcp_sequence = 0;
  std::uint32_t tcp_acknowledgement = 0;
  std::uint32_t ip_id = 0;  // The IPv4 identification, or that of an IPv6 fragment header.
  std::uint16_t public_port = 0;
  std::uint16_t ip_byte_count = 0;
  std::uint16_t payload_byte_count = 0;
  std::uint16_t fragment_offset = 0;  // In bytes.
  // In a first IPv6 fragment: the bytes of extension headers at the start of the fragment data.
  std::uint16_t fragment_transport_offset = 0;
  std::uint16_t tcp_window = 0;
  // From the quoted IP header, if is_icmp_error and it is IPv4.
  std::uint16_t quoted_ip_id = 0;
  std::uint16_t quoted_ip_byte_count = 0;
  std::uint8_t protocol = 0;  // Differs from flow.protocol only for an ICMP error.
  std::uint8_t tcp_flags = 0;
  std::uint8_t tcp_window_scale = kNoWindowScale;  // Read only from segments with SYN.
  std::uint8_t icmp_type = 0;
  std::uint8_t icmp_code = 0;
  std::uint8_t ttl = 0;
  Direction direction = Direction::kOutbound;
  DropState drop_state = DropState::kNone;  // kNone unless the type sets `sees_dropped_packets`.

  bool has_ports : 1 = false;  // TCP, UDP or ICMP echo, or an error that quotes one.
  bool is_translated : 1 = false;
  bool is_icmp_error : 1 = false;          // With a usable quote of a packet of the local end.
  bool has_bad_icmp_checksum : 1 = false;  // Computed only for ICMP errors.
  bool has_more_fragments : 1 = false;
  bool has_dont_fragment : 1 = false;
  bool is_quote_fragment : 1 = false;  // These two are set like `quoted_ip_id`.
  bool has_quoted_dont_fragment : 1 = false;
  bool is_hairpin : 1 = false;  // Inbound, and sent by a subscriber: it has left the chain once.
  // The edge has kept the payload; see Context::waive_payload. `bytes` then has only the headers,
  // `payload` is empty, the byte counts are those of the whole packet, and its checksum is valid.
  bool is_payload_omitted : 1 = false;
  // It is from a capture, whatever the cluster's clock, so no endpoint reacts to its outcome.
  bool is_replayed : 1 = false;

  bool is_outbound() const { return direction == Direction::kOutbound; }
  // The packet is IPv4 on the outside. The protocols, the ICMP type and code, `ip_id` and
  // `has_dont_fragment` are then those of IPv4, also with NAT64.
  bool is_ipv4() const { return flow.remote_address.is_ipv4(); }
  bool is_nat64() const { return is_ipv4() && !flow.local_address.is_ipv4(); }
  // The version in which it arrived, which is that of `bytes` and `ip_byte_count`.
  bool has_ipv4_header() const { return is_outbound() ? flow.local_address.is_ipv4() : is_ipv4(); }
  bool is_fragment() const { return has_more_fragments || fragment_offset != 0; }

  // The sender and the receiver, on the subscriber's side of any translation.
  const IpAddress& get_source_address() const {
    if (is_icmp_error) return icmp_error_source;
    return is_outbound() ? flow.local_address : flow.remote_address;
  }
  const IpAddress& get_destination_address() const {
    return is_outbound() ? flow.remote_address : flow.local_address;
  }
  std::uint16_t get_source_port() const {
    return is_outbound() ? flow.local_port : flow.remote_port;
  }
  std::uint16_t get_destination_port() const {
    return is_outbound() ? flow.remote_port : flow.local_port;
  }
};

// Returns the packet that `first_fragment` starts, given the joined data of all its fragments. The
// result keeps the fragment's translation, its payload points into `data`, and its `bytes` is
// empty. Returns nothing if `data` has no valid transport header.
std::optional<Packet> parse_reassembled(const Packet& first_fragment, ByteView data);

// Gives an outbound IPv6 packet the fields that it has after Context::translate_to_ipv4.
void convert_to_ipv4(Packet& packet, std::uint8_t prefix_length);

// Returns whether the TCP, UDP or ICMP checksum of `packet` is valid or absent. Requires
// `packet.bytes`, and a packet that is not a fragment.
bool has_valid_checksum(const Packet& packet);

}  // namespace chainkeeper
