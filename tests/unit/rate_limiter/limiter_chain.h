// A chain with a rate limiter, and the packets and queries that its tests share.
#pragma once

#include <string>
#include <string_view>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper::rate_limiter {

using namespace std::chrono_literals;

inline constexpr std::string_view kSubscriber = "100.64.0.7";

// 1,000 bytes per second.
inline constexpr std::string_view kSlowLimit = "rate = '8kbit/s'\nburst = 2000\n";

// Returns a UDP packet of `byte_count` IP bytes between `subscriber` and a server.
HarnessInput make_input(std::string_view subscriber, std::size_t byte_count,
                        Direction direction = Direction::kOutbound);

// `keys` follows the rate limiter's type.
std::string make_config(std::string_view keys, std::string_view earlier_functions = "",
                        std::uint32_t partition_count = 4);

// Returns a [[function.plan]] table.
std::string make_plan(std::string_view prefix, std::string_view keys);

class LimiterChain : public Harness {
 public:
  explicit LimiterChain(std::string_view keys = "", std::string_view earlier_functions = "",
                        std::uint32_t partition_count = 4);

  HarnessResult send(std::string_view subscriber, std::size_t byte_count,
                     Direction direction = Direction::kOutbound);

  // Sends packets of `packet_byte_count` bytes until one is dropped. Returns the bytes that passed.
  std::size_t drain_tokens(std::string_view subscriber, Direction direction = Direction::kOutbound,
                           std::size_t packet_byte_count = 100);

  // Returns the sum of `field` over the rows of `table_name` whose key starts with `key_prefix`.
  std::uint64_t sum_counter(std::string_view table_name, std::string_view key_prefix,
                            const std::string& field);
};

}  // namespace chainkeeper::rate_limiter
