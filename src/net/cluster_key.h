// The secret that admits nodes, edges and commands to a cluster.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <optional>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

using AuthenticationTag = std::array<std::uint8_t, 16>;
using TrafficSecret = std::array<std::uint8_t, 32>;

class ClusterKey {
 public:
  // Separates the uses of the key, so that a tag for one is useless for another.
  enum class Purpose : std::uint8_t { kConnection, kDatagramSecret, kChallenge, kDocument, kId };

  // The file holds 64 hexadecimal digits, and must not be accessible to other users. Throws
  // InputError, whose message never has the content.
  static ClusterKey read_file(const std::filesystem::path& path);

  // Writes a new random key to a new file that only its owner can read. Throws InputError.
  static void generate_file(const std::filesystem::path& path);

  // Copies the key to a file in memory. Returns its path, which is valid in this process and its
  // children. Throws std::system_error.
  std::filesystem::path create_inherited_file() const;

  // Keyed BLAKE2b of `purpose` and the joined `parts`.
  AuthenticationTag compute_tag(Purpose purpose, std::initializer_list<ByteView> parts) const;
  TrafficSecret derive_secret(Purpose purpose, std::initializer_list<ByteView> parts) const;

  // Returns the byte by which datagrams name this key. Two keys can have the same.
  std::uint8_t compute_id() const { return compute_tag(Purpose::kId, {})[0]; }

 private:
  ClusterKey() = default;

  void compute_hash(Purpose purpose, std::initializer_list<ByteView> parts,
                    MutableByteView hash) const;
  bool write_text(int descriptor) const;

  std::array<std::uint8_t, 32> secret_{};
};

// A process serves one cluster. Set its key before any thread or transport exists.
void set_process_key(const std::optional<ClusterKey>& key);
const std::optional<ClusterKey>& get_process_key();

}  // namespace chainkeeper
