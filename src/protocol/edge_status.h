// What an edge tells every store node about the packets that it has, or has lost. Leaders derive
// their progress records from it. It costs one datagram per store node, whatever the number of
// partitions.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>

#include "base/added_field.h"
#include "base/monotonic_time.h"
#include "protocol/types.h"

namespace chainkeeper {

enum class EdgeRole : std::uint8_t {
  kClient,             // No router sends packets to it.
  kGateway,            // Routers send packets to it, also while it is down.
  kAnnouncingGateway,  // Likewise, until the routing protocol has withdrawn its routes.
};

// For some set of packets, on the edge's clock.
struct PacketProgress {
  // Each packet that arrived earlier has left the edge again, or was dropped, or is lost.
  MonotonicTime complete_until = MonotonicTime::max();
  MonotonicTime loss_time = MonotonicTime::min();  // No lost packet arrived later.

  void add_pending_packet(MonotonicTime arrival_time) {
    complete_until = std::min(complete_until, arrival_time);
  }
  void merge_progress(const PacketProgress& other) {
    add_pending_packet(other.complete_until);
    loss_time = std::max(loss_time, other.loss_time);
  }
};

struct PartitionProgress {
  PacketProgress own;
  PacketProgress hairpin;  // The packets between two subscribers, while in their other partition.

  void merge_progress(const PartitionProgress& other) {
    own.merge_progress(other.own);
    hairpin.merge_progress(other.hairpin);
  }
};

// The packets that a gateway's address plan refuses, and that wait for its confirmation. A
// partition that still runs `plan_version` would refuse them too, so it need not wait for them.
struct HeldPackets {
  MonotonicTime arrival_time = MonotonicTime::max();  // The earliest.
  ConfigVersion plan_version{};

  friend bool operator==(const HeldPackets&, const HeldPackets&) = default;
};

// With these, a status fits a packet of 1,280 bytes.
inline constexpr std::size_t kMaxListedPartitionCount = 24;
inline constexpr std::size_t kListedPartitionBytes =
    sizeof(std::uint16_t) + sizeof(PartitionProgress);

struct EdgeProgress {
  // `version` is that of the partition's configuration.
  PartitionProgress get_progress(std::uint16_t partition, ConfigVersion version = {}) const;
  void merge_progress(const EdgeProgress& other);
  // Moves entries of `partitions` into `common`: those that say little, and those beyond
  // `max_count`. That can only lower a `complete_until` and raise a `loss_time`.
  void compact_partitions(MonotonicTime now, std::size_t max_count = kMaxListedPartitionCount);

  PartitionProgress common;  // It applies to every partition.
  std::map<std::uint16_t, PartitionProgress> partitions;
  AddedField<8, HeldPackets> held_packets;
};

inline constexpr Duration kEdgeStatusInterval = 100ms;
// An edge whose status is this old is silent.
inline constexpr Duration kEdgeSilenceTimeout = 1s;
// With many store nodes, the interval of the statuses grows up to this.
inline constexpr Duration kMaxEdgeStatusInterval = kEdgeSilenceTimeout / 3;

inline constexpr std::size_t kMaxGatewayNameBytes = 200;

struct GatewayIdentity {
  std::string name;
  std::uint64_t interface_hash = 0;  // Equal if two gateways of a host take the same traffic.
};

struct EdgeStatus {
  static constexpr DatagramType kType = DatagramType::kEdgeStatus;
  std::uint64_t cluster_id = 0;
  std::uint64_t incarnation = 0;
  GatewayIdentity identity;  // Empty for a client.
  EdgeRole role = EdgeRole::kClient;
  bool has_stopped = false;     // It has no packet, and no router sends it any.
  bool requests_reply = false;  // A gateway has had no recent reply from the recipient.
  MonotonicTime start_time;
  MonotonicTime send_time;
  EdgeProgress progress;
};

// Confirms a status with `has_stopped` or `requests_reply`, or asks a silent gateway for its
// status.
struct EdgeStatusReply {
  static constexpr DatagramType kType = DatagramType::kEdgeStatusReply;
  std::uint64_t incarnation = 0;
  bool has_stopped = false;
};

// An operator's request to unregister a gateway. It has no effect unless the gateway is silent.
struct ForgetGateway {
  static constexpr DatagramType kType = DatagramType::kForgetGateway;
  std::uint64_t cluster_id = 0;
  std::uint64_t incarnation = 0;
};

// Returns the name of a gateway that was given none.
std::string get_default_gateway_name(const SocketAddress& address);

}  // namespace chainkeeper
