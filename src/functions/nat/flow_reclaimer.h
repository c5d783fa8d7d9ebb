// Ends a subscriber's finished flows before their timeouts, when they hold a quota that it needs.
#pragma once

#include <cstdint>
#include <optional>

#include "chainkeeper/context.h"
#include "flow_table.h"
#include "nat_config.h"
#include "translation.h"

namespace chainkeeper::nat {

// Below the quotas every flow keeps the timeout that the RFCs ask for, and costs nothing here.
class FlowReclaimer {
 public:
  FlowReclaimer(TableSetup& setup, const NatConfig& config, FlowTable& flows,
                const DeliveryTable& deliveries, const TimeoutHistory& timeouts);

  // `limit` has refused the outbound `packet`. Returns whether any flow of its sender was ended.
  bool reclaim_flows(const Packet& packet, DropReason limit, Context& context);

  // Must follow each successful translation of a packet with ports.
  void observe_packet(const Packet& packet, const Translation& translation) {
    if (delays_.get_row_count() != 0) [[unlikely]]
      update_candidate(packet, translation);
  }

  void release_subscriber(std::uint32_t subscriber_address);

 private:
  struct CandidateKey {
    PublicFlowKey flow;
    std::uint32_t subscriber_address = 0;
  };

  using ProtocolMask = std::uint8_t;

  std::optional<IdlePeriod> get_idle_period(const FlowTable::FlowRow& flow) const;
  bool search_flows(std::uint32_t subscriber_address, ProtocolMask protocols, DropReason limit,
                    Context& context);
  bool end_candidates(std::uint32_t subscriber_address, ProtocolMask protocols, Context& context);
  void update_candidate(const Packet& packet, const Translation& translation);
  void add_candidate(const FlowTable::FlowRow& flow, Time now);

  FlowTable& flows_;
  const DeliveryTable& deliveries_;
  const TimeoutHistory& timeouts_;
  // By subscriber, the protocols whose flows are not searched again before the row's deadline.
  Table<std::uint32_t, ProtocolMask> delays_;
  // The flows that have finished during a delay, so that a refusal finds them without a search.
  Table<CandidateKey, bool> candidates_;
  // The flows that become candidates at the row's deadline, if they stay idle.
  Table<PublicFlowKey, bool> pending_candidates_;
};

}  // namespace chainkeeper::nat
