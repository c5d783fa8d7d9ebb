#include "net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <string_view>

#include "base/byte_reader.h"
#include "base/invariant.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kExporterLabel = "EXPORTER-chainkeeper-messages";
constexpr std::string_view kKeyIdentity = "chainkeeper";
constexpr std::string_view kPlaintextProtocolList = "\x09plaintext";  // RFC 7301 section 3.1.

const TlsSession::Options& get_options(const SSL* ssl) {
  return *static_cast<const TlsSession::Options*>(SSL_get_app_data(ssl));
}

unsigned copy_key(SSL* ssl, const char* /*identity*/, unsigned char* key, unsigned /*capacity*/) {
  return std::ranges::copy(get_options(ssl).pre_shared_key, key).out - key;
}

unsigned copy_identity_and_key(SSL* ssl, const char* /*hint*/, char* identity,
                               unsigned identity_capacity, unsigned char* key, unsigned capacity) {
  identity[kKeyIdentity.copy(identity, identity_capacity - 1)] = '\0';
  return copy_key(ssl, identity, key, capacity);
}

int select_protocol(SSL* ssl, const unsigned char** selected, unsigned char* selected_size,
                    const unsigned char* offered, unsigned offered_size, void* /*argument*/) {
  if (!get_options(ssl).allows_plaintext ||
      get_text(ByteView(offered, offered_size)) != kPlaintextProtocolList) {
    return SSL_TLSEXT_ERR_NOACK;
  }
  *selected = offered + 1;
  *selected_size = offered[0];
  return SSL_TLSEXT_ERR_OK;
}

SSL_CTX* create_context() {
  // Other threads may still use their connections while the process exits.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  CHECK_INVARIANT(context != nullptr &&
                      SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                      SSL_CTX_set1_groups_list(context, "X25519") == 1,
                  "OpenSSL does not offer TLS 1.3 with AES-128-GCM and X25519");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_psk_client_callback(context, copy_identity_and_key);
  SSL_CTX_set_psk_server_callback(context, copy_key);
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
  return context;
}

SSL* create_connection() {
  static SSL_CTX* const context = create_context();
  SSL* ssl = SSL_new(context);
  CHECK_INVARIANT(ssl != nullptr, "SSL_new failed");
  SSL_set_bio(ssl, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  return ssl;
}

}  // namespace

TlsSession::TlsSession(const Options& options)
    : options_(options), ssl_(create_connection(), SSL_free) {
  SSL_set_app_data(ssl_.get(), &options_);
  (options.is_client ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
  if (options.is_client && options.allows_plaintext) {
    SSL_set_alpn_protos(ssl_.get(), get_text_bytes(kPlaintextProtocolList).data(),
                        kPlaintextProtocolList.size());
  }
}

bool TlsSession::continue_handshake(ByteView input, MessageBuffer& output) {
  BIO_write(SSL_get_rbio(ssl_.get()), input.data(), input.size());
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1 && SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) {
    const char* reason = ERR_reason_error_string(ERR_peek_last_error());
    ERR_clear_error();
    throw DecodeError(fmt::format("the peer has a different cluster key (TLS: {})",
                                  reason != nullptr ? reason : "closed"));
  }
  // A server can ignore the key and present a certificate instead.
  if (result == 1 && SSL_session_reused(ssl_.get()) != 1) {
    throw DecodeError("the peer has not used the cluster key");
  }
  BIO* records = SSL_get_wbio(ssl_.get());
  const std::size_t byte_count = BIO_ctrl_pending(records);
  BIO_read(records, output.extend(byte_count), byte_count);
  return result == 1;
}

std::optional<std::uint64_t> TlsSession::find_client_nonce() const {
  if (SSL_session_reused(ssl_.get()) != 1) return std::nullopt;
  std::array<std::uint8_t, sizeof(std::uint64_t)> nonce{};
  SSL_get_client_random(ssl_.get(), nonce.data(), nonce.size());
  return load_unaligned<std::uint64_t>(nonce.data());
}

bool TlsSession::has_negotiated_plaintext() const {
  const unsigned char* protocol = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &protocol, &size);
  return size != 0;
}

// RFC 8446 section 7.5.
StreamSecrets TlsSession::export_secrets() const {
  std::array<TrafficSecret, 2> secrets{};  // The client's output, and then the server's.
  CHECK_INVARIANT(SSL_export_keying_material(ssl_.get(), reinterpret_cast<std::uint8_t*>(&secrets),
                                             sizeof(secrets), kExporterLabel.data(),
                                             kExporterLabel.size(), nullptr, 0, 0) == 1,
                  "SSL_export_keying_material failed");
  if (!options_.is_client) std::swap(secrets[0], secrets[1]);
  return {secrets[0], secrets[1]};
}

}  // namespace chainkeeper
