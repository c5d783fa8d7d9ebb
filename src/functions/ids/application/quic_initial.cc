#include "quic_initial.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include "chainkeeper/bytes.h"
#include "digest.h"

namespace chainkeeper::ids {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kQuicTagBytes = 16;
constexpr std::size_t kQuicKeyBytes = 16;
constexpr std::size_t kQuicNonceBytes = 12;
constexpr std::size_t kMaxPacketNumberBytes = 4;
constexpr std::size_t kMaxConnectionIdBytes = 20;

struct QuicVersion {
  std::string_view number;
  unsigned initial_type = 0;
  std::string_view salt;
  std::string_view label;
  std::string_view retry_key;
  std::string_view retry_nonce;
};

constexpr QuicVersion kQuicVersion1{
    "\0\0\0\1"sv,
    0,
    "\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a"sv,
    "quic ",
    "\xbe\x0c\x69\x0b\x9f\x66\x57\x5a\x1d\x76\x6b\x54\xe3\x68\xc8\x4e"sv,
    "\x46\x15\x99\xd3\x5d\x63\x2b\xf2\x23\x98\x25\xbb"sv};
constexpr QuicVersion kQuicVersion2{
    "\x6b\x33\x43\xcf",
    1,
    "\x0d\xed\xe3\xde\xf7\x00\xa6\xdb\x81\x93\x81\xbe\x6e\x26\x9d\xcb\xf9\xbd\x2e\xd9"sv,
    "quicv2 ",
    "\x8f\xb4\xb0\x1b\x56\xac\x48\xe2\x60\xfb\xcb\xce\xad\x7c\xcc\x92"sv,
    "\xd8\x69\x69\xbc\x2d\x7c\x6d\x99\x90\xef\xb0\x4a"sv};

const QuicVersion& get_quic_version(std::string_view number) {
  return number == kQuicVersion2.number ? kQuicVersion2 : kQuicVersion1;
}

EVP_MAC_CTX* create_hmac_context() {
  static EVP_MAC* const algorithm = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  require_openssl_success(algorithm != nullptr);
  return EVP_MAC_CTX_new(algorithm);
}

}  // namespace

std::uint64_t read_quic_integer(FieldReader& reader) {
  const std::uint64_t first_byte = reader.read_number(1);
  const std::size_t further_size = (1U << (first_byte >> 6U)) - 1;
  return ((first_byte & 0x3fU) << (8 * further_size)) | reader.read_number(further_size);
}

std::optional<std::string_view> read_hello_version(std::string_view datagram) {
  FieldReader reader(datagram);
  const std::uint64_t first_byte = reader.read_number(1);
  const std::string_view number = reader.read_bytes(4);
  if (first_byte < 0x80 || reader.is_truncated()) return std::nullopt;
  const QuicVersion& version = get_quic_version(number);
  // In both versions, the types of 0-RTT and Handshake are the two after that of Initial.
  const std::uint64_t type_offset = ((first_byte >> 4U) - version.initial_type) & 3U;
  if (number == version.number && (type_offset == 1 || type_offset == 2)) return std::nullopt;
  return number;
}

// RFC 9000 section 17.2.2.
std::optional<InitialPacket> read_initial_packet(std::string_view datagram) {
  FieldReader reader(datagram);
  const std::uint64_t first_byte = reader.read_number(1);
  InitialPacket packet{.version = reader.read_bytes(4)};
  const QuicVersion& version = get_quic_version(packet.version);
  if (packet.version != version.number ||
      (first_byte & 0xb0U) != (0x80U | (version.initial_type << 4U))) {
    return std::nullopt;
  }
  packet.connection_id = reader.read_vector(1);
  reader.read_vector(1);                         // The source connection ID.
  reader.read_bytes(read_quic_integer(reader));  // The token.
  const std::size_t protected_size = reader.read_bytes(read_quic_integer(reader)).size();
  if (protected_size < kMaxPacketNumberBytes + kQuicTagBytes ||
      packet.connection_id.size() > kMaxConnectionIdBytes) {
    return std::nullopt;
  }
  packet.bytes = datagram.substr(0, datagram.size() - reader.get_rest().size());
  packet.number_offset = packet.bytes.size() - protected_size;
  return packet;
}

bool is_retry_packet(std::string_view datagram) {
  FieldReader reader(datagram);
  const std::uint64_t first_byte = reader.read_number(1);
  const std::string_view number = reader.read_bytes(4);
  const QuicVersion& version = get_quic_version(number);
  // In both versions, the type of Retry is the third after that of Initial.
  return first_byte >= 0x80 && number == version.number &&
         (((first_byte >> 4U) - version.initial_type) & 3U) == 3 &&
         reader.get_rest().size() > kQuicTagBytes;
}

InitialDecryptor::InitialDecryptor()
    : hmac_(create_hmac_context(), EVP_MAC_CTX_free),
      header_cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free),
      payload_cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  std::string digest_name = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  require_openssl_success(hmac_ && header_cipher_ && payload_cipher_ &&
                          EVP_MAC_CTX_set_params(hmac_.get(), parameters.data()) == 1 &&
                          EVP_EncryptInit_ex2(header_cipher_.get(), EVP_aes_128_ecb(), nullptr,
                                              nullptr, nullptr) == 1 &&
                          EVP_DecryptInit_ex2(payload_cipher_.get(), EVP_aes_128_gcm(), nullptr,
                                              nullptr, nullptr) == 1);
}

std::optional<std::string_view> InitialDecryptor::decrypt_packet(const InitialPacket& packet,
                                                                 std::string_view connection_id,
                                                                 bool is_from_server) {
  const QuicVersion& version = get_quic_version(packet.version);
  const Secret secret = expand_label(compute_hmac(version.salt, connection_id),
                                     is_from_server ? "server " : "client ", "in", sizeof(Secret));
  const Secret header_key = expand_label(secret, version.label, "hp", kQuicKeyBytes);
  const Secret key = expand_label(secret, version.label, "key", kQuicKeyBytes);
  Secret nonce = expand_label(secret, version.label, "iv", kQuicNonceBytes);

  // RFC 9001 section 5.4: a sample of the payload masks the packet number and its length.
  plaintext_ = packet.bytes;
  auto* const header = reinterpret_cast<std::uint8_t*>(plaintext_.data());
  std::uint8_t* const number = header + packet.number_offset;
  std::array<std::uint8_t, kQuicKeyBytes> mask{};
  int size = 0;
  require_openssl_success(EVP_EncryptInit_ex2(header_cipher_.get(), nullptr, header_key.data(),
                                              nullptr, nullptr) == 1 &&
                          EVP_EncryptUpdate(header_cipher_.get(), mask.data(), &size,
                                            number + kMaxPacketNumberBytes, mask.size()) == 1);
  header[0] ^= mask[0] & 0x0fU;
  const std::size_t number_size = (header[0] & 3U) + 1;
  for (std::size_t index = 0; index < number_size; ++index) {
    number[index] ^= mask[1 + index];
    nonce[kQuicNonceBytes - number_size + index] ^= number[index];
  }

  std::uint8_t* const payload = number + number_size;
  std::uint8_t* const tag = header + plaintext_.size() - kQuicTagBytes;
  EVP_CIPHER_CTX* const cipher = payload_cipher_.get();
  require_openssl_success(
      EVP_DecryptInit_ex2(cipher, nullptr, key.data(), nonce.data(), nullptr) == 1 &&
      EVP_DecryptUpdate(cipher, nullptr, &size, header, static_cast<int>(payload - header)) == 1 &&
      EVP_DecryptUpdate(cipher, payload, &size, payload, static_cast<int>(tag - payload)) == 1 &&
      EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kQuicTagBytes, tag) == 1);
  if (EVP_DecryptFinal_ex(cipher, tag, &size) != 1) return std::nullopt;
  return get_text({payload, tag});
}

bool InitialDecryptor::verify_retry_tag(std::string_view retry, std::string_view connection_id) {
  const QuicVersion& version = get_quic_version(retry.substr(1, 4));
  plaintext_.assign(1, static_cast<char>(connection_id.size())).append(connection_id).append(retry);
  auto* const pseudo_packet = reinterpret_cast<std::uint8_t*>(plaintext_.data());
  std::uint8_t* const tag = pseudo_packet + plaintext_.size() - kQuicTagBytes;
  EVP_CIPHER_CTX* const cipher = payload_cipher_.get();
  int size = 0;
  require_openssl_success(
      EVP_DecryptInit_ex2(cipher, nullptr, get_text_bytes(version.retry_key).data(),
                          get_text_bytes(version.retry_nonce).data(), nullptr) == 1 &&
      EVP_DecryptUpdate(cipher, nullptr, &size, pseudo_packet,
                        static_cast<int>(tag - pseudo_packet)) == 1 &&
      EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kQuicTagBytes, tag) == 1);
  return EVP_DecryptFinal_ex(cipher, tag, &size) == 1;
}

InitialDecryptor::Secret InitialDecryptor::compute_hmac(std::string_view key,
                                                        std::string_view message) {
  Secret result{};
  std::size_t size = 0;
  require_openssl_success(
      EVP_MAC_init(hmac_.get(), get_text_bytes(key).data(), key.size(), nullptr) == 1 &&
      EVP_MAC_update(hmac_.get(), get_text_bytes(message).data(), message.size()) == 1 &&
      EVP_MAC_final(hmac_.get(), result.data(), &size, result.size()) == 1);
  return result;
}

// HKDF-Expand-Label (RFC 8446 section 7.1). The first `size` bytes of the result count.
InitialDecryptor::Secret InitialDecryptor::expand_label(const Secret& secret,
                                                        std::string_view label,
                                                        std::string_view suffix,
                                                        std::uint8_t size) {
  constexpr std::string_view kPrefix = "tls13 ";
  label_ = {0, static_cast<char>(size),
            static_cast<char>(kPrefix.size() + label.size() + suffix.size())};
  label_.append(kPrefix).append(label).append(suffix).append("\0\1"sv);
  return compute_hmac(get_text(secret), label_);
}

}  // namespace chainkeeper::ids
