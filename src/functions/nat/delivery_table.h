// Tracks whether the latest data of each direction of a TCP connection has been acknowledged.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"
#include "idle_deadline.h"
#include "translation.h"

namespace chainkeeper::nat {

// A live sender retransmits unacknowledged data, so its silence proves that the connection has
// ended. The NAT has no other evidence when a later function resets or blocks a connection: it sees
// the dropped segment, but neither the verdict nor the generated RSTs.
class DeliveryTable {
 public:
  explicit DeliveryTable(TableSetup& setup) : connections_(setup, "tcp_deliveries") {}

  // `packet` is a TCP segment of the existing flow `key`.
  void add_segment(const PublicFlowKey& key, const Packet& packet);

  // Returns whether the sequence number of the RST `packet` can be the next one of its stream.
  // `has_fin` is whether that stream has had a FIN.
  bool accepts_reset(const PublicFlowKey& key, const Packet& packet, bool has_fin) const;

  // Returns nothing if the connection has no unacknowledged data.
  std::optional<IdlePeriod> get_idle_period(const PublicFlowKey& key) const;

  void erase_connection(const PublicFlowKey& key);
  void prefetch_connection(const PublicFlowKey& key) const { connections_.prefetch(key); }

 private:
  struct Stream {
    std::uint32_t acknowledged_sequence = 0;
    // Up to the end of the latest segment, so that the next real one cancels a forged one.
    std::uint32_t unacknowledged_count : 31 = 0;
    std::uint32_t is_retransmitted : 1 = 0;

    void add_data(std::uint32_t end_sequence);
    void add_acknowledgement(std::uint32_t sequence);
  };

  struct Connection {
    std::array<Stream, 2> streams;  // Indexed by Direction.
    Time last_activity;             // Rounded up to seconds, so that it is rarely replicated.
  };

  Table<PublicFlowKey, Connection> connections_;  // A flow has a row from its first ACK on.
};

}  // namespace chainkeeper::nat
