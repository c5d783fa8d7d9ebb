#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "packet/parser.h"
#include "runtime/outcome.h"

namespace chainkeeper {

// Keeps the order of flows while refused packets pass the chain again: it holds the forwarded
// packets that would overtake one. A flow is a direction and the remote address with which it
// leaves, because fragments have those. `Tag` is what the caller needs to deliver a
// packet.
template <typename Tag>
class FlowOrderBuffer {
 public:
  // Receives every outcome of one partition in order, and calls `deliver(Tag, const Outcome&)` for
  // each that is not refused. The caller must resubmit the refused ones at once.
  template <typename Deliver>
  void add_outcome(const Tag& tag, const Outcome& outcome, Deliver deliver) {
    if (outcome.refused != nullptr) [[unlikely]] {
      resumed_flows_.push_back(hash_flow(outcome.waiver->translated_remote_address, outcome.kind));
      flows_[resumed_flows_.back()].emplace_back();
      return;
    }
    if (resumed_flows_.empty()) [[likely]]
      return deliver(tag, outcome);
    if (outcome.is_resumed) {
      deliver(tag, outcome);
      return release_packets(deliver);
    }
    const auto flow = flows_.find(hash_flow(outcome.packet, outcome.kind));
    if (outcome.verdict != Verdict::kForward || flow == flows_.end()) return deliver(tag, outcome);
    flow->second.back().push_back({tag,
                                   outcome,
                                   {outcome.packet.begin(), outcome.packet.end()},
                                   {outcome.generated.begin(), outcome.generated.end()}});
    ++held_count_;
  }

  std::size_t get_held_count() const { return held_count_; }

 private:
  struct HeldOutcome {
    Tag tag;
    Outcome outcome;  // Its views are invalid.
    std::vector<std::uint8_t> packet;
    std::vector<std::uint8_t> generated;
  };

  static std::uint64_t hash_flow(ByteView bytes, RecordKind kind) {
    Packet packet;
    if (parse_packet(bytes, get_direction(kind), packet) != ParseError::kNone) return 0;
    return hash_flow(packet.flow.remote_address, kind);
  }

  static std::uint64_t hash_flow(const IpAddress& remote_address, RecordKind kind) {
    return hash_value(remote_address, static_cast<std::uint64_t>(get_direction(kind)));
  }

  template <typename Deliver>
  void release_packets(Deliver deliver) {
    const auto flow = flows_.find(resumed_flows_.front());
    resumed_flows_.pop_front();
    std::vector<HeldOutcome> released = std::move(flow->second.front());
    flow->second.pop_front();
    if (flow->second.empty()) flows_.erase(flow);
    held_count_ -= released.size();
    for (HeldOutcome& held : released) {
      held.outcome.packet = held.packet;
      held.outcome.generated = held.generated;
      held.outcome.waiver = nullptr;
      deliver(held.tag, held.outcome);
    }
  }

  std::deque<std::uint64_t> resumed_flows_;  // Of each resubmitted packet without an outcome.
  // For each of a flow's resubmitted packets, the outcomes that follow it.
  absl::flat_hash_map<std::uint64_t, std::deque<std::vector<HeldOutcome>>> flows_;
  std::size_t held_count_ = 0;
};

}  // namespace chainkeeper
