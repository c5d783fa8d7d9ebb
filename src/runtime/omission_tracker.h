#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include <absl/container/flat_hash_map.h>

namespace chainkeeper {

// The flows of one edge stream in which a packet could overtake a refused one. Record numbers are
// the edge's own. Later fragments name no flow, so their datagram's hash is passed as `flow_hash`.
class OmissionTracker {
 public:
  bool has_pending_flows() const { return outcome_count_ < max_record_number_; }

  bool has_pending_resubmissions() const { return outcome_count_ < last_resubmission_number_; }

  // Returns whether an earlier packet of the flow is, or may be, sent again after `record_number`.
  bool can_overtake(std::uint64_t flow_hash, std::uint64_t record_number) const {
    const auto found = flows_.find(flow_hash);
    return found != flows_.end() && (outcome_count_ < found->second.refusable_end ||
                                     record_number < found->second.resubmission_number);
  }

  // For a packet that a function may refuse.
  void add_refusable_packet(std::uint64_t flow_hash, std::uint64_t record_number) {
    update_flow(flow_hash, &Flow::refusable_end, record_number + 1);
  }

  // Likewise for a first fragment. What is added for its datagram then applies to its flow too.
  void add_first_fragment(std::uint64_t datagram_hash, std::uint64_t flow_hash,
                          std::uint64_t record_number) {
    find_or_add_flow(datagram_hash, record_number + 1) = {.refusable_end = record_number + 1,
                                                          .parent_hash = flow_hash};
    add_refusable_packet(flow_hash, record_number);
  }

  // A refused packet is sent again as `record_number`.
  void add_resubmission(std::uint64_t flow_hash, std::uint64_t record_number) {
    update_flow(flow_hash, &Flow::resubmission_number, record_number);
    last_resubmission_number_ = record_number;
  }

  // The records before `outcome_count` have outcomes, and their resubmissions have been added.
  void set_outcome_count(std::uint64_t outcome_count) { outcome_count_ = outcome_count; }

 private:
  static constexpr std::size_t kMinSweepSize = 64;

  struct Flow {
    std::uint64_t refusable_end = 0;
    std::uint64_t resubmission_number = 0;
    std::uint64_t parent_hash = 0;  // For a datagram, that of its flow.
  };

  void update_flow(std::uint64_t flow_hash, std::uint64_t Flow::*field,
                   std::uint64_t record_number) {
    Flow& flow = find_or_add_flow(flow_hash, record_number);
    flow.*field = record_number;
    if (flow.parent_hash != 0)
      find_or_add_flow(flow.parent_hash, record_number).*field = record_number;
  }

  Flow& find_or_add_flow(std::uint64_t flow_hash, std::uint64_t record_number) {
    max_record_number_ = std::max(max_record_number_, record_number);
    if (flows_.size() >= sweep_size_) {
      absl::erase_if(flows_, [&](const auto& entry) {
        return std::max(entry.second.refusable_end, entry.second.resubmission_number) <=
               outcome_count_;
      });
      sweep_size_ = 2 * flows_.size() + kMinSweepSize;
    }
    return flows_[flow_hash];
  }

  absl::flat_hash_map<std::uint64_t, Flow> flows_;
  std::size_t sweep_size_ = kMinSweepSize;
  std::uint64_t outcome_count_ = 0;
  std::uint64_t last_resubmission_number_ = 0;
  std::uint64_t max_record_number_ = 0;  // In `flows_`.
};

}  // namespace chainkeeper
