#pragma once

#include <cstdint>
#include <optional>

#include "net/key_ring.h"
#include "net/traffic_cipher.h"

namespace chainkeeper {

// The last message that a connection's sender protects with its earlier key.
struct ChangeLinkKey {
  static constexpr std::uint8_t kType = 253;
  KeyFingerprint key{};
  AuthenticationTag proof{};
};

// Ties each direction of a connection to a cluster key. A connection thus outlasts a rotation, but
// only if its peer has the new key.
//
// A proof covers a secret of the TLS handshake, so it is useless on any other connection. Each
// secret is a hash of the previous one, so none repeats.
class LinkKeys {
 public:
  LinkKeys(KeyFingerprint key, const StreamSecrets& secrets)
      : output_{key, secrets.output}, input_{key, secrets.input} {}

  // Returns the last key that the peer has proved.
  KeyFingerprint get_input_key() const { return input_.key; }
  StreamSecrets get_secrets() const { return {output_.secret, input_.secret}; }

  // Returns the message for the peer, or nothing if the output has `key` already.
  std::optional<ChangeLinkKey> change_output_key(const ClusterKey& key);

  // Throws DecodeError unless `change` proves a key of `ring`.
  void change_input_key(const ChangeLinkKey& change, const KeyRing& ring);

 private:
  struct Direction {
    // Returns the proof.
    AuthenticationTag change_key(const ClusterKey& new_key);

    KeyFingerprint key{};
    TrafficSecret secret{};
  };

  Direction output_;
  Direction input_;
};

}  // namespace chainkeeper
