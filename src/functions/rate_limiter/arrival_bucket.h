// A token bucket that polices packets by their arrival times, in any order.
//
// The rule: a packet takes the oldest unused tokens that a bucket would still have held at its
// arrival, from those generated up to the latest arrival. No token is used twice, so the packets
// that arrive and leave within T take at most burst + rate * T. The set of used tokens does not
// depend on the order of the packets, so a delay costs conforming arrivals nothing. For arrivals in
// order, this is a plain bucket.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "chainkeeper/context.h"
#include "chainkeeper/table.h"
#include "chainkeeper/token_bucket.h"
#include "keys.h"

namespace chainkeeper::rate_limiter {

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
    first_slot_ = get_full_position() / get_slot_token_count() + 1;
    unrecorded_count_ = 0;
  }

 private:
  friend class TokenHistory;

  using Position = __uint128_t;

  static Position round_up_to_bytes(TokenBucket::Units credit) {
    return (credit + TokenBucket::kUnitsPerByte - 1) / TokenBucket::kUnitsPerByte;
  }

  Position get_full_position() const { return round_up_to_bytes(bucket_.get_full_credit()); }

  // A sixteenth of the burst, but at least 1/256 s of the rate, which bounds the history's rows.
  std::uint32_t get_slot_token_count() const {
    const RateLimit& limit = get_limit();
    return std::clamp<std::uint64_t>(
        std::max(limit.burst_byte_count / 16, limit.bits_per_second / 8 / 256), 1, 1U << 30U);
  }

  TokenBucket bucket_;
  // These share a word, because a packet changes both.
  std::uint64_t latest_arrival_ms_ : 43 = 0;
  // Used tokens that the history lacks. They count as the last ones before the full credit.
  std::uint64_t unrecorded_count_ : 21 = 0;
  std::uint64_t first_slot_ = 0;  // The history of earlier slots is unknown.
};

// Which tokens each bucket has used, back to the progress record. It stores a count for each slot
// of consecutive positions, and treats those tokens as the slot's last. A token that counts as
// newer than it is can only cause a drop, and only within two slots of an empty bucket.
class TokenHistory {
 public:
  TokenHistory(TableSetup& setup, std::string_view table_name, Phase phase,
               std::uint32_t max_row_count)
      : pages_(setup, table_name,
               {.max_row_count = max_row_count, .phase = phase, .expiry = Expiry::kDeferred}) {}

  // Takes the tokens of `packet` from `bucket`, which belongs to `key`, or takes none.
  [[gnu::always_inline]] bool try_take(const SubscriberKey& key, ArrivalBucket& bucket,
                                       const Packet& packet, const Context& context) {
    // In capture time no packet is late.
    if (!context.has_live_clock())
      return bucket.bucket_.try_take(packet.ip_byte_count, packet.arrival_time);
    if (packet.arrival_time < bucket.get_latest_arrival()) [[unlikely]]
      return take_for_late_packet(key, bucket, packet);
    return take_new_tokens(key, bucket, packet.ip_byte_count, packet.arrival_time);
  }

  // Returns what try_take would.
  bool has_tokens(const SubscriberKey& key, const ArrivalBucket& bucket,
                  const Packet& packet) const;

 private:
  using Position = ArrivalBucket::Position;

  static constexpr std::uint64_t kPageSlotCount = 32;
  static constexpr std::uint32_t kMaxUnrecordedCount = 1U << 20U;

  struct PageKey {
    SubscriberKey bucket;
    std::uint64_t index = 0;
  };

  // The used tokens of consecutive slots. An absent page has none.
  using Page = std::array<std::uint32_t, kPageSlotCount>;

  [[gnu::always_inline]] bool take_new_tokens(const SubscriberKey& key, ArrivalBucket& bucket,
                                              std::uint32_t count, Time time) {
    if (!bucket.bucket_.try_take(count, time)) return false;
    bucket.record_arrival(time);
    bucket.unrecorded_count_ += count;
    if (bucket.unrecorded_count_ >= std::min(bucket.get_slot_token_count(), kMaxUnrecordedCount))
        [[unlikely]] {
      record_new_tokens(key, bucket);
    }
    return true;
  }

  // Calls `void(slot, count)` for the oldest discarded tokens that `packet` can use, and returns
  // how many more it needs.
  template <typename Visitor>
  std::uint32_t visit_discarded_tokens(const SubscriberKey& key, const ArrivalBucket& bucket,
                                       const Packet& packet, Visitor visit) const;
  bool take_for_late_packet(const SubscriberKey& key, ArrivalBucket& bucket, const Packet& packet);
  void record_new_tokens(const SubscriberKey& key, ArrivalBucket& bucket);
  // Returns false if the table is full.
  bool record_tokens(const SubscriberKey& key, const ArrivalBucket& bucket, std::uint64_t slot,
                     std::uint32_t count);

  Table<PageKey, Page> pages_;  // A row expires when no later arrival can use its tokens.
};

}  // namespace chainkeeper::rate_limiter
