// The subscribers that have recently made attempts from each range of public ports.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>

#include "chainkeeper/loss_report.h"
#include "chainkeeper/table.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// A packet that is shed before the NAT names only a public port. This table tells whose attempts it
// can have answered. The public pool bounds it.
class PortOwners {
 public:
  PortOwners(TableSetup& setup, const Settings& settings)
      : settings_(settings), ranges_(setup, "port_owners", {.expiry = Expiry::kDeferred}) {}

  void prefetch_range(const Packet& packet) const {
    ranges_.prefetch(get_key(packet.public_address, packet.public_port));
  }

  // `packet` is a translated attempt of a subscriber.
  void record_attempt(const Packet& packet) {
    const HostId subscriber = settings_.get_subscriber(packet.flow);
    const std::uint64_t key = get_key(packet.public_address, packet.public_port);
    // A late answer matters while its target is in the window, and for a window after a block.
    // Rounding saves most writes.
    const Time end_time =
        std::chrono::ceil<std::chrono::minutes>(packet.time + settings_.attempt_timeout +
                                                2 * Duration{settings_.window} + kMaxOutcomeDelay);
    const Range* known = ranges_.peek(key);
    if (known != nullptr && known->owners[0].subscriber == subscriber &&
        known->owners[0].end_time >= end_time) {
      return;
    }
    const auto range = ranges_.find_or_insert(key, end_time);
    range.set_deadline(std::max(range.get_deadline(), end_time));
    auto& owners = range->owners;
    if (owners[0].subscriber != subscriber) std::swap(owners[0], owners[1]);
    if (owners[0].subscriber != subscriber)
      range->shared_until = std::max(range->shared_until, owners[0].end_time);
    owners[0] = {subscriber, end_time};
  }

  // Calls `void(HostId)` for the owners at or after `time`, or with kAllSources if they are too
  // many, as with small port blocks.
  template <typename Visitor>
  void visit_owners(std::uint32_t public_address, std::uint16_t port, Time time,
                    Visitor visit) const {
    const Range* found = ranges_.peek(get_key(public_address, port));
    if (found == nullptr) return;
    const Range range = *found;
    if (time < range.shared_until) return visit(kAllSources);
    for (const Owner& owner : range.owners) {
      if (time < owner.end_time) visit(owner.subscriber);
    }
  }

 private:
  struct Owner {
    HostId subscriber{};
    Time end_time;
  };

  struct Range {
    std::array<Owner, 2> owners;  // The latest first.
    Time shared_until;            // The latest end_time of any other owner.
  };

  static std::uint64_t get_key(std::uint32_t public_address, std::uint16_t port) {
    return std::uint64_t{public_address} << 16U | port / kLossPortRangeSize;
  }

  const Settings& settings_;
  Table<std::uint64_t, Range> ranges_;
};

}  // namespace chainkeeper::scan_detector
