#include "scan_chain.h"

#include <fmt/format.h>

#include "chainkeeper/program.h"

namespace chainkeeper::scan_detector {

Endpoint offset_endpoint(Endpoint endpoint, std::uint32_t address_offset, int port_offset) {
  std::uint8_t* low_bits = endpoint.address.bytes.data() + 12;
  store_big_endian32(low_bits, load_big_endian32(low_bits) + address_offset);
  endpoint.port = static_cast<std::uint16_t>(endpoint.port + port_offset);
  return endpoint;
}

PacketBytes make_segment(const Endpoint& source, const Endpoint& destination, std::uint8_t flags,
                         std::uint32_t sequence) {
  return build_packet({.source = source,
                       .destination = destination,
                       .protocol = kTcp,
                       .tcp_flags = flags,
                       .tcp_sequence = sequence});
}

PacketBytes make_datagram(const Endpoint& source, const Endpoint& destination) {
  return build_packet({.source = source, .destination = destination, .payload = "data"});
}

PacketBytes make_icmp_message(const Endpoint& source, const Endpoint& destination,
                              std::uint8_t type, std::uint8_t code, ByteView payload) {
  return build_packet({.source = source,
                       .destination = destination,
                       .protocol = source.address.is_ipv4() ? kIcmp : kIcmpV6,
                       .payload = get_text(payload),
                       .icmp_type = type,
                       .icmp_code = code,
                       .icmp_rest = payload.empty() ? 77U << 16U : 0});
}

Endpoint get_source_endpoint(ByteView packet) {
  return {IpAddress::from_ipv4(load_big_endian32(&packet[12])), load_big_endian16(&packet[20])};
}

HarnessInput make_input(PacketBytes packet) {
  const bool is_ipv4 = packet[0] >> 4U == 4;
  const bool is_outbound =
      is_ipv4 ? packet[12] == 100 : load_big_endian32(&packet[8]) == 0x20010db8;
  return {is_outbound ? Direction::kOutbound : Direction::kInbound, std::move(packet)};
}

void PrintTo(const SourceCounters& counters, std::ostream* stream) {
  *stream << fmt::format("attempts {}, answered {}, failed {}, refused {}, blocked {}",
                         counters.attempts, counters.answered, counters.failed, counters.refused,
                         counters.blocked);
}

std::string make_config(const ChainOptions& options) {
  return fmt::format(
      "cluster.partitions = {}\nnetwork.subscriber_prefixes = [{}]\n{}\n"
      "[[function]]\ntype = 'scan_detector'\n{}\n",
      options.partition_count, options.subscriber_prefixes, options.earlier_functions,
      options.detector_keys);
}

std::string make_nat_config(std::string_view public_prefix) {
  return fmt::format("[[function]]\ntype = 'nat'\npublic_prefixes = ['{}']\n", public_prefix);
}

ScanChain::ScanChain(const ChainOptions& options)
    : Harness(get_builtin_functions(), make_config(options)),
      plan_{.partition_count = static_cast<std::uint32_t>(options.partition_count)} {}

HarnessResult ScanChain::send(PacketBytes packet) {
  const HarnessInput input = make_input(std::move(packet));
  return send_packet(input.direction, input.bytes);
}

HarnessResult ScanChain::send_to_subscriber(PacketBytes packet) {
  return send_batch({{.direction = Direction::kInbound,
                      .bytes = send(std::move(packet)).bytes,
                      .is_hairpin = true}})
      .front();
}

int ScanChain::send_syns(const Endpoint& source, const Endpoint& first_target, int count) {
  int forwarded_count = 0;
  for (int index = 0; index < count; ++index) {
    forwarded_count +=
        is_forwarded(make_segment(source, offset_endpoint(first_target, index), kTcpSyn)) ? 1 : 0;
  }
  return forwarded_count;
}

void ScanChain::send_exchanges(const Endpoint& source, const Endpoint& first_target, int count,
                               std::uint8_t reply_flags) {
  for (int index = 0; index < count; ++index) {
    const Endpoint target = offset_endpoint(first_target, index);
    send(make_segment(source, target, kTcpSyn));
    send(make_segment(target, source, reply_flags | kTcpAck));
  }
}

Json ScanChain::run_command(std::string_view action, std::string_view address) {
  send_command("scan_detector", {{"action", action}, {"address", address}},
               plan_.get_partition(parse_prefix(address).value_or(Prefix{}).address));
  return take_events().back();
}

std::map<std::string, SourceCounters> ScanChain::get_sources() {
  std::map<std::string, SourceCounters> sources;
  for (const Json& row : get_rows("sources")) {
    const Json& value = row.at("value");
    sources[row.at("key")] = {value.at("attempts"), value.at("answered"), value.at("failed"),
                              value.at("refused"), value.at("blocked")};
  }
  return sources;
}

SourceCounters ScanChain::get_counters(const Endpoint& source) {
  return get_sources()[format_host_key(get_host_key(source.address))];
}

std::vector<Json> ScanChain::get_rows(std::string_view table_name) {
  std::vector<Json> rows = get_state();
  std::erase_if(rows, [&](const Json& row) {
    return row.at("function") != "scan_detector" || row.at("table") != table_name;
  });
  return rows;
}

std::vector<std::string> ScanChain::take_event_types() {
  std::vector<std::string> types;
  for (const Json& event : take_events()) {
    const std::string type = event.at("event_type");
    if (type.starts_with("scan")) types.push_back(type);
  }
  return types;
}

std::vector<Json> ScanChain::take_scan_events() {
  std::vector<Json> events = take_events();
  std::erase_if(events, [](const Json& event) { return event.at("event_type") != "scan"; });
  return events;
}

}  // namespace chainkeeper::scan_detector
