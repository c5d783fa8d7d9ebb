#pragma once

#include <string>

namespace chainkeeper {

struct PemCertificate {
  std::string certificate;
  std::string private_key;
};

// The certificate is valid at any time, as that of a server at `ip_address`, as a client's, and as
// their authority.
PemCertificate generate_self_signed_certificate(const std::string& ip_address);

}  // namespace chainkeeper
