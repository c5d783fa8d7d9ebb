#pragma once

#include <map>
#include <optional>

#include "protocol/datagram_stream.h"
#include "protocol/edge_frames.h"
#include "protocol/recent_loss.h"
#include "store/partition/delay_reporter.h"
#include "store/partition/edge_liveness.h"
#include "store/partition/stamper.h"

namespace chainkeeper {

// The leader's end of the edge streams: it accepts each record once, and releases the outcomes of
// committed batches until they are acknowledged.
class EdgeServer {
 public:
  explicit EdgeServer(LeaderContext& context);

  // `reader` has what follows `header`. Both throw DecodeError.
  void handle_datagram(const SocketAddress& from, const IngressHeader& header, ByteReader& reader,
                       std::size_t datagram_byte_count);
  void handle_continuation(const IngressContinuation& header, ByteReader& reader,
                           std::size_t datagram_byte_count);

  MonotonicTime poll();
  Stamper& get_stamper() { return stamper_; }
  // See PartitionReport::edge_silence. At most the edge timeout.
  Duration compute_edge_silence() const;
  // As in PartitionReport.
  bool has_edge_contact() const;

 private:
  struct Edge {
    EdgeId id = 0;
    SocketAddress address;
    std::size_t max_datagram_byte_count = 0;  // 0 until the edge has addressed this leader.
    bool sends_commands = false;
    EdgeRole role = EdgeRole::kClient;
    EdgeRole reported_role = EdgeRole::kClient;  // Unlike `role`, it outlasts a failure.
    GatewayRegistration registration;            // The latest that is in the log or proposed.
    EdgeLiveness liveness;
    MonotonicTime contact_time;     // Of its last datagram.
    MonotonicTime silence_start;    // Earlier than that, if it failed under an earlier leader.
    MonotonicTime last_frame_time;  // Excludes the probes and replies of an idle gateway.
    std::optional<MonotonicTime> idle_reply_time;
    Duration wait{};  // As in IngressHeader.
    // No record that is not stamped reached the edge before this host time.
    MonotonicTime min_arrival_time = MonotonicTime::min();
    Time late_stamp_time = kNever;  // From IngressHeader::egress_delay_milliseconds.
    DatagramStream stream;

    EdgeSequence accepted = 0;
    std::uint64_t last_stamp_byte_count = 0;  // The stamper's total after its last records.
    EdgeSequence reported_stamped = 0;
    bool is_window_full = false;
    std::optional<MonotonicTime> feedback_deadline;

    EdgeSequence released = 0;
    EdgeSequence acknowledged = 0;
    EdgeSequence proposed_acknowledged = 0;
    MonotonicTime
        delivery_time;  // When it last acknowledged an outcome, or had none to acknowledge.
    std::optional<MonotonicTime> acknowledge_deadline;
    MonotonicTime last_send_time;

    bool is_gateway() const { return role != EdgeRole::kClient; }
    bool is_losing_packets() const { return is_gateway() && liveness.has_failed(); }
  };

  const EdgeSession& get_session(EdgeId id) const;
  Edge& get_or_add_edge(EdgeId id, const SocketAddress& address);
  void record_role(Edge& edge, EdgeRole role);
  void record_condition(Edge& edge, const IngressHeader& header, Duration silence);
  bool accept_frame(Edge& edge, ByteView frame);
  MonotonicTime poll_edge(Edge& edge);
  MonotonicTime poll_liveness(Edge& edge);
  void update_registration(Edge& edge);
  void propose_gateway_entry(const Edge& edge);
  void release_frames(Edge& edge, const EdgeSession& session);
  void release_frame(Edge& edge, const OutcomeFrame& outcomes);
  StreamOutput& prepare_output(Edge& edge);
  void send_report(Edge& edge, bool is_probe);
  void report_delay();
  void report_late_delivery(const Edge& edge);
  Duration get_stall_duration(const Edge& edge) const;
  void close_edge(Edge& edge);
  bool evict_idle_edge();
  bool has_expired(const Edge& edge) const;

  LeaderContext& context_;
  Stamper stamper_;
  DelayReporter delay_reporter_{context_};
  std::map<EdgeId, Edge> edges_;
  StreamOutput output_;
  // Above every offset of an expired edge's stream, which that edge may still remember.
  std::uint64_t first_stream_offset_ = 0;
  MonotonicTime catch_up_end_;
  RecentLoss recent_loss_;
  RecentHairpinWait hairpin_wait_{/*retention=*/1s};
  bool has_stopped_gateway_ = context_.state.get_gateways().has_stopped_gateway;
};

}  // namespace chainkeeper
