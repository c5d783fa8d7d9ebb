#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string_view>
#include <utility>

#include "chainkeeper/bytes.h"

namespace chainkeeper {

// The inside faces the subscribers.
enum class Side : std::uint8_t { kInside, kOutside };

// An array with one element for each side.
template <typename T>
struct BySide {
  T& operator[](Side side) { return side == Side::kInside ? inside : outside; }
  const T& operator[](Side side) const { return side == Side::kInside ? inside : outside; }

  T inside;
  T outside;
};

inline constexpr std::array kSides{Side::kInside, Side::kOutside};

constexpr std::string_view get_name(Side side) {
  return side == Side::kInside ? "inside" : "outside";
}

// Why the gateway itself discards a packet. Parallel to kGatewayDropNames.
enum class GatewayDrop : std::uint8_t {
  kMalformed,
  kNotFromSubscriber,
  kSpoofedSource,
  kUnknownDestination,
  kTooBig,
  kQueueFull,
  kLostInCluster,
  kBadVxlanHeader,
  kUnknownVxlanPeer,
  kNotIp,
  kReceiveBufferFull,
  kSendFailed,
  kCongestion,
  kOverload,
};

inline constexpr auto kGatewayDropNames = std::to_array<std::string_view>(
    {"malformed", "not_from_subscriber", "spoofed_source", "unknown_destination", "too_big",
     "queue_full", "lost_in_cluster", "bad_vxlan_header", "unknown_vxlan_peer", "not_ip",
     "receive_buffer_full", "send_failed", "congestion", "overload"});

struct TrafficCounter {
  void add_packet(ByteView packet) {
    ++packet_count;
    byte_count += packet.size();
  }

  std::uint64_t packet_count = 0;
  std::uint64_t byte_count = 0;
};

struct GatewayCounters {
  void add_drops(GatewayDrop reason, std::uint64_t count = 1) {
    drop_counts[static_cast<std::size_t>(reason)] += count;
  }
  std::uint64_t get_drop_count(GatewayDrop reason) const {
    return drop_counts[static_cast<std::size_t>(reason)];
  }

  BySide<TrafficCounter> received;
  BySide<TrafficCounter> sent;  // Includes the packets that are then counted as kSendFailed.
  std::uint64_t hairpin_count = 0;
  std::uint64_t fragmented_count = 0;
  std::uint64_t too_big_error_count = 0;
  std::array<std::uint64_t, kGatewayDropNames.size()> drop_counts{};
  // The drops of the chain, by Outcome::drop_stage and Outcome::drop_reason.
  std::map<std::pair<std::uint8_t, std::uint8_t>, std::uint64_t> chain_drop_counts;
};

}  // namespace chainkeeper
