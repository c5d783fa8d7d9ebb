// Follows the TCP timestamps that a receiver has accepted (RFC 7323 section 5.3).
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/flow_key_table.h"
#include "flow.h"

namespace chainkeeper::ids {

enum class TimestampAge : std::uint8_t {
  kCurrent,    // Or absent, or not tested by the receiver.
  kStale,      // The receiver discards the segment.
  kAmbiguous,  // Some receivers do: the timestamp is zero, or too old by one tick.
};

// A flow has a row only if it uses timestamps.
class TimestampTable {
 public:
  explicit TimestampTable(TableSetup& setup) : timestamps_(setup, "tcp_timestamps") {}

  void prefetch_row(const Packet& packet);

  // Records the timestamp of the inspected segment, unless it is too old.
  TimestampAge check_segment(const Inspection& inspection) {
    const bool has_options = inspection.headers.transport.size() > kFixedHeaderBytes;
    return has_options || inspection.flow.has_timestamp_row ? update_row(inspection)
                                                            : TimestampAge::kCurrent;
  }

  void erase_row(const FlowKey& key, Flow& flow);

 private:
  TimestampAge update_row(const Inspection& inspection);

  FlowKeyTable<std::array<std::uint32_t, 2>> timestamps_;  // By Direction. 0 if there is none.
};

}  // namespace chainkeeper::ids
