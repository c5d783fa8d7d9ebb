// Gives each whole IPv4 packet that a later router may fragment its own identification, so that a
// receiver cannot join the fragments of two. These identifications lack the highest bit.
#pragma once

#include <array>
#include <cstdint>

#include "identification_allocator.h"

namespace chainkeeper::ids {

class PacketNumberer {
 public:
  PacketNumberer(TableSetup& setup, const Settings& settings);

  static bool needs_number(const Packet& packet) {
    return !packet.has_dont_fragment && packet.ip_byte_count > kMinPathMtu && packet.is_ipv4() &&
           !packet.is_fragment() && IdentificationAllocator::can_renumber(packet);
  }

  // Returns false if a receiver may still have fragments with the new identification, but only once
  // per sequence and fragment_timeout.
  bool number_packet(const Packet& packet, Context& context);

  // Gives the quote of an ICMP error the identification of its sender.
  void restore_quoted_id(const Packet& error, Context& context) const;

 private:
  static constexpr std::size_t kMinPathMtu = 576;
  static constexpr std::uint32_t kPageEntryCount = 16;

  struct Sequence {
    IdentificationSequence ids;
    Time next_report_time;
  };

  struct PageKey {
    std::uint32_t local_address = 0;
    std::uint32_t remote_address = 0;
    std::uint16_t index = 0;  // The assigned identification divided by kPageEntryCount.
    std::uint16_t is_outbound = 0;
  };

  // Consecutive identifications share a row, so that few packets insert one.
  struct Page {
    std::array<std::uint16_t, kPageEntryCount> original_ids{};
    std::uint16_t entry_mask = 0;
  };

  static PageKey make_page_key(const FlowKey& flow, std::uint16_t assigned_id, bool is_outbound);
  void record_original_id(const Packet& packet, std::uint16_t assigned_id);

  const Settings& settings_;
  Table<std::uint32_t, Sequence> sequences_;
  Table<PageKey, Page> originals_;  // As they arrived at the chain.
};

}  // namespace chainkeeper::ids
