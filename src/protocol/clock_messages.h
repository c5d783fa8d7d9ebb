// How a store node reads the wall clock of another store node, or of the controller.
#pragma once

#include <cstdint>

#include "protocol/types.h"

namespace chainkeeper {

struct ClockQuery {
  static constexpr DatagramType kType = DatagramType::kClockQuery;
  std::uint64_t sender_incarnation = 0;
  std::uint64_t receiver_incarnation = 0;
  MonotonicTime send_time;
};

struct ClockReply {
  static constexpr DatagramType kType = DatagramType::kClockReply;
  ClockQuery query;
  Time filtered_time;
  Time wall_time;
};

}  // namespace chainkeeper
