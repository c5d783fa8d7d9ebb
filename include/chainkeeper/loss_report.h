// The packets that a gateway has read and then shed, as far as a flow may have waited for them.
#pragma once

#include <cstdint>
#include <span>

#include "chainkeeper/packet.h"

namespace chainkeeper {

// Which fields of LostReplies::flow are set. A gateway widens the scope when flows are too many.
enum class LossScope : std::uint8_t {
  kFlow,
  // The protocol and the receiver's address. For an inbound packet, also the first port of an
  // aligned range of kLossPortRangeSize.
  kReceiver,
  kPartition,  // The protocol.
  kSender,     // The protocol, and the sender's address and port. Never for a hairpinned packet.
};

inline constexpr std::uint16_t kLossPortRangeSize = 64;

// Any number of lost packets that may have been replies: those of PacketKind::kAnswer and
// kRejection, and UDP datagrams.
struct LostReplies {
  // Behind a NAT, the local end of an inbound packet is the public one. With NAT64 the remote
  // address is IPv4.
  FlowKey flow;
  Direction direction = Direction::kOutbound;
  LossScope scope = LossScope::kFlow;
  // If 0, they were rejections. A request that is lost between its two passes counts as its own
  // rejection, because the sender's partition has seen it.
  std::uint8_t has_answer = 0;
  // If not 0, a subscriber has sent them, and `direction` is inbound. Before the first pass the
  // scope is at least kReceiver, and the remote address is then that of the sender.
  std::uint8_t is_hairpin = 0;

  friend bool operator==(const LostReplies&, const LostReplies&) = default;
};

// It precedes each progress record whose `complete_until` exceeds `start_time`.
struct ShedPackets {
  Time start_time;                       // The packets arrived between this time and the stamp.
  std::span<const LostReplies> replies;  // Empty if no packet can have been a reply.
};

}  // namespace chainkeeper
