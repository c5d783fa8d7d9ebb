// Drops the later fragments of the datagrams that a block refused, in the complete phase.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

class FragmentFilter {
 public:
  FragmentFilter(TableSetup& setup, const Settings& settings)
      : datagrams_(setup, "refused_datagrams",
                   {.max_row_count = settings.max_remote_flow_count, .phase = Phase::kComplete}) {}

  // Records the verdict of a first fragment. It replaces that of an earlier use of the IP ID.
  void record_verdict(const Packet& packet, bool is_refused) {
    if (const auto previous = datagrams_.find(get_key(packet))) previous.erase();
    if (is_refused) datagrams_.insert(get_key(packet), packet.time + kMaxFragmentGap);
  }

  // Returns whether `packet`, a later fragment, must be dropped.
  bool filter_fragment(const Packet& packet) {
    const auto datagram = datagrams_.find(get_key(packet));
    if (datagram) datagram.set_deadline(packet.time + kMaxFragmentGap);
    return static_cast<bool>(datagram);
  }

 private:
  static constexpr std::chrono::seconds kMaxFragmentGap{5};

  struct DatagramKey {
    IpAddress local_address;
    IpAddress remote_address;
    std::uint32_t ip_id = 0;
    std::uint8_t protocol = 0;
    Direction direction = Direction::kOutbound;
    std::array<std::uint8_t, 2> reserved{};
  };

  // IPv6 reassembly ignores the protocol (RFC 8200 section 4.5).
  static DatagramKey get_key(const Packet& packet) {
    return {packet.flow.local_address, packet.flow.remote_address, packet.ip_id,
            packet.is_ipv4() ? packet.protocol : std::uint8_t{0}, packet.direction};
  }

  Table<DatagramKey, bool> datagrams_;
};

}  // namespace chainkeeper::scan_detector
