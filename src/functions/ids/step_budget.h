// Bounds the matching work of each rule, and that which one subscriber's traffic can cause.
#pragma once

#include <cstddef>
#include <cstdint>

#include "chainkeeper/host_id.h"
#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"

namespace chainkeeper::ids {

// The searches for one packet share a number of free steps, and so do its parsers. Further steps
// come from a token bucket of the subscriber. Steps are counted rather than timed, so replicas
// agree.
class StepBudget {
 public:
  explicit StepBudget(TableSetup& setup);

  // Returns the steps that one rule may take in `window_size` bytes, after `used_count` for this
  // packet.
  std::int64_t get_step_limit(const Packet& packet, std::int64_t used_count,
                              std::size_t window_size) const;

  // Charges what the packet's parsers have taken since their total was `old_count`, beyond the free
  // steps of one search. Returns false if the bucket was empty.
  bool charge_total(const Packet& packet, std::int64_t old_count, std::int64_t new_count);
  void refill(const HostRange& hosts);

 private:
  std::int64_t count_available_steps(const Packet& packet) const;

  // The time at which a subscriber's bucket is full again, which is also the row's deadline.
  Table<IpAddress, std::int64_t> refill_times_;
};

}  // namespace chainkeeper::ids
