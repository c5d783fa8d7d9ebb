// Translates the later fragments of a datagram like its first, and assigns IP identifications.
#pragma once

#include <cstdint>
#include <optional>

#include "chainkeeper/context.h"
#include "nat_config.h"
#include "translation.h"

namespace chainkeeper::nat {

// The edge sends the first fragment of a datagram ahead of the others, so no packet is held here.
//
// Each subscriber and direction has a window of its latest datagrams, and a new one displaces the
// oldest. So neither complete datagrams nor those that lost a fragment can cause a refusal.
class FragmentTable {
 public:
  FragmentTable(TableSetup& setup, const NatConfig& config);

  // Must be called once. Saved state requires this table to follow those of RefusalReporter.
  void declare_windows(TableSetup& setup);

  // Records the `translation` of a first fragment. Returns it, or a drop if the table is full.
  Translation add_first_fragment(const Packet& packet, Translation translation, Context& context);

  Translation translate_later_fragment(const Packet& packet, Context& context);

  // Returns an identification that no other subscriber on `public_address` is using towards the
  // destination of the outbound `packet` (RFC 7857 section 10).
  std::uint16_t allocate_ip_id(std::uint32_t public_address, const Packet& packet,
                               Context& context);

  void release_subscriber(std::uint32_t subscriber_address);

 private:
  struct DatagramKey {
    std::uint32_t local_address = 0;  // As the packet arrives.
    std::uint32_t remote_address = 0;
    std::uint16_t ip_id = 0;
    std::uint8_t protocol = 0;
    Direction direction = Direction::kOutbound;
  };

  struct Datagram {
    std::uint32_t translated_address = 0;
    std::uint16_t translated_ip_id = 0;
    std::uint16_t contiguous_byte_count = 0;  // The data from offset 0 that has passed.
  };

  // An inbound flood must not use up the quota for a subscriber's own datagrams.
  struct QuotaKey {
    std::uint32_t subscriber_address = 0;
    std::uint32_t is_outbound = 0;
  };

  struct DatagramCounts {
    std::uint32_t row_count = 0;
    std::uint32_t started_count = 0;  // Selects the next position of the window.
  };

  struct WindowKey {
    QuotaKey owner;
    std::uint32_t position = 0;
  };

  struct IpIdCounterKey {
    std::uint32_t public_address = 0;
    std::uint32_t destination_bucket = 0;
  };

  using DatagramRow = Table<DatagramKey, Datagram>::Row;
  using WindowTable = Table<WindowKey, DatagramKey>;

  static DatagramKey make_datagram_key(const Packet& packet);
  static QuotaKey make_quota_key(const DatagramKey& key, std::uint32_t translated_address);

  bool add_to_window(const QuotaKey& owner, const DatagramKey& key, Time now);
  DatagramRow find_datagram(const WindowTable::Row& entry);
  void erase_datagram(const DatagramRow& datagram);
  void release_quota(const DatagramRow& datagram);
  void forward_fragment(const DatagramRow& datagram, const Packet& packet, Context& context) const;

  const NatConfig& config_;
  Table<DatagramKey, Datagram> datagrams_;
  Table<QuotaKey, DatagramCounts> datagram_counts_;
  Table<IpIdCounterKey, std::uint16_t> ip_id_counters_;
  std::optional<WindowTable> windows_;  // An entry lives at least as long as its datagram.
};

}  // namespace chainkeeper::nat
