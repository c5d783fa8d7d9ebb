#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "edge/packet_origin.h"
#include "protocol/edge_frames.h"
#include "runtime/record.h"

namespace chainkeeper {

// Bounds the costly work that one edge has in flight to one partition. A stamped packet can be
// neither shed nor overtaken, and only its outcome shows its cost.
//
// The queue is active after a congested partition's cost per packet has risen, which a fault does
// not cause. Cheap flows then pass, a flow of unknown cost has one packet in flight, and the costly
// flows share kMaxCostInFlight by fair queueing. A cost is that of Context::report_cost.
class CostlyFlowQueue {
 public:
  struct HeldPacket {
    RecordKind kind{};
    std::vector<std::uint8_t> bytes;
    PacketOrigin origin;
    Duration released_cost{};  // The queue's total when the packet arrived.
    Duration cost{};           // That of its flow then, or 0 if it was unknown.
  };

  // Appends the packet to the edge stream, and returns its sequence.
  using PacketSender = absl::FunctionRef<EdgeSequence(const HeldPacket&)>;
  using DropHandler = absl::FunctionRef<void(const HeldPacket&)>;

  explicit CostlyFlowQueue(std::uint64_t hash_seed = 0) : hash_seed_(hash_seed) {}

  bool is_enabled() const { return is_active_ || held_count_ > 0; }
  std::size_t get_held_count() const { return held_count_; }

  template <typename Visitor>
  void visit_held_packets(Visitor visit) const {
    if (held_count_ == 0) return;
    for (const auto& [flow_hash, flow] : flows_) std::ranges::for_each(flow.packets, visit);
  }

  // Returns false if the caller must send `record` itself, after release_packets. Requires
  // is_enabled.
  bool hold_packet(const Record& record, const PacketOrigin& origin);

  // Call both for every record of the stream, in order: the first before the actions rewrite
  // `record`, and the second with its result.
  std::optional<std::uint64_t> identify_flow(const Record& record) const {
    return is_enabled() ? hash_flow(record) : std::nullopt;
  }
  void record_outcome(std::optional<std::uint64_t> flow_hash, Duration cost) {
    ++outcome_count_;
    period_cost_ += cost;
    excess_cost_ = std::clamp(excess_cost_ + cost - normal_cost_, Duration{}, 2 * kActivationCost);
    if (flow_hash) [[unlikely]]
      update_flow_cost(*flow_hash, cost);
  }

  void update_activation(bool is_congested, MonotonicTime now);

  // Passes each held packet that is due to one of the callbacks, in the order of its flow.
  void release_packets(PacketSender send_packet, DropHandler drop_packet);

 private:
  static constexpr Duration kMinNormalCost = 5us;
  static constexpr Duration kActivationCost = 5ms;
  static constexpr Duration kMaxCostInFlight = 25ms;

  struct Flow {
    std::optional<Duration> mean_cost;  // Of its last few outcomes.
    std::list<HeldPacket> packets;
    bool must_flush = false;  // Its held packets leave whatever their cost.
    bool is_scheduled = false;
  };

  std::optional<std::uint64_t> hash_flow(const Record& record, bool* is_fragment = nullptr) const;
  void update_stall_duration(bool is_congested, MonotonicTime now);
  Duration get_max_awaited_cost(const Flow& flow) const;
  Flow* add_flow(std::uint64_t flow_hash);
  bool is_costly(const Flow& flow) const;
  void update_flow_cost(std::uint64_t flow_hash, Duration cost);
  void schedule_flow(std::uint64_t flow_hash, Flow& flow);
  void request_flush(std::uint64_t flow_hash, Flow& flow);
  void enforce_byte_limit(DropHandler drop_packet);
  void release_costly_packets(PacketSender send_packet, DropHandler drop_packet);
  HeldPacket take_packet(Flow& flow);

  std::uint64_t hash_seed_;
  EdgeSequence outcome_count_ = 0;

  Duration normal_cost_ = kMinNormalCost;  // An upper bound on the earlier mean per packet.
  Duration excess_cost_{};                 // A cumulative sum of the costs beyond that.
  MonotonicTime period_end_;
  EdgeSequence period_first_outcome_ = 0;
  Duration period_cost_{};
  Duration baseline_cost_{};  // Both are decayed sums of the periods without activation.
  std::int64_t baseline_count_ = 0;
  bool is_active_ = false;
  MonotonicTime activation_end_;

  std::optional<MonotonicTime> progress_time_;
  EdgeSequence progress_outcome_count_ = 0;
  Duration stall_duration_{};        // Of all stalls whose backlog may still be held.
  Duration ended_stall_duration_{};  // The same without the current one.
  MonotonicTime stall_end_time_;
  // The backlog that the held packets would have formed on one CPU without stalls. It is negative
  // by as much as the stalls may still deliver in a burst.
  Duration overload_cost_{};
  std::optional<MonotonicTime> update_time_;

  absl::flat_hash_map<std::uint64_t, Flow> flows_;
  std::size_t held_count_ = 0;
  std::size_t held_byte_count_ = 0;
  Duration held_cost_{};
  std::vector<std::uint64_t> flushed_flows_;         // Those with `must_flush`.
  std::multimap<Duration, std::uint64_t> schedule_;  // By the virtual time of their next packet.
  Duration virtual_time_{};
  Duration released_cost_{};
  std::deque<std::pair<EdgeSequence, Duration>> costs_in_flight_;
  Duration cost_in_flight_{};
};

}  // namespace chainkeeper
