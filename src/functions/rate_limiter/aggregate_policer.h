// A partition's side of the token grants. The process phase counts packets and requests tokens for
// them. The complete phase, which alone sees the results, spends those.
#pragma once

#include <algorithm>
#include <cstdint>

#include "chainkeeper/context.h"
#include "chainkeeper/table.h"
#include "token_grants.h"

namespace chainkeeper::rate_limiter {

class AggregatePolicer {
 public:
  AggregatePolicer(TableSetup& setup, std::uint32_t partition);

  // Process phase. `plan` has an aggregate. Returns true if `packet` belongs to the current window.
  // Otherwise its verdict is the result of a RequestPacketTokens.
  bool request_tokens(const Packet& packet, HostId subscriber, const Plan& plan,
                      const Demand& demand, Context& context);

  // Process phase. Makes an idle aggregate refill at the rate of `plan`.
  void publish_limit(const Plan& plan, Direction direction, Context& context) const;

  // Complete phase. Requires the result of a RequestGrant.
  void start_window(const OperationResult& result, Time now);

  // Complete phase. Must be called once for each packet of a window. Calls `bool(bool has_tokens)`,
  // and spends the packet's tokens if that returns true.
  template <typename Decide>
  void spend_tokens(const PlanKey& key, std::uint64_t byte_count, bool is_excess, Decide decide) {
    const auto window = granted_windows_.find(key);
    if (!window || (is_excess && window->grant.covers_excess == 0)) {
      decide(false);
      return;
    }
    const std::uint64_t previous_count = window->count_earned_tokens();
    window->earning_byte_count += byte_count;
    std::uint64_t balance = window->balance + window->count_earned_tokens() - previous_count;
    if (decide(balance >= byte_count)) balance -= byte_count;
    window->balance = std::min(balance, window->max_balance);
  }

  // Complete phase. Returns whether the shard has not rationed the current window.
  bool has_full_grant(const PlanKey& key) const {
    const GrantedWindow* window = granted_windows_.peek(key);
    return window != nullptr && window->grant.token_count == window->byte_count;
  }

 private:
  struct RequestedWindow {
    std::uint64_t byte_count = 0;
    Time start_time;
    Time latest_arrival;
    std::uint64_t regular_byte_count = 0;
    std::uint64_t excess_byte_count = 0;
  };

  struct GrantedWindow {
    Grant grant;
    std::uint64_t byte_count = 0;
    std::uint64_t earning_byte_count = 0;
    std::uint64_t balance = 0;  // Earned and not spent. It spreads the drops evenly.
    std::uint64_t max_balance = 0;

    std::uint64_t count_earned_tokens() const {
      return rate_limiter::count_earned_tokens(grant, byte_count, earning_byte_count);
    }
  };

  AggregateOperation make_operation(const Plan& plan, Direction direction, Time arrival_time,
                                    const Context& context) const;
  bool add_to_window(const Packet& packet, const Plan& plan, bool is_excess, Context& context);

  std::uint32_t partition_;
  bool has_previous_state_version_;
  Table<PlanKey, RequestedWindow> requested_windows_;
  Table<PlanKey, GrantedWindow> granted_windows_;
};

}  // namespace chainkeeper::rate_limiter
