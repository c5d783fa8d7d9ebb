// A subscriber's bucket when gateways delay its packets.
#include <algorithm>
#include <tuple>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "delivery_model.h"

namespace chainkeeper::rate_limiter {
namespace {

// The parameters are the seed, and whether the plan has an aggregate that never limits.
class LimiterArrivalTest : public testing::TestWithParam<std::tuple<std::uint32_t, bool>> {
 protected:
  static constexpr std::int64_t kMaxStallMs = 20'000;

  ModelLimit draw_limit() {
    const std::int64_t burst = 1500 << random.draw_between(0, 7);
    return {std::max<std::int64_t>(1, burst / random.draw_between(70, 3000)), burst};
  }

  LimiterChain make_chain(std::string_view keys = "") const {
    return LimiterChain(
        limit.format_keys() + "idle_timeout = '1s'\n" + std::string(keys) +
        (std::get<1>(GetParam())
             ? make_plan("100.64.0.0/16", "aggregate_rate = '10Gbit/s'\naggregate_burst = '1000MB'")
             : ""));
  }

  ModelRandom random{std::get<0>(GetParam())};
  ModelLimit limit = draw_limit();
  std::vector<ModelPacket> packets = draw_arrivals(random, limit, 3000, 1);
};

INSTANTIATE_TEST_SUITE_P(Seeds, LimiterArrivalTest,
                         testing::Combine(testing::Range(1U, 13U), testing::Bool()));

TEST_P(LimiterArrivalTest, DelaysOfOneGatewayChangeNoVerdict) {
  const std::vector<ModelPacket> expected = select_conforming(packets, limit);
  ASSERT_LT(expected.size(), packets.size());
  delay_packets(random, packets, 1, kMaxStallMs);
  LimiterChain chain = make_chain();
  deliver_packets(chain, packets, /*has_live_clock=*/true);
  std::erase_if(packets, [](const ModelPacket& packet) { return !packet.drop_reason.empty(); });
  EXPECT_TRUE(std::ranges::equal(packets, expected, [](const auto& left, const auto& right) {
    return left.arrival_ms == right.arrival_ms && left.byte_count == right.byte_count;
  }));
}

TEST_P(LimiterArrivalTest, R2StallsOfSeveralGatewaysKeepTheBound) {
  const std::size_t conforming_count = select_conforming(packets, limit).size();
  delay_packets(random, packets, static_cast<int>(random.draw_between(2, 4)), kMaxStallMs);
  // Four rows do not hold the whole history.
  for (const std::string_view keys : {"", "max_buckets = 4\n"}) {
    LimiterChain chain = make_chain(keys);
    deliver_packets(chain, packets, /*has_live_clock=*/true);
    EXPECT_LE(measure_passed_burst(packets, limit.bytes_per_ms), limit.burst) << keys;
    EXPECT_GT(packets.size() - count_drops(packets), conforming_count / (keys.empty() ? 2 : 10))
        << keys;
  }
}

TEST_P(LimiterArrivalTest, StallsOfSeveralGatewaysCostConformingArrivalsNothing) {
  packets = select_conforming(packets, limit);
  delay_packets(random, packets, static_cast<int>(random.draw_between(2, 4)), kMaxStallMs);
  LimiterChain chain = make_chain();
  deliver_packets(chain, packets, /*has_live_clock=*/true);
  EXPECT_EQ(count_drops(packets), 0U);
  chain.advance_time(1h);
  for (const char* table :
       {"subscribers", "token_history", "aggregate_subscribers", "aggregate_token_history"})
    EXPECT_EQ(chain.count_rows("rate_limiter", table), 0U) << table;
}

// The flows of a fair queue take turns, and so reorder a subscriber's packets at will.
TEST_P(LimiterArrivalTest, AnyOrderKeepsTheBoundAndCostsConformingArrivalsNothing) {
  for (ModelPacket& packet : packets) packet.departure_ms += random.draw_between(0, kMaxStallMs);
  std::vector<ModelPacket> conforming = select_conforming(packets, limit);
  for (std::vector<ModelPacket>* delivered : {&packets, &conforming}) {
    std::ranges::stable_sort(*delivered, {}, &ModelPacket::departure_ms);
    LimiterChain chain = make_chain();
    deliver_packets(chain, *delivered, /*has_live_clock=*/true);
  }
  EXPECT_LE(measure_passed_burst(packets, limit.bytes_per_ms), limit.burst);
  EXPECT_EQ(count_drops(conforming), 0U);
}

// The oracle is a plain bucket that gets the packets and the change in the order of their times.
TEST_P(LimiterArrivalTest, PacketsThatWaitDuringAChangeOfPlanLoseNothingAndGainNothing) {
  constexpr std::int64_t kChangeMs = 8000;
  constexpr std::int64_t kEndMs = 2 * kChangeMs;
  const std::array limits{limit, draw_limit()};
  std::string keys = limit.format_keys();
  for (const std::size_t index : {0, 1}) {
    keys += fmt::format(
        "[[function.plan]]\nname = '{}'\n{}{}", index, limits[index].format_keys(),
        std::get<1>(GetParam()) ? "aggregate_rate = '10Gbit/s'\naggregate_burst = '1000MB'\n" : "");
  }
  LimiterChain chain(keys, "", /*partition_count=*/1);
  chain.use_live_clock();
  const auto set_plan = [&](const char* plan) {
    chain.send_command("rate_limiter",
                       {{"action", "set_plan"}, {"address", kSubscriber}, {"plan", plan}});
  };
  set_plan("0");
  chain.hold_progress(chain.get_time());
  const Time start_time = chain.get_time();
  const auto send_packet = [&](const ModelPacket& packet) {
    HarnessInput input = make_input(kSubscriber, packet.byte_count);
    input.wait = chain.get_time() - start_time - packet.arrival_ms * 1ms;
    return chain.send_batch({input}).at(0).is_forwarded;
  };
  std::vector<ModelPacket> waiting_packets;
  std::int64_t token_count = limit.burst;
  for (std::int64_t now_ms = 0; now_ms < kEndMs; now_ms += 10) {
    const ModelLimit& current = limits[now_ms >= kChangeMs ? 1 : 0];
    if (now_ms == kChangeMs) set_plan("1");
    token_count = std::min(token_count, current.burst);
    const ModelPacket packet{now_ms, random.draw_between(100, 1500)};
    if (now_ms == 0 || (packet.byte_count <= token_count && random.draw_between(0, 9) != 0)) {
      token_count -= packet.byte_count;
      if (now_ms != 0 && random.draw_between(0, 1) == 0) {
        waiting_packets.push_back(packet);
      } else {
        ASSERT_TRUE(send_packet(packet)) << now_ms;
      }
    }
    chain.advance_time(10ms);
    token_count = std::min(token_count + 10 * current.bytes_per_ms, current.burst);
  }
  chain.fail_over();
  for (const ModelPacket& packet : waiting_packets)
    ASSERT_TRUE(send_packet(packet)) << packet.arrival_ms;
  EXPECT_LE(chain.drain_tokens(kSubscriber), token_count);
  chain.hold_progress(kNever);
  chain.advance_time(1min);
  for (const char* table : {"token_history_limits", "aggregate_token_history_limits"})
    EXPECT_EQ(chain.count_rows("rate_limiter", table), 0U) << table;
}

// The history of 2 GB of tokens spans several of its largest cells.
TEST(LimiterHistoryTest, HighRateKeepsTheTokensOfEachLateBurst) {
  constexpr std::int64_t kBurst = 30'000;
  std::vector<ModelPacket> packets;
  for (std::int64_t time_ms = 0; time_ms < 20'000; time_ms += 100) {
    packets.push_back({time_ms, 1000});
    for (std::int64_t sum = 1000; sum < kBurst; sum += 1000)
      packets.push_back({.arrival_ms = time_ms, .byte_count = 1000, .departure_ms = 20'000});
  }
  std::ranges::stable_sort(packets, {}, &ModelPacket::departure_ms);
  LimiterChain chain(ModelLimit{100'000, kBurst}.format_keys());
  deliver_packets(chain, packets, /*has_live_clock=*/true);
  EXPECT_EQ(count_drops(packets), 0U);
}

// Without rows for small ranges, their tokens count as newer than they are.
TEST(LimiterHistoryTest, NearlyFullTableCostsSevenEighthsOfTheBurstNothing) {
  const ModelLimit limit{.bytes_per_ms = 100, .burst = 96'000};
  for (std::uint32_t seed = 1; seed <= 12; ++seed) {
    ModelRandom random(seed);
    std::vector<ModelPacket> packets = select_conforming(draw_arrivals(random, limit, 3000, 1),
                                                         {limit.bytes_per_ms, limit.burst * 7 / 8});
    delay_packets(random, packets, /*gateway_count=*/2, /*max_stall_ms=*/20'000);
    LimiterChain chain(limit.format_keys() + "max_buckets = 64\n");
    deliver_packets(chain, packets, /*has_live_clock=*/true);
    EXPECT_EQ(count_drops(packets), 0U) << seed;
    EXPECT_LE(measure_passed_burst(packets, limit.bytes_per_ms), limit.burst) << seed;
  }
}

TEST(LimiterHistoryTest, StallsOfSeveralGatewaysCostNothingOfTheWholeBurst) {
  const ModelLimit limit{.bytes_per_ms = 100, .burst = 96'000};
  std::size_t drop_count = 0;
  for (std::uint32_t seed = 1; seed <= 12; ++seed) {
    ModelRandom random(seed);
    std::vector<ModelPacket> packets =
        select_conforming(draw_arrivals(random, limit, 3000, 1), limit);
    delay_packets(random, packets, /*gateway_count=*/2, /*max_stall_ms=*/20'000);
    LimiterChain chain(limit.format_keys());
    deliver_packets(chain, packets, /*has_live_clock=*/true);
    drop_count += count_drops(packets);
  }
  EXPECT_EQ(drop_count, 0U);
}

TEST(LimiterReloadInStallTest, PacketsThatWaitDuringAReloadKeepTheirSpacing) {
  LimiterChain chain(kSlowLimit);
  chain.use_live_clock();
  chain.drain_tokens(kSubscriber);
  chain.hold_progress(chain.get_time());
  chain.advance_time(10s);
  chain.reload(make_config("rate = '16kbit/s'\nburst = 2000"));
  std::vector<HarnessInput> backlog(10, make_input(kSubscriber, 1000));
  for (int index = 0; index < 10; ++index) backlog[index].wait = 9s - index * 1s;
  EXPECT_TRUE(std::ranges::all_of(chain.send_batch(backlog), &HarnessResult::is_forwarded));
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 1000U);
}

}  // namespace
}  // namespace chainkeeper::rate_limiter
