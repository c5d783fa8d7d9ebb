#pragma once

#include <map>
#include <optional>

#include "protocol/send_window.h"
#include "store/partition/stamper.h"

namespace chainkeeper {

// The leader's end of the edge streams: it accepts each record once, and releases the outcomes of
// committed batches until they are acknowledged.
class EdgeServer {
 public:
  explicit EdgeServer(LeaderContext& context);

  // Throws DecodeError.
  void handle_frame(const SocketAddress& from, const IngressHeader& header, ByteView records);

  MonotonicTime poll();
  Stamper& get_stamper() { return stamper_; }

 private:
  struct Edge {
    EdgeId id = 0;
    SocketAddress address;
    std::size_t max_datagram_byte_count = 0;  // 0 until the edge has sent a frame to this leader.
    MonotonicTime last_frame_time;

    EdgeSequence accepted = 0;
    std::uint64_t last_stamp_byte_count = 0;  // The stamper's total after its last records.
    EdgeSequence reported_stamped = 0;
    std::uint32_t gap_epoch = 0;
    bool is_window_full = false;
    std::optional<MonotonicTime> feedback_deadline;

    SendWindow window;
    EdgeSequence acknowledged = 0;
    EdgeSequence proposed_acknowledged = 0;
    std::optional<MonotonicTime> acknowledge_deadline;
    MonotonicTime last_send_time;
  };

  const EdgeSession& get_session(EdgeId id) const;
  Edge& get_or_add_edge(EdgeId id, const SocketAddress& address);
  void accept_records(Edge& edge, const IngressHeader& header, ByteView records);
  MonotonicTime poll_edge(Edge& edge);
  void release_batches(Edge& edge, const EdgeSession& session);
  void release_batch(Edge& edge, const StampedBatch& batch);
  void send_frame(Edge& edge, EdgeSequence first, std::uint16_t record_count,
                  const BatchStamps& stamps, bool is_probe);
  void send_empty_frame(Edge& edge, bool is_probe);
  bool has_expired(const Edge& edge) const;

  LeaderContext& context_;
  Stamper stamper_;
  std::map<EdgeId, Edge> edges_;
  ByteWriter header_;
};

}  // namespace chainkeeper
