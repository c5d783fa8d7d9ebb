// The buckets of subscribers and aggregates under one configuration.
#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "functions/rate_limiter/counters.h"
#include "limiter_chain.h"

namespace chainkeeper::rate_limiter {
namespace {

using testing::HasSubstr;

std::string make_aggregate_plan(std::string_view aggregate_keys) {
  return std::string(kSlowLimit) + make_plan("100.64.0.0/16", aggregate_keys);
}

// Sends 100 ICMP errors of 100 bytes from `sender` that quote a packet for kSubscriber.
int count_passed_errors(LimiterChain& chain, std::string_view sender = "100.64.9.10") {
  const PacketBytes quote = make_input(kSubscriber, 72, Direction::kInbound).bytes;
  const PacketBytes error = build_packet({.source = make_endpoint(sender),
                                          .destination = make_endpoint("203.0.113.1"),
                                          .protocol = kIcmp,
                                          .payload = get_text(quote),
                                          .icmp_type = 3});
  int passed_count = 0;
  for (int index = 0; index < 100; ++index) {
    passed_count += chain.send_packet(Direction::kOutbound, error).is_forwarded ? 1 : 0;
  }
  return passed_count;
}

TEST(RateLimiterTest, R1EachSubscriberAndDirectionHasAFullDefaultBucket) {
  LimiterChain chain;
  EXPECT_EQ(chain.drain_tokens(kSubscriber, Direction::kOutbound, 1000), 1'000'000U);
  EXPECT_EQ(chain.drain_tokens(kSubscriber, Direction::kInbound, 1000), 1'000'000U);
  EXPECT_EQ(chain.drain_tokens("100.64.0.8", Direction::kOutbound, 1000), 1'000'000U);
  chain.advance_time(8ms);
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 50'000U);
  EXPECT_THAT(chain.get_warnings(), testing::IsEmpty());
}

TEST(RateLimiterTest, R1Ipv6SubscriberIsTheNetwork) {
  LimiterChain chain(kSlowLimit);
  EXPECT_EQ(chain.drain_tokens("2001:db8:0:1::1"), 2000U);
  EXPECT_EQ(chain.drain_tokens("2001:db8:0:1:ffff::2"), 0U);
  EXPECT_EQ(chain.drain_tokens("2001:db8:0:2::1"), 2000U);
}

TEST(RateLimiterTest, R1InboundBucketBelongsToTheSubscriberBehindANat) {
  LimiterChain chain(kSlowLimit, "[[function]]\ntype = 'nat'\npublic_prefixes = ['198.18.0.0/30']");
  // With four public addresses, at least two of five subscribers share one.
  for (int index = 0; index < 5; ++index) {
    const PacketBytes request = chain.send(fmt::format("100.64.0.{}", index), 100).bytes;
    const std::string payload(972, 'x');
    const PacketBytes reply =
        build_packet({.source = make_endpoint("203.0.113.1", 443),
                      .destination = {IpAddress::from_ipv4(load_big_endian32(&request.at(12))),
                                      load_big_endian16(&request.at(20))},
                      .payload = payload});
    for (const char* expected_reason : {"", "", "over_subscriber_rate"}) {
      EXPECT_EQ(chain.send_packet(Direction::kInbound, reply).drop_reason, expected_reason);
    }
  }
}

TEST(RateLimiterTest, R1FragmentsAndIcmpCountWithTheirHeaders) {
  LimiterChain chain(kSlowLimit);
  const std::string payload(952, 'x');
  const PacketBytes ping =
      build_packet({make_endpoint(kSubscriber), make_endpoint("203.0.113.1"), kIcmp, payload});
  for (const PacketBytes& fragment : fragment_packet(ping, 480, 1)) {
    EXPECT_TRUE(chain.send_packet(Direction::kOutbound, fragment).is_forwarded);
  }
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 1000U);
}

TEST(RateLimiterTest, R1AnErrorThatQuotesAnotherSubscriberIsChargedToItsSender) {
  for (const char* sender : {"100.64.9.9", "100.64.9.10"}) {
    SCOPED_TRACE(sender);
    LimiterChain chain("rate = '32kbit/s'\nburst = 8000");
    // Errors of 100 bytes, and the share of one of the four partitions.
    EXPECT_EQ(count_passed_errors(chain, sender), 20);
    EXPECT_EQ(chain.drain_tokens(kSubscriber), 8000U);
    chain.advance_time(1s);
    EXPECT_EQ(count_passed_errors(chain, sender), 10);
    chain.advance_time(2s);
    EXPECT_EQ(chain.count_rows("rate_limiter", "error_buckets"), 0U);
  }
}

TEST(RateLimiterTest, AnErrorThatQuotesAnotherSubscriberHasItsSendersAssignedPlan) {
  const IpAddress sender = make_endpoint("100.64.9.10").address;
  const std::uint32_t partition = AddressPlan{4}.get_partition(sender);
  ASSERT_NE(partition, AddressPlan{4}.get_partition(make_endpoint(kSubscriber).address));
  LimiterChain chain("shards = 3\nplan = [{name = 'slow', rate = '8kbit/s', burst = 1500}]");
  chain.send_command("rate_limiter",
                     {{"action", "set_plan"}, {"address", "100.64.9.10"}, {"plan", "slow"}},
                     partition);
  EXPECT_EQ(count_passed_errors(chain), 15);
  EXPECT_EQ(chain.sum_counter("aggregate_plans", "slow outbound", "dropped_packets"), 85U);
  chain.release_subscriber(sender);
  chain.advance_time(10s);
  EXPECT_EQ(count_passed_errors(chain), 100);
  EXPECT_EQ(chain.count_rows("rate_limiter", "published_plans"), 0U);
}

// The model is the last assignment.
TEST(RateLimiterTest, DirectoryHasTheLastPlanThroughPowerCutsAndPublishesOncePerInterval) {
  const IpAddress sender = make_endpoint("100.64.9.10").address;
  LimiterChain chain("shards = 3\nplan = [{name = 'slow', rate = '8kbit/s', burst = 1500}]");
  chain.use_live_clock();
  const auto count_slow_drops = [&] {
    return chain.sum_counter("aggregate_plans", "slow outbound", "dropped_packets");
  };
  std::mt19937 random(1);
  bool is_slow = false;
  for (int step = 0; step < 200; ++step) {
    if (random() % 2 == 0) {
      const std::size_t durable_count = chain.count_rows("rate_limiter", "published_plans");
      is_slow = !is_slow;
      if (is_slow) {
        chain.send_command("rate_limiter",
                           {{"action", "set_plan"}, {"address", "100.64.9.10"}, {"plan", "slow"}},
                           AddressPlan{4}.get_partition(sender));
      } else {
        chain.release_subscriber(sender);
      }
      ASSERT_EQ(chain.count_rows("rate_limiter", "published_plans"), durable_count) << step;
    }
    if (random() % 4 == 0) chain.cut_power();
    if (random() % 4 == 0) chain.fail_over();
    chain.advance_time(2s);
    const std::uint64_t drop_count = count_slow_drops();
    count_passed_errors(chain);
    ASSERT_EQ(count_slow_drops() > drop_count, is_slow) << step;
  }
  chain.advance_time(10s);
  EXPECT_EQ(chain.count_rows("rate_limiter", "published_plans"), is_slow ? 1U : 0U);
  EXPECT_EQ(chain.count_rows("rate_limiter", "pending_plans"), 0U);
  EXPECT_EQ(chain.count_rows("rate_limiter", "provisional_plans"), 0U);
}

TEST(RateLimiterTest, R2OverloadReachesTheRateAndNeverExceedsIt) {
  constexpr std::int64_t kBurst = 15'000;
  for (const std::int64_t bits_per_second : {8'000L, 1'234'567L, 50'000'000L, 10'000'000'000L}) {
    LimiterChain chain(fmt::format("rate = '{}bit/s'\nburst = {}", bits_per_second, kBurst));
    const Duration interval{1000 * 8'000'000'000 / bits_per_second / 3};
    const double bytes_per_interval = static_cast<double>(bits_per_second * interval.count()) / 8e9;
    // The most that any interval that ends now has passed beyond rate * T.
    double excess = 0;
    double passed_byte_count = 0;
    constexpr int kPacketCount = 3000;
    for (int index = 0; index < kPacketCount; ++index) {
      const double byte_count = chain.send(kSubscriber, 1000).is_forwarded ? 1000 : 0;
      passed_byte_count += byte_count;
      ASSERT_LE(excess + byte_count, kBurst + 1e-3) << bits_per_second;
      excess = std::max(0.0, excess + byte_count - bytes_per_interval);
      chain.advance_time(interval);
    }
    EXPECT_GT(passed_byte_count, 0.99 * (kBurst + bytes_per_interval * kPacketCount));
  }
}

TEST(RateLimiterTest, R3PacketPassesUnchangedOrTakesNoTokens) {
  LimiterChain chain(kSlowLimit);
  EXPECT_EQ(chain.send(kSubscriber, 1500).bytes, make_input(kSubscriber, 1500).bytes);
  EXPECT_EQ(chain.send(kSubscriber, 501).drop_reason, "over_subscriber_rate");
  EXPECT_TRUE(chain.send(kSubscriber, 500).is_forwarded);
}

TEST(RateLimiterTest, R4Failure14RefillKeepsTheRemainder) {
  LimiterChain chain(kSlowLimit);
  chain.drain_tokens(kSubscriber);
  const HarnessInput input = make_input(kSubscriber, 100);
  int passed_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    chain.advance_time(100us);
    passed_count += chain.send_packet(input.direction, input.bytes).is_forwarded ? 1 : 0;
  }
  EXPECT_EQ(passed_count, 100);
}

TEST(RateLimiterTest, R4ThirtyIdleDaysGiveOneBurst) {
  LimiterChain chain("rate = '10Gbit/s'\nburst = 5000");
  chain.drain_tokens(kSubscriber);
  chain.advance_time(std::chrono::days{30});
  EXPECT_EQ(chain.count_rows("rate_limiter", "subscribers"), 0U);
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 5000U);
}

TEST(RateLimiterTest, R6AggregateLimitsAllPartitionsInEachDirection) {
  LimiterChain chain(make_aggregate_plan("aggregate_rate = '80kbit/s'\naggregate_burst = 9000"));
  const auto drain_subscribers = [&](Direction direction) {
    std::size_t byte_count = 0;
    for (int index = 0; index < 50; ++index) {
      byte_count += chain.drain_tokens(fmt::format("100.64.1.{}", index), direction);
    }
    return byte_count;
  };
  EXPECT_EQ(drain_subscribers(Direction::kOutbound), 9000U);
  EXPECT_EQ(drain_subscribers(Direction::kInbound), 9000U);
  chain.advance_time(500ms);
  EXPECT_EQ(drain_subscribers(Direction::kOutbound), 5000U);
  EXPECT_EQ(chain.drain_tokens("100.65.0.1"), 2000U);
}

TEST(RateLimiterTest, R3R6PacketThatOneBucketRefusesTakesNothingFromTheOther) {
  LimiterChain chain(make_aggregate_plan("aggregate_rate = '80kbit/s'\naggregate_burst = 3000"));
  EXPECT_EQ(chain.drain_tokens(kSubscriber), 2000U);
  EXPECT_EQ(chain.send(kSubscriber, 900).drop_reason, "over_subscriber_rate");
  EXPECT_TRUE(chain.send("100.64.0.8", 1000).is_forwarded);
  EXPECT_EQ(chain.send("100.64.0.8", 900).drop_reason, "over_aggregate_rate");
  chain.advance_time(200ms);
  EXPECT_EQ(chain.drain_tokens("100.64.0.8"), 1200U);
}

// The subscriber's bucket takes one second per 1,000 bytes of `burst_byte_count` to refill.
void expect_full_burst_after_aggregate_drops(std::size_t burst_byte_count, Duration idle_duration) {
  SCOPED_TRACE(idle_duration / 1s);
  LimiterChain chain(make_aggregate_plan(fmt::format(
      "burst = {0}\naggregate_rate = '1Mbit/s'\naggregate_burst = {0}", burst_byte_count)));
  ASSERT_EQ(chain.drain_tokens("100.64.0.8", Direction::kOutbound, 1000), burst_byte_count);
  for (std::size_t index = 0; index < burst_byte_count / 1000; ++index) {
    ASSERT_EQ(chain.send(kSubscriber, 1000).drop_reason, "over_aggregate_rate");
  }
  chain.advance_time(1s);
  ASSERT_TRUE(chain.send(kSubscriber, 1000).is_forwarded);
  chain.advance_time(idle_duration);
  EXPECT_EQ(chain.drain_tokens(kSubscriber, Direction::kOutbound, 1000), burst_byte_count);
  chain.advance_time(601s);
  EXPECT_EQ(chain.count_rows("rate_limiter", "aggregate_subscribers"), 0U);
}

TEST(RateLimiterTest, R3AggregateDropsTakeNoTokensFromASubscriberThatThenIdles) {
  for (const Duration idle_duration : {55s, 65s, 190s, 270s, 440s}) {
    expect_full_burst_after_aggregate_drops(200'000, idle_duration);
  }
  for (const Duration idle_duration : {65s, 290s, 440s}) {
    expect_full_burst_after_aggregate_drops(300'000, idle_duration);
  }
}

TEST(RateLimiterTest, LongestPrefixWinsInAnyOrder) {
  LimiterChain chain(
      std::string(kSlowLimit) + make_plan("100.65.1.0/24", "burst = 3000") +
      make_plan("100.65.0.0/16", "burst = 4000") + make_plan("100.65.255.255", "burst = 5000") +
      make_plan("::/0", "burst = 6000") + make_plan("2001:db8::/64", "burst = 7000"));
  const std::map<std::string_view, std::size_t> expected_bursts = {
      {"100.64.255.255", 2000}, {"100.65.0.0", 4000},  {"100.65.1.0", 3000},
      {"100.65.1.255", 3000},   {"100.65.2.0", 4000},  {"100.65.255.255", 5000},
      {"100.66.0.0", 2000},     {"2001:db8::1", 7000}, {"2001:db8:0:1::", 6000}};
  for (const auto& [subscriber, burst] : expected_bursts) {
    EXPECT_EQ(chain.drain_tokens(subscriber), burst) << subscriber;
  }
}

TEST(RateLimiterTest, R7CountsPerSubscriberAndPlan) {
  LimiterChain chain(make_aggregate_plan("name = 'iot'\naggregate_rate = '1Gbit/s'"));
  for (const char* subscriber : {"100.64.0.1", "100.64.0.2", "100.65.0.1", "100.65.0.2"}) {
    chain.drain_tokens(subscriber, Direction::kInbound, 900);
  }
  const std::map<std::string, std::uint64_t> expected_counters = {{"passed_packets", 2},
                                                                  {"passed_bytes", 1800},
                                                                  {"dropped_packets", 1},
                                                                  {"dropped_bytes", 900}};
  for (const auto& [field, count] : expected_counters) {
    EXPECT_EQ(chain.sum_counter("subscribers", "100.65.0.1 inbound", field), count);
    EXPECT_EQ(chain.sum_counter("aggregate_subscribers", "100.64.0.1 inbound", field), count);
    EXPECT_EQ(chain.sum_counter("plans", "default inbound", field), 2 * count);
    EXPECT_EQ(chain.sum_counter("aggregate_plans", "iot inbound", field), 2 * count);
  }
}

TEST(RateLimiterTest, R7ByteCounterCarriesIntoItsHighHalf) {
  TrafficCounter counter;
  for (int index = 0; index < 200'000; ++index) counter.add_packet(65535);
  EXPECT_EQ(counter.get_byte_count(), std::uint64_t{200'000} * 65535);
}

TEST(RateLimiterTest, R7WarnsOfABurstBelowOneSecond) {
  for (const char* keys : {"burst = 6249999", "rate = '8kbit/s'\nburst = 4499",
                           "burst = '7MB'\nplan = [{name = 'fast', rate = '100Mbit/s'}]"}) {
    EXPECT_THAT(LimiterChain(keys).get_warnings(), testing::ElementsAre(HasSubstr("95%"))) << keys;
  }
  EXPECT_THAT(LimiterChain("burst = 6250000").get_warnings(), testing::IsEmpty());
}

TEST(RateLimiterTest, RateWithoutABurstGetsOneSecondOrOneMegabyte) {
  LimiterChain chain("rate = '24Mbit/s'\n" + make_plan("100.65.0.0/16", "rate = '5Mbit/s'") +
                     make_plan("100.66.0.0/16", "rate = '16Mbit/s'") +
                     make_plan("100.67.0.0/16", ""));
  const std::map<std::string_view, std::size_t> expected_bursts = {{"100.64.0.1", 3'000'000},
                                                                   {"100.65.0.1", 1'000'000},
                                                                   {"100.66.0.1", 2'000'000},
                                                                   {"100.67.0.1", 3'000'000}};
  for (const auto& [subscriber, burst] : expected_bursts) {
    EXPECT_EQ(chain.drain_tokens(subscriber, Direction::kInbound, 1000), burst) << subscriber;
  }
  EXPECT_THAT(chain.get_warnings(), testing::IsEmpty());
}

TEST(RateLimiterTest, WarnsOfAPlanOutsideTheSubscriberPrefixes) {
  for (const char* prefix : {"100.128.0.0/16", "2001:db9::/48"}) {
    EXPECT_THAT(LimiterChain(make_plan(prefix, "")).get_warnings(),
                testing::ElementsAre(HasSubstr(fmt::format("{} is outside", prefix))));
  }
  for (const char* prefix : {"100.0.0.0/8", "100.127.0.1", "::/0"}) {
    EXPECT_THAT(LimiterChain(make_plan(prefix, "")).get_warnings(), testing::IsEmpty()) << prefix;
  }
}

TEST(RateLimiterTest, R7RejectsInvalidLimitsAndPlans) {
  const std::map<std::string, std::string> expected_messages = {
      {"burst = 1499", "below one MTU"},
      {"rate = '0bit/s'", "rate"},
      {"idle_timeout = '2h'", "idle_timeout"},
      {"[[function.plan]]", "at least one prefix"},
      {make_plan("::/0", "aggregate_rate = '1Gbit/s'\naggregate_burst = 1"), "below one MTU"},
      {make_plan("::/0", "aggregate_burst = 2000"), "needs aggregate_rate"},
      {make_plan("::/0", "name = 'default'"), "another plan"},
      {make_plan("2001:db8::/65", ""), "longer than the /64"},
      {make_plan("::/0", "") + make_plan("::/0", "name = 'second'"), "earlier plan"}};
  for (const auto& entry : expected_messages) {
    EXPECT_THAT([&] { LimiterChain chain(entry.first); },
                testing::ThrowsMessage<InputError>(HasSubstr(entry.second)));
  }
}

TEST(RateLimiterTest, InboundSweepLeavesRowsForSubscribersThatSend) {
  LimiterChain chain(std::string(kSlowLimit) + "max_buckets = 20");
  for (int index = 0; index < 1000; ++index) {
    EXPECT_TRUE(
        chain.send(fmt::format("2001:db8:{}::1", index), 100, Direction::kInbound).is_forwarded);
  }
  EXPECT_EQ(chain.count_rows("rate_limiter", "subscribers"), 40U);
  EXPECT_EQ(chain.sum_counter("plans", "default", "untracked_packets"), 960U);
  EXPECT_EQ(chain.drain_tokens(kSubscriber, Direction::kOutbound), 2000U);
  EXPECT_EQ(chain.drain_tokens(kSubscriber, Direction::kInbound), 2000U);
}

TEST(GatewayErrorTest, OnlyTheGatewaysNat64ErrorsTakeNoTokens) {
  for (const auto& [ttl, has_live_clock] :
       {std::pair<std::uint8_t, bool>(254, true), {255, true}, {255, false}}) {
    LimiterChain chain(kSlowLimit,
                       "[[function]]\ntype = 'nat'\npublic_prefixes = ['198.18.0.0/30']\n"
                       "nat64_prefixes = ['64:ff9b::/96']");
    if (has_live_clock) chain.use_live_clock();
    const Endpoint subscriber = make_endpoint("2001:db8::1", 5000);
    const Endpoint server = make_endpoint("64:ff9b::203.0.113.1", 443);
    const PacketBytes upload = build_packet({subscriber, server, kUdp, std::string(900, 'x')});
    const PacketBytes quote = build_packet({server, subscriber, kUdp, std::string(900, 'x')});
    const PacketBytes error = build_packet({.source = subscriber,
                                            .destination = server,
                                            .protocol = kIcmpV6,
                                            .payload = get_text(quote),
                                            .icmp_type = 2,
                                            .icmp_rest = 1400,
                                            .ttl = ttl});
    EXPECT_TRUE(chain.send_packet(Direction::kOutbound, upload).is_forwarded);
    EXPECT_TRUE(chain.send_packet(Direction::kOutbound, error).is_forwarded);
    EXPECT_EQ(chain.send_packet(Direction::kOutbound, upload).is_forwarded,
              ttl == 255 && has_live_clock);
  }
}

}  // namespace
}  // namespace chainkeeper::rate_limiter
