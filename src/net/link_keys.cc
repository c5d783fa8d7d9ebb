#include "net/link_keys.h"

#include <sodium.h>

#include "base/byte_reader.h"

namespace chainkeeper {

AuthenticationTag LinkKeys::Direction::change_key(const ClusterKey& new_key) {
  key = new_key.get_fingerprint();
  secret = new_key.derive_secret(ClusterKey::Purpose::kLinkSecret, {secret});
  return new_key.compute_tag(ClusterKey::Purpose::kLinkProof, {secret});
}

std::optional<ChangeLinkKey> LinkKeys::change_output_key(const ClusterKey& key) {
  if (output_.key == key.get_fingerprint()) return std::nullopt;
  return ChangeLinkKey{key.get_fingerprint(), output_.change_key(key)};
}

void LinkKeys::change_input_key(const ChangeLinkKey& change, const KeyRing& ring) {
  const ClusterKey* key = ring.find_key(change.key);
  if (key == nullptr) {
    throw DecodeError(fmt::format("the peer has activated cluster key {}, which this process lacks",
                                  to_string(change.key)));
  }
  Direction changed = input_;
  if (crypto_verify_16(changed.change_key(*key).data(), change.proof.data()) != 0) {
    throw DecodeError(fmt::format("the peer has not proved cluster key {}", to_string(change.key)));
  }
  input_ = changed;
}

}  // namespace chainkeeper
