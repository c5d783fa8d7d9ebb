// Passed and dropped traffic per subscriber and per plan.
#pragma once

#include <cstdint>
#include <string_view>

#include "chainkeeper/table.h"
#include "keys.h"
#include "settings.h"

namespace chainkeeper::rate_limiter {

// Two 64-bit counters whose low halves share a word, so that a packet changes one word.
class TrafficCounter {
 public:
  void add_packet(std::uint16_t byte_count) {
    if (++packets_low_ == 0) ++packets_high_;
    if (__builtin_add_overflow(bytes_low_, byte_count, &bytes_low_)) ++bytes_high_;
  }

  std::uint64_t get_packet_count() const {
    return (std::uint64_t{packets_high_} << 32U) | packets_low_;
  }
  std::uint64_t get_byte_count() const { return (std::uint64_t{bytes_high_} << 32U) | bytes_low_; }

 private:
  std::uint32_t packets_low_ = 0;
  std::uint32_t bytes_low_ = 0;
  std::uint32_t packets_high_ = 0;
  std::uint32_t bytes_high_ = 0;
};

struct Counters {
  TrafficCounter passed;
  TrafficCounter dropped;

  void add_packet(const Packet& packet, bool has_passed) {
    (has_passed ? passed : dropped).add_packet(packet.ip_byte_count);
  }
  bool is_zero() const { return passed.get_packet_count() == 0 && dropped.get_packet_count() == 0; }
};

const char* get_direction_name(Direction direction);
Json describe_counters(const Counters& counters);

// Presents a subscriber's counters in a state listing, unless they are zero.
void describe_subscriber(const AddressPlan& address_plan, const SubscriberKey& subscriber,
                         const Counters& counters, const Plan& plan, Json& key, Json& value);

// One partition's share of each plan's totals.
class PlanTable {
 public:
  struct Value {
    // That of PlanHistory. It is here because every packet reads this row anyway.
    std::uint64_t generation = 0;
    Counters counters;
    std::uint64_t untracked_packet_count = 0;  // Of subscribers for which there was no row.
  };

  PlanTable(TableSetup& setup, std::string_view name, Phase phase, const Settings& settings,
            std::uint32_t partition);

  [[gnu::always_inline]] Value& get_value(const PlanKey& key, Time now) {
    return *plans_.find_or_insert(key, now + kCheckInterval);
  }

 private:
  // How often a row checks whether its plan still exists.
  static constexpr std::chrono::hours kCheckInterval{24};

  Table<PlanKey, Value> plans_;
};

}  // namespace chainkeeper::rate_limiter
