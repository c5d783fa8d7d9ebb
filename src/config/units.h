// Quantities with units, as configuration files and command-line flags write them. Each parser
// throws InputError with the value and the expected form.
#pragma once

#include <cstdint>
#include <string_view>

#include "chainkeeper/time.h"

namespace chainkeeper {

inline constexpr std::uint64_t kMaxByteCount = std::uint64_t{1} << 50U;

// "150ms", "1.5s", "5m", "2h". At most 365 days.
Duration parse_duration(std::string_view text);

// "1500", "256kB", "1MiB". At most kMaxByteCount.
std::uint64_t parse_byte_count(std::string_view text);

// "8kbit/s", "1.5Gbit/s". At most 1,000 Tbit/s.
std::uint64_t parse_bits_per_second(std::string_view text);

// RFC 3339 with a zone, or an EVE timestamp.
Time parse_time(std::string_view text);

}  // namespace chainkeeper
