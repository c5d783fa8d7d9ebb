// Reads the names in DNS queries and TLS ClientHellos. Safe on any bytes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "regular_expression.h"

namespace chainkeeper::ids {

inline constexpr std::uint8_t kTlsHandshakeRecord = 22;

// Iterates over the question names of a DNS query (RFC 1035 section 4.1). A response has none.
class DnsQuestionReader {
 public:
  explicit DnsQuestionReader(std::string_view message);

  // Sets `name` to the next name, with dots between its labels. Returns false after the last one,
  // or at a malformed one.
  bool read_name(std::string& name);

 private:
  std::string_view message_;
  std::size_t offset_;
  std::size_t remaining_count_ = 0;
};

// Whether `stream` starts with the header of a TLS handshake record.
bool starts_with_tls_record(std::string_view stream);

struct ServerNameResult {
  Outcome outcome = Outcome::kMismatch;
  std::size_t end_offset = 0;  // With kMatch: the offset after the server_name extension.

  friend bool operator==(const ServerNameResult&, const ServerNameResult&) = default;
};

// Reads the server name (RFC 6066 section 3) from the first bytes of a client's stream. The result
// is kMatch as soon as the name is complete, and kMismatch if the stream has none. `scratch` is
// overwritten.
ServerNameResult read_server_name(std::string_view stream, std::string& scratch, std::string& name);

}  // namespace chainkeeper::ids
