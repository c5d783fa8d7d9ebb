// The oracles are a run without the flood, and the fluid formula for a backlog.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "bottleneck_model.h"

namespace chainkeeper::bottleneck_model {
namespace {

// What is reached, at the start of a flood and as the mean once it has lasted. docs/guarantees.md
// promises less delay; see BottleneckKnownIssueTest.
constexpr Duration kMaxAddedDelay = 50ms;
constexpr Duration kMaxAddedDelayOfThread = 100ms;
constexpr int kMaxAddedRoundTripCount = 4;
constexpr Duration kMeanAddedDelay = 10ms;
constexpr Duration kStep = 5ms;

struct Scenario {
  Settings settings;
  double utilization = 0;
  std::uint32_t flood_account_count = 0;
  bool is_flood_inbound = false;
  Duration stall{};
};

// Consecutive seeds cover each bottleneck with each number of accounts.
Scenario generate_scenario(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  constexpr std::array<std::uint32_t, 5> kAccountCounts{1, 12, 300, 8000, 100'000};
  const Duration path_delay = 250us * (1U << random() % 8);
  const auto bottleneck = static_cast<Bottleneck>(seed % 3);
  // A thread needs a part of its time to read the flood.
  const double available_share = bottleneck == Bottleneck::kThread ? 0.4 : 1;
  return {.settings = {.bottleneck = bottleneck,
                       .path_delay = path_delay,
                       .cluster_delay = 250us * (1U << random() % 5),
                       .uplink_queue = path_delay + 2ms * (1U << random() % 6),
                       .seed = seed},
          .utilization = (0.2 + 0.1 * static_cast<double>(random() % 6)) * available_share,
          .flood_account_count = kAccountCounts[seed % 5],
          .is_flood_inbound = random() % 3 == 0,
          .stall = 20ms * (1U << random() % 6)};
}

// Many light subscribers and three downloads, after they have had time to become earlier ones.
struct Site {
  explicit Site(const Scenario& scenario)
      : capacity(scenario.settings.get_capacity()),
        model(scenario.settings),
        light(model.add_source(0x6440'0000, 500, scenario.utilization / 2)),
        heavy(model.add_source(0x6441'0000, 3, scenario.utilization / 2)),
        flood(model.add_source(0x6450'0000, scenario.flood_account_count, 0)) {
    flood.is_inbound = scenario.is_flood_inbound;
    model.run_for(2s);
  }

  std::uint64_t count_earlier_pending() const {
    return light.offered_count + heavy.offered_count - light.forwarded_count -
           heavy.forwarded_count;
  }

  // Returns the time until `is_done`, or more than `timeout`.
  template <typename Predicate>
  Duration run_until(Predicate is_done, Duration timeout) {
    Duration elapsed{};
    for (; elapsed <= timeout && !is_done(); elapsed += kStep) model.run_for(kStep);
    return elapsed;
  }

  // Returns the part of the capacity that has been forwarded meanwhile.
  double measure_throughput(Duration duration) {
    const auto count = [this] {
      return light.forwarded_count + heavy.forwarded_count + flood.forwarded_count;
    };
    const std::uint64_t first_count = count();
    model.run_for(duration);
    return static_cast<double>(count() - first_count) / to_seconds(duration) / capacity;
  }

  double capacity;
  Model model;
  Source& light;
  Source& heavy;
  Source& flood;
};

class BottleneckTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  BottleneckTest() {
    RecordProperty(
        "scenario",
        fmt::format("bottleneck {}, path {} us, cluster {} us, uplink queue {} ms, utilization "
                    "{:.2f}, {} accounts, inbound {}, stall {} ms",
                    static_cast<int>(settings.bottleneck), settings.path_delay / 1us,
                    settings.cluster_delay / 1us, settings.uplink_queue / 1ms, scenario.utilization,
                    scenario.flood_account_count, scenario.is_flood_inbound, scenario.stall / 1ms));
  }

  // Returns when a backlog of `duration` times the capacity has left at the spare capacity.
  Duration get_drain_duration(Duration duration, double capacity) const {
    return scale_duration(duration, 1 / (capacity - scenario.utilization)) + 2 * added_delay;
  }
  // Returns the number of the earlier subscribers' packets that arrive during `duration`.
  std::uint64_t count_arrivals(Duration duration) const {
    return static_cast<std::uint64_t>(to_seconds(duration) * scenario.utilization *
                                      settings.get_capacity());
  }

  void check_service_in_flood() const;

  Scenario scenario = generate_scenario(GetParam());
  const Settings& settings = scenario.settings;
  bool is_thread = settings.bottleneck == Bottleneck::kThread;
  Duration round_trip = settings.path_delay + settings.cluster_delay;
  Duration added_delay =
      (is_thread ? kMaxAddedDelayOfThread : kMaxAddedDelay) + kMaxAddedRoundTripCount * round_trip;
};

void BottleneckTest::check_service_in_flood() const {
  Site reference(scenario);
  Site site(scenario);
  site.flood.load = 3;
  site.model.run_for(600ms);
  const double throughput = site.measure_throughput(400ms);
  site.light.load = site.heavy.load = 0;
  site.model.run_for(round_trip + added_delay);
  reference.model.run_for(1200ms);

  Duration max_added_delay{};
  DelaySummary later_added_delays;
  for (const auto& [source, expected] :
       {std::pair(&site.light, &reference.light), {&site.heavy, &reference.heavy}}) {
    ASSERT_EQ(source->forwarded_count, source->offered_count);
    for (std::size_t index = 0; index < source->delays.size(); ++index) {
      const Duration delay = source->delays[index] - expected->delays[index];
      max_added_delay = std::max(max_added_delay, delay);
      if (index > source->delays.size() * 7 / 8) later_added_delays.add_delay(delay, 1);
    }
  }
  RecordProperty("result_summary",
                 fmt::format("{} ms added, later {} ms, throughput {:.2f}", max_added_delay / 1ms,
                             later_added_delays.get_mean() / 1ms, throughput));
  EXPECT_LE(max_added_delay, added_delay);
  EXPECT_LE(later_added_delays.get_mean(), kMeanAddedDelay + 2 * round_trip);
  // A thread also reads the flood, and queues what it forwards.
  EXPECT_GT(throughput, is_thread ? 0.4 : 0.8);
}

TEST_P(BottleneckTest, EarlierSubscribersGetTheServiceOfARunWithoutTheFlood) {
  check_service_in_flood();
}

TEST_P(BottleneckTest, BacklogOfAStallDrainsAtTheSpareCapacity) {
  Site site(scenario);
  site.model.stall_instance(scenario.stall);
  site.model.run_for(scenario.stall);

  const Duration expected =
      get_drain_duration(scale_duration(scenario.stall, scenario.utilization), /*capacity=*/0.9);
  const auto is_drained = [&] {
    return site.count_earlier_pending() <= count_arrivals(round_trip + kStep);
  };
  EXPECT_LE(site.run_until(is_drained, expected), expected);
  EXPECT_EQ(site.light.dropped_count + site.heavy.dropped_count, 0);
}

TEST_P(BottleneckTest, BacklogsOfAStallInAFloodAndOfThatFloodDrainAtTheSpareCapacity) {
  Site site(scenario);
  site.flood.load = 3;
  site.model.run_for(500ms);
  const double throughput = site.measure_throughput(250ms);
  site.model.stall_instance(scenario.stall);
  site.model.run_for(scenario.stall);

  const Duration expected = get_drain_duration(scale_duration(scenario.stall, scenario.utilization),
                                               /*capacity=*/0.9 * throughput);
  const auto is_drained = [&] {
    return site.count_earlier_pending() <= count_arrivals(round_trip + added_delay);
  };
  EXPECT_LE(site.run_until(is_drained, expected), expected);

  site.flood.load = 0;
  const Duration flood_expected = get_drain_duration(
      settings.get_packet_duration() * site.model.get_pending_count(), 0.9 * throughput);
  const auto is_idle = [&] {
    return site.model.get_pending_count() <= count_arrivals(round_trip + kStep);
  };
  EXPECT_LE(site.run_until(is_idle, flood_expected), flood_expected);
  EXPECT_EQ(site.light.dropped_count + site.heavy.dropped_count, 0);
}

INSTANTIATE_TEST_SUITE_P(, BottleneckTest, testing::Range<std::uint64_t>(0, 15));
INSTANTIATE_TEST_SUITE_P(FormerLoss, BottleneckTest, testing::Values(24));

TEST(LossyPathTest, SparseLossOnALongerPathDoesNotThrottleARisingLoad) {
  Model model({});
  Source& source = model.add_source(0x6440'0000, 200, 0.005);
  model.run_for(2s);
  model.change_path(30ms, /*loss_interval=*/100);
  model.run_for(2s);
  source.load = 0.04;
  model.run_for(3s);
  source.load = 0;
  model.run_for(1s);

  EXPECT_LT(std::ranges::max(source.delays), 1s);
}

// One of many partitions has such a part of an uplink, and needs long to detect an overload.
TEST(SlowUplinkTest, FloodEarnsNoSharesBeforeItIsDetected) {
  Model model({.uplink_queue = 30ms});
  model.limit_uplink(/*packet_duration=*/2ms);
  Source& earlier = model.add_source(0x6440'0000, 6, 0.0012);
  model.run_for(6s);
  model.add_source(0x6450'0000, 60, 0.012);
  model.run_for(8s);
  earlier.load = 0;
  model.run_for(1s);

  EXPECT_LT(std::ranges::max(earlier.delays), 1s);
}

// Returns the longest delay of 50 subscribers with 2,000 packets/s, while 500 new ones offer 2.4
// times the rate of an uplink of 50 Mbit/s.
Duration measure_delay_on_shared_uplink(const Settings& settings) {
  Model model(settings);
  model.limit_uplink(/*packet_duration=*/40us);
  Source& earlier = model.add_source(0x6440'0000, 50, 0.02, /*payload_byte_count=*/100);
  model.run_for(2s);
  Source& flood = model.add_source(0x6450'0000, 500, 0.12, /*payload_byte_count=*/1200);
  model.run_for(3s);
  EXPECT_GT(flood.forwarded_count, 3 * 4000);  // The link has room for about 4,700 per second.
  earlier.load = flood.load = 0;
  model.run_for(1s);
  return std::ranges::max(earlier.delays);
}

TEST(SlowUplinkTest, FloodOverManyPartitionsSparesEarlierSubscribers) {
  for (const Duration queue : {5ms, 30ms, 100ms}) {
    EXPECT_LT(measure_delay_on_shared_uplink({.uplink_queue = queue, .partition_count = 32}), 500ms)
        << "a queue of " << queue / 1ms << " ms";
  }
}

// An expected failure. Resent segments are not paced, and overflow the queue again.
TEST(SlowUplinkKnownIssueTest, ShortQueueBeforeASlowClusterSparesEarlierSubscribers) {
  EXPECT_GT(measure_delay_on_shared_uplink(
                {.cluster_delay = 50ms, .uplink_queue = 5ms, .partition_count = 32}),
            1s)
      << "the known issue is gone";
}

// The load takes 70% of the time that the thread has.
TEST(DescheduledThreadTest, LosesNothingBelowItsRemainingCapacity) {
  for (const std::uint64_t seed : {1, 2}) {
    Model model({.bottleneck = Bottleneck::kThread, .path_delay = 4ms, .cluster_delay = 20ms});
    Source& source = model.add_source(0x6440'0000, 5000, 0.3);
    model.run_for(2s);
    std::mt19937_64 random(seed);
    std::exponential_distribution<double> factors;
    for (const MonotonicTime end = model.get_time() + 8s; model.get_time() < end;) {
      model.run_for(scale_duration(42ms, factors(random)));
      model.pause_thread(scale_duration(58ms, factors(random)));
    }
    EXPECT_EQ(source.dropped_count, 0) << "seed " << seed;
  }
}

// An expected failure. A classified packet costs so much that the thread stays overloaded.
TEST(SaturatedThreadKnownIssueTest, OverloadEndsOnceItsBacklogHasDrained) {
  Model model({.bottleneck = Bottleneck::kThread});
  Source& source = model.add_source(0x6440'0000, 5000, 0.8);
  model.run_for(1s);
  ASSERT_LT(model.get_pending_count(), 5000);
  source.load = 1.2;
  model.run_for(200ms);
  source.load = 0.8;
  model.run_for(2s);  // At the spare capacity, it would take 200 ms.
  EXPECT_GT(model.get_pending_count(), 5000) << "the known issue is gone";
}

// Expected failures. Seed 44 exceeds the bounds above, and seed 1 only the promised 10 ms.
using BottleneckKnownIssueTest = BottleneckTest;

TEST_P(BottleneckKnownIssueTest, EarlierSubscribersLoseNothingAndWaitAboutTenMilliseconds) {
  if (GetParam() == 1) added_delay = kMeanAddedDelay + 2 * round_trip;
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    check_service_in_flood();
  }
  EXPECT_GT(failures.size(), 0) << "the known issue is gone for this seed";
}

INSTANTIATE_TEST_SUITE_P(, BottleneckKnownIssueTest, testing::Values(1, 44));

}  // namespace
}  // namespace chainkeeper::bottleneck_model
