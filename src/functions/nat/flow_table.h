// Mappings, and the flows that keep them alive.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "alias_table.h"
#include "chainkeeper/context.h"
#include "delivery_table.h"
#include "flow_state.h"
#include "nat_config.h"
#include "subscriber_table.h"
#include "timeout_history.h"
#include "translation.h"

namespace chainkeeper::nat {

// Only flows have deadlines; a mapping exists while it has a flow. Flows are keyed by their public
// side, because most packets are inbound: those read one row, and outbound packets read two.
//
// Their expiry is deferred, so a packet that arrived in time finds its flow however long it waited.
class FlowTable {
 public:
  struct Flow {
    std::uint32_t inside_address = 0;
    std::uint16_t inside_port = 0;
    FlowState state;
    std::uint8_t is_counted_in_peer : 1 = 0;
    std::uint8_t timeout_generation : TimeoutHistory::kGenerationBits = 0;
  };

  using FlowRow = Table<PublicFlowKey, Flow>::Row;

  FlowTable(TableSetup& setup, const NatConfig& config, SubscriberTable& subscribers,
            AliasTable& aliases, DeliveryTable& deliveries, TimeoutHistory& timeouts);

  // Both require an IPv4 packet that has ports.
  Translation translate_outbound(const Packet& packet, Context& context);
  Translation translate_inbound(const Packet& packet);

  FlowRow find_flow(const PublicFlowKey& key) { return flows_.find(key); }

  // Returns whether the flow of the outbound `packet` exists.
  bool has_flow(const Packet& packet) const;
  // Returns null unless the flow of the inbound `packet` exists.
  const Flow* peek_flow(const Packet& packet) const {
    return flows_.peek(make_inbound_key(packet));
  }

  // `visit` may call end_flow.
  void visit_subscriber_flows(std::uint32_t subscriber_address,
                              const std::function<void(const FlowRow&)>& visit);

  // Ends an existing flow as its timeout would.
  void end_flow(const PublicFlowKey& key, Context& context);

  // Ends all flows of the subscriber.
  void release_subscriber(std::uint32_t subscriber_address, Context& context);

  void end_block_flows(const PortBlock& block, Context& context);

  // Returns the public end of the mapping that `packet` would use, if that exists.
  std::optional<TransportAddress> find_public_end(const Packet& packet) const;

  bool prefetch_rows(const Packet& packet, int round);

  std::size_t get_flow_count() const { return flows_.get_row_count(); }

 private:
  // Keyed by the inside end.
  struct Mapping {
    std::uint32_t public_address = 0;
    std::uint16_t public_port = 0;
    bool is_dns_only = false;
    std::uint8_t reserved = 0;
  };

  // Keyed by the public end.
  struct ReverseMapping {
    std::uint32_t inside_address = 0;
    std::uint16_t inside_port = 0;
    std::uint16_t flow_count = 0;
  };

  struct MovedMappingKey {
    TransportAddress inside;
    TransportAddress public_end;
  };

  static PublicFlowKey make_inbound_key(const Packet& packet);
  static PublicFlowKey make_outbound_key(const Packet& packet, const Mapping& mapping);

  bool must_leave_address(const TransportAddress& inside, std::uint32_t public_address) const;
  FlowRow find_predecessor(const Packet& packet);
  void visit_block_flows(const PortBlock& block, const std::function<void(const FlowRow&)>& visit);
  DropReason check_flow_limits(std::uint32_t inside_address, const Packet& packet,
                               std::uint32_t mapping_flow_count = 0);
  Translation create_mapping(const Packet& packet, Context& context);
  Translation use_mapping(const Packet& packet, Mapping mapping);
  ReverseMapping& insert_mapping(const TransportAddress& inside, const Mapping& mapping);
  void insert_flow(const PublicFlowKey& key, ReverseMapping& reverse_mapping, const Packet& packet,
                   bool is_dns_only);
  void count_flow_in_peer(const PublicFlowKey& key, Flow& flow);
  void refresh_flow(const FlowRow& flow, const Packet& packet) const;
  void refresh_timeout(const FlowRow& flow, const Packet& packet) const;
  void prefetch_for_expiry(const PublicFlowKey& key, const Flow& flow);
  void expire_flow(const FlowRow& flow, Context& context);
  void set_describers();

  const NatConfig& config_;
  SubscriberTable& subscribers_;
  AliasTable& aliases_;
  DeliveryTable& deliveries_;
  TimeoutHistory& timeouts_;
  Table<PublicFlowKey, Flow> flows_;
  // The bound of flows_ also bounds these tables.
  Table<TransportAddress, Mapping> mappings_;
  Table<TransportAddress, ReverseMapping> reverse_mappings_;
  // The flow count per mapping and remote address. Used only for address-dependent filtering.
  Table<PublicFlowKey, std::uint32_t> peers_;
  // The mappings that a drain has replaced or is about to, while they have a flow.
  Table<MovedMappingKey, bool> moved_mappings_;
};

}  // namespace chainkeeper::nat
