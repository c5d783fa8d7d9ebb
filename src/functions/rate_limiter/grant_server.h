// The shard's side of the token grants.
#pragma once

#include <cstdint>

#include "chainkeeper/shared.h"
#include "grant_ledger.h"
#include "token_grants.h"

namespace chainkeeper::rate_limiter {

class GrantServer {
 public:
  explicit GrantServer(SharedSetup& setup);

  void apply_clock_step(Duration step) { *step_sum_.find_or_insert({}) += step; }

 private:
  using BucketTable = Table<SubscriberKey, TokenBucket>;

  struct WindowKey {
    PlanKey aggregate;
    std::uint64_t partition = 0;
  };

  struct Window {
    std::uint64_t byte_count = 0;
    Grant grant;
    Time excess_end_time;  // Until then, subscribers may have tokens that their shadows lack.
  };

  struct ClockOffset {
    Duration offset{};
    Time update_time;
    Duration partition_step_sum{};
  };

  // The tokens that a request can take, and the time for which they count.
  struct Offer {
    GrantLedger::AccountRow account;
    Time time;
    Time slot_deadline;
    std::uint64_t token_count = 0;
  };

  Grant grant_window(const RequestGrant& request, Time now);
  bool grant_packet(const RequestPacketTokens& request, Time now);
  bool spend_ration(const RequestPacketTokens& request, std::uint64_t earned_count, Time now);
  BucketTable::Row find_followed_bucket(const RequestPacketTokens& request);
  Offer make_offer(const AggregateOperation& request, std::uint64_t max_count, Time now);
  Time convert_arrival_time(const AggregateOperation& request, Time now);

  GrantLedger ledger_;
  Table<WindowKey, Window> windows_;
  // Follows the real bucket of a subscriber, while a refused RequestPacketTokens has made its
  // shadow differ. It only selects the packets that get tokens.
  BucketTable followed_buckets_;
  Table<std::uint32_t, ClockOffset> clock_offsets_;  // By partition.
  Table<bool, Duration> step_sum_;  // The ledger's time is the shard's time less this.
  Table<WindowKey, std::uint64_t> packet_balances_;  // See spend_ration.
};

}  // namespace chainkeeper::rate_limiter
