#include "runtime/record.h"

namespace chainkeeper {

void check_record(RecordKind kind, std::size_t body_byte_count) {
  const bool is_valid =
      is_packet(kind) ||
      ((kind == RecordKind::kTick || kind == RecordKind::kCaptureEnd) && body_byte_count == 0) ||
      (kind == RecordKind::kCommand && body_byte_count > 1) ||
      (kind == RecordKind::kRelease && body_byte_count == sizeof(IpAddress)) ||
      (kind == RecordKind::kReload &&
       (body_byte_count == sizeof(ConfigVersion) || body_byte_count == sizeof(ConditionalReload)));
  if (!is_valid || body_byte_count > kMaxPacketBytes) {
    throw DecodeError(fmt::format("record has kind {} and a body of {} bytes",
                                  static_cast<int>(kind), body_byte_count));
  }
}

std::vector<std::uint8_t> make_command_body(std::size_t function_index, std::string_view json) {
  std::vector<std::uint8_t> body{static_cast<std::uint8_t>(function_index)};
  body.insert(body.end(), json.begin(), json.end());
  return body;
}

}  // namespace chainkeeper
