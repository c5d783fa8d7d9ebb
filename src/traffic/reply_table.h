#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "config/chain_config.h"
#include "runtime/outcome.h"

namespace chainkeeper {

enum class ReplyAction : std::uint8_t { kSend, kReaddress, kHold, kLeaveUnsent };

// What to do with an inbound packet of a capture.
struct ReplyDecision {
  std::uint32_t address = 0;  // The new destination, for kReaddress.
  std::uint16_t port = 0;
  ReplyAction action = ReplyAction::kSend;
};

// Plays the remote hosts of a capture: it knows which flows have reached them, and from which
// public address. A decision depends on the capture and the verdicts, never on when they arrive.
class ReplyTable {
 public:
  using FlowIndex = std::uint32_t;
  static constexpr FlowIndex kNoFlow = UINT32_MAX;

  explicit ReplyTable(const LoadedChain& chain);

  // Call it when the packet is sent, and pass the result to handle_outcome, in the same order for
  // the packets of one subscriber.
  FlowIndex add_outbound_packet(ByteView bytes, Time time);
  void handle_outcome(FlowIndex flow_index, const Outcome& outcome);

  // Requires that every earlier outbound packet of the same subscriber has been added. After
  // kHold, call it again once an outcome has arrived.
  ReplyDecision decide_inbound_packet(ByteView bytes);

 private:
  // How the outside sees a flow, or a subscriber's (protocol, address, port).
  struct Binding {
    Time last_send_time;
    std::uint32_t pending_count = 0;
    std::uint32_t outdated_count = 0;  // Pending packets from before the mapping could expire.
    std::uint32_t address = 0;
    std::uint16_t port = 0;
    bool has_left_chain = false;
    bool is_current = false;  // The mapping cannot have changed since `address` was learned.
    bool is_remote_initiated = false;
    FlowIndex endpoint_index = kNoFlow;  // Of a flow behind a NAT.
  };

  struct FlowHash {
    std::size_t operator()(const FlowKey& key) const { return hash_value(key); }
  };

  template <typename Value>
  using FlowMap = absl::flat_hash_map<FlowKey, Value, FlowHash>;

  bool is_behind_nat(const FlowKey& flow) const;
  FlowIndex find_or_add_binding(FlowMap<FlowIndex>& indexes, const FlowKey& key);
  ReplyDecision decide_for_flow(const FlowKey& flow);

  const AddressPlan& plan_;
  Duration mapping_timeout_;
  std::vector<Binding> bindings_;
  FlowMap<FlowIndex> flow_indexes_;
  FlowMap<FlowIndex> endpoint_indexes_;
  FlowMap<ReplyDecision> datagram_decisions_;  // Those of first fragments, for their siblings.
};

}  // namespace chainkeeper
