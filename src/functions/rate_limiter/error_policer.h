// Polices the outbound ICMP errors that quote another host's packet.
#pragma once

#include <string_view>

#include "chainkeeper/context.h"
#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"
#include "settings.h"
#include "token_history.h"

namespace chainkeeper::rate_limiter {

// A gateway sends its NAT64 Packet Too Big errors from the subscriber's address, and limits their
// rate itself. It lowers the hop limit of a received one below theirs. Capture time has no gateway.
inline bool is_gateway_error(const Packet& packet, const Context& context) {
  constexpr std::uint8_t kUnreachableType = 3;
  constexpr std::uint8_t kFragmentationNeededCode = 4;
  return context.has_live_clock() && packet.ttl == UINT8_MAX && packet.is_outbound() &&
         packet.is_nat64() && packet.icmp_type == kUnreachableType &&
         packet.icmp_code == kFragmentationNeededCode;
}

// An error about another host, as from an inside router, arrives in the partition of the quoted
// subscriber. It must not take that subscriber's tokens, and its sender's bucket is in another
// partition. So the sender has a bucket in each partition, with that partition's share of its plan.
// Only a shard knows the sender's assigned plan, so the buckets belong to the complete phase.
class ErrorPolicer {
 public:
  static constexpr std::string_view kTableName = "error_buckets";

  ErrorPolicer(TableSetup& setup, const Settings& settings);

  bool applies_to(const Packet& packet) const {
    return packet.is_icmp_error && packet.is_outbound() &&
           settings_.get_subscriber(packet.icmp_error_source) !=
               settings_.get_subscriber(packet.flow.local_address);
  }

  // `plan` is that of the sender. Returns whether `packet` passes.
  bool police_error(const Packet& packet, const Plan& plan, const Context& context);

 private:
  const Settings& settings_;
  Table<HostId, ArrivalBucket> buckets_;  // A row expires once it is full.
  TokenHistory history_;
};

}  // namespace chainkeeper::rate_limiter
