#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "edge/overload_controller.h"
#include "edge/recent_flows.h"
#include "edge/subscriber_loads.h"
#include "runtime/outcome.h"

namespace chainkeeper {

// Attributes the load of each partition to subscribers, and selects the packets that an overloaded
// partition does not get. While a partition is not congested, it charges only a sample of the
// outcomes.
class LoadShedder {
 public:
  LoadShedder(std::uint32_t partition_count, std::uint64_t seed)
      : seed_(seed), controllers_(partition_count), reserve_full_times_(partition_count) {}

  OverloadController& get_controller(std::uint32_t partition) { return controllers_[partition]; }
  bool is_congested(std::uint32_t partition) const {
    return controllers_[partition].is_congested();
  }

  // Returns false if the packet of `record` must be shed. Requires is_congested.
  bool admit_packet(std::uint32_t partition, const Record& record, MonotonicTime now);

  // Call both for each outcome: the first before the actions rewrite `record`, and the second
  // afterwards, with the result of the first.
  bool sample_record(std::uint32_t partition, const Record& record) {
    if (record.kind != RecordKind::kOutboundPacket && is_packet(record.kind))
      inbound_flow_hash_ = hash_flow(record.body, Direction::kInbound);
    return (is_congested(partition) || --sample_countdown_ == 0) && begin_sample(record);
  }
  void record_outcome(std::uint32_t partition, const Record& record, const Outcome& outcome,
                      bool is_sampled, MonotonicTime now) {
    const Duration cost = estimate_base_cost(record) + outcome.reported_cost;
    controllers_[partition].record_outcome(cost);
    if (is_sampled) charge_sample(controllers_[partition], outcome, cost, now);
    if (!outcome.packet.empty()) record_forwarded_flow(outcome, now);
  }

 private:
  // A local address and port as the outside sees them. Only outcomes show which subscriber a NAT
  // has given them to.
  struct Endpoint {
    std::uint32_t tag : 28 = 0;
    // This many inbound packets of sparse flows are never shed, so that admitted attempts succeed.
    std::uint32_t expected_reply_count : 4 = 0;
    SubscriberHash subscriber = 0;
  };

  // The loads that are kept for one local address.
  enum class HostAccount : std::uint8_t {
    kSubscriber,
    kUnmappedPorts,  // The dropped packets of flows that were not forwarded, to `unmapped_tags_`.
    kUnknownPorts,   // The same to other ports, as in a sweep.
    kDroppedFlows,   // The dropped packets of forwarded flows whose subscriber is unknown.
  };

  // The last packet of one direction of a flow, while its partition was congested.
  struct FlowVisit {
    std::uint16_t tag : 15 = 0;
    bool is_sparse : 1 = false;
    std::uint16_t tick = 0;
  };

  static constexpr std::size_t kEndpointCount = 1U << 18U;
  static constexpr std::size_t kFlowVisitCount = 1U << 18U;

  static Duration estimate_base_cost(const Record& record) {
    return 1us + std::chrono::nanoseconds(record.body.size());
  }

  bool visit_sparse_flow(const Packet& packet, MonotonicTime now);
  bool is_new_flow(const Packet& packet) const;
  bool take_reserve(std::uint32_t partition, float cost, MonotonicTime now);
  SubscriberLoad* find_load(const Packet& received, const Endpoint* endpoint,
                            const OverloadController& controller, MonotonicTime now);
  SubscriberHash learn_drop(const Packet& received);
  bool is_port_unmapped(const Packet& received) const;
  SubscriberHash hash_host(const Packet& packet, HostAccount account) const;
  std::optional<std::uint64_t> hash_flow(ByteView bytes, Direction direction) const;
  void record_forwarded_flow(const Outcome& outcome, MonotonicTime now);
  bool was_flow_forwarded(const Packet& received) const {
    return forwarded_flows_.contains(hash_value(received.flow, seed_));
  }
  bool was_flow_sparse(const Packet& packet) const;
  std::uint64_t hash_directed_flow(const Packet& packet) const;
  bool begin_sample(const Record& record);
  void charge_sample(const OverloadController& controller, const Outcome& outcome, Duration cost,
                     MonotonicTime now);
  SubscriberHash learn_endpoint(const Packet& received, const Packet& forwarded);
  SubscriberHash identify_subscriber(const Packet& received, const Endpoint* endpoint) const;
  Endpoint* find_destination(const Packet& received);
  std::uint64_t hash_endpoint(const FlowKey& flow) const;
  std::uint32_t generate_random() { return mix_hash(seed_, mix_hash(seed_, ++random_count_)); }

  std::uint64_t seed_;
  std::uint64_t random_count_ = 0;
  std::uint32_t sample_countdown_ = 1;
  Packet sample_;                                  // As the edge received it.
  std::vector<OverloadController> controllers_;    // By partition.
  std::vector<MonotonicTime> reserve_full_times_;  // Likewise; see take_reserve.
  SubscriberLoads loads_;
  std::vector<Endpoint> endpoints_ = std::vector<Endpoint>(kEndpointCount);       // Direct-mapped.
  std::vector<FlowVisit> flow_visits_ = std::vector<FlowVisit>(kFlowVisitCount);  // Likewise.
  // The tags of endpoints at which the chain has dropped a packet of no known subscriber.
  std::vector<std::uint32_t> unmapped_tags_ = std::vector<std::uint32_t>(kEndpointCount);
  // As the outside sees them. They come from all outcomes, because a sample misses light flows.
  RecentFlows forwarded_flows_{SubscriberLoad::kBaselinePeriod};
  std::optional<std::uint64_t> inbound_flow_hash_;  // Of the last inbound record, as received.
};

}  // namespace chainkeeper
