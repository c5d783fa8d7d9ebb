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
  std::uint8_t nat64_prefix_length = 0;  // If set, the packet left its remote host as IPv4.
};

// Returns a lower bound on the time for which the NAT of `chain` keeps an idle mapping.
Duration find_mapping_timeout(const LoadedChain& chain);

// Plays the remote hosts of one partition of a capture: it knows which flows have reached them, and
// from which public address. A decision depends on the capture and the verdicts, never on when they
// arrive.
class ReplyTable {
 public:
  // The flow of a packet, and the part of its decision that needs no verdict.
  struct FlowReference {
    std::uint32_t binding_index = kNoBinding;
    ReplyAction action = ReplyAction::kSend;  // Of an inbound packet, if its binding allows it.
    std::uint8_t nat64_prefix_length = 0;     // Of an inbound packet's source.
    bool is_inbound_fragment = false;
    bool can_renew_mapping = false;  // Of an outbound packet, however recent its predecessor.
  };

  ReplyTable(const AddressPlan& plan, Duration mapping_timeout)
      : plan_(plan), mapping_timeout_(mapping_timeout) {}

  // Call it for each packet, in capture order, and then finish_resolving. It does all the parsing
  // and hashing, so that the thread that sends the packets does none.
  FlowReference resolve_packet(ByteView bytes, Direction direction);
  void finish_resolving();

  void prefetch_binding(const FlowReference& flow) const {
    if (flow.binding_index != kNoBinding) __builtin_prefetch(&bindings_[flow.binding_index]);
  }

  // Call the first when an outbound packet is sent, and the second with its outcome, in the same
  // order.
  void add_outbound_packet(const FlowReference& flow, Time time);
  void handle_outcome(const FlowReference& flow, const Outcome& outcome);

  // Requires that every earlier outbound packet has been added. After kHold, call it again once an
  // outcome has arrived.
  ReplyDecision decide_inbound_packet(const FlowReference& flow, ByteView bytes);

 private:
  static constexpr std::uint32_t kNoBinding = UINT32_MAX;

  // How the outside sees a flow, or a subscriber's (protocol, address, port).
  struct Binding {
    Time last_send_time;
    std::uint32_t pending_count = 0;
    std::uint32_t outdated_count = 0;  // Pending packets from before the mapping could expire.
    std::uint32_t address = 0;
    std::uint16_t port = 0;
    bool has_left_chain = false;
    bool is_current = false;  // The mapping cannot have changed since `address` was learned.
    std::uint8_t ended_directions = 0;          // Of the packets that have been resolved.
    std::uint32_t endpoint_index = kNoBinding;  // Of a flow behind a NAT.
  };

  struct FlowHash {
    std::size_t operator()(const FlowKey& key) const { return hash_value(key); }
  };

  template <typename Value>
  using FlowMap = absl::flat_hash_map<FlowKey, Value, FlowHash>;

  bool is_behind_nat(const FlowKey& flow) const;
  std::uint32_t resolve_outbound_flow(const FlowKey& flow);
  FlowReference resolve_inbound_flow(const FlowKey& flow);
  ReplyDecision decide_for_flow(const FlowReference& flow) const;

  const AddressPlan& plan_;
  Duration mapping_timeout_;
  std::vector<Binding> bindings_;
  FlowMap<std::uint32_t> flow_indexes_;  // kNoBinding for a flow that a remote host started.
  FlowMap<std::uint32_t> endpoint_indexes_;
  FlowMap<ReplyDecision> datagram_decisions_;  // Those of first fragments, for their siblings.
};

}  // namespace chainkeeper
