// Reads the identifying fields of an X.509 certificate (RFC 5280 section 4.1). Safe on any bytes.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace chainkeeper::ids {

// The contents of DER elements.
struct CertificateFields {
  std::string_view serial;
  std::string_view issuer;
  std::string_view not_before;
  std::string_view not_after;
  std::string_view subject;
};

std::optional<CertificateFields> read_certificate_fields(std::string_view certificate);

// As "C=US, O=Example, CN=example.org".
void append_distinguished_name(std::string_view name, std::string& text);

// As "2027-01-08T12:00:00". `time` comes from read_certificate_fields.
void append_certificate_time(std::string_view time, std::string& text);

}  // namespace chainkeeper::ids
