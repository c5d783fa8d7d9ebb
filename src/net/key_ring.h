// The keys of a process, and the file that holds them. docs/security.md describes a rotation.
//
// Invariant of a rotation: every sender's active key is in every receiver's ring.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "net/cluster_key.h"

namespace chainkeeper {

enum class KeyRelation : std::uint8_t { kCurrent, kOutdated, kUnrelated };

struct KeyRing {
  // Returns the accepted keys, the active one first.
  std::vector<ClusterKey> list_keys() const;
  // Returns null unless that key is accepted.
  const ClusterKey* find_key(KeyFingerprint fingerprint) const;
  bool has_retired(KeyFingerprint fingerprint) const;

  // Returns the fingerprint of the cluster's first key, which no rotation changes.
  KeyFingerprint get_first_fingerprint() const;

  // Returns whether a running process may change from `earlier` to this ring: it continues that
  // one, and brings back no retired key.
  bool follows_ring(const KeyRing& earlier) const;

  // Identifies the keys without revealing them: "ACTIVE OTHER / RETIRED...".
  std::string format_fingerprints() const;

  // Compares this ring with the `fingerprints` of the cluster's. The controller publishes those
  // asynchronously, so a current ring can be any number of steps ahead of them.
  KeyRelation compare_with(std::string_view fingerprints) const;

  void activate_next_key();
  void retire_previous_key();

  friend bool operator==(const KeyRing&, const KeyRing&) = default;

  ClusterKey active;  // For output.
  // At most one of these two exists. It is accepted as input.
  std::optional<ClusterKey> next;
  std::optional<ClusterKey> previous;
  std::vector<KeyFingerprint> retired;  // The first, and the latest few, in order.
};

// The first line has the active key. Each other one is "next KEY", "previous KEY" or "retired
// FINGERPRINT".
std::string format_key_ring(const KeyRing& ring);

// The file must not be accessible to other users. Throws InputError, whose message never has the
// content.
KeyRing read_key_file(const std::filesystem::path& path);

// Writes a new random key to a new file that only its owner can read. Throws InputError.
void generate_key_file(const std::filesystem::path& path);

// Replaces the content durably and atomically, and keeps the owner and the mode. Throws InputError.
void replace_key_file(const std::filesystem::path& path, const KeyRing& ring);

}  // namespace chainkeeper
