// Recognizes a protocol by the first bytes of a stream.
#pragma once

#include <cstdint>
#include <string_view>

#include "protocols.h"

namespace chainkeeper::ids {

inline constexpr char kTlsHandshakeRecord = 22;
inline constexpr std::string_view kHttp2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

// The first bit of a record's length is set in SSL 2, and that of its type never in later versions.
constexpr bool starts_with_ssl2_record(std::string_view bytes) {
  return !bytes.empty() && static_cast<unsigned char>(bytes.front()) >= 0x80;
}

struct StreamStart {
  std::string_view bytes;
  bool is_to_server = false;
  std::uint16_t server_port = 0;
  // The bytes start an arbitrary segment, so only signatures that chance does not produce count.
  bool is_midway = false;
  bool accepts_any_method = false;  // Of HTTP. Any word then leaves the protocol undecided.
  bool has_greeting = false;        // The server has sent data.
};

// Returns kUnknown if more bytes are needed, and kFailed if no protocol fits. More bytes change no
// other result.
Application detect_application(const StreamStart& start);

}  // namespace chainkeeper::ids
