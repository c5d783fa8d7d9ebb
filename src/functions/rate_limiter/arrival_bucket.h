// A token bucket that polices packets by their arrival times, in any order. All times are on the
// function's SteadyClock.
//
// The rule: a packet takes the oldest unused tokens that a bucket would still have held at its
// arrival, from those generated up to the latest arrival. No token is used twice, so the packets
// that arrive and leave within T take at most burst + rate * T. The set of used tokens does not
// depend on the order of the packets, so a delay costs conforming arrivals nothing. For arrivals in
// order, this is a plain bucket.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "chainkeeper/context.h"
#include "chainkeeper/token_bucket.h"
#include "range_list.h"

namespace chainkeeper::rate_limiter {

inline Time get_steady_arrival(const Packet& packet, const Context& context) {
  return context.get_steady_clock().convert_time(packet.arrival_time);
}

inline Time get_steady_time(const Context& context) {
  return context.get_steady_clock().convert_time(context.get_time());
}

// Returns the deadline for a row that packets need if they arrive before `steady_time`. A step of
// the stamp clock can make it early, so the row's expiry handler must compare again.
inline Time to_deadline(Time steady_time, const Context& context) {
  return steady_time + context.get_steady_clock().step_sum;
}

// The part that a subscriber's row holds. TokenHistory takes its tokens.
//
// A token's position is the credit, in bytes, at which a bucket discards it. All tokens from the
// bucket's full credit on are unused. Each earlier one is used, or was discarded.
class ArrivalBucket {
 public:
  ArrivalBucket() = default;

  // Creates a bucket that has always been full.
  ArrivalBucket(const RateLimit& limit, Time time) : bucket_(limit, time) {}

  explicit ArrivalBucket(const TokenBucket& bucket) : bucket_(bucket) { discard_history(); }

  const RateLimit& get_limit() const { return bucket_.get_limit(); }

  // See TokenBucket::get_full_time. Packets that arrive from then on need no state.
  Time get_full_time(Time time) const { return bucket_.get_full_time(time); }

  // Decides the packets that arrive in order.
  const TokenBucket& get_plain_bucket() const { return bucket_; }

  // Rounded down to a millisecond.
  Time get_latest_arrival() const { return Time{std::chrono::milliseconds{latest_arrival_ms_}}; }

  void record_arrival(Time time) {
    const auto milliseconds =
        static_cast<std::uint64_t>(time.time_since_epoch().count()) / 1'000'000;
    if (milliseconds > latest_arrival_ms_) latest_arrival_ms_ = milliseconds;
  }

  // Applies `limit` from `time` or the latest arrival on, whichever is later.
  void set_limit(const RateLimit& limit, Time time) {
    if (limit == get_limit()) return;
    bucket_.set_limit(limit, std::max(time, get_latest_arrival()));
    record_arrival(time);
    discard_history();
  }

  // Makes the tokens that have been discarded so far unavailable.
  void discard_history() {
    history_start_ = bucket_.get_credit_time(bucket_.get_full_credit());
    open_count_ = 0;
    recent_ranges_ = {};
  }

 private:
  friend class TokenHistory;

  TokenBucket bucket_;
  // These share a word, because a packet changes both.
  std::uint64_t latest_arrival_ms_ : 43 = 0;
  std::uint64_t open_count_ : 21 = 0;  // The *open range*: used tokens up to the full credit.
  Time history_start_;                 // Tokens that were discarded earlier are unavailable.
  // Earlier used tokens, in the open range's largest cell. Most buckets need no other history.
  RangeList<3> recent_ranges_;
};

}  // namespace chainkeeper::rate_limiter
