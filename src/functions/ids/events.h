// The EVE records of the intrusion detector.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "chainkeeper/context.h"
#include "rule.h"

namespace chainkeeper::ids {

// What an event says about its packet. It is plain data, so a shared operation can carry it.
struct EventSubject {
  IpAddress source_address;
  IpAddress destination_address;
  std::uint64_t flow_id = 0;
  std::uint32_t public_address = 0;  // 0 if the packet was not translated.
  std::uint16_t public_port = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  std::uint8_t protocol = 0;
  std::uint8_t icmp_type = 0;
  std::uint8_t icmp_code = 0;
  Application application = Application::kUnknown;
  std::array<std::uint8_t, 2> reserved{};
};

// `allocation_id` distinguishes the flows that use one tuple in turn.
EventSubject make_event_subject(const Packet& packet, std::uint64_t allocation_id);

// See application/alert_details.h for `details`.
void emit_alert(Context& context, const EventSubject& subject, const Signature& signature,
                bool is_blocked, std::string_view details);

void emit_anomaly(Context& context, const EventSubject& subject, std::string_view event_name);

}  // namespace chainkeeper::ids
