#include "events.h"

#include <string>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "application/alert_details.h"
#include "application/protocol_text.h"
#include "community_id.h"

namespace chainkeeper::ids {
namespace {

// Exact in a double, which is all that some JSON readers have.
constexpr std::uint64_t kFlowIdMask = (std::uint64_t{1} << 51U) - 1;

std::string get_protocol_name(std::uint8_t protocol) {
  switch (protocol) {
    case kTcp:
      return "TCP";
    case kUdp:
      return "UDP";
    case kIcmp:
      return "ICMP";
    case kIcmpV6:
      return "IPv6-ICMP";
    default:
      return fmt::format("{:03}", protocol);
  }
}

Json describe_subject(const EventSubject& subject) {
  Json fields{{"src_ip", to_string(subject.source_address)},
              {"src_port", subject.source_port},
              {"dest_ip", to_string(subject.destination_address)},
              {"dest_port", subject.destination_port},
              {"proto", get_protocol_name(subject.protocol)}};
  if (subject.protocol == kIcmp || subject.protocol == kIcmpV6) {
    fields["icmp_type"] = subject.icmp_type;
    fields["icmp_code"] = subject.icmp_code;
  }
  if (subject.public_address != 0) {
    fields["public_ip"] = to_string(IpAddress::from_ipv4(subject.public_address));
    fields["public_port"] = subject.public_port;
  }
  return fields;
}

// Each key has the list of its values.
void describe_metadata(std::string_view metadata, Json& alert) {
  while (!metadata.empty()) {
    std::string_view value = take_until(metadata, ',');
    const std::string key(take_word(value));
    if (!value.empty()) alert["metadata"][key].push_back(value);
  }
}

}  // namespace

EventSubject make_event_subject(const Packet& packet, std::uint64_t allocation_id) {
  const bool has_ports = packet.protocol == kTcp || packet.protocol == kUdp;
  return {.source_address = packet.get_source_address(),
          .destination_address = packet.get_destination_address(),
          .flow_id = hash_value(packet.flow, allocation_id) & kFlowIdMask,
          .public_address = packet.is_translated ? packet.public_address : 0,
          .public_port = packet.public_port,
          .source_port = has_ports ? packet.get_source_port() : std::uint16_t{0},
          .destination_port = has_ports ? packet.get_destination_port() : std::uint16_t{0},
          .protocol = packet.protocol,
          .icmp_type = packet.icmp_type,
          .icmp_code = packet.icmp_code};
}

void emit_alert(Context& context, const EventSubject& subject, const Signature& signature,
                bool is_blocked, std::string_view details) {
  Json fields = describe_subject(subject);
  fields["flow_id"] = subject.flow_id;
  if (const auto id = compute_community_id(subject)) fields["community_id"] = *id;
  fields["alert"] = {{"action", is_blocked ? "blocked" : "allowed"},
                     {"gid", signature.generator_id},
                     {"signature_id", signature.id},
                     {"rev", signature.revision},
                     {"signature", signature.message},
                     {"category", signature.category},
                     {"severity", signature.severity}};
  describe_metadata(signature.metadata, fields["alert"]);
  if (signature.is_target_source) {
    const bool is_source = *signature.is_target_source;
    fields["alert"][is_source ? "target" : "source"] = {{"ip", fields["src_ip"]},
                                                        {"port", subject.source_port}};
    fields["alert"][is_source ? "source" : "target"] = {{"ip", fields["dest_ip"]},
                                                        {"port", subject.destination_port}};
  }
  if (subject.application != Application::kUnknown) {
    fields["app_proto"] = kApplicationNames.at(static_cast<std::size_t>(subject.application));
  }
  describe_details(details, fields);
  context.emit_event("alert", fields);
}

void emit_anomaly(Context& context, const EventSubject& subject, std::string_view event_name) {
  Json fields = describe_subject(subject);
  fields["anomaly"] = {{"event", event_name}};
  context.emit_event("anomaly", fields);
}

}  // namespace chainkeeper::ids
