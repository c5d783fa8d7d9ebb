#include "export/ipfix_record.h"

#include <map>

#include <nlohmann/json.hpp>

#include "chainkeeper/packet.h"
#include "collector/event_line.h"
#include "collector/event_query.h"

namespace chainkeeper {
namespace {

// IANA's registry of IPFIX information elements.
enum class Element : std::uint16_t {
  kProtocolIdentifier = 4,
  kSourceTransportPort = 7,
  kSourceIpv4Address = 8,
  kDestinationTransportPort = 11,
  kDestinationIpv4Address = 12,
  kSourceIpv6Address = 27,
  kDestinationIpv6Address = 28,
  kSourceIpv6PrefixLength = 29,
  kPostNatSourceIpv4Address = 225,
  kPostNaptSourceTransportPort = 227,
  kNatEvent = 230,
  kFirewallEvent = 233,
  kSelectorId = 302,
  kObservationTimeMilliseconds = 323,
  kSelectorName = 335,
  kPortRangeStart = 361,
  kPortRangeEnd = 362,
  kUserName = 371,
  kMobileImsi = 455,
  kMobileMsisdn = 456,
  kNatInstanceId = 463,
};

// Each template has a variant for IPv6, whose ID is one higher.
constexpr std::uint16_t kPortBlockTemplateId = 256;
constexpr std::uint16_t kSessionTemplateId = 258;
constexpr std::uint16_t kAlertTemplateId = 260;

// RFC 8158 section 4.3.
constexpr std::uint8_t kPortBlockAllocation = 16;
constexpr std::uint8_t kPortBlockDeallocation = 17;
// The values of firewallEvent.
constexpr std::uint8_t kFlowCreated = 1;
constexpr std::uint8_t kFlowDeleted = 2;
constexpr std::uint8_t kFlowDenied = 3;
constexpr std::uint8_t kFlowAlert = 4;

// RFC 7011 section 7: one byte holds a length below 255.
constexpr std::uint16_t kVariableLength = 65535;
constexpr std::size_t kMaxStringBytes = 254;

void add_specifier(Element element, std::uint16_t byte_count, IpfixRecord& record) {
  append_big_endian(static_cast<std::uint16_t>(element), 2, record.field_specifiers);
  append_big_endian(byte_count, 2, record.field_specifiers);
}

void add_integer(Element element, std::uint16_t byte_count, std::uint64_t value,
                 IpfixRecord& record) {
  add_specifier(element, byte_count, record);
  append_big_endian(value, byte_count, record.values);
}

// `text` is UTF-8, and is cut between two characters.
void add_string(Element element, std::string_view text, IpfixRecord& record) {
  std::size_t size = std::min(text.size(), kMaxStringBytes);
  while (size < text.size() && (static_cast<std::uint8_t>(text[size]) & 0xc0U) == 0x80U) --size;
  add_specifier(element, kVariableLength, record);
  append_big_endian(size, 1, record.values);
  record.values += text.substr(0, size);
}

void add_address(Element element, const IpAddress& address, std::uint16_t byte_count,
                 IpfixRecord& record) {
  add_specifier(element, byte_count, record);
  record.values += get_text(ByteView(address.bytes).last(byte_count));
}

Prefix parse_prefix_field(const Json& event, const char* key) {
  return parse_prefix(event.at(key).get_ref<const std::string&>()).value();
}

void add_subscriber(const Json& event, IpfixRecord& record) {
  const Prefix prefix = parse_prefix_field(event, "subscriber_ip");
  if (prefix.address.is_ipv4()) {
    return add_address(Element::kSourceIpv4Address, prefix.address, 4, record);
  }
  ++record.template_id;
  add_address(Element::kSourceIpv6Address, prefix.address, 16, record);
  add_integer(Element::kSourceIpv6PrefixLength, 1, prefix.length, record);
}

// RFC 8158 section 4.6, "Port Block Allocation and De-allocation".
void add_port_block_fields(const Json& event, IpfixRecord& record) {
  record.template_id = kPortBlockTemplateId;
  add_integer(Element::kNatEvent, 1,
              event.at("action") == "allocate" ? kPortBlockAllocation : kPortBlockDeallocation,
              record);
  add_subscriber(event, record);
  add_address(Element::kPostNatSourceIpv4Address, parse_prefix_field(event, "public_ip").address, 4,
              record);
  add_integer(Element::kPortRangeStart, 2, event.at("first_port"), record);
  add_integer(Element::kPortRangeEnd, 2, event.at("last_port"), record);
  // nfdump 1.7.1 ignores the range, and would otherwise store no port.
  add_integer(Element::kPostNaptSourceTransportPort, 2, event.at("first_port"), record);
  add_integer(Element::kNatInstanceId, 4, event.at("partition"), record);
}

void add_session_fields(const Json& event, IpfixRecord& record) {
  record.template_id = kSessionTemplateId;
  add_integer(Element::kFirewallEvent, 1,
              event.at("action") == "start" ? kFlowCreated : kFlowDeleted, record);
  add_subscriber(event, record);
  const Json& identity = event.at("reported_identity");
  add_string(Element::kMobileImsi, identity.value("imsi", ""), record);
  add_string(Element::kMobileMsisdn, identity.value("calling_station_id", ""), record);
  add_string(Element::kUserName, identity.value("user_name", ""), record);
}

// EVE has the number of a protocol without a name.
std::uint8_t parse_protocol_name(const std::string& name) {
  static const std::map<std::string, std::uint8_t> numbers{
      {"TCP", kTcp}, {"UDP", kUdp}, {"ICMP", kIcmp}, {"IPv6-ICMP", kIcmpV6}};
  const auto found = numbers.find(name);
  return found != numbers.end() ? found->second : std::stoi(name);
}

// A signature is the selector that has selected the packet (RFC 5477 section 8.1.1).
void add_alert_fields(const Json& event, IpfixRecord& record) {
  const IpAddress source = parse_prefix_field(event, "src_ip").address;
  const IpAddress destination = parse_prefix_field(event, "dest_ip").address;
  const bool is_ipv4 = source.is_ipv4() && destination.is_ipv4();
  record.template_id = kAlertTemplateId + (is_ipv4 ? 0 : 1);
  const Json& alert = event.at("alert");
  add_integer(Element::kFirewallEvent, 1,
              alert.at("action") == "blocked" ? kFlowDenied : kFlowAlert, record);
  add_address(is_ipv4 ? Element::kSourceIpv4Address : Element::kSourceIpv6Address, source,
              is_ipv4 ? 4 : 16, record);
  add_address(is_ipv4 ? Element::kDestinationIpv4Address : Element::kDestinationIpv6Address,
              destination, is_ipv4 ? 4 : 16, record);
  add_integer(Element::kProtocolIdentifier, 1, parse_protocol_name(event.at("proto")), record);
  add_integer(Element::kSourceTransportPort, 2, event.at("src_port"), record);
  add_integer(Element::kDestinationTransportPort, 2, event.at("dest_port"), record);
  add_integer(Element::kSelectorId, 8, alert.at("signature_id"), record);
  add_string(Element::kSelectorName, alert.value("signature", ""), record);
}

}  // namespace

IpfixRecord make_ipfix_record(std::string_view line) {
  const Json event = Json::parse(line);
  IpfixRecord record;
  add_integer(
      Element::kObservationTimeMilliseconds, 8,
      parse_time_field(event, "timestamp").time_since_epoch() / std::chrono::milliseconds(1),
      record);
  const auto& type = event.at("event_type").get_ref<const std::string&>();
  if (type == kBlockEvent) {
    add_port_block_fields(event, record);
  } else if (type == kSessionEvent) {
    add_session_fields(event, record);
  } else {
    add_alert_fields(event, record);
  }
  return record;
}

void append_big_endian(std::uint64_t value, std::size_t byte_count, std::string& bytes) {
  while (byte_count-- > 0) bytes.push_back(static_cast<char>(value >> (8 * byte_count)));
}

}  // namespace chainkeeper
