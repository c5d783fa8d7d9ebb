// Both ends of a stream's TCP connections, for routers: a segment is sent only after the segments
// that it acknowledges have passed the gateways. Those keep no order between the two directions of
// a flow, and the IDS drops an acknowledgement of bytes that it has not seen.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/monotonic_time.h"
#include "bench/packet_writer.h"
#include "chainkeeper/time.h"

namespace chainkeeper::bench {

// Names a flow on both sides of a NAT. Never 0.
using ConnectionKey = std::uint64_t;

ConnectionKey get_connection_key(const PacketSpec& spec);

// Returns the connection of a segment that the peer acknowledges, and 0 for any other packet.
ConnectionKey get_acknowledged_connection(const PacketSpec& spec);

struct SegmentArrival {
  ConnectionKey connection = 0;
  Direction direction{};
  std::uint32_t end_sequence = 0;
  Time time;
};

// `packet` is a TCP segment as write_packet has written it, but for its translation.
std::uint32_t read_end_sequence(ByteView packet);

struct DuePacket {
  PacketSpec spec;
  Time due_time;
  bool awaits_translation = false;
  bool is_drop_expected = false;
};

// The packets of a connection leave in the order of add_packet. A *held* packet is due when the
// event that releases it happens.
class TcpEndpoints {
 public:
  // More than any train has. A longer queue belongs to a transfer, which must not wait a round trip
  // for each change of direction. Its first segment then acknowledges only what has arrived.
  static constexpr std::size_t kMaxHeldCount = 24;
  // Nothing is retransmitted. After this long without an arrival, lost segments count as arrived.
  static constexpr Duration kLossTimeout = std::chrono::seconds{10};

  // Returns false if `packet` may be sent at once. Otherwise take_released_packet will return it.
  bool hold_packet(const DuePacket& packet);
  void record_arrival(const SegmentArrival& arrival);
  // `stream_time` becomes the due time of the packets that kLossTimeout releases.
  void expire_segments(MonotonicTime now, Time stream_time);

  std::optional<DuePacket> take_released_packet();
  bool has_unsent_packets() const { return unsent_count_ > 0; }

 private:
  struct Sender {
    std::uint32_t sent_end = 0;
    std::uint32_t arrived_end = 0;
    bool is_syn_in_flight = false;
  };

  // It exists only while it has a segment in flight, so without one all its bytes have arrived.
  struct Connection {
    std::array<Sender, 2> senders;  // By Direction.
    std::vector<DuePacket> held_packets;
    MonotonicTime progress_time;

    Sender& get_sender(Direction direction) { return senders[static_cast<std::size_t>(direction)]; }
    bool is_idle() const;
    bool acknowledges_unarrived_bytes(const PacketSpec& spec);
    void record_sent_segment(const PacketSpec& spec);
  };

  void release_packets(Connection& connection, Time time);

  absl::flat_hash_map<ConnectionKey, Connection> connections_;
  std::deque<DuePacket> released_packets_;
  std::size_t unsent_count_ = 0;  // Held or released.
  MonotonicTime now_;             // Of the last expire_segments.
  MonotonicTime next_expiry_time_;
};

}  // namespace chainkeeper::bench
