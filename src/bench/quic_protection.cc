#include "bench/quic_protection.h"

#include <array>
#include <memory>

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/invariant.h"
#include "chainkeeper/bytes.h"

namespace chainkeeper::bench {
namespace {

using QuicSecret = std::array<std::uint8_t, 32>;

constexpr std::string_view kInitialSalt =
    "\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a";
constexpr int kAesBlockBytes = 16;
constexpr int kNonceBytes = 12;

QuicSecret compute_hmac(std::string_view key, std::string_view message) {
  QuicSecret result{};
  const auto* output = HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                            get_text_bytes(message).data(), message.size(), result.data(), nullptr);
  CHECK_INVARIANT(output != nullptr, "HMAC failed");
  return result;
}

// HKDF-Expand-Label (RFC 8446 section 7.1). The first `byte_count` bytes of the result count.
QuicSecret derive_secret(const QuicSecret& secret, std::string_view label, char byte_count) {
  return compute_hmac(get_text(secret), fmt::format("{0}{1}{2}tls13 {3}{0}\1", '\0', byte_count,
                                                    static_cast<char>(6 + label.size()), label));
}

}  // namespace

std::string protect_initial_packet(std::string_view connection_id, bool is_from_client,
                                   std::uint8_t packet_number, std::string_view frames) {
  const QuicSecret secret =
      derive_secret(compute_hmac(kInitialSalt, connection_id),
                    is_from_client ? "client in" : "server in", sizeof(QuicSecret));
  const QuicSecret key = derive_secret(secret, "quic key", kAesBlockBytes);
  const QuicSecret header_key = derive_secret(secret, "quic hp", kAesBlockBytes);
  QuicSecret nonce = derive_secret(secret, "quic iv", kNonceBytes);
  nonce[kNonceBytes - 1] ^= packet_number;

  const std::string_view destination = is_from_client ? connection_id : "";
  const std::size_t length = 1 + frames.size() + kAesBlockBytes;
  std::string packet{'\xc0', 0, 0, 0, 1, static_cast<char>(destination.size())};
  packet.append(destination)
      .append({0, 0, static_cast<char>(0x40 + (length >> 8U)), static_cast<char>(length),
               static_cast<char>(packet_number)});
  const auto header_byte_count = static_cast<int>(packet.size());
  packet.append(frames).append(kAesBlockBytes, '\0');

  auto* const header = reinterpret_cast<std::uint8_t*>(packet.data());
  std::uint8_t* const payload = header + header_byte_count;
  std::uint8_t* const tag = payload + frames.size();
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const cipher = owner.get();
  std::array<std::uint8_t, kAesBlockBytes> mask{};
  int size = 0;
  const bool is_encrypted =
      cipher != nullptr &&
      EVP_EncryptInit(cipher, EVP_aes_128_gcm(), key.data(), nonce.data()) == 1 &&
      EVP_EncryptUpdate(cipher, nullptr, &size, header, header_byte_count) == 1 &&
      EVP_EncryptUpdate(cipher, payload, &size, payload, static_cast<int>(frames.size())) == 1 &&
      EVP_EncryptFinal_ex(cipher, tag, &size) == 1 &&
      EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kAesBlockBytes, tag) == 1 &&
      // The sample starts 4 bytes after the start of the packet number.
      EVP_EncryptInit(cipher, EVP_aes_128_ecb(), header_key.data(), nullptr) == 1 &&
      EVP_EncryptUpdate(cipher, mask.data(), &size, payload + 3, kAesBlockBytes) == 1;
  CHECK_INVARIANT(is_encrypted, "OpenSSL could not encrypt a QUIC packet");
  header[0] ^= mask[0] & 0x0fU;
  payload[-1] ^= mask[1];
  return packet;
}

}  // namespace chainkeeper::bench
