// Translates the later fragments of a datagram like its first.
#pragma once

#include <cstdint>

#include "chainkeeper/context.h"
#include "datagram_queues.h"
#include "ip_id_table.h"
#include "nat_config.h"
#include "translation.h"

namespace chainkeeper::nat {

// The edge sends the first fragment of a datagram ahead of the others, so no packet is held here.
//
// At the quota of a subscriber and direction, a new datagram displaces a complete one, or else the
// oldest. So neither complete datagrams nor those that lost a fragment can cause a refusal.
class FragmentTable {
 public:
  FragmentTable(TableSetup& setup, const NatConfig& config, DatagramQueues& queues,
                IpIdTable& ip_ids);

  // Records the `translation` of a first fragment, which may be a drop. Returns it, or a drop if
  // the table is full.
  Translation add_first_fragment(const Packet& packet, Translation translation, Context& context);

  Translation translate_later_fragment(const Packet& packet, Context& context);

  void release_subscriber(std::uint32_t subscriber_address);

 private:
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
    std::uint32_t reserved = 0;
  };

  using DatagramRow = Table<DatagramKey, Datagram>::Row;

  static DatagramKey make_datagram_key(const Packet& packet);
  static QuotaKey make_quota_key(const DatagramKey& key, std::uint32_t translated_address);

  bool acquire_quota(const QuotaKey& owner, Direction direction);
  void erase_datagram(const DatagramRow& datagram);
  void release_quota(const DatagramRow& datagram);
  void requeue_datagram(const DatagramRow& datagram, bool is_complete) const;
  void forward_fragment(const DatagramRow& datagram, const Packet& packet, Context& context) const;
  Duration get_timeout(bool is_complete) const;
  Time get_last_arrival_time(const DatagramRow& datagram, Time now) const;

  const NatConfig& config_;
  DatagramQueues& queues_;
  IpIdTable& ip_ids_;
  Table<DatagramKey, Datagram> datagrams_;
  Table<QuotaKey, DatagramCounts> datagram_counts_;
};

}  // namespace chainkeeper::nat
