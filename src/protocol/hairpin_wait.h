#pragma once

#include <algorithm>
#include <cstdint>

#include "base/monotonic_time.h"

#include "chainkeeper/host_id.h"

namespace chainkeeper {

// The longest time that recent packets between subscribers have spent in the receiver's partition.
// Their replies may pass any gateway, so the partition's leader relays it to all edges.
struct HairpinWait {
  std::uint32_t wait_milliseconds = 0;
  std::uint64_t sender_mask = 0;  // A lossy set of their sources after translation.

  static std::uint64_t get_sender_bit(HostId sender) {
    return std::uint64_t{1} << (hash_value(sender) % 64);
  }

  // Returns how long the request may have waited that a packet to `sender` answers.
  Duration get_request_wait(HostId sender) const {
    return std::chrono::milliseconds{(sender_mask & get_sender_bit(sender)) != 0 ? wait_milliseconds
                                                                                 : 0};
  }

  void merge_wait(const HairpinWait& other) {
    wait_milliseconds = std::max(wait_milliseconds, other.wait_milliseconds);
    sender_mask |= other.sender_mask;
  }

  friend bool operator==(const HairpinWait&, const HairpinWait&) = default;
};

// Merges waits, and keeps each for at least `retention` and less than twice that.
class RecentHairpinWait {
 public:
  explicit RecentHairpinWait(Duration retention) : retention_(retention) {}

  void record_wait(const HairpinWait& wait, MonotonicTime now) {
    if (wait.sender_mask == 0) [[likely]]
      return;
    if (now >= period_end_) {
      previous_ = current_;
      current_ = {};
      period_end_ = now + retention_;
    }
    current_.wait.merge_wait(wait);
    current_.expiry_time = now + retention_;
  }

  HairpinWait get_wait(MonotonicTime now) const {
    HairpinWait wait;
    if (now < current_.expiry_time) wait = current_.wait;
    if (now < previous_.expiry_time) wait.merge_wait(previous_.wait);
    return wait;
  }

 private:
  struct Period {
    HairpinWait wait;
    MonotonicTime expiry_time = MonotonicTime::min();
  };

  Duration retention_;
  Period current_;
  Period previous_;
  MonotonicTime period_end_ = MonotonicTime::min();  // Of `current_`.
};

}  // namespace chainkeeper
