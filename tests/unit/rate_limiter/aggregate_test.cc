// The contract of an aggregate, with grants of single packets and of windows.
#include <algorithm>
#include <numeric>
#include <tuple>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "delivery_model.h"

namespace chainkeeper::rate_limiter {
namespace {

constexpr std::string_view kAmpleLimit = "rate = '10Gbit/s'\nburst = '2000MB'\n";

std::int64_t count_passed_bytes(const std::vector<ModelPacket>& packets) {
  return std::accumulate(packets.begin(), packets.end(), std::int64_t{0},
                         [](std::int64_t sum, const ModelPacket& packet) {
                           return sum + (packet.drop_reason.empty() ? packet.byte_count : 0);
                         });
}

// Appends packets of 1,000 bytes from `begin_ms` to `end_ms`, from consecutive subscribers in turn.
void add_steady_traffic(std::vector<ModelPacket>& packets, std::int64_t begin_ms,
                        std::int64_t end_ms, std::int64_t bytes_per_ms,
                        std::uint32_t first_subscriber, std::uint32_t subscriber_count) {
  for (std::int64_t index = 0; index < (end_ms - begin_ms) * bytes_per_ms / 1000; ++index) {
    packets.push_back({begin_ms + index * 1000 / bytes_per_ms, 1000,
                       first_subscriber + static_cast<std::uint32_t>(index % subscriber_count)});
  }
  std::ranges::stable_sort(packets, {}, &ModelPacket::arrival_ms);
}

LimiterChain make_aggregate_chain(const ModelLimit& aggregate, std::uint32_t partition_count = 16,
                                  std::string_view subscriber_keys = kAmpleLimit) {
  return LimiterChain(std::string(subscriber_keys) +
                          make_plan("100.64.0.0/16", aggregate.format_keys("aggregate_")),
                      "", partition_count);
}

// The parameters are the seed and the burst. Only the smallest burst needs a request per packet.
class AggregatePropertyTest : public testing::TestWithParam<std::tuple<std::uint32_t, int>> {
 protected:
  static constexpr std::uint32_t kSubscriberCount = 100;

  void deliver(bool has_live_clock) {
    LimiterChain chain = make_aggregate_chain(limit, partition_count);
    deliver_packets(chain, packets, has_live_clock);
  }

  ModelRandom random{std::get<0>(GetParam())};
  std::int64_t burst = std::get<1>(GetParam());
  ModelLimit limit{burst / random.draw_between(100, 1000), burst};
  std::uint32_t partition_count = 1U << random.draw_between(0, 4);
  std::vector<ModelPacket> packets = draw_arrivals(random, limit, 12'000, kSubscriberCount);
};

INSTANTIATE_TEST_SUITE_P(Seeds, AggregatePropertyTest,
                         testing::Combine(testing::Range(1U, 5U),
                                          testing::Values(30'000, 340'000, 1'000'000)));

TEST_P(AggregatePropertyTest, R6KeepsTheBoundWithAndWithoutStalls) {
  const std::int64_t end_ms = packets.back().arrival_ms;
  add_steady_traffic(packets, end_ms, end_ms + 10, limit.burst / 5, 0, kSubscriberCount);
  for (const int gateway_count : {0, 1, 3}) {
    std::ranges::stable_sort(packets, {}, &ModelPacket::arrival_ms);
    if (gateway_count > 0) delay_packets(random, packets, gateway_count, 5000);
    deliver(/*has_live_clock=*/gateway_count > 0);
    EXPECT_TRUE(gateway_count > 1 || count_drops(packets) > 0);
    EXPECT_LE(measure_passed_burst(packets, limit.bytes_per_ms), limit.burst) << gateway_count;
  }
}

TEST_P(AggregatePropertyTest, ArrivalsWithinTheSharesLoseNothing) {
  packets = select_conforming(packets, {limit.bytes_per_ms * 9 / 10, limit.burst * 5 / 16});
  delay_packets(random, packets, 3, 5000);
  deliver(/*has_live_clock=*/true);
  EXPECT_EQ(count_drops(packets), 0U);
}

TEST_P(AggregatePropertyTest, SaturatedPlanPassesItsRateAndDropsEvenly) {
  constexpr std::int64_t kRefillCount = 8;
  const std::int64_t duration_ms = kRefillCount * limit.burst / limit.bytes_per_ms;
  packets.clear();
  for (std::int64_t offered = 0; offered < 3 * kRefillCount * limit.burst;) {
    packets.push_back({offered / 3 / limit.bytes_per_ms, random.draw_between(28, 1500),
                       static_cast<std::uint32_t>(random.draw_between(0, kSubscriberCount - 1))});
    offered += packets.back().byte_count;
  }
  deliver(/*has_live_clock=*/false);
  EXPECT_GE(count_passed_bytes(packets), limit.bytes_per_ms * duration_ms);
  if (burst < 1'000'000) return;
  for (std::uint32_t index = 0; index < kSubscriberCount; ++index) {
    std::vector<ModelPacket> own = packets;
    std::erase_if(own, [&](const ModelPacket& packet) { return packet.subscriber_index != index; });
    EXPECT_GT(count_passed_bytes(own), count_passed_bytes(packets) / kSubscriberCount / 2) << index;
  }
}

constexpr ModelLimit kWindowedLimit{.bytes_per_ms = 1000, .burst = 1'000'000};

TEST(AggregateTest, R6IdlePartitionsCannotSpendTheirReservesBeyondTheBurst) {
  std::vector<ModelPacket> packets;
  for (std::uint32_t index = 0; index < 200; ++index) packets.push_back({0, 28, index});
  for (std::uint32_t index = 0; index < 3000; ++index) packets.push_back({900, 1000, index % 200});
  LimiterChain chain = make_aggregate_chain(kWindowedLimit);
  deliver_packets(chain, packets, /*has_live_clock=*/false);
  const std::int64_t passed_burst = measure_passed_burst(packets, kWindowedLimit.bytes_per_ms);
  EXPECT_LE(passed_burst, kWindowedLimit.burst);
  EXPECT_GT(passed_burst, kWindowedLimit.burst * 3 / 4);
}

TEST(AggregateTest, SubscriberAboveItsOwnRateReservesNothing) {
  for (const ModelLimit& limit : {kWindowedLimit, ModelLimit{1000, 100'000}}) {
    std::vector<ModelPacket> packets;
    add_steady_traffic(packets, 0, 3000, 10'000, 0, 1);
    add_steady_traffic(packets, 0, 3000, 800, 1, 100);
    LimiterChain chain = make_aggregate_chain(limit, 16, ModelLimit{100, 10'000}.format_keys());
    deliver_packets(chain, packets, /*has_live_clock=*/false);
    EXPECT_EQ(std::ranges::count(packets, "over_aggregate_rate", &ModelPacket::drop_reason), 0);
    EXPECT_EQ(count_passed_bytes(packets), 800 * 3000 + 10'000 + 100 * 3000 - 1000);
  }
}

TEST(AggregateTest, DropsEndWithinOneWindowOfAnOverload) {
  std::vector<ModelPacket> packets;
  add_steady_traffic(packets, 0, 2000, 4000, 0, 100);
  add_steady_traffic(packets, 3000, 5000, 100, 0, 100);
  LimiterChain chain = make_aggregate_chain(kWindowedLimit);
  deliver_packets(chain, packets, /*has_live_clock=*/false);
  std::erase_if(packets, [](const ModelPacket& packet) { return packet.arrival_ms < 3000; });
  EXPECT_EQ(count_drops(packets), 0U);
}

TEST(AggregateTest, DropsEndWithinASecondOfAnOverloadWhateverTheBurst) {
  for (const std::int64_t bytes_per_ms : {125, 1000}) {
    std::vector<ModelPacket> packets;
    add_steady_traffic(packets, 0, 15'000, 3 * bytes_per_ms, 0, 200);
    add_steady_traffic(packets, 15'000, 25'000, bytes_per_ms * 8 / 10, 0, 200);
    LimiterChain chain = make_aggregate_chain({bytes_per_ms, 8000 * bytes_per_ms});
    deliver_packets(chain, packets, /*has_live_clock=*/false);
    EXPECT_GT(count_drops(packets), 0U);
    std::erase_if(packets, [](const ModelPacket& packet) { return packet.arrival_ms < 16'000; });
    EXPECT_EQ(count_drops(packets), 0U) << bytes_per_ms;
  }
}

TEST(AggregateTest, PacketsThatFitNoWindowLoseTheSameFraction) {
  std::vector<ModelPacket> packets;
  for (std::int64_t time_ms = 0; time_ms < 15'000; time_ms += 3)
    packets.push_back({time_ms, 3000, 0});
  add_steady_traffic(packets, 0, 15'000, 1000, 1, 7);
  LimiterChain chain = make_aggregate_chain(kWindowedLimit);
  deliver_packets(chain, packets, /*has_live_clock=*/false);
  const std::int64_t total_byte_count = count_passed_bytes(packets);
  EXPECT_GE(total_byte_count, 15'000 * kWindowedLimit.bytes_per_ms);
  std::erase_if(packets, [](const ModelPacket& packet) { return packet.subscriber_index != 0; });
  EXPECT_NEAR(count_passed_bytes(packets), total_byte_count * 0.5, total_byte_count * 0.03);
}

TEST(AggregateTest, AfterAnOverloadASubscribersExcessHasItsOwnReason) {
  std::vector<ModelPacket> packets;
  add_steady_traffic(packets, 0, 20'000, 800, 0, 4);
  add_steady_traffic(packets, 0, 10'000, 3200, 4, 16);
  LimiterChain chain =
      make_aggregate_chain({625, 625'000}, 16, ModelLimit{125, 125'000}.format_keys());
  deliver_packets(chain, packets, /*has_live_clock=*/false);
  EXPECT_GT(std::ranges::count(packets, "over_aggregate_rate", &ModelPacket::drop_reason), 0);
  std::erase_if(packets, [](const ModelPacket& packet) { return packet.arrival_ms < 12'000; });
  EXPECT_GT(count_drops(packets), 0U);
  EXPECT_EQ(std::ranges::count(packets, "over_aggregate_rate", &ModelPacket::drop_reason), 0);
}

// The subscriber's shadow bucket is empty after the first second.
TEST(AggregateTest, R3DroppedPacketsLeaveTheirTokensForLaterOnes) {
  for (const ModelLimit& limit : {kWindowedLimit, ModelLimit{1000, 100'000}}) {
    std::vector<ModelPacket> packets;
    add_steady_traffic(packets, 0, 8000, 5000, 0, 1);
    LimiterChain chain = make_aggregate_chain(limit, 16, ModelLimit{10, 5'000'000}.format_keys());
    deliver_packets(chain, packets, /*has_live_clock=*/false);
    EXPECT_NEAR(count_passed_bytes(packets), 5'000'000 + 10 * 8000, 2000) << limit.burst;
    EXPECT_EQ(packets.back().drop_reason, "over_subscriber_rate");
  }
}

std::string make_aggregate_keys(const ModelLimit& aggregate) {
  return std::string(kAmpleLimit) + make_plan("100.64.0.0/16", aggregate.format_keys("aggregate_"));
}

// Sends `count` packets of 1,000 bytes per millisecond for one second.
std::int64_t count_drops_in_one_second(LimiterChain& chain, int count) {
  std::int64_t drop_count = 0;
  for (int index = 0; index < 1000 * count; ++index) {
    drop_count += chain.send(fmt::format("100.64.0.{}", index % 200), 1000).is_forwarded ? 0 : 1;
    if (index % count == 0) chain.advance_time(1ms);
  }
  return drop_count;
}

TEST(AggregateReloadTest, TrafficWithinEveryLimitLosesNothingAtAnyChange) {
  const std::vector<ModelLimit> limits{
      {12'500, 400'000}, {12'500, 12'500'000}, {12'500, 125'000'000}, {125'000, 125'000'000}};
  for (const ModelLimit& first : limits) {
    for (const ModelLimit& second : limits) {
      LimiterChain chain(make_aggregate_keys(first), "", 16);
      for (const ModelLimit& next : {second, first, second}) {
        EXPECT_EQ(count_drops_in_one_second(chain, 1), 0)
            << first.format_keys() << second.format_keys();
        chain.reload(make_config(make_aggregate_keys(next), "", 16));
      }
    }
  }
}

TEST(AggregateReloadTest, AlternatingBurstsAddTheIncreaseOnce) {
  const ModelLimit small{1000, 400'000};
  const ModelLimit large{1000, 4'000'000};
  LimiterChain chain(make_aggregate_keys(small), "", 16);
  std::int64_t passed_count = 0;
  for (int second = 0; second < 6; ++second) {
    passed_count += 10'000 - count_drops_in_one_second(chain, 10);
    chain.reload(make_config(make_aggregate_keys(second % 2 == 0 ? large : small), "", 16));
  }
  EXPECT_LE(passed_count * 1000, large.burst + 6000 * large.bytes_per_ms);
}

TEST(AggregateTest, DropsEndWithinASecondAtTheHighestLosslessLoad) {
  for (const std::int64_t bytes_per_ms : {340, 5000}) {
    for (const std::uint32_t subscriber_count : {1, 200}) {
      for (const std::int64_t end_ms : {8000, 8600}) {
        std::vector<ModelPacket> packets;
        add_steady_traffic(packets, 0, end_ms, 5 * bytes_per_ms, 0, 200);
        add_steady_traffic(packets, end_ms, 12'000, bytes_per_ms * 7 / 10, 0, subscriber_count);
        add_steady_traffic(packets, end_ms, 12'000, bytes_per_ms * 2 / 10, 0, 200);
        LimiterChain chain = make_aggregate_chain({bytes_per_ms, 10'000 * bytes_per_ms});
        deliver_packets(chain, packets, /*has_live_clock=*/false);
        std::erase_if(packets,
                      [](const ModelPacket& packet) { return packet.drop_reason.empty(); });
        ASSERT_FALSE(packets.empty());
        EXPECT_LT(packets.back().arrival_ms - end_ms, 1000)
            << bytes_per_ms << " " << subscriber_count << " " << end_ms;
      }
    }
  }
}

}  // namespace
}  // namespace chainkeeper::rate_limiter
