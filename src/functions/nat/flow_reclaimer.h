// Ends a subscriber's finished flows before their timeouts, when they hold a quota that it needs.
#pragma once

#include <cstdint>

#include "chainkeeper/context.h"
#include "flow_table.h"
#include "nat_config.h"
#include "translation.h"

namespace chainkeeper::nat {

// Below the quotas every flow keeps the timeout that the RFCs ask for, and costs nothing here.
class FlowReclaimer {
 public:
  FlowReclaimer(TableSetup& setup, const NatConfig& config, FlowTable& flows);

  // `limit` has refused the outbound `packet`. Returns whether any flow of its sender was ended.
  bool reclaim_flows(const Packet& packet, DropReason limit, Context& context);

  void release_subscriber(std::uint32_t subscriber_address);

 private:
  const NatConfig& config_;
  FlowTable& flows_;
  // The subscribers whose flows are not searched again before the row's deadline.
  Table<std::uint32_t, bool> delays_;
};

}  // namespace chainkeeper::nat
