// What the access network reports about the holder of a subscriber address.
#pragma once

#include <cstdint>
#include <string>

#include "chainkeeper/address.h"
#include "chainkeeper/time.h"

namespace chainkeeper {

enum class SessionStatus : std::uint8_t { kStart, kInterim, kStop };

struct SessionReport {
  IpAddress subscriber;  // An IPv4 address or an IPv6 /64.
  SessionStatus status = SessionStatus::kStart;
  std::uint64_t session_id = 1;  // Never 0.
  Time start_time;               // Orders the sessions of one address.
  std::uint32_t revision = 0;    // Orders the interim reports of one session. A start has 0.
  std::string plan;              // Empty if the report names none.
  std::string identity = "{}";   // A JSON object, such as {"imsi":"001010000000007"}.
};

enum class SessionEffect : std::uint8_t {
  kNone,      // The report is repeated or late.
  kUpdate,    // The holder keeps its state.
  kHandover,  // The state of the address ends.
};

}  // namespace chainkeeper
