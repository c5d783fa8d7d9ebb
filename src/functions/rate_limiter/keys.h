// The keys of the rate limiter's tables.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/host_id.h"
#include "chainkeeper/packet.h"
#include "settings.h"

namespace chainkeeper::rate_limiter {

template <typename Id>
struct DirectedKey {
  Id id{};
  Direction direction = Direction::kOutbound;
  std::array<std::uint8_t, 7> reserved{};
};

using SubscriberKey = DirectedKey<HostId>;
using PlanKey = DirectedKey<PlanId>;

inline SubscriberKey get_subscriber_key(const Packet& packet) {
  return {get_host_id(packet.flow.local_address), packet.direction};
}

}  // namespace chainkeeper::rate_limiter
