#include "nat_fixture.h"

#include <stdexcept>

#include <fmt/format.h>

#include "functions/nat/nat.h"
#include "packet/parser.h"

namespace chainkeeper {

void PrintTo(const Endpoint& endpoint, std::ostream* stream) {
  *stream << to_string(endpoint.address) << ':' << endpoint.port;
}

namespace nat_test {

Endpoint make_subscriber(std::uint32_t index) {
  return {IpAddress::from_ipv4(kClient.address.to_ipv4() + index), kClient.port};
}

Endpoint replace_port(Endpoint endpoint, std::uint16_t port) {
  endpoint.port = port;
  return endpoint;
}

PacketBytes build_message(Direction direction, std::uint8_t protocol, const Endpoint& local,
                          const Endpoint& remote, std::uint8_t tcp_flags) {
  const bool is_outbound = direction == Direction::kOutbound;
  // The peer's ACK of 0 covers the payload, and a RST has that next sequence number.
  const std::uint32_t sequence = (tcp_flags & kTcpRst) != 0 ? 0 : 0U - 100;
  return build_packet({.source = is_outbound ? local : remote,
                       .destination = is_outbound ? remote : local,
                       .protocol = protocol,
                       .payload = "data",
                       .tcp_flags = tcp_flags,
                       .tcp_sequence = sequence,
                       .icmp_type = static_cast<std::uint8_t>(is_outbound ? 8 : 0),
                       .icmp_rest = std::uint32_t{local.port} << 16U});
}

PacketBytes build_icmp_error(const Endpoint& source, const Endpoint& destination, std::uint8_t type,
                             std::uint8_t code, ByteView quote, std::uint32_t icmp_rest) {
  return build_packet({.source = source,
                       .destination = destination,
                       .protocol = kIcmp,
                       .payload = get_text(quote),
                       .icmp_type = type,
                       .icmp_code = code,
                       .icmp_rest = icmp_rest});
}

Endpoint get_local_endpoint(Direction direction, ByteView bytes) {
  Packet packet;
  if (const ParseError error = parse_packet(bytes, direction, packet); error != ParseError::kNone) {
    throw std::runtime_error(fmt::format("the packet is malformed: {}", get_name(error)));
  }
  return {packet.flow.local_address, packet.flow.local_port};
}

std::uint16_t get_ip_id(ByteView bytes) { return load_big_endian16(&bytes[4]); }

std::string get_verdict(const HarnessResult& result) {
  return result.is_forwarded ? std::string(kForwarded) : result.drop_reason;
}

std::string make_config(const ChainOptions& options) {
  return fmt::format(R"([cluster]
partitions = {}
[network]
subscriber_prefixes = ["100.64.0.0/10", "2001:db8::/32"]
[[function]]
type = "nat"
public_prefixes = [{}]
{})",
                     options.partition_count, options.public_prefixes, options.nat_keys);
}

void NatTest::start_chain(const ChainOptions& options) {
  harness_.emplace(FunctionRegistry{make_nat_type()}, make_config(options));
}

std::string NatTest::send_outbound(std::uint8_t protocol, const Endpoint& inside,
                                   const Endpoint& remote, std::uint8_t tcp_flags) {
  return get_verdict(
      send_outbound(build_message(Direction::kOutbound, protocol, inside, remote, tcp_flags)));
}

std::string NatTest::send_inbound(std::uint8_t protocol, const Endpoint& public_end,
                                  const Endpoint& remote, std::uint8_t tcp_flags) {
  return get_verdict(
      send_inbound(build_message(Direction::kInbound, protocol, public_end, remote, tcp_flags)));
}

Endpoint NatTest::open_flow(std::uint8_t protocol, const Endpoint& inside, const Endpoint& remote) {
  const HarnessResult result =
      send_outbound(build_message(Direction::kOutbound, protocol, inside, remote, kTcpSyn));
  if (!result.is_forwarded) {
    throw std::runtime_error(fmt::format("the flow from {} was dropped: {}",
                                         testing::PrintToString(inside), result.drop_reason));
  }
  return get_local_endpoint(Direction::kOutbound, result.bytes);
}

Endpoint NatTest::open_connection(const Endpoint& inside, const Endpoint& remote) {
  const Endpoint public_end = open_flow(kTcp, inside, remote);
  EXPECT_EQ(send_inbound(kTcp, public_end, remote, kTcpSyn | kTcpAck), kForwarded);
  EXPECT_EQ(send_outbound(kTcp, inside, remote), kForwarded);
  return public_end;
}

void NatTest::expect_expiry_after(Duration timeout, std::uint8_t protocol,
                                  const Endpoint& public_end) {
  // No flow has this remote end, so the probes refresh nothing.
  const Endpoint prober = make_endpoint("192.0.2.99", 9);
  advance_time(timeout - 1ns);
  EXPECT_EQ(send_inbound(protocol, public_end, prober), kForwarded) << "expired early";
  advance_time(timeout / 500);
  EXPECT_EQ(send_inbound(protocol, public_end, prober), "no_mapping") << "expired late";
}

void NatTest::expect_empty_tables() {
  for (const std::string_view table : {"flows",
                                       "mappings",
                                       "reverse_mappings",
                                       "peers",
                                       "subscribers",
                                       "blocks",
                                       "block_drains",
                                       "port_bitmaps",
                                       "block_bitmaps",
                                       "addresses",
                                       "fragmented_datagrams",
                                       "fragmented_datagram_counts",
                                       "ip_id_counters",
                                       "original_ip_ids",
                                       "refusals",
                                       "partition_refusals",
                                       "reclaim_delays",
                                       "fragment_queues",
                                       "tcp_deliveries",
                                       "moved_mappings",
                                       "reclaim_candidates",
                                       "pending_reclaim_candidates"}) {
    EXPECT_EQ(count_rows(table), 0U) << table;
  }
}

std::vector<Json> NatTest::take_events(std::string_view event_type) {
  std::vector<Json> events = harness_->take_events();
  std::erase_if(events, [&](const Json& event) { return event.at("event_type") != event_type; });
  return events;
}

}  // namespace nat_test
}  // namespace chainkeeper
