// Stamp time: the only clock that a function sees.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace chainkeeper {

using Duration = std::chrono::nanoseconds;

// Nanoseconds since the Unix epoch. Within one partition or shard it never decreases.
using Time = std::chrono::sys_time<Duration>;

// The deadline of a row that does not expire. Every valid time is earlier (the year 2116).
inline constexpr Time kNever{Duration{(std::int64_t{1} << 62) - 1}};

// Formats `time` as EVE JSON does: "2027-01-07T11:04:57.000123+0000".
std::string format_time(Time time);

}  // namespace chainkeeper
