// docs/wire-format.md has the rules by which two adjacent versions work together.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <string_view>

namespace chainkeeper {

// Covers all that the processes of a cluster exchange, directly or through etcd. format_test fails
// if any of that changes while the program's newest version stays.
using ProtocolVersion = std::uint8_t;

// The first that can be upgraded under traffic. Every group starts with it, whatever the program.
inline constexpr ProtocolVersion kBaseProtocolVersion = 7;

// The versions that a program reads and writes: at most two.
struct ProtocolRange {
  bool contains(ProtocolVersion version) const { return oldest <= version && version <= newest; }
  bool overlaps(const ProtocolRange& other) const {
    return oldest <= other.newest && other.oldest <= newest;
  }

  ProtocolVersion oldest = kBaseProtocolVersion;
  ProtocolVersion newest = kBaseProtocolVersion;
};

ProtocolRange get_program_protocols();

// Returns "7" or "7 and 8".
std::string to_string(const ProtocolRange& range);

// "CHKEEP" and the program's range. It starts each connection and each value in etcd.
std::uint64_t get_protocol_magic();

// Throws DecodeError, which names `source`, unless that has a version in common with this program.
void check_protocol_magic(std::uint64_t magic, std::string_view source);

// The cluster writes a version that this program lacks. It ends the process, unlike a DecodeError.
class ProtocolVersionError : public std::runtime_error {
 public:
  ProtocolVersionError(ProtocolVersion active, const ProtocolRange& supported);
};

// Throws ProtocolVersionError.
inline void check_active_version(ProtocolVersion active, const ProtocolRange& supported) {
  if (!supported.contains(active)) throw ProtocolVersionError(active, supported);
}

}  // namespace chainkeeper
