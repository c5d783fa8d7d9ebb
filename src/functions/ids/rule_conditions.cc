#include "rule_conditions.h"

#include <algorithm>
#include <optional>

#include "stage_search.h"

namespace chainkeeper::ids {
namespace {

bool passes_test(const NumberTest& test, std::int64_t value) {
  return compare_numbers(value, test.comparison, test.value) && value < test.upper_bound;
}

bool passes_flags_test(const FlagsTest& test, std::uint8_t flags) {
  flags &= ~test.ignored_flags;
  switch (test.mode) {
    case FlagsTest::Mode::kExactly:
      return flags == test.flags;
    case FlagsTest::Mode::kAll:
      return (flags & test.flags) == test.flags;
    case FlagsTest::Mode::kAny:
      return (flags & test.flags) != 0;
    case FlagsTest::Mode::kNotAll:
      return (flags & test.flags) != test.flags;
  }
  return false;
}

// RFC 792, RFC 950 and RFC 4443: echo, timestamp, information and address mask messages.
bool has_icmp_identifier(const Packet& packet) {
  const std::uint8_t type = packet.icmp_type;
  if (packet.protocol == kIcmpV6) return type == 128 || type == 129;
  return packet.protocol == kIcmp && (type == 0 || type == 8 || (type >= 13 && type <= 18));
}

std::optional<std::int64_t> read_header_field(HeaderField field, const Inspection& inspection) {
  using Value = std::optional<std::int64_t>;
  constexpr std::uint8_t kMaxSegmentSizeOption = 2;
  const Packet& packet = inspection.packet;
  const auto& [network, transport, is_reassembled] = inspection.headers;
  const bool has_ipv4_header = packet.has_ipv4_header() && !network.empty();
  const bool has_tcp_header = packet.protocol == kTcp && !transport.empty();
  switch (field) {
    case HeaderField::kIpVersion:
      return packet.is_ipv4() ? 4 : 6;
    case HeaderField::kProtocol:
      return packet.protocol;
    case HeaderField::kTimeToLive:
      return packet.ttl;
    case HeaderField::kTypeOfService:
      return has_ipv4_header ? Value(network[1]) : std::nullopt;
    case HeaderField::kIpId:  // As it was sent. A NAT may have changed Packet::ip_id.
      return has_ipv4_header ? Value(load_big_endian16(&network[4])) : std::nullopt;
    case HeaderField::kHasEqualAddresses:
      return packet.get_source_address() == packet.get_destination_address();
    case HeaderField::kIsReassembled:
      return is_reassembled;
    case HeaderField::kFragmentOffset:
      return has_ipv4_header || packet.is_fragment() ? Value(packet.fragment_offset) : std::nullopt;
    case HeaderField::kTcpSequence:
      return has_tcp_header ? Value(packet.tcp_sequence) : std::nullopt;
    case HeaderField::kTcpAcknowledgement:
      return has_tcp_header ? Value(packet.tcp_acknowledgement) : std::nullopt;
    case HeaderField::kTcpWindow:
      return has_tcp_header ? Value(packet.tcp_window) : std::nullopt;
    case HeaderField::kTcpMaxSegmentSize: {
      const std::uint8_t* data = find_header_option(transport, kMaxSegmentSizeOption, 2);
      return data != nullptr ? Value(load_big_endian16(data)) : std::nullopt;
    }
    case HeaderField::kIcmpId:
    case HeaderField::kIcmpSequence:
      if (transport.empty() || !has_icmp_identifier(packet)) return std::nullopt;
      return load_big_endian16(&transport[field == HeaderField::kIcmpId ? 4 : 6]);
    case HeaderField::kIpOption:
      break;
  }
  return std::nullopt;
}

bool passes_header_test(const HeaderTest& test, const Inspection& inspection) {
  if (test.field == HeaderField::kIpOption && inspection.packet.has_ipv4_header()) {
    bool has_option = false;
    visit_header_options(inspection.headers.network, [&](std::uint8_t type, ByteView /*data*/) {
      has_option |= passes_test(test.test, type);
    });
    return has_option;
  }
  const std::optional<std::int64_t> value = read_header_field(test.field, inspection);
  return value && passes_test(test.test, *value);
}

bool passes_fragment_flags_test(const FlagsTest& test, const Inspection& inspection) {
  const PacketHeaders& headers = inspection.headers;
  // A reassembled datagram has no More Fragments flag, which is the lowest of the three.
  return inspection.packet.has_ipv4_header() && !headers.network.empty() &&
         passes_flags_test(test, (headers.network[6] >> 5U) & (headers.is_reassembled ? 6U : 7U));
}

// The first datagram in each direction of a UDP flow ends its protocol detection.
bool ends_protocol_detection(const Inspection& inspection) {
  return inspection.get_stream().has_new_protocol ||
         (inspection.packet.protocol == kUdp && inspection.is_first_in_direction);
}

// An address-only or detection-only verdict is also tried on later packets, so that a reloaded rule
// stops open flows. Without a reload it has already matched, unless a pass rule overrode it.
bool sees_packet(const Rule& rule, const Inspection& inspection) {
  if (inspection.packet.is_fragment()) return rule.sees_fragments;
  if (!rule.is_address_only && !rule.is_detection_only) return true;
  return (rule.is_address_only ? inspection.is_first_in_direction
                               : ends_protocol_detection(inspection)) ||
         (rule.action != Action::kAlert && !rule.has_shared_condition() &&
          !inspection.flow.has_passed_packet);
}

// Counts sequence numbers, as Suricata does, so the SYN counts as one.
Position get_stream_size(const Inspection& inspection, Direction direction) {
  const Stream& stream = inspection.flow.get_stream(direction);
  if (!stream.has_origin) return 0;
  Position end = std::max(stream.get_next_position(), kOrigin);
  if (const Packet& packet = inspection.packet; direction == packet.direction) {
    end = std::max(end, stream.get_position(get_payload_sequence(packet) + packet.payload.size()));
  }
  return end - kOrigin + 1;
}

bool passes_stream_size_test(const StreamSizeTest& test, const Inspection& inspection) {
  const Direction client_direction = inspection.flow.client_direction;
  const bool has_client_size =
      passes_test(test.test, get_stream_size(inspection, client_direction));
  const bool has_server_size =
      passes_test(test.test, get_stream_size(inspection, reverse_direction(client_direction)));
  switch (test.streams) {
    case StreamSizeTest::Streams::kClient:
      return has_client_size;
    case StreamSizeTest::Streams::kServer:
      return has_server_size;
    case StreamSizeTest::Streams::kBoth:
      return has_client_size && has_server_size;
    case StreamSizeTest::Streams::kEither:
      return has_client_size || has_server_size;
  }
  return false;
}

// The data of a SYN reaches the application once the connection is established (RFC 7413), and is
// inspected only now. So it counts as both established and not.
bool matches_flow_state(const Rule& rule, const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  return rule.is_established != !inspection.is_established() ||
         (rule.is_established == true && packet.protocol == kTcp &&
          (packet.tcp_flags & kTcpRst) == 0 &&
          (rule.inspects_payload() || !packet.payload.empty()));
}

bool matches_application(ApplicationSet applications, const Inspection& inspection) {
  if (!inspection.is_dns()) {
    // A later datagram may still identify the flow, so its row does not store a failure.
    const Application application = inspection.flow.application;
    const bool has_failed =
        application == Application::kUnknown && inspection.packet.protocol == kUdp;
    return has_application(applications, has_failed ? Application::kFailed : application);
  }
  return has_application(applications, Application::kDns) ||
         has_application(applications, inspection.get_application());
}

// With ambiguous roles, a sender may have chosen its own. So a role earns no pass, and hides only
// the rules on another role's parsed messages.
bool matches_direction(const Rule& rule, const Inspection& inspection) {
  if (inspection.flow.has_ambiguous_roles && rule.depends_on_roles()) [[unlikely]] {
    if (rule.action == Action::kPass) return false;
    if (rule.sections.empty()) return true;
  }
  return rule.is_to_server != !inspection.is_to_server();
}

}  // namespace

bool passes_tests(const std::vector<NumberTest>& tests, std::int64_t value) {
  return std::ranges::all_of(tests,
                             [&](const NumberTest& test) { return passes_test(test, value); });
}

bool matches_conditions(const Rule& rule, const Inspection& inspection) {
  const Packet& packet = inspection.packet;
  return matches_direction(rule, inspection) && matches_flow_state(rule, inspection) &&
         sees_packet(rule, inspection) && matches_application(rule.applications, inspection) &&
         passes_tests(rule.payload_size_tests, packet.payload.size()) &&
         passes_tests(rule.icmp_type_tests, packet.icmp_type) &&
         passes_tests(rule.icmp_code_tests, packet.icmp_code) &&
         std::ranges::all_of(
             rule.flags_tests,
             [&](const auto& test) { return passes_flags_test(test, packet.tcp_flags); }) &&
         std::ranges::all_of(
             rule.fragment_flags_tests,
             [&](const auto& test) { return passes_fragment_flags_test(test, inspection); }) &&
         std::ranges::all_of(
             rule.header_tests,
             [&](const auto& test) { return passes_header_test(test, inspection); }) &&
         std::ranges::all_of(rule.stream_size_tests, [&](const auto& test) {
           return passes_stream_size_test(test, inspection);
         });
}

}  // namespace chainkeeper::ids
