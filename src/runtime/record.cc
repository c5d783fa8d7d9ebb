#include "runtime/record.h"

#include "base/codec.h"
#include "runtime/loss_ledger.h"

namespace chainkeeper {

void check_record(RecordKind kind, ByteView body) {
  const std::size_t body_byte_count = body.size();
  const bool is_valid =
      has_arrival_time(kind) || kind == RecordKind::kSession ||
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
  if (kind == RecordKind::kLoss) decode_lost_replies(body);
  if (kind != RecordKind::kReload) return;
  if (const auto chain = find_next_chain(body); chain && !chain->is_valid()) {
    throw DecodeError("reload record has an invalid chain");
  }
}

std::vector<std::uint8_t> make_command_body(FunctionId function_id, std::string_view json,
                                            std::string_view audit_json) {
  std::vector<std::uint8_t> body{function_id};
  body.insert(body.end(), json.begin(), json.end());
  if (audit_json.empty()) return body;
  body.push_back(0);
  body.insert(body.end(), audit_json.begin(), audit_json.end());
  return body;
}

CommandTexts split_command_body(ByteView body) {
  const std::string_view text = get_text(body.subspan(1));
  const std::size_t separator = text.find('\0');
  if (separator == std::string_view::npos) return {text};
  return {text.substr(0, separator), text.substr(separator + 1)};
}

SessionReport decode_session_report(ByteView body) {
  ByteReader reader(body);
  return decode_whole<SessionReport>(reader);
}

std::optional<Chain> find_next_chain(ByteView body) {
  if (body.size() == sizeof(ConfigVersion)) return std::nullopt;
  ByteReader reader(body);
  return decode<ConditionalReload>(reader).chain;
}

}  // namespace chainkeeper
