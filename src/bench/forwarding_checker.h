// Checks what leaves a gateway against what entered one, as a router sees both: without stamps and
// without verdicts.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/monotonic_time.h"
#include "bench/packet_stream.h"
#include "bench/tcp_endpoints.h"

namespace chainkeeper::bench {

struct ForwardingCounts {
  std::uint64_t forwarded_count = 0;
  std::uint64_t missing_count = 0;        // Dropped or lost.
  std::uint64_t unmatched_count = 0;      // Changed, repeated, on the wrong side or never sent.
  std::uint64_t mistranslated_count = 0;  // Unlike the first packet of its flow, or not at all.
  std::uint64_t reordered_count = 0;      // Within one direction of its flow.
  std::uint64_t overdue_count = 0;        // Forwarded after a checker's capacity of later ones.

  ForwardingCounts& operator+=(const ForwardingCounts& other);
};

// What a packet's receiver learns from its sender.
struct PacketContext {
  MonotonicTime due_time;
  ConnectionKey acknowledged_connection = 0;
  bool is_drop_expected = false;
};

// The packets that one thread sends, which are those of write_packet. Any thread may receive them.
class ForwardingChecker {
 public:
  static constexpr std::uint64_t kMaxCapacity = 1U << 18U;

  // A packet that has not arrived when `capacity` later ones were sent is *overdue*. It gets the
  // same checks if it still arrives, under a mutex. `capacity` is a power of two, and `plan`
  // outlives the checker.
  ForwardingChecker(const AddressPlan& plan, std::size_t flow_count,
                    std::uint64_t capacity = kMaxCapacity);

  std::uint64_t get_capacity() const { return packets_.size(); }
  std::uint64_t get_sent_count() const { return sent_count_; }

  // Writes the packet's *tag*, the low 22 bits of its index: 6 to the DSCP, and 16 to the IPv4
  // identification or the IPv6 flow label. So no two packets within the capacity are equal. An
  // outbound SYN defines the translation of its flow, and so does a packet with `opens_flow`.
  void record_sent_packet(MutableByteView packet, Direction direction, bool opens_flow,
                          const PacketContext& context);

  // Thread-safe. Returns the context of the sent packet that equals `packet` but for its local
  // IPv4 endpoint and the matching change of its checksums, if that has not arrived before.
  // `arrival_number` is positive, and increases in each receiving thread.
  std::optional<PacketContext> match_received_packet(ByteView packet, Direction direction,
                                                     std::uint64_t arrival_number);

  // Returns the local IPv4 endpoint with which a packet within the capacity arrived, if it has.
  std::optional<Translation> find_arrival(std::uint64_t index) const;
  // Requires a packet within the capacity.
  bool is_drop_expected(std::uint64_t index) const {
    return packets_[get_slot(index)].is_drop_expected;
  }

  // Call it once, after the last arrival. The receivers count the unmatched packets.
  ForwardingCounts finish_checks();

 private:
  struct PacketFields {
    Translation received_endpoint;
    Translation sent_endpoint;
    MonotonicTime due_time;
    ConnectionKey acknowledged_connection = 0;
    std::uint64_t flow_hash = 0;
    Direction direction{};
    std::uint8_t ipv4_protocol = 0;  // 0 for IPv6.
    bool opens_flow = false;
    bool is_drop_expected = false;

    const Translation& get_public_endpoint() const {
      return direction == Direction::kOutbound ? received_endpoint : sent_endpoint;
    }
    // Returns the result of match_received_packet.
    std::optional<PacketContext> record_arrival(Direction received_direction,
                                                const Translation& endpoint) {
      received_endpoint = endpoint;
      if (direction != received_direction) return std::nullopt;
      return PacketContext{due_time, acknowledged_connection, is_drop_expected};
    }
  };

  struct alignas(64) SentPacket : PacketFields {
    // The thread that clears it owns `arrival_number` and `received_endpoint`.
    std::atomic<std::uint64_t> digest = 0;
    std::atomic<std::uint64_t> arrival_number = 0;
  };

  struct OverduePacket : PacketFields {
    std::uint64_t index = 0;
    std::uint64_t arrival_number = 0;
  };

  // Of the flow's packet with the highest index.
  struct FlowArrival {
    std::uint64_t flow_hash = 0;
    std::uint64_t index = 0;
    std::uint64_t arrival_number = 0;
  };

  std::size_t get_slot(std::uint64_t index) const { return index & (get_capacity() - 1); }
  std::size_t get_flow_slot(const PacketFields& packet) const {
    return packet.flow_hash & (last_arrivals_.size() - 1);
  }
  void prefetch_later_packets() const;
  void retire_packet(std::uint64_t index);
  void check_overdue_arrivals();
  void check_arrival(const PacketFields& packet, std::uint64_t index, std::uint64_t arrival_number);
  bool check_translation(const PacketFields& packet);

  const AddressPlan& plan_;
  std::vector<SentPacket> packets_;  // By get_slot.

  alignas(64) std::mutex overdue_mutex_;
  std::multimap<std::uint64_t, OverduePacket> overdue_packets_;  // By digest, the oldest first.
  std::vector<OverduePacket> overdue_arrivals_;                  // They are not yet checked.
  std::atomic<bool> has_overdue_arrivals_ = false;

  alignas(64) std::uint64_t sent_count_ = 0;
  absl::flat_hash_map<std::uint64_t, std::uint64_t> private_endpoints_;  // By public endpoint.
  std::vector<FlowArrival> last_arrivals_;  // By flow hash. A collision forgets the older flow.
  ForwardingCounts counts_;
};

}  // namespace chainkeeper::bench
