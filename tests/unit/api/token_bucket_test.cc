#include "chainkeeper/token_bucket.h"

#include <limits>
#include <random>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;

constexpr Time kStart{1'800'000'000s};
constexpr RateLimit kLimit{.bits_per_second = 8000, .burst_byte_count = 2000};

TokenBucket make_empty_bucket(const RateLimit& limit) {
  TokenBucket bucket(limit, kStart);
  bucket.take_saturating(std::numeric_limits<std::uint64_t>::max(), kStart);
  return bucket;
}

TEST(TokenBucketTest, StartsFullAndTakesAllOrNothing) {
  TokenBucket bucket(kLimit, kStart);
  EXPECT_FALSE(bucket.try_take(2001, kStart));
  EXPECT_TRUE(bucket.try_take(1500, kStart));
  EXPECT_FALSE(bucket.try_take(501, kStart));
  EXPECT_EQ(bucket.get_token_count(kStart), 500U);
}

TEST(TokenBucketTest, R4TimeThatStepsBackGivesNoCredit) {
  TokenBucket bucket = make_empty_bucket(kLimit);
  EXPECT_TRUE(bucket.try_take(1000, kStart + 1s));
  EXPECT_FALSE(bucket.try_take(1, kStart));
  bucket.take_saturating(1, kStart);
  EXPECT_EQ(bucket.get_token_count(kStart + 1s), 0U);
  EXPECT_EQ(bucket.get_token_count(kStart + 2s), 1000U);
}

TEST(TokenBucketTest, R4ExtremeLimitsDoNotOverflow) {
  constexpr std::uint64_t kMax = std::numeric_limits<std::uint64_t>::max();
  const TokenBucket bucket = make_empty_bucket({kMax, kMax});
  EXPECT_EQ(bucket.get_token_count(kStart + 1s), kMax / 8);
  EXPECT_EQ(bucket.get_token_count(Time::max()), kMax);
  EXPECT_EQ(make_empty_bucket({1, kMax}).get_full_time(kStart), kNever);
  EXPECT_EQ(make_empty_bucket({0, 1}).get_full_time(kStart), kNever);
}

TEST(TokenBucketTest, FullTimeIsTheFirstNanosecondWithAFullBucket) {
  const TokenBucket bucket = make_empty_bucket({.bits_per_second = 7001, .burst_byte_count = 1500});
  const Time full_time = bucket.get_full_time(kStart);
  EXPECT_EQ(bucket.get_token_count(full_time), 1500U);
  EXPECT_EQ(bucket.get_token_count(full_time - 1ns), 1499U);
  EXPECT_EQ(bucket.get_full_time(full_time + 1s), full_time + 1s);
}

TEST(TokenBucketTest, MatchesAModelThatRefillsAtEveryStep) {
  constexpr __uint128_t kUnitsPerByte = 8'000'000'000;
  std::mt19937_64 random(1);
  RateLimit limit = kLimit;
  Time now = kStart;
  TokenBucket bucket(limit, now);
  __uint128_t level = limit.burst_byte_count * kUnitsPerByte;
  for (int step = 0; step < 200'000; ++step) {
    const std::uint64_t elapsed_ns = random() % (std::uint64_t{1} << (random() % 32));
    now += Duration{elapsed_ns};
    level = std::min(level + __uint128_t{elapsed_ns} * limit.bits_per_second,
                     limit.burst_byte_count * kUnitsPerByte);
    if (random() % 50 == 0) {
      limit = {random() % (std::uint64_t{1} << (random() % 36)), random() % 10'000};
      bucket.set_limit(limit, now);
      level = std::min(level, limit.burst_byte_count * kUnitsPerByte);
    }
    const std::uint64_t byte_count = random() % 1500;
    const bool expected = level >= byte_count * kUnitsPerByte;
    if (expected) level -= byte_count * kUnitsPerByte;
    ASSERT_EQ(bucket.try_take(byte_count, now), expected) << "step " << step;
    ASSERT_EQ(bucket.get_token_count(now), static_cast<std::uint64_t>(level / kUnitsPerByte));
  }
}

}  // namespace
}  // namespace chainkeeper
