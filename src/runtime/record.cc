#include "runtime/record.h"

#include <numeric>

#include "base/codec.h"

namespace chainkeeper {

void check_record(RecordKind kind, ByteView body) {
  const std::size_t body_byte_count = body.size();
  const bool is_valid =
      is_packet(kind) || kind == RecordKind::kSession ||
      ((kind == RecordKind::kTick || kind == RecordKind::kCaptureEnd) && body_byte_count == 0) ||
      (kind == RecordKind::kRecovery && body_byte_count == sizeof(RecoveryScope)) ||
      (kind == RecordKind::kCommand && body_byte_count > 1) ||
      (kind == RecordKind::kProgress && body_byte_count == sizeof(Progress)) ||
      (kind == RecordKind::kRelease && body_byte_count == sizeof(IpAddress)) ||
      (kind == RecordKind::kReload && body_byte_count >= sizeof(ConfigVersion));
  if (!is_valid || body_byte_count > kMaxPacketBytes) {
    throw DecodeError(fmt::format("record has kind {} and a body of {} bytes",
                                  static_cast<int>(kind), body_byte_count));
  }
  if (kind == RecordKind::kSession) decode_session_report(body);
  if (kind != RecordKind::kReload) return;
  if (const auto chain = find_next_chain(body); chain && !chain->is_valid()) {
    throw DecodeError("reload record has an invalid chain");
  }
}

std::vector<std::uint8_t> make_command_body(FunctionId function_id, std::string_view json) {
  std::vector<std::uint8_t> body{function_id};
  body.insert(body.end(), json.begin(), json.end());
  return body;
}

SessionReport decode_session_report(ByteView body) {
  ByteReader reader(body);
  return decode<SessionReport>(reader);
}

std::optional<SessionReport> make_follow_up_report(SessionReport cause, ByteView encoded) {
  ByteReader reader(encoded);
  const auto [subscriber, plans, next_group, step] = decode<SessionFollowUp>(reader);
  if (std::holds_alternative<RepeatedStop>(step)) return std::nullopt;
  cause.first_group = next_group;
  cause.step = step;
  if (next_group > 0) return cause;
  if (plans.empty()) {
    const bool is_for_directory =
        std::holds_alternative<AddressClaim>(step) || std::holds_alternative<AddressSearch>(step);
    if (const auto* change = std::get_if<AddressChange>(&step)) {
      cause.set_event(change->event);
      cause.datagram_hash = 0;
    }
    cause.subscriber = subscriber;
    cause.scope = is_for_directory ? SessionScope::kDirectory : SessionScope::kAddress;
    cause.status = SessionStatus::kStop;
    return cause;
  }
  return SessionReport{.subscriber = subscriber,
                       .status = SessionStatus::kInterim,
                       .plan = plans.front(),
                       .other_plans = {plans.begin() + 1, plans.end()},
                       .restores_plan = true};
}

std::vector<std::uint32_t> list_follow_up_partitions(const SessionReport& report,
                                                     std::uint32_t source_partition,
                                                     const AddressPlan& plan) {
  if (report.scope == SessionScope::kAddress) return {plan.get_partition(report.subscriber)};
  if (std::holds_alternative<AddressClaim>(report.step))  // The ID's lowest bit is always set.
    return {static_cast<std::uint32_t>(report.session_id / 2 % plan.partition_count)};
  if (!std::holds_alternative<AddressSearch>(report.step)) return {source_partition};
  std::vector<std::uint32_t> partitions(plan.partition_count);
  std::iota(partitions.begin(), partitions.end(), 0U);
  return partitions;
}

std::optional<Chain> find_next_chain(ByteView body) {
  if (body.size() == sizeof(ConfigVersion)) return std::nullopt;
  ByteReader reader(body);
  return decode<ConditionalReload>(reader).chain;
}

}  // namespace chainkeeper
