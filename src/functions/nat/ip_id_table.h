// Gives outbound packets unique IP identifications, and restores them in the quotes of ICMP errors.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/context.h"
#include "chainkeeper/table.h"
#include "nat_config.h"
#include "translation.h"

namespace chainkeeper::nat {

class IpIdTable {
 public:
  IpIdTable(TableSetup& setup, const NatConfig& config);

  // Returns an identification that no other subscriber on the public address is using towards the
  // destination of `packet` (RFC 7857 section 10). Requires an outbound packet with ports.
  std::uint16_t allocate_ip_id(const Packet& packet, const Translation& translation,
                               Context& context);

  // Must follow each successful translation. FragmentTable sets the identification of a fragment.
  void translate_ip_id(const Packet& packet, const Translation& translation, Context& context) {
    if (!packet.is_outbound()) {
      if (packet.is_icmp_error) [[unlikely]]
        restore_quoted_ip_id(packet, context);
    } else if (may_be_fragmented(packet.ip_byte_count, packet.has_dont_fragment) &&
               !packet.is_fragment()) {
      context.set_ip_id(allocate_ip_id(packet, translation, context));
    }
  }

 private:
  static constexpr std::uint32_t kPageEntryCount = 32;

  struct CounterKey {
    std::uint32_t public_address = 0;
    std::uint32_t destination_bucket = 0;
  };

  struct PageKey {
    CounterKey counter;
    std::uint32_t index = 0;  // The allocated identification divided by kPageEntryCount.
  };

  struct Entry {
    std::uint16_t original_ip_id = 0;
    std::uint16_t public_port = 0;  // No mapping has port 0.
  };

  // Consecutive identifications share a row, so that a packet usually changes one word.
  struct Page {
    std::array<Entry, kPageEntryCount> entries{};
    std::uint32_t fragment_mask = 0;  // The entries of datagrams that their sender has fragmented.
  };

  // RFC 6864 section 5.3.1: a packet that a later router may fragment needs a unique ID too.
  bool may_be_fragmented(std::uint16_t ip_byte_count, bool has_dont_fragment) const {
    return !has_dont_fragment && ip_byte_count > config_.min_path_mtu;
  }

  static CounterKey make_counter_key(std::uint32_t public_address, const Packet& packet);
  void restore_quoted_ip_id(const Packet& error, Context& context) const;

  const NatConfig& config_;
  Table<CounterKey, std::uint16_t> counters_;
  Table<PageKey, Page> originals_;
};

}  // namespace chainkeeper::nat
