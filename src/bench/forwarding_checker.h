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

namespace chainkeeper::bench {

struct ForwardingCounts {
  std::uint64_t forwarded_count = 0;
  std::uint64_t missing_count = 0;        // Dropped or lost.
  std::uint64_t unmatched_count = 0;      // Changed, repeated, on the wrong side or never sent.
  std::uint64_t mistranslated_count = 0;  // Unlike the first packet of its flow, or not at all.
  std::uint64_t reordered_count = 0;      // Within one direction of its flow.
  std::uint64_t overdue_count = 0;  // Forwarded after ForwardingChecker::kCapacity later ones.

  ForwardingCounts& operator+=(const ForwardingCounts& other);
};

// The packets that one thread sends, which are those of write_packet. Any thread may receive them.
class ForwardingChecker {
 public:
  // A packet that has not arrived when this many later ones were sent is *overdue*. It gets the
  // same checks if it still arrives, under a mutex.
  static constexpr std::uint64_t kCapacity = 1U << 18U;

  // `plan` outlives the checker.
  ForwardingChecker(const AddressPlan& plan, std::size_t flow_count);

  std::uint64_t get_sent_count() const { return sent_count_; }

  // Writes the low bits of the packet's index to its IPv4 identification or IPv6 flow label. An
  // outbound SYN defines the translation of its flow, and so does a packet with `opens_flow`.
  void record_sent_packet(MutableByteView packet, Direction direction, bool opens_flow,
                          MonotonicTime due_time);

  // Thread-safe. Returns the due time of the sent packet that equals `packet` but for its local
  // IPv4 endpoint and the matching change of its checksums, if that has not arrived before.
  // `arrival_number` is positive, and increases in each receiving thread.
  std::optional<MonotonicTime> match_received_packet(ByteView packet, Direction direction,
                                                     std::uint64_t arrival_number);

  // Returns the local IPv4 endpoint with which one of the last kCapacity packets arrived, if it
  // has.
  std::optional<Translation> find_arrival(std::uint64_t index) const;

  // Call it once, after the last arrival. The receivers count the unmatched packets.
  ForwardingCounts finish_checks();

 private:
  struct PacketFields {
    Translation received_endpoint;
    Translation sent_endpoint;
    MonotonicTime due_time;
    std::uint64_t flow_hash = 0;
    Direction direction{};
    std::uint8_t ipv4_protocol = 0;  // 0 for IPv6.
    bool opens_flow = false;

    const Translation& get_public_endpoint() const {
      return direction == Direction::kOutbound ? received_endpoint : sent_endpoint;
    }
    // Returns the result of match_received_packet.
    std::optional<MonotonicTime> record_arrival(Direction received_direction,
                                                const Translation& endpoint) {
      received_endpoint = endpoint;
      return direction == received_direction ? std::optional(due_time) : std::nullopt;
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

  void prefetch_later_packets() const;
  void retire_packet(std::uint64_t index);
  void check_overdue_arrivals();
  void check_arrival(const PacketFields& packet, std::uint64_t index, std::uint64_t arrival_number);
  bool check_translation(const PacketFields& packet);

  const AddressPlan& plan_;
  std::vector<SentPacket> packets_;  // By index modulo kCapacity.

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
