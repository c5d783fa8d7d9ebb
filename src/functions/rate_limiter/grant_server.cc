#include "grant_server.h"

#include <algorithm>
#include <chrono>

#include "aggregate.h"

namespace chainkeeper::rate_limiter {
namespace {

constexpr std::uint32_t kMaxGrantRowCount = 2'000'000;

// With a live clock, a packet waits for at most the edge timeout.
constexpr std::chrono::seconds kLedgerRetention{64};

// A partition that has been idle for this long loses its reserve.
constexpr std::chrono::hours kWindowRetention{1};

// An estimated clock offset rises by at most this fraction of the elapsed time.
constexpr std::int64_t kClockDriftDivisor = 1024;

// No sum with a difference of two such values overflows.
constexpr Duration kMaxStepSum = Duration::max() / 5;

Time clamp_to_valid_time(Time time) { return std::clamp(time, Time{}, kNever); }

// Replicas of the previous state version must compute the same level.
std::uint64_t get_rationing_level(const AggregateOperation& request) {
  const std::uint64_t burst = request.burst_change == BurstChange::kUntracked
                                  ? request.shard_limit.burst_byte_count
                                  : get_rationed_burst(request.shard_limit);
  return std::max<std::uint64_t>(burst / kRationingDivisor, 1);
}

}  // namespace

GrantServer::GrantServer(SharedSetup& setup)
    : ledger_(setup),
      windows_(setup, "partition_windows",
               {.max_row_count = kMaxGrantRowCount, .expiry = Expiry::kDeferred}),
      followed_buckets_(setup, "followed_buckets",
                        {.max_row_count = kMaxGrantRowCount, .expiry = Expiry::kDeferred}),
      clock_offsets_(setup, "clock_offsets", {.max_row_count = kMaxGrantRowCount}),
      step_sum_(setup, "clock_step_sum"),
      packet_balances_(setup, "packet_balances",
                       {.max_row_count = kMaxGrantRowCount, .expiry = Expiry::kDeferred}) {
  setup.add_operation<RequestGrant>(
      [this](const RequestGrant& request, Time now) { return grant_window(request, now); });
  setup.add_operation<RequestPacketTokens>(
      [this](const RequestPacketTokens& request, Time now) { return grant_packet(request, now); });
  setup.add_operation<SetAggregateLimit>([this](const SetAggregateLimit& request, Time now) {
    return static_cast<bool>(make_offer(request, 0, now).account);
  });
}

// A partition's steady clock differs from the shard's by at most the shortest lag of its requests.
// It can fall behind by as much as its stamp clock steps.
Time GrantServer::convert_arrival_time(const AggregateOperation& request, Time now) {
  const Time arrival_time = clamp_to_valid_time(request.arrival_time);
  if (request.has_live_clock == 0) return arrival_time;
  if (const Duration* step_sum = step_sum_.peek({})) now = clamp_to_valid_time(now - *step_sum);
  const Duration partition_step_sum = std::clamp(request.clock_step_sum, -kMaxStepSum, kMaxStepSum);
  Duration offset = now - clamp_to_valid_time(request.stamp_time);
  if (const ClockOffset* previous = clock_offsets_.peek(request.partition)) {
    offset =
        std::min(offset, previous->offset + (now - previous->update_time) / kClockDriftDivisor +
                             abs(partition_step_sum - previous->partition_step_sum));
  }
  if (const auto row = clock_offsets_.find_or_insert(request.partition))
    *row = {offset, now, partition_step_sum};
  return std::clamp(arrival_time + offset, Time{}, now);
}

GrantServer::Offer GrantServer::make_offer(const AggregateOperation& request,
                                           std::uint64_t max_count, Time now) {
  const bool has_live_clock = request.has_live_clock != 0;
  Offer offer{.time = convert_arrival_time(request, now), .slot_deadline = kNever};
  if (has_live_clock) {
    offer.slot_deadline =
        add_saturating(now, kLedgerRetention + 2 * get_refill_duration(request.shard_limit));
  }
  offer.account =
      ledger_.open_account(request.key, request.shard_limit, offer.time, offer.slot_deadline,
                           request.burst_change, add_saturating(now, kLedgerRetention));
  if (!offer.account) return offer;
  offer.token_count = ledger_.count_tokens(offer.account, offer.time, max_count);
  // A live packet leaves after every request that the shard has seen, so it can use their tokens.
  const Time latest_time = offer.account->latest_time;
  if (has_live_clock && offer.token_count < max_count && offer.time < latest_time) {
    const std::uint64_t count = ledger_.count_tokens(offer.account, latest_time, max_count);
    if (count > offer.token_count) {
      offer.time = latest_time;
      offer.token_count = count;
    }
  }
  return offer;
}

Grant GrantServer::grant_window(const RequestGrant& request, Time now) {
  const std::uint64_t byte_count = request.window_byte_count;
  const auto row = windows_.find_or_insert({request.key, request.partition});
  Window window = row ? *row : Window{};
  std::uint64_t kept_count = 0;
  if (window.byte_count == byte_count) {
    const std::uint64_t earning_byte_count =
        request.regular_byte_count +
        (window.grant.covers_excess != 0 ? request.excess_byte_count : 0);
    kept_count = window.grant.token_count -
                 count_earned_tokens(window.grant, byte_count, earning_byte_count);
  }

  // Excess packets may leave their tokens unused, so they get them only from a half-full bucket.
  const std::uint64_t burst = request.shard_limit.burst_byte_count;
  const std::uint64_t rationing_level = get_rationing_level(request);
  const Time arrival_time = clamp_to_valid_time(request.arrival_time);
  const bool may_cover_excess = arrival_time < window.excess_end_time;
  const std::uint64_t sufficient_level = may_cover_excess ? burst / 2 : rationing_level;
  const Offer offer = make_offer(request, sufficient_level, now);
  const auto ration = static_cast<std::uint64_t>(
      __uint128_t{byte_count} * std::min(offer.token_count, rationing_level) / rationing_level);
  const std::uint64_t added_count =
      std::min(offer.token_count, ration - std::min(ration, kept_count));
  ledger_.take_tokens(offer.account, offer.time, added_count, offer.slot_deadline);

  window.byte_count = byte_count;
  window.grant = {kept_count + added_count,
                  may_cover_excess && offer.token_count == sufficient_level};
  if (window.grant.token_count < byte_count) {
    window.excess_end_time = add_saturating(
        add_saturating(arrival_time, request.subscriber_refill_duration), kMaxWindowDuration);
  }
  if (row) {
    *row = window;
    row.set_deadline(now + kWindowRetention);
  }
  return window.grant;
}

// Returns no row if the shadow equals the real bucket.
GrantServer::BucketTable::Row GrantServer::find_followed_bucket(
    const RequestPacketTokens& request) {
  const auto bucket = followed_buckets_.find({request.subscriber, request.key.get_direction()});
  if (!bucket) return {};
  const Time time = request.arrival_time;
  if (request.starts_shadow != 0 ||
      (request.has_shadow != 0 && bucket->get_full_time(time) == time &&
       request.shadow.get_full_time(time) == time)) {
    bucket.erase();
    return {};
  }
  if (request.has_shadow == 0) return {};
  // The time of a change is unknown here. Too many tokens cost the aggregate at most one burst.
  if (bucket->get_limit() != request.shadow.get_limit())
    *bucket = {request.shadow.get_limit(), time};
  return bucket;
}

// Adds `earned_count` to the partition's balance, and takes the packet's bytes if that covers them.
bool GrantServer::spend_ration(const RequestPacketTokens& request, std::uint64_t earned_count,
                               Time now) {
  const auto balance = packet_balances_.find_or_insert({request.key, request.partition});
  if (!balance) return false;
  balance.set_deadline(now + kWindowRetention);
  *balance += earned_count;
  if (*balance < request.byte_count) return false;
  *balance -= request.byte_count;
  return true;
}

bool GrantServer::grant_packet(const RequestPacketTokens& request, Time now) {
  auto bucket = find_followed_bucket(request);
  const Time deadline = add_saturating(now, request.subscriber_refill_duration);
  if (bucket) bucket.set_deadline(deadline);
  if (bucket ? bucket->get_token_count(request.arrival_time) < request.byte_count
             : request.is_excess != 0) {
    return false;
  }
  // A packet that is too large for a window must lose the same fraction as the windows.
  const bool is_rationed =
      request.burst_change == BurstChange::kAddsIncrease && request.byte_count > kMtuByteCount;
  const std::uint64_t level = is_rationed ? get_rationing_level(request) : 0;
  const Offer offer = make_offer(request, std::max<std::uint64_t>(request.byte_count, level), now);
  if (offer.token_count >= request.byte_count &&
      (offer.token_count >= level ||
       spend_ration(request, __uint128_t{request.byte_count} * offer.token_count / level, now))) {
    ledger_.take_tokens(offer.account, offer.time, request.byte_count, offer.slot_deadline);
    if (bucket) bucket->try_take(request.byte_count, request.arrival_time);
    return true;
  }
  if (!bucket && request.has_shadow != 0) {
    bucket = followed_buckets_.insert({request.subscriber, request.key.get_direction()}, deadline);
    if (bucket) *bucket = request.shadow;
  }
  return false;
}

}  // namespace chainkeeper::rate_limiter
