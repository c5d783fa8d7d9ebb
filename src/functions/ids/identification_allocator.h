// Gives each reassembly its own IP identification, so that a receiver can join only the fragments
// that the detector has joined.
//
// In IPv4, reassemblies get those with the highest bit. PacketNumberer assigns the others.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

#include "chainkeeper/context.h"
#include "settings.h"

namespace chainkeeper::ids {

inline std::uint16_t read_ipv4_id(ByteView header) { return load_big_endian16(&header[4]); }

// The latest ICMP error reports a reassembly timeout. A crowded table serves only a round trip.
inline Duration get_original_id_timeout(std::size_t row_count, std::size_t max_row_count) {
  return std::chrono::seconds{row_count < max_row_count / 2 ? 64 : 2};
}

// Counts through kBlockCount equal blocks of one half of the IPv4 identifications.
struct IdentificationSequence {
  static constexpr std::uint32_t kIdCount = 0x8000;
  static constexpr std::uint32_t kBlockCount = 8;
  static constexpr std::uint32_t kBlockSize = kIdCount / kBlockCount;

  std::uint32_t offset = 0;  // Random, so that no third party predicts an identification.
  std::uint32_t count = 0;
  std::array<Time, kBlockCount> reuse_times{};  // From when each block is safe again.

  // Pairs of addresses share this many sequences. A pair is as its receiver sees it.
  static constexpr std::uint32_t kSequenceCount = 1U << 16U;
  static std::uint32_t get_sequence_index(const Packet& packet);

  std::uint16_t get_next_id() const { return (offset + count) % kIdCount; }

  // Returns whether the next identification starts a block that a receiver may still hold.
  bool is_reused_early(Time now) const {
    return count % kBlockSize == 0 && now < reuse_times[count / kBlockSize % kBlockCount];
  }

  void spend_id(Time reuse_time) { reuse_times[count++ / kBlockSize % kBlockCount] = reuse_time; }
};

class IdentificationAllocator {
 public:
  struct Assignment {
    std::uint32_t ip_id = 0;
    bool is_reused_early = false;  // A receiver may still have fragments with it.
  };

  IdentificationAllocator(TableSetup& setup, const Settings& settings)
      : settings_(settings),
        sequences_(setup, "identifications", {.expiry = Expiry::kDeferred}),
        originals_(setup, "original_identifications",
                   {.max_row_count = kMaxOriginalCount, .expiry = Expiry::kDeferred}) {}

  // The IPv4 Authentication Header covers the identification (RFC 4302 section 3.3.3.1.1.1).
  static bool can_renumber(const Packet& packet) {
    constexpr std::uint8_t kAuthenticationHeader = 51;
    return !packet.is_ipv4() || packet.protocol != kAuthenticationHeader;
  }

  // For a fragment that belongs to no reassembly, because of a limit.
  static void avoid_assigned_range(const Packet& fragment, Context& context) {
    if (fragment.is_ipv4() && fragment.ip_id >= kFirstIpv4Id)
      context.set_ip_id(fragment.ip_id - kFirstIpv4Id);
  }

  // With limit_action = "drop", an identification that is reused early is not spent.
  Assignment allocate_id(const Packet& fragment, Context& context);

  // Gives the quote of an ICMP error the identification of its sender, if a reassembly replaced
  // that.
  void restore_quoted_id(const Packet& error, Context& context) const;

 private:
  static constexpr std::uint32_t kFirstIpv4Id = IdentificationSequence::kIdCount;
  static constexpr std::uint32_t kMaxOriginalCount = 262'144;

  struct OriginalKey {
    std::uint32_t local_address = 0;
    std::uint32_t remote_address = 0;
    std::uint16_t assigned_id = 0;
    std::uint16_t is_outbound = 0;
  };

  void record_original_id(const Packet& fragment, std::uint16_t assigned_id);

  const Settings& settings_;
  Table<std::uint32_t, IdentificationSequence> sequences_;
  Table<OriginalKey, std::uint16_t> originals_;  // Of IPv4, as they arrived at the chain.
};

}  // namespace chainkeeper::ids
