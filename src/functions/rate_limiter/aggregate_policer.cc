#include "aggregate_policer.h"

#include <algorithm>
#include <chrono>

#include "arrival_bucket.h"

namespace chainkeeper::rate_limiter {
namespace {

// Only the rows of removed plans need to expire.
constexpr std::chrono::hours kIdleWindowTimeout{24};

}  // namespace

AggregatePolicer::AggregatePolicer(TableSetup& setup, std::uint32_t partition)
    : partition_(partition),
      has_previous_state_version_(setup.has_previous_state_version()),
      requested_windows_(setup, "requested_windows"),
      granted_windows_(setup, "granted_windows", {.phase = Phase::kComplete}) {}

AggregateOperation AggregatePolicer::make_operation(const Plan& plan, Direction direction,
                                                    Time arrival_time,
                                                    const Context& context) const {
  return {.key = {plan.id, direction},
          .shard_limit = plan.aggregate->shard_limit,
          .arrival_time = arrival_time,
          .stamp_time = get_steady_time(context),
          .clock_step_sum = context.get_steady_clock().step_sum,
          .subscriber_refill_duration = get_refill_duration(plan.limit),
          .partition = partition_,
          .has_live_clock = context.has_live_clock(),
          .burst_change = has_previous_state_version_              ? BurstChange::kUntracked
                          : plan.aggregate->window_byte_count == 0 ? BurstChange::kKeepsTokens
                                                                   : BurstChange::kAddsIncrease};
}

void AggregatePolicer::publish_limit(const Plan& plan, Direction direction,
                                     Context& context) const {
  context.post(
      SetAggregateLimit{make_operation(plan, direction, get_steady_time(context), context)});
}

bool AggregatePolicer::request_tokens(const Packet& packet, HostId subscriber, const Plan& plan,
                                      const Demand& demand, Context& context) {
  if (packet.ip_byte_count <= plan.aggregate->max_packet_byte_count &&
      add_to_window(packet, plan, demand.is_excess, context)) {
    return true;
  }
  // The shard can follow a subscriber's bucket only if it sees all its packets.
  const bool has_shadow = demand.shadow && plan.aggregate->window_byte_count == 0;
  context.call(RequestPacketTokens{
      make_operation(plan, packet.direction, get_steady_arrival(packet, context), context),
      subscriber, demand.shadow.value_or(TokenBucket{}), packet.ip_byte_count, demand.is_excess,
      demand.starts_shadow, has_shadow});
  return false;
}

// A request has the latest arrival time so far. So the packets that arrive from any time on use the
// grants of that time or later, and one reserve.
bool AggregatePolicer::add_to_window(const Packet& packet, const Plan& plan, bool is_excess,
                                     Context& context) {
  const Aggregate& aggregate = *plan.aggregate;
  const auto window = requested_windows_.find_or_insert({plan.id, packet.direction});
  const Time arrival_time = get_steady_arrival(packet, context);
  if (arrival_time < window->latest_arrival - aggregate.max_lateness) return false;
  const Time time = std::max(window->latest_arrival, arrival_time);
  window->latest_arrival = time;

  const bool has_grant = window->byte_count == aggregate.window_byte_count;
  const Duration duration = has_previous_state_version_ ? kMaxWindowDuration : kWindowDuration;
  if (!has_grant || time - window->start_time >= duration ||
      window->regular_byte_count + window->excess_byte_count + packet.ip_byte_count >
          aggregate.window_byte_count) {
    context.call(RequestGrant{make_operation(plan, packet.direction, time, context),
                              aggregate.window_byte_count, aggregate.max_packet_byte_count,
                              has_grant ? window->regular_byte_count : aggregate.window_byte_count,
                              has_grant ? window->excess_byte_count : 0});
    *window = {aggregate.window_byte_count, time, time};
    window.set_deadline(context.get_time() + kIdleWindowTimeout);
  }
  (is_excess ? window->excess_byte_count : window->regular_byte_count) += packet.ip_byte_count;
  return true;
}

void AggregatePolicer::start_window(const OperationResult& result, Time now) {
  const auto request = result.get_operation<RequestGrant>();
  const auto window = granted_windows_.find_or_insert(request.key);
  *window = {.grant = result.get_result<RequestGrant>().value_or(Grant{}),
             .byte_count = request.window_byte_count,
             .balance = std::min(window->balance, request.max_packet_byte_count),
             .max_balance = request.max_packet_byte_count};
  window.set_deadline(now + kIdleWindowTimeout);
}

}  // namespace chainkeeper::rate_limiter
