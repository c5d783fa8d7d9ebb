// An exact token bucket that can be stored in a row.
#pragma once

#include <algorithm>
#include <cstdint>

#include "chainkeeper/time.h"

namespace chainkeeper {

struct RateLimit {
  std::uint64_t bits_per_second = 0;
  std::uint64_t burst_byte_count = 0;

  friend bool operator==(const RateLimit&, const RateLimit&) = default;
};

// The committed bucket of RFC 2697 section 3, with one token per byte.
//
// The level is `rate * time - debit`, capped at the burst, in units of 10^-9 bit. In that unit a
// refill is an exact product, so nothing is rounded; a time that steps back adds no tokens; and a
// packet changes only the debit, which is usually one word to replicate. Every method is defined
// for any bytes in the object and any arguments.
class TokenBucket {
 public:
  using Units = __uint128_t;

  static constexpr Units kUnitsPerByte = 8'000'000'000;

  TokenBucket() = default;

  // Creates a full bucket.
  TokenBucket(const RateLimit& limit, Time now) : limit_(limit) { set_level(get_capacity(), now); }

  const RateLimit& get_limit() const { return limit_; }

  std::uint64_t get_token_count(Time now) const {
    return static_cast<std::uint64_t>(get_level(now) / kUnitsPerByte);
  }

  // Removes `byte_count` tokens and returns true, or removes none.
  bool try_take(std::uint64_t byte_count, Time now) {
    const Units level = get_level(now);
    const Units cost = byte_count * kUnitsPerByte;
    if (level < cost) return false;
    set_level(level - cost, now);
    return true;
  }

  // Removes `byte_count` tokens, or all tokens if there are fewer.
  void take_saturating(std::uint64_t byte_count, Time now) {
    if (!try_take(byte_count, now) && get_level(now) > 0) set_level(0, now);
  }

  // Adds tokens, up to the burst.
  void add_tokens(std::uint64_t byte_count, Time now) {
    set_level(std::min(get_level(now) + byte_count * kUnitsPerByte, get_capacity()), now);
  }

  // Refills under the previous limit until `now`, then caps the tokens at the new burst.
  void set_limit(const RateLimit& limit, Time now) {
    if (limit == limit_) return;
    const Units level = get_level(now);
    limit_ = limit;
    set_level(std::min(level, get_capacity()), now);
  }

  // Returns the first time, not before `now`, at which the bucket is full, or kNever. From then on
  // the bucket equals a new one, so its row may expire.
  Time get_full_time(Time now) const {
    return get_level(now) == get_capacity() ? now : get_credit_time(get_full_credit());
  }

  // Returns all that the rate has generated until `now`. It is below 2^126, as a time is below
  // 2^62.
  Units get_credit(Time now) const { return get_nanoseconds(now) * limit_.bits_per_second; }

  // Returns the first time with at least `credit`, or kNever.
  Time get_credit_time(Units credit) const {
    if (credit == 0) return Time{};
    if (limit_.bits_per_second == 0) return kNever;
    const Units time = std::min((credit - 1) / limit_.bits_per_second + 1, get_nanoseconds(kNever));
    return Time{Duration{static_cast<std::int64_t>(time)}};
  }

  // The credit from which the bucket is full. It orders the states of a bucket.
  Units get_full_credit() const { return get_debit() + get_capacity(); }
  void set_full_credit(Units credit) { set_debit(credit - get_capacity()); }

 private:
  static Units get_nanoseconds(Time time) {
    return static_cast<std::uint64_t>(std::clamp(time, Time{}, kNever).time_since_epoch().count());
  }

  Units get_capacity() const { return limit_.burst_byte_count * kUnitsPerByte; }

  Units get_debit() const { return (Units{debit_high_} << 64U) | debit_low_; }

  Units get_level(Time now) const {
    const Units balance = get_credit(now) - get_debit();
    return static_cast<__int128_t>(balance) < 0 ? 0 : std::min(balance, get_capacity());
  }

  void set_level(Units level, Time now) { set_debit(get_credit(now) - level); }

  void set_debit(Units debit) {
    debit_low_ = static_cast<std::uint64_t>(debit);
    debit_high_ = static_cast<std::uint64_t>(debit >> 64U);
  }

  RateLimit limit_;
  std::uint64_t debit_high_ = 0;
  std::uint64_t debit_low_ = 0;
};

}  // namespace chainkeeper
