// Gateways that stall, and oracles for what a limiter passes. Nothing here uses the limiter's code.
#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "limiter_chain.h"

namespace chainkeeper::rate_limiter {

// Times are in milliseconds from the start of a test.
struct ModelPacket {
  std::int64_t arrival_ms = 0;
  std::int64_t byte_count = 0;
  std::uint32_t subscriber_index = 0;
  std::int64_t departure_ms = arrival_ms;
  std::string drop_reason;
};

struct ModelLimit {
  std::int64_t bytes_per_ms = 0;
  std::int64_t burst = 0;

  std::string format_keys(std::string_view prefix = "") const;
};

class ModelRandom {
 public:
  // --gtest_random_seed selects further cases.
  explicit ModelRandom(std::uint32_t seed) : engine_(seed + 1000U * GTEST_FLAG_GET(random_seed)) {}

  std::int64_t draw_between(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(engine_() % (maximum - minimum + 1));
  }

 private:
  std::mt19937_64 engine_;
};

// Returns phases of silence, of steady traffic up to twice the rate, and of bursts.
std::vector<ModelPacket> draw_arrivals(ModelRandom& random, const ModelLimit& limit,
                                       std::size_t packet_count, std::uint32_t subscriber_count);

// Returns the packets that a plain bucket passes. They must be in the order of arrival.
std::vector<ModelPacket> select_conforming(const std::vector<ModelPacket>& packets,
                                           const ModelLimit& limit);

// Gives each packet one of the gateways, which stall for up to `max_stall_ms` and then drain their
// queues. Sorts the packets by departure.
void delay_packets(ModelRandom& random, std::vector<ModelPacket>& packets, int gateway_count,
                   std::int64_t max_stall_ms);

// Sends each packet at its departure time, with occasional failovers, and sets its drop reason.
void deliver_packets(LimiterChain& chain, std::vector<ModelPacket>& packets, bool has_live_clock);

// Returns the most bytes beyond rate * T that have passed, arrived and left within any interval T.
std::int64_t measure_passed_burst(const std::vector<ModelPacket>& packets,
                                  std::int64_t bytes_per_ms);

std::size_t count_drops(const std::vector<ModelPacket>& packets);
std::string get_subscriber_address(std::uint32_t index);

}  // namespace chainkeeper::rate_limiter
