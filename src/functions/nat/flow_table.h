// Mappings, and the flows that keep them alive.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "chainkeeper/context.h"
#include "delivery_table.h"
#include "expired_translations.h"
#include "flow_state.h"
#include "nat_config.h"
#include "subscriber_table.h"
#include "timeout_history.h"
#include "translation.h"

namespace chainkeeper::nat {

// Only flows have deadlines; a mapping exists while it has a flow. Flows are keyed by their public
// side, because most packets are inbound: those read one row, and outbound packets read two.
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

  // `deliveries` and `timeouts` may be constructed later.
  FlowTable(TableSetup& setup, const NatConfig& config, SubscriberTable& subscribers,
            DeliveryTable& deliveries, TimeoutHistory& timeouts);

  // Each must be called once, in the order of tables that saved state requires.
  void declare_moved_mappings(TableSetup& setup);
  void declare_expired_queries(TableSetup& setup);
  void declare_expired_flows(TableSetup& setup);
  void declare_expired_filters(TableSetup& setup);

  // Both require an IPv4 packet that has ports.
  Translation translate_outbound(const Packet& packet, Context& context);
  Translation translate_inbound(const Packet& packet, Context& context);

  FlowRow find_flow(const PublicFlowKey& key) { return flows_.find(key); }

  // `visit` may call end_flow.
  void visit_subscriber_flows(std::uint32_t subscriber_address,
                              const std::function<void(const FlowRow&)>& visit);

  // Ends an existing flow as its timeout would.
  void end_flow(const PublicFlowKey& key, Context& context);

  // Ends all flows of the subscriber.
  void release_subscriber(std::uint32_t subscriber_address, Context& context);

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

  struct ExpiredFlow {
    std::uint32_t subscriber_address = 0;
    std::uint16_t subscriber_port = 0;
    FlowState state;
    std::uint8_t reserved = 0;
    Time expiry_time;
  };

  struct ExpiredMapping {
    std::uint32_t subscriber_address = 0;
    Mapping mapping;
    std::uint32_t reserved = 0;
    Time expiry_time;
  };

  std::uint32_t get_max_expired_count() const;
  static PublicFlowKey make_inbound_key(const Packet& packet);
  static PublicFlowKey make_outbound_key(const Packet& packet, const Mapping& mapping);
  PublicFlowKey make_filter_key(const PublicFlowKey& key) const;

  bool must_leave_address(std::uint32_t public_address, std::uint8_t protocol) const;
  FlowRow find_predecessor(const Packet& packet);
  DropReason check_flow_limits(std::uint32_t subscriber_address, const Packet& packet,
                               std::uint32_t mapping_flow_count = 0);
  Translation create_mapping(const Packet& packet, Context& context);
  Translation use_mapping(const Packet& packet, Mapping mapping, const Context& context);
  ReverseMapping& insert_mapping(const TransportAddress& inside, const Mapping& mapping);
  void insert_flow(const PublicFlowKey& key, ReverseMapping& reverse_mapping, const Packet& packet,
                   FlowState state);
  bool admit_expired_flow(Time now);
  void record_expired_flow(const FlowRow& flow, const Context& context);
  FlowState find_initial_state(const Packet& packet, const Mapping& mapping,
                               const Context& context) const;
  bool restore_flow(const PublicFlowKey& key, const TransportAddress& inside, FlowState state,
                    const Packet& packet, Context& context);
  void count_flow_in_peer(const PublicFlowKey& key, Flow& flow);
  void refresh_flow(const FlowRow& flow, const Packet& packet) const;
  void prefetch_for_expiry(const PublicFlowKey& key, const Flow& flow);
  void expire_flow(const FlowRow& flow, Context& context);
  void set_describers();

  const NatConfig& config_;
  SubscriberTable& subscribers_;
  DeliveryTable& deliveries_;
  TimeoutHistory& timeouts_;
  Table<PublicFlowKey, Flow> flows_;
  // The bound of flows_ also bounds these tables.
  Table<TransportAddress, Mapping> mappings_;
  Table<TransportAddress, ReverseMapping> reverse_mappings_;
  // The flow count per mapping and remote address. Used only for address-dependent filtering.
  Table<PublicFlowKey, std::uint32_t> peers_;
  // The mappings that a drain has replaced or is about to, while they have a flow.
  std::optional<Table<MovedMappingKey, bool>> moved_mappings_;
  // The DNS flows that have expired with an unanswered query.
  std::optional<ExpiredTranslations<PublicFlowKey>> expired_queries_;
  // With a live clock, the other flows that have expired unfinished, and the mappings of both kinds
  // and of answered queries.
  std::optional<ExpiredTranslations<PublicFlowKey, ExpiredFlow>> expired_flows_;
  std::optional<ExpiredTranslations<TransportAddress, ExpiredMapping>> expired_mappings_;
  // The inside ends of those flows, by make_filter_key, for inbound packets without a flow.
  std::optional<ExpiredTranslations<PublicFlowKey>> expired_filters_;
  // The number of recorded flows, by kExpiryInterval of their expiry.
  std::optional<Table<std::int64_t, std::uint32_t>> expiry_counts_;
};

}  // namespace chainkeeper::nat
