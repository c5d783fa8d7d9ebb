#include "net/cluster_key.h"

#include <sodium.h>

#include <fmt/core.h>

#include "base/invariant.h"

namespace chainkeeper {
namespace {

void initialize_sodium() { CHECK_INVARIANT(sodium_init() >= 0, "libsodium cannot initialize"); }

}  // namespace

std::string to_string(KeyFingerprint fingerprint) {
  return fmt::format("{:016x}", static_cast<std::uint64_t>(fingerprint));
}

ClusterKey::ClusterKey(const Secret& secret)
    : secret_(secret),
      id_(compute_tag(Purpose::kId, {})[0]),
      fingerprint_(load_unaligned<KeyFingerprint>(compute_tag(Purpose::kFingerprint, {}).data())) {}

ClusterKey ClusterKey::generate() {
  initialize_sodium();
  Secret secret{};
  randombytes_buf(secret.data(), secret.size());
  return ClusterKey(secret);
}

std::optional<ClusterKey> ClusterKey::parse_text(std::string_view text) {
  initialize_sodium();
  Secret secret{};
  std::size_t size = 0;
  if (sodium_hex2bin(secret.data(), secret.size(), text.data(), text.size(), " \t\r\n\xef\xbb\xbf",
                     &size, nullptr) != 0 ||
      size != secret.size()) {
    return std::nullopt;
  }
  return ClusterKey(secret);
}

std::string ClusterKey::format_text() const {
  std::array<char, 2 * sizeof(secret_) + 1> text{};
  return sodium_bin2hex(text.data(), text.size(), secret_.data(), secret_.size());
}

AuthenticationTag ClusterKey::compute_tag(Purpose purpose,
                                          std::initializer_list<ByteView> parts) const {
  AuthenticationTag tag{};
  compute_hash(purpose, parts, tag);
  return tag;
}

TrafficSecret ClusterKey::derive_secret(Purpose purpose,
                                        std::initializer_list<ByteView> parts) const {
  TrafficSecret secret{};
  compute_hash(purpose, parts, secret);
  return secret;
}

void ClusterKey::compute_hash(Purpose purpose, std::initializer_list<ByteView> parts,
                              MutableByteView hash) const {
  crypto_generichash_state state;
  crypto_generichash_init(&state, secret_.data(), secret_.size(), hash.size());
  crypto_generichash_update(&state, get_bytes(purpose).data(), sizeof(purpose));
  for (const ByteView part : parts) crypto_generichash_update(&state, part.data(), part.size());
  crypto_generichash_final(&state, hash.data(), hash.size());
}

}  // namespace chainkeeper
