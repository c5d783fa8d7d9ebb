// The keys of the rate limiter's tables.
#pragma once

#include <cstdint>

#include "chainkeeper/host_id.h"
#include "chainkeeper/packet.h"
#include "settings.h"

namespace chainkeeper::rate_limiter {

template <typename Id>
class DirectedKey {
 public:
  DirectedKey() = default;
  DirectedKey(Id id, Direction direction)
      : id_(id), direction_(static_cast<std::uint64_t>(direction)) {}

  Id get_id() const { return id_; }
  Direction get_direction() const { return static_cast<Direction>(direction_); }

 private:
  Id id_{};
  // A whole word: the hash loads words, and a load that spans narrower stores stalls the CPU.
  std::uint64_t direction_ = 0;
};

using SubscriberKey = DirectedKey<HostId>;
using PlanKey = DirectedKey<PlanId>;

inline SubscriberKey get_subscriber_key(const Settings& settings, const Packet& packet) {
  return {settings.get_subscriber(packet.flow.local_address), packet.direction};
}

}  // namespace chainkeeper::rate_limiter
