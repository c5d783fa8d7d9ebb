#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "edge/costly_flow_queue.h"
#include "edge/delay_summary.h"
#include "edge/egress_delay_tracker.h"
#include "edge/hairpin_tracker.h"
#include "edge/load_shedder.h"
#include "protocol/datagram_stream.h"
#include "protocol/edge_frames.h"
#include "protocol/group_locator.h"
#include "protocol/probe_queue.h"
#include "protocol/recent_loss.h"
#include "runtime/outcome.h"
#include "runtime/waiver_table.h"

namespace chainkeeper {

struct EdgeOptions {
  // The largest UDP payload in either direction; the path's MTU may lower it. With 1, each record
  // is sent alone.
  std::size_t max_datagram_byte_count = kMaxDatagramBytes;
  // The bound, for each partition, on the records that are queued and not yet stamped.
  std::size_t max_queued_byte_count = std::size_t{16} << 20U;
  // Also sends the payloads that the functions have waived. It gains nothing, and exists to measure
  // the bypass; see journal/payload-bypass.md.
  bool ignores_payload_waivers = false;
  // For a sender that calls resubmit_packet: the packets behind a refused one are refused too, so
  // that the function sees their flow in order.
  bool orders_refusals = true;
  // Required for any record that is_command. It makes each datagram's tag cover all its bytes.
  bool sends_commands = false;
  // For a sender that cannot wait, and so calls admit_record. It has no effect in capture time.
  bool sheds_load = false;
  EdgeRole role = EdgeRole::kClient;  // It has no effect in capture time.
  // Selects the partitions with which a gateway registers before it has records for them.
  std::function<bool(std::uint32_t)> serves_partition = [](std::uint32_t) { return true; };
  // Returns the time from which a reload may have replaced the caller's address plan. The outcomes
  // after a reload wait for a current plan, which decides whether their packets leave.
  std::function<MonotonicTime()> get_plan_expiry = [] { return MonotonicTime::max(); };
};

struct EdgeCounters {
  std::uint64_t resent_record_count = 0;     // A resent segment counts as one.
  std::uint64_t repeated_outcome_count = 0;  // Received again and discarded.
  std::uint64_t lost_record_count = 0;       // Reported with Verdict::kLost.
  OmissionCounters omissions;
};

// Receives exactly one outcome for each appended record, in the order of appending within its
// partition. The views are valid during the call. It may append records.
using OutcomeHandler = std::function<void(std::uint32_t partition, const Outcome& outcome)>;

// Sends records to the leaders of their partitions until they are stamped, exactly once, and
// applies the released actions to them. Use it through ClusterClient.
class EdgeClient {
 public:
  EdgeClient(Transport& transport, GroupLocator& locator, const ClusterLayout& layout,
             const EdgeOptions& options);

  void set_outcome_handler(OutcomeHandler handler) { handle_outcome_ = std::move(handler); }

  bool has_capacity(std::uint32_t partition) const {
    return streams_[partition].queued_byte_count < options_.max_queued_byte_count;
  }

  // While this is false, admit_record returns true for every record.
  bool is_congested(std::uint32_t partition) const {
    return shedder_ && shedder_->is_congested(partition);
  }

  // Returns false if the partition is overloaded, and the caller must drop the packet of `record`
  // instead of queueing it.
  bool admit_record(std::uint32_t partition, const Record& record) {
    if (!is_congested(partition) || !is_packet(record.kind) ||
        shedder_->admit_packet(partition, record, now_)) {
      return true;
    }
    record_loss(partition);
    return false;
  }

  // Returns true if the client has taken the admitted packet of `record` into its CostlyFlowQueue.
  // It then appends the record later, or sheds it. `other_pass` is as in submit_hairpin_record.
  bool hold_costly_packet(std::uint32_t partition, const Record& record,
                          const std::optional<OtherPass>& other_pass) {
    Stream& stream = streams_[partition];
    if (!stream.costly_flows.is_enabled()) [[likely]]
      return false;
    // A new flow waits for the outcome of this packet, so no held packet may take its capacity.
    release_held_packets(stream);
    if (!stream.costly_flows.is_enabled() || !has_capacity(partition)) return false;
    const bool is_held = stream.costly_flows.hold_packet(
        record, other_pass.value_or(OtherPass{partition, now_ - get_input_delay()}));
    release_held_packets(stream);
    return is_held;
  }
  // Returns how many of those packets were shed since the previous call.
  std::uint64_t take_shed_count() { return std::exchange(shed_count_, 0); }

  // Tells the functions that packets of one or of any partition were lost for the cluster's own
  // reasons. The client does so itself for those that it refuses, or reports as lost.
  void record_loss(std::uint32_t partition, EdgeLoss loss = EdgeLoss::kAnyPackets);
  void record_loss();

  // Tells the leaders that no router sends to this gateway any more, so that its exit is no loss.
  void report_stop();
  // Returns whether a leader that was recently reachable has not yet replicated that report.
  bool has_unconfirmed_stop() const;

  // Tells the functions that the next records may have waited for `duration` before their caller
  // could read them.
  void record_input_delay(Duration duration, MonotonicTime now);
  // Flushes the records so far with that delay. The later ones have none.
  void finish_input_delay();

  // Queues a record and returns its body, which the caller fills at once. Requires has_capacity and
  // at most kMaxPacketBytes. `time` matters only with ClockMode::kCapture.
  // `first_pass_wait` is as in IngressFrameHeader.
  MutableByteView append_record(std::uint32_t partition, RecordKind kind, Time time,
                                std::size_t body_byte_count, Duration first_pass_wait = {});

  // Returns false, and queues nothing, if the partition has no capacity.
  bool submit_record(std::uint32_t partition, const Record& record, Duration first_pass_wait = {});

  // Like submit_record, for either pass of a packet between two subscribers. Its reported wait
  // starts at `other_pass.arrival_time`. If it is lost or overdue, `other_pass.partition` learns of
  // a loss.
  bool submit_hairpin_record(std::uint32_t partition, const Record& record,
                             const OtherPass& other_pass, MonotonicTime now);

  // Tells `other_partition` of a loss, if `partition` has lost a pass of the same packet.
  void record_hairpin_loss(std::uint32_t partition, std::uint32_t other_partition);

  // Tells the other edges of the wait of a second pass. Only the OutcomeHandler may call it.
  void report_hairpin_wait(std::uint32_t partition, const HairpinWait& wait);
  // Returns the waits that all edges had reported when the leader sent the latest outcomes.
  const HairpinWait& get_hairpin_wait(std::uint32_t partition) const {
    return streams_[partition].relayed_hairpin_wait;
  }

  // Returns the earliest time at which the edge may have received the record whose outcome is being
  // handled. Only the OutcomeHandler may call it.
  MonotonicTime get_arrival_time(std::uint32_t partition) const {
    const Stream& stream = streams_[partition];
    const Frame& frame = stream.frames.front();
    return std::min(get_pass_start_time(frame) - frame.first_pass_wait,
                    stream.hairpins.get_arrival_time(stream.received - 1));
  }

  // Likewise for that record's wait before this pass.
  Duration get_first_pass_wait(std::uint32_t partition) const {
    return get_pass_start_time(streams_[partition].frames.front()) - get_arrival_time(partition);
  }

  // Queues the packet of an outcome with `refused` again, even without capacity. Only the
  // OutcomeHandler may call it, before it appends another record.
  void resubmit_packet(std::uint32_t partition, const Outcome& outcome);

  // Sends the partly filled frames. Nothing else does, so the caller chooses the batch size.
  void flush();
  void flush_partition(std::uint32_t partition);

  // Returns the number of records without an outcome, in one partition or in all.
  std::uint64_t get_pending_count(std::uint32_t partition) const {
    const Stream& stream = streams_[partition];
    return stream.appended - stream.received + stream.costly_flows.get_held_count();
  }
  std::uint64_t get_pending_count() const;

  // Returns the number of appended records that are known to be stamped.
  std::uint64_t get_stamped_count(std::uint32_t partition) const {
    return streams_[partition].stamped;
  }

  const EdgeCounters& get_counters() const { return counters_; }
  // Returns the delays since the previous call.
  DelaySummary take_delays() { return std::exchange(delays_, {}); }

  void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now);
  void handle_new_leader(const GroupLocation& location, MonotonicTime now);
  MonotonicTime poll(MonotonicTime now);

 private:
  struct Frame {
    EdgeSequence first = 0;
    EdgeSequence end = 0;
    SharedBytes bytes;                  // Starts with room for the header.
    std::optional<MonotonicTime> time;  // Of the first poll after it was closed.
    SharedBytes sent_bytes;  // The same without the waived payloads, from the first transmission.
    Duration input_delay{};  // For how long its records may have waited before `time`.
    std::uint64_t min_waiver_sequence = kNoOmission;  // Of `sent_bytes`; see IngressFrameHeader.
    Duration first_pass_wait{};                       // As in IngressFrameHeader.
  };

  struct Stream {
    std::uint16_t partition = 0;
    bool is_served = false;  // As EdgeOptions::serves_partition.
    Generation generation = 0;
    std::uint64_t term = 0;
    std::optional<SocketAddress> leader;
    std::size_t max_frame_byte_count = 0;

    // Consecutive frames share a block, so that small ones are written and read sequentially.
    SharedBytes block;
    std::size_t open_frame_offset = 0;
    std::size_t block_offset = 0;  // The end of the open frame.
    Duration first_pass_wait{};    // Of the open frame.
    std::deque<Frame> frames;      // Closed, until all their records have outcomes.
    std::size_t stamped_frame_count = 0;
    std::size_t queued_byte_count = 0;  // Not yet stamped.
    EdgeSequence appended = 0;
    EdgeSequence closed = 0;
    EdgeSequence transmitted = 0;  // The highest that was ever sent.
    EdgeSequence stamped = 0;
    EdgeSequence sent = 0;  // To the current leader.
    DatagramStream link;
    bool is_window_full = false;  // The leader's.
    bool is_catching_up = false;  // As in EgressHeader.
    RecentLoss recent_loss;
    EgressDelayTracker egress_delay;
    CostlyFlowQueue costly_flows;
    HairpinTracker hairpins;
    MonotonicTime hairpin_loss_time = MonotonicTime::min();  // Of a record of another stream.
    // The leader requests a lost acknowledgement again well within the retention.
    RecentHairpinWait reported_hairpin_wait{/*retention=*/100ms};
    HairpinWait relayed_hairpin_wait;

    EdgeSequence received = 0;
    std::size_t received_offset = kIngressFrameHeaderBytes;  // In the first frame.
    BatchStamps stamps;  // Advanced past the records of that batch that have outcomes.
    WaiverTable waivers;
    std::uint64_t reload_end_sequence = 0;
    MonotonicTime plan_wait_end = MonotonicTime::min();
    std::optional<MonotonicTime> feedback_deadline;
    MonotonicTime progress_time;
    MonotonicTime probe_time;
    std::optional<EdgeRole> registered_role = EdgeRole::kClient;  // Empty if it is unknown.
    MonotonicTime contact_time;  // When the leader last confirmed `generation`.
    Duration latency{};          // Smoothed, from the closing of a frame to its last outcome.
  };

  void set_max_frame_size(Stream& stream, std::size_t path_payload_byte_count) const;
  void track_other_pass(Stream& stream, const OtherPass& other_pass, Duration first_pass_wait);
  bool release_held_packets(Stream& stream);
  static void close_frame(Stream& stream);
  void send_frames(Stream& stream);
  void send_frame(Stream& stream, Frame& frame);
  StreamOutput& prepare_output(Stream& stream);
  Duration get_input_delay() const { return now_ < input_delay_end_ ? input_delay_ : 0s; }
  MonotonicTime get_pass_start_time(const Frame& frame) const {
    return frame.time.value_or(now_) - frame.input_delay;
  }
  std::uint32_t get_wait_milliseconds(const Stream& stream) const;
  bool adopt_leader(Stream& stream, Generation generation, std::uint64_t term,
                    const SocketAddress& leader);
  static void withdraw_waivers(Stream& stream, const EgressHeader& header);
  static void record_stamped_frames(Stream& stream, EdgeSequence stamped);
  bool must_await_plan(Stream& stream) const;
  void receive_outcomes(Stream& stream, ByteView frame);
  std::optional<Time> get_live_time(Duration offset = {}) const;
  template <typename Visitor>
  void retire_record(Stream& stream, Visitor visit);
  void report_lost_records(Stream& stream, EdgeSequence end);
  MonotonicTime report_egress_delay(Stream& stream);
  MonotonicTime report_hairpin_loss(Stream& stream);
  bool has_unconfirmed_role(const Stream& stream) const;
  void report_role();

  // In edge_probes.cc.
  MonotonicTime probe_waiting_stream(Stream& stream);
  MonotonicTime probe_leader(Stream& stream, Duration interval);
  void request_probe(Stream& stream, Duration interval = {});
  MonotonicTime send_probes();

  Transport& transport_;
  GroupLocator& locator_;
  std::uint64_t cluster_id_;
  ClockMode clock_mode_;
  EdgeOptions options_;
  OutcomeHandler handle_outcome_ = [](std::uint32_t, const Outcome&) {};
  std::vector<Stream> streams_;  // By partition.
  std::optional<LoadShedder> shedder_;
  ProbeQueue probes_{{.turn_interval = 1ms}};
  StreamOutput output_;
  ByteWriter frame_header_;
  ByteWriter generated_packets_;
  EdgeCounters counters_;
  std::uint64_t shed_count_ = 0;
  DelaySummary delays_;
  Duration input_delay_{};
  MonotonicTime input_delay_end_;
  MonotonicTime next_role_report_time_;
  MonotonicTime now_;
};

}  // namespace chainkeeper
