// How all roles describe the links to their peers.
#pragma once

#include <compare>
#include <cstdint>

#include "protocol/types.h"

namespace chainkeeper {

// What the data between two nodes travels in: UDP for an edge's packets, and TCP for the rest.
enum class Channel : std::uint8_t { kStream, kDatagrams };

// A link, as seen from one of its ends.
struct PeerLink {
  NodeId peer;
  Channel channel = Channel::kStream;

  friend auto operator<=>(const PeerLink&, const PeerLink&) = default;
};

enum class LinkFault : std::uint8_t {
  kSilent,            // The peer is dead, or cut off in at least one direction.
  kStreamBlocked,     // Heartbeats pass, but TCP or its full-size segments do not.
  kDatagramsBlocked,  // TCP passes, but UDP does not.
};

// How many of its datagrams a usable link loses; see LossEstimate.
enum class LinkLoss : std::uint8_t { kUnknown, kLight, kHeavy };

struct FailedLink {
  NodeId peer;
  LinkFault fault = LinkFault::kSilent;
  Duration duration{};
};

// A group that has given a waiting client no answer for `duration`.
struct StalledGroup {
  GroupId group;
  PeerLink client;  // As the group's members see it.
  Duration duration{};
};

}  // namespace chainkeeper
