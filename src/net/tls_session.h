#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>

#include "net/cluster_key.h"
#include "net/message_buffer.h"
#include "net/traffic_cipher.h"

namespace chainkeeper {

// One end of a TLS 1.3 handshake with a pre-shared key (RFC 8446 section 2.2), without I/O. It
// yields the secrets for the connection's messages, which are not TLS records.
class TlsSession {
 public:
  struct Options {
    AuthenticationTag pre_shared_key{};
    bool is_client = false;
    bool allows_plaintext = false;
  };

  explicit TlsSession(const Options& options);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Appends the records for the peer to `output`. Returns true once the peer has proved that it has
  // the key. Throws DecodeError.
  bool continue_handshake(ByteView input, MessageBuffer& output);

  // Returns a part of the client's random value, once the key has authenticated a ClientHello
  // (RFC 8446 section 4.2.11.2). A recorded ClientHello gives the same result again.
  std::optional<std::uint64_t> find_client_nonce() const;

  // The remaining methods require a complete handshake.

  // Returns true if both ends have `allows_plaintext`.
  bool has_negotiated_plaintext() const;

  StreamSecrets export_secrets() const;

 private:
  Options options_;  // OpenSSL's callbacks hold its address.
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace chainkeeper
