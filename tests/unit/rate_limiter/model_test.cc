// Seeded random traffic, compared with buckets that are refilled at every step.
#include <array>
#include <random>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "limiter_chain.h"

namespace chainkeeper::rate_limiter {
namespace {

// In thousandths of a byte, which a whole number of milliseconds refills exactly.
struct ModelBucket {
  std::int64_t bytes_per_second = 0;
  std::int64_t burst = 0;
  std::int64_t level = burst * 1000;

  void refill(std::int64_t milliseconds) {
    level = std::min(level + bytes_per_second * milliseconds, burst * 1000);
  }
  bool has_tokens(std::int64_t byte_count) const { return level >= byte_count * 1000; }
  void take_tokens(std::int64_t byte_count) { level -= byte_count * 1000; }
  std::string format_keys(std::string_view prefix) const {
    return fmt::format("{0}rate = '{1}bit/s'\n{0}burst = {2}\n", prefix, 8 * bytes_per_second,
                       burst);
  }
};

class RateLimiterModelTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  static constexpr std::size_t kSubscriberCount = 6;

  std::int64_t draw_between(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(random() % (maximum - minimum + 1));
  }

  ModelBucket draw_bucket() { return {draw_between(1, 30'000), draw_between(1500, 6000)}; }

  static std::string get_address(std::size_t index) { return fmt::format("100.64.0.{}", index); }

  // Gives each subscriber a new limit, and keeps its tokens up to the new burst.
  std::string draw_plans(bool may_have_aggregates) {
    std::string keys;
    for (std::size_t index = 0; index < kSubscriberCount; ++index) {
      ModelBucket bucket = draw_between(0, 1) == 0 ? buckets[index] : draw_bucket();
      bucket.level = std::min(bucket.level, buckets[index].level);
      buckets[index] = bucket;
      const bool has_aggregate = may_have_aggregates && draw_between(0, 1) == 0;
      keys += make_plan(
          get_address(index),
          bucket.format_keys("") + (has_aggregate ? aggregate.format_keys("aggregate_") : ""));
    }
    return keys;
  }

  // Sends a random batch. Calls `check(bucket, byte_count, result)` for each packet in order.
  template <typename Check>
  void run_round(LimiterChain& chain, bool uses_one_subscriber, Check check) {
    std::vector<HarnessInput> batch;
    std::vector<std::size_t> indexes;
    for (std::int64_t count = draw_between(1, 8); count > 0; --count) {
      const bool is_repeat = uses_one_subscriber && !indexes.empty();
      indexes.push_back(is_repeat ? indexes.back() : draw_between(0, kSubscriberCount - 1));
      batch.push_back(make_input(get_address(indexes.back()), draw_between(28, 1500)));
    }
    const std::vector<HarnessResult> results = chain.send_batch(batch);
    for (std::size_t index = 0; index < batch.size(); ++index) {
      check(buckets[indexes[index]], std::ssize(batch[index].bytes), results[index]);
    }
    if (draw_between(0, 20) == 0) chain.fail_over();
    const std::int64_t milliseconds = draw_between(0, 60);
    chain.advance_time(milliseconds * 1ms);
    for (ModelBucket& bucket : buckets) bucket.refill(milliseconds);
    aggregate.refill(milliseconds);
  }

  // Creates every subscriber's row, so that none starts full under a later plan.
  LimiterChain make_chain(const std::string& plans) {
    LimiterChain chain(initial_bucket.format_keys("") + plans);
    for (std::size_t index = 0; index < kSubscriberCount; ++index) {
      buckets[index] = initial_bucket;
      EXPECT_TRUE(chain.send(get_address(index), 28).is_forwarded);
      buckets[index].take_tokens(28);
      aggregate.take_tokens(28);
    }
    return chain;
  }

  std::mt19937 random{GetParam()};
  ModelBucket initial_bucket = draw_bucket();
  ModelBucket aggregate = draw_bucket();
  std::array<ModelBucket, kSubscriberCount> buckets;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RateLimiterModelTest, testing::Range(1U, 9U));

TEST_P(RateLimiterModelTest, SubscriberBucketsAreExactAcrossReloads) {
  LimiterChain chain = make_chain("");
  for (int round = 0; round < 500 && !HasFailure(); ++round) {
    if (draw_between(0, 4) == 0) chain.reload(make_config(draw_plans(false)));
    run_round(chain, false, [&](ModelBucket& bucket, auto byte_count, const HarnessResult& result) {
      EXPECT_EQ(result.is_forwarded, bucket.has_tokens(byte_count)) << "round " << round;
      if (result.is_forwarded) bucket.take_tokens(byte_count);
    });
  }
}

// The order of partitions within a batch is not defined, so each batch has one subscriber.
TEST_P(RateLimiterModelTest, BothBucketsOfASmallAggregateAreExact) {
  LimiterChain chain = make_chain(make_plan("100.64.0.0/16", aggregate.format_keys("aggregate_")));
  for (int round = 0; round < 500 && !HasFailure(); ++round) {
    run_round(chain, true, [&](ModelBucket& bucket, auto byte_count, const HarnessResult& result) {
      std::string_view expected_reason;
      if (!aggregate.has_tokens(byte_count)) expected_reason = "over_aggregate_rate";
      if (!bucket.has_tokens(byte_count)) expected_reason = "over_subscriber_rate";
      EXPECT_EQ(result.drop_reason, expected_reason) << "round " << round;
      if (!result.is_forwarded) return;
      bucket.take_tokens(byte_count);
      aggregate.take_tokens(byte_count);
    });
  }
}

TEST_P(RateLimiterModelTest, R5MovesBetweenKindsOfPlanNeverAddTokens) {
  LimiterChain chain = make_chain("");
  int passed_count = 0;
  for (int round = 0; round < 500 && !HasFailure(); ++round) {
    if (draw_between(0, 4) == 0) chain.reload(make_config(draw_plans(true)));
    run_round(chain, false, [&](ModelBucket& bucket, auto byte_count, const HarnessResult& result) {
      if (!result.is_forwarded) return;
      EXPECT_TRUE(bucket.has_tokens(byte_count)) << "round " << round;
      bucket.take_tokens(byte_count);
      ++passed_count;
    });
  }
  EXPECT_GT(passed_count, 500);
}

// An aggregate's own verdicts are taken as given. Each plan has one subscriber.
TEST_P(RateLimiterModelTest, SubscriberBucketsAreExactAcrossMovesBetweenKindsOfPlan) {
  LimiterChain chain = make_chain("");
  for (int round = 0; round < 500 && !HasFailure(); ++round) {
    if (draw_between(0, 4) == 0) chain.reload(make_config(draw_plans(true)));
    run_round(chain, false, [&](ModelBucket& bucket, auto byte_count, const HarnessResult& result) {
      EXPECT_EQ(result.drop_reason != "over_subscriber_rate", bucket.has_tokens(byte_count))
          << "round " << round;
      if (result.is_forwarded) bucket.take_tokens(byte_count);
    });
  }
}

}  // namespace
}  // namespace chainkeeper::rate_limiter
