// A question about all subscribers of a partition, for the API and for `top`.
#pragma once

#include <cstdint>
#include <string>

#include "chainkeeper/host_id.h"

namespace chainkeeper {

enum class ScanSubject : std::uint8_t {
  // Totals, from which two scans give a rate.
  kForwardedBytes,
  kNewFlows,
  kDroppedPackets,
  // Present values.
  kPortBlocks,
  kBlocked,  // 1 if the subscriber has a block.
  kImsi,     // 1 if SubscriberScan::imsi is that of its reported owner.
};

struct SubscriberScan {
  ScanSubject subject = ScanSubject::kForwardedBytes;
  std::string imsi;
  // The arguments of Table::scan_slots.
  std::uint32_t first_slot = 0;
  std::uint32_t slot_count = 0;
};

// Several for one subscriber add up.
struct SubscriberCount {
  HostId subscriber{};
  std::uint64_t count = 0;
};

}  // namespace chainkeeper
