// The secret that admits nodes, edges and commands to a cluster.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

using AuthenticationTag = std::array<std::uint8_t, 16>;
using TrafficSecret = std::array<std::uint8_t, 32>;

// Names a key without revealing it.
enum class KeyFingerprint : std::uint64_t {};

std::string to_string(KeyFingerprint fingerprint);

class ClusterKey {
 public:
  // Separates the uses of the key, so that a tag for one is useless for another.
  enum class Purpose : std::uint8_t {
    kConnection,
    kDatagramSecret,
    kChallenge,
    kFingerprint,
    kId,
    kLinkProof,
    kLinkSecret
  };

  static ClusterKey generate();

  // Returns nothing unless `text` has 64 hexadecimal digits, and otherwise only white space.
  static std::optional<ClusterKey> parse_text(std::string_view text);
  std::string format_text() const;

  // Keyed BLAKE2b of `purpose` and the joined `parts`.
  AuthenticationTag compute_tag(Purpose purpose, std::initializer_list<ByteView> parts) const;
  TrafficSecret derive_secret(Purpose purpose, std::initializer_list<ByteView> parts) const;

  // Returns the byte by which datagrams name this key. Two keys can have the same.
  std::uint8_t get_id() const { return id_; }
  KeyFingerprint get_fingerprint() const { return fingerprint_; }

  friend bool operator==(const ClusterKey&, const ClusterKey&) = default;

 private:
  using Secret = std::array<std::uint8_t, 32>;

  explicit ClusterKey(const Secret& secret);

  void compute_hash(Purpose purpose, std::initializer_list<ByteView> parts,
                    MutableByteView hash) const;

  Secret secret_;
  std::uint8_t id_;
  KeyFingerprint fingerprint_;
};

}  // namespace chainkeeper
