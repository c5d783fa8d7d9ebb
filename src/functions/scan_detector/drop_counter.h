// Counts the packets that a subscriber's own block drops, for `top`, in the complete phase.
#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

#include "chainkeeper/subscriber_scan.h"
#include "chainkeeper/table.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

class DropCounter {
 public:
  DropCounter(TableSetup& setup, const Settings& settings)
      : settings_(settings),
        counts_(setup, "dropped_packets",
                {.phase = Phase::kComplete, .expiry = Expiry::kDeferred}) {}

  void count_packet(const Packet& packet) {
    if (!packet.is_outbound()) return;
    const HostId subscriber = settings_.get_subscriber(packet.flow);
    if (counts_.get_row_count() >= settings_.max_subscriber_flow_count &&
        counts_.peek(subscriber) == nullptr) {
      return;
    }
    // Rounding limits the changes of the deadline to one per minute.
    const Time deadline = std::chrono::ceil<std::chrono::minutes>(packet.time) + kMaxScanInterval;
    const auto count = counts_.find_or_insert(subscriber, deadline);
    count.set_deadline(deadline);
    ++*count;
  }

  // As Function::scan_subscribers.
  std::uint32_t scan_counts(const SubscriberScan& scan,
                            std::vector<SubscriberCount>& counts) const {
    return counts_.scan_slots(scan.first_slot, scan.slot_count,
                              [&](HostId host, std::uint64_t count, Time) {
                                counts.push_back({host, count});
                              });
  }

 private:
  // A rate is the difference of two scans, so a row must outlast the longest interval of `top`.
  static constexpr std::chrono::seconds kMaxScanInterval{60};

  const Settings& settings_;
  Table<HostId, std::uint64_t> counts_;
};

}  // namespace chainkeeper::scan_detector
