// The buffers of the plaintext handshake messages of one TLS endpoint. Safe on any bytes.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "certificate.h"
#include "transaction.h"

namespace chainkeeper::ids {

inline constexpr std::size_t kMaxHandshakeBytes = 64 << 10;

// The values that Progress has for a handshake.
inline constexpr Progress kServerNameProgress = Progress::kStart;
inline constexpr Progress kHelloProgress = Progress::kHeaders;
inline constexpr Progress kCertificateProgress = Progress::kEnd;

// The values of Buffer::kTlsVersion.
inline constexpr std::array<std::string_view, 6> kTlsVersionNames{"sslv2",  "sslv3",  "tls1.0",
                                                                  "tls1.1", "tls1.2", "tls1.3"};

class TlsHandshake : public Transaction {
 public:
  // Offsets in the handshake bytes. Each is 0 until its part is complete.
  struct Layout {
    std::size_t server_name_end = 0;  // hello_end if the hello has no name.
    std::size_t hello_end = 0;
    std::size_t certificate_end = 0;
    std::size_t missing_size = 1;  // No part becomes complete with fewer further bytes.
    bool has_ended = false;        // No further part follows in plaintext.
    bool is_malformed = false;
  };

  using Transaction::Transaction;

  // `bytes` are the first handshake bytes, and must outlive the use of the buffers.
  Layout parse_messages(std::string_view bytes, bool is_client);

  // Reads only the version. `record` is the start of a stream in the format of SSL 2.
  Layout parse_ssl2_hello(std::string_view record, bool is_client);

  // Sets Buffer::kPayload and, for QUIC, Buffer::kQuicVersion.
  void set_payload(std::string_view payload, std::string_view quic_version = {});

  // Limits the details to the parts up to `progress`, so that they do not depend on how many
  // further bytes have arrived.
  void set_progress(Progress progress) { progress_ = progress; }

  void add_details(std::string& details) override;

 private:
  bool parse_hello(std::string_view body);
  std::optional<std::string_view> find_extension(std::uint16_t type) const;
  std::uint16_t get_version() const;
  void compute_values(Buffer buffer, Values& values) override;
  void compute_certificate_values(Buffer buffer, Values& values);
  void compute_ja3(std::string& text) const;

  bool is_client_ = false;
  bool is_ssl2_hello_ = false;
  Progress progress_ = Progress::kStart;
  std::string_view payload_;
  std::string_view quic_version_;
  std::uint16_t legacy_version_ = 0;
  std::string_view cipher_suites_;
  std::string_view extensions_;
  std::string_view certificate_list_;
  std::optional<CertificateFields> certificate_;
};

}  // namespace chainkeeper::ids
