// Gives each reassembly its own IP identification, so that a receiver can join only the fragments
// that the detector has joined.
//
// IPv4 has few identifications, and a later router may fragment a packet that the sender or the NAT
// has numbered. So reassemblies get those with the highest bit, and such a packet loses that bit.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/context.h"
#include "settings.h"

namespace chainkeeper::ids {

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

  // For a packet that belongs to no reassembly.
  static void avoid_assigned_range(const Packet& packet, Context& context) {
    const bool may_be_fragmented =
        packet.is_fragment() || (!packet.has_dont_fragment && packet.ip_byte_count > kMinPathMtu);
    if (may_be_fragmented && packet.is_ipv4() && packet.ip_id >= kFirstIpv4Id &&
        can_renumber(packet)) [[unlikely]] {
      context.set_ip_id(packet.ip_id - kFirstIpv4Id);
    }
  }

  // With limit_action = "drop", an identification that is reused early is not spent.
  Assignment allocate_id(const Packet& fragment, Context& context);

  // Gives the quote of an ICMP error the identification of its sender, if a reassembly replaced
  // that.
  void restore_quoted_id(const Packet& error, Context& context) const;

 private:
  static constexpr std::uint32_t kFirstIpv4Id = 0x8000;
  static constexpr std::size_t kMinPathMtu = 576;
  static constexpr std::size_t kBlockCount = 8;
  static constexpr std::uint32_t kMaxOriginalCount = 262'144;

  struct OriginalKey {
    std::uint32_t local_address = 0;
    std::uint32_t remote_address = 0;
    std::uint16_t assigned_id = 0;
    std::uint16_t is_outbound = 0;
  };

  // It counts through kBlockCount equal blocks of the IPv4 range.
  struct Sequence {
    std::uint32_t offset = 0;  // Random, so that no third party predicts an identification.
    std::uint32_t count = 0;
    std::array<Time, kBlockCount> reuse_times{};  // From when each block is safe again.
  };

  void record_original_id(const Packet& fragment, std::uint16_t assigned_id);

  const Settings& settings_;
  Table<std::uint32_t, Sequence> sequences_;
  Table<OriginalKey, std::uint16_t> originals_;  // Of IPv4, as they arrived at the chain.
};

}  // namespace chainkeeper::ids
