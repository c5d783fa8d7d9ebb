#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "protocol/datagram_stream.h"
#include "protocol/edge_frames.h"
#include "store/edge_clock.h"
#include "store/partition/delay_reporter.h"
#include "store/partition/flush_announcer.h"
#include "store/partition/stamper.h"

namespace chainkeeper {

// The leader's end of the edge streams: it accepts each record once, and releases the outcomes of
// committed batches until they are acknowledged.
class EdgeServer {
 public:
  explicit EdgeServer(LeaderContext& context);

  // `reader` has what follows `header`, and `holds_packets` means a HoldingIngress. Both throw
  // DecodeError.
  void handle_datagram(const SocketAddress& from, const IngressHeader& header, bool holds_packets,
                       ByteReader& reader, std::size_t datagram_byte_count);
  void handle_continuation(const IngressContinuation& header, ByteReader& reader,
                           std::size_t datagram_byte_count);

  MonotonicTime poll();
  Stamper& get_stamper() { return stamper_; }
  void fill_report(PartitionReport& report) const {
    stamper_.get_progress_tracker().fill_report(report, delivery_time_);
  }

 private:
  struct Edge {
    EdgeId id = 0;
    SocketAddress address;
    std::size_t max_datagram_byte_count = 0;  // 0 until the edge has addressed this leader.
    bool sends_commands = false;
    bool has_interfaces = false;  // It is a gateway of live traffic.
    MonotonicTime contact_time;   // Of its last datagram.
    MonotonicTime send_time;      // The latest IngressHeader::send_time.
    // Of its last datagram that took outcomes, or at which none was on its way to it.
    MonotonicTime reception_time;
    EdgeClock clock;
    DatagramStream stream;

    EdgeSequence accepted = 0;
    std::uint64_t last_stamp_byte_count = 0;  // The stamper's total after its last records.
    EdgeSequence reported_stamped = 0;
    EdgeSequence reported_withheld_end = 0;
    bool is_window_full = false;
    std::optional<MonotonicTime> feedback_deadline;

    EdgeSequence released = 0;
    EdgeSequence acknowledged = 0;
    EdgeSequence proposed_acknowledged = 0;
    std::optional<MonotonicTime> acknowledge_deadline;
    MonotonicTime last_send_time;

    // Invariant: these three stay valid until a datagram of the edge, a change of `log_position_`,
    // a proposal, or `deadline`. So a datagram costs little for each other edge.
    MonotonicTime deadline = MonotonicTime::min();  // Of poll_edge.
    Time oldest_stamp_time = kNever;                // Of its packets that may not have left.
    bool has_second_pass = false;                   // Among those.

    std::optional<FlushAnnouncer> flushes;  // If the edge holds packets itself.
    std::optional<MonotonicTime> flush_notice_deadline;
    // Once its stream has reached the offset, it has the outcomes before the sequence.
    std::optional<std::pair<std::uint64_t, EdgeSequence>> reception_mark;
    EdgeSequence proposed_received = 0;
  };

  const EdgeSession& get_session(EdgeId id) const;
  Edge& get_or_add_edge(EdgeId id, const SocketAddress& address);
  bool accept_frame(Edge& edge, ByteView frame);
  Time get_expiry_time(const Edge& edge, Duration clock_offset) const;
  MonotonicTime poll_edge(Edge& edge);
  void free_received_outcomes(Edge& edge, const EdgeSession& session);
  void release_frames(Edge& edge, const EdgeSession& session);
  void release_frame(Edge& edge, const OutcomeFrame& outcomes);
  MonotonicTime report_flush(Edge& edge);
  void send_frame(Edge& edge, EgressFrameHeader header, ByteView actions);
  EdgeSequence get_withheld_end(const EdgeSession& session) const;
  StreamOutput& prepare_output(Edge& edge);
  void send_report(Edge& edge, bool is_probe);
  void report_delay();
  void find_unacknowledged_packets(Edge& edge) const;
  void close_edge(Edge& edge);
  bool evict_idle_edge();
  bool has_expired(const Edge& edge) const;

  LeaderContext& context_;
  Stamper stamper_;
  DelayReporter delay_reporter_{context_};
  std::map<EdgeId, Edge> edges_;
  // At the last poll: the applied index, the flushed one, and whether the gate was open.
  std::tuple<LogIndex, LogIndex, bool> log_position_;
  StreamOutput output_;
  // Above every offset of an expired edge's stream, which that edge may still remember.
  std::uint64_t first_stream_offset_ = 0;
  MonotonicTime delivery_time_;  // When an edge last acknowledged the outcome of a packet.
};

}  // namespace chainkeeper
