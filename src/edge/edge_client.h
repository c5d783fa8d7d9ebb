#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "edge/delay_summary.h"
#include "edge/edge_options.h"
#include "edge/edge_stream.h"
#include "edge/status_sender.h"
#include "edge/turn_budget.h"
#include "protocol/frame_spacer.h"
#include "protocol/group_locator.h"
#include "protocol/probe_queue.h"
#include "runtime/outcome.h"

namespace chainkeeper {

struct EdgeCounters {
  std::uint64_t resent_record_count = 0;     // A resent segment counts as one.
  std::uint64_t repeated_outcome_count = 0;  // Received again and discarded.
  std::uint64_t lost_record_count = 0;       // Reported with Verdict::kLost.
  OmissionCounters omissions;
};

// Receives exactly one outcome for each appended record, in the order of appending within its
// partition. The views are valid during the call. It may append records.
using OutcomeHandler = std::function<void(std::uint32_t partition, const Outcome& outcome)>;

// Is called before the first outcome of each frame. `send_time` is that of its record.
using DelayHandler = std::function<void(MonotonicTime send_time, const BatchDelays& delays)>;

enum class Admission : std::uint8_t { kSent, kQueued, kRefused };

// One of them receives each packet whose admission was kQueued. They may not queue records.
struct QueueHandlers {
  using Handler = std::function<void(std::uint32_t partition, const QueuedPacket& packet)>;

  Handler handle_release = [](std::uint32_t, const QueuedPacket&) {};  // It has been appended.
  Handler handle_drop = [](std::uint32_t, const QueuedPacket&) {};
};

// Sends records to the leaders of their partitions until they are stamped, exactly once, and
// applies the released actions to them. Use it through ClusterClient.
class EdgeClient {
 public:
  EdgeClient(Transport& transport, GroupLocator& locator, const ClusterLayout& layout,
             const EdgeOptions& options);

  void set_outcome_handler(OutcomeHandler handler) { handle_outcome_ = std::move(handler); }
  void set_delay_handler(DelayHandler handler) { handle_delays_ = std::move(handler); }

  // From now on, a disk flush delays only the packets that depend on it. The OutcomeHandler gets
  // those with Outcome::is_held, and must not send them. `handler` gets each once more when it may
  // leave, or with Verdict::kLost. A refused packet is resubmitted the first time. Requires
  // protocol
  // 8. It has no effect with EdgeOptions::sends_commands.
  void hold_unflushed_packets(OutcomeHandler handler) { handle_release_ = std::move(handler); }

  // Half of EdgeOptions::max_retained_byte_count is for any partition, and half is divided equally,
  // so that stalled partitions stop no other.
  bool has_capacity(std::uint32_t partition) const {
    const Stream& stream = streams_[partition];
    const std::size_t half_byte_count = options_.max_retained_byte_count / 2;
    return stream.queued_byte_count < options_.max_queued_byte_count &&
           (retained_byte_count_ < half_byte_count ||
            stream.retained_byte_count * streams_.size() < half_byte_count);
  }

  void set_target_delay(Duration delay);                  // As in EdgeOptions.
  TurnBudget& get_turn_budget() { return turn_budget_; }  // It applies with `sheds_load`.
  // It names the subscribers of the fair queues.
  void set_address_plan(const AddressPlan& plan);
  void set_queue_handlers(QueueHandlers handlers) { queue_handlers_ = std::move(handlers); }

  // Appends `packet`, or queues or refuses it as PacketScheduler does. `order_key` replaces that of
  // its flow. Without `sheds_load` it equals submit_record.
  Admission offer_packet(std::uint32_t partition, const QueuedPacket& packet,
                         std::optional<OrderKey> order_key = {});

  // While this is true, append_record can replace offer_packet for a packet that is no fragment.
  bool is_bypassed(std::uint32_t partition) const {
    const Stream& stream = streams_[partition];
    return has_capacity(partition) &&
           (!stream.scheduler || (stream.scheduler->is_bypassed() && stream.has_link_credit()));
  }

  // Returns whether a drop now is due to the partition's load, as opposed to a stall.
  bool is_overloaded(std::uint32_t partition) const {
    const Stream& stream = streams_[partition];
    return stream.scheduler && stream.scheduler->is_overloaded(now_);
  }

  // Tells the functions that packets of one or of any partition were lost for the cluster's own
  // reasons. The client does so itself for those that it refuses, or reports as lost.
  void record_loss(std::uint32_t partition, std::optional<std::uint16_t> other_partition = {});
  void record_loss() { loss_time_ = now_; }

  // Returns the losses, and the arrival times of the packets that have no outcome.
  EdgeProgress collect_progress() const;
  // Tells the store nodes that no router sends to this gateway any more, so its exit is no loss.
  void report_stop() { status_.report_stop(now_); }
  StatusSender& get_status_sender() { return status_; }

  // The client reads no clock. Records without a PacketOrigin arrive at its latest time.
  void advance_time(MonotonicTime now) { now_ = std::max(now_, now); }
  MonotonicTime get_time() const { return now_; }
  // The records up to the next poll may have waited for `duration` before their caller read them.
  void record_input_delay(Duration duration, MonotonicTime now) { input_start_ = now - duration; }

  // Queues a record and returns its body, which the caller fills at once. Requires has_capacity and
  // at most kMaxPacketBytes. `time` matters only with ClockMode::kCapture.
  MutableByteView append_record(std::uint32_t partition, RecordKind kind, Time time,
                                std::size_t body_byte_count) {
    return append_record(streams_[partition], kind, time, body_byte_count, {now_});
  }

  // Both return false, and queue nothing, if the partition has no capacity.
  bool submit_record(std::uint32_t partition, const Record& record) {
    return submit_record(partition, record, {now_});
  }
  bool submit_record(std::uint32_t partition, const Record& record, const PacketOrigin& origin);

  // Of the record whose outcome is being handled. Only an OutcomeHandler may call it.
  MonotonicTime get_arrival_time() const { return outcome_origin_.arrival_time; }

  // Queues the packet of an outcome with `refused` again, even without capacity. Only the
  // OutcomeHandler may call it, before it appends another record.
  void resubmit_packet(std::uint32_t partition, const Outcome& outcome);

  // Sends the partly filled frames. Nothing else does, so the caller chooses the batch size.
  void flush();
  void flush_partition(std::uint32_t partition);
  // The frames for one store node leave consecutively, so that they can share packets and system
  // calls. It reorders `partitions`.
  void flush_partitions(std::span<std::uint32_t> partitions);
  void request_flush(std::uint32_t partition);  // It takes place at get_next_flush_time.
  // Returns the earliest time of the next flush by the frame spacing; see FrameSpacer. It is at
  // most one spacing after the first record that awaits the flush.
  MonotonicTime get_next_flush_time(std::uint32_t partition) const {
    return streams_[partition].flush_time;
  }

  // Returns the number of records that have no outcome or are held, in one partition or in all.
  std::uint64_t get_pending_count(std::uint32_t partition) const {
    const Stream& stream = streams_[partition];
    return stream.appended - stream.received + stream.get_queued_count() +
           stream.unflushed.get_packet_count();
  }
  std::uint64_t get_pending_count() const;
  // Of the records that have been flushed, and have no outcome.
  std::uint64_t get_in_flight_count(std::uint32_t partition) const {
    return streams_[partition].flushed - streams_[partition].received;
  }
  // Returns the number of those that wait in the fair queue.
  std::size_t get_queued_count(std::uint32_t partition) const {
    return streams_[partition].get_queued_count();
  }
  // Returns how long the oldest of those has waited, of all partitions.
  Duration get_longest_queue_wait() const;
  // The same for the packets that are held for a disk flush, since their arrival.
  Duration get_longest_flush_wait() const;

  // Returns the number of appended records that are known to be stamped.
  std::uint64_t get_stamped_count(std::uint32_t partition) const {
    return streams_[partition].stamped;
  }

  // Returns the smoothed time from a frame's flush to its last outcome, up to 40 ms.
  Duration get_latency() const { return latency_; }
  const EdgeCounters& get_counters() const { return counters_; }
  // Returns the delays since the previous call.
  DelaySummary take_delays() { return std::exchange(delays_, {}); }

  void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now);
  void handle_new_leader(const GroupLocation& location, MonotonicTime now);
  MonotonicTime poll(MonotonicTime now);

 private:
  using Frame = EdgeFrame;
  using Stream = EdgeStream;

  Duration get_spacing(const Stream& stream) const {
    return std::max(stream.leader_spacing, spacer_.get_spacing());
  }
  std::shared_ptr<MonotonicTime> find_burst_time(const SocketAddress& leader);
  void request_poll(const Stream& stream) { poll_times_[stream.partition] = MonotonicTime::min(); }
  MonotonicTime poll_stream(Stream& stream);
  void set_max_frame_size(Stream& stream, std::size_t path_payload_byte_count) const;
  MutableByteView append_record(Stream& stream, RecordKind kind, Time time,
                                std::size_t body_byte_count, const PacketOrigin& origin);
  void close_frame(Stream& stream);
  void send_frames(Stream& stream);
  void send_frame(Stream& stream, Frame& frame);
  StreamOutput& prepare_output(Stream& stream);
  std::optional<Time> get_live_time(Duration offset = {}) const;

  // In edge_admission.cc.
  void create_schedulers(std::uint64_t seed);
  MonotonicTime poll_schedulers();
  void append_packet(Stream& stream, const QueuedPacket& packet, Duration expected_cost);
  void drop_queued_packet(Stream& stream, const QueuedPacket& packet);

  // In edge_outcomes.cc.
  bool adopt_leader(Stream& stream, Generation generation, std::uint64_t term,
                    const SocketAddress& leader);
  void receive_outcomes(Stream& stream, ByteView frame);
  template <typename Visitor>
  void retire_record(Stream& stream, Visitor visit);
  void report_lost_records(Stream& stream, EdgeSequence end);

  // In edge_holding.cc.
  bool try_hold_packet(Stream& stream, const Outcome& outcome, BatchIndex awaited_batch);
  void apply_flush_notice(Stream& stream, const FlushNotice& notice);
  void discard_held_packets(Stream& stream);
  void count_held_bytes(Stream& stream, std::size_t previous_byte_count);

  // In edge_progress.cc.
  void record_discard(std::uint32_t partition, std::optional<std::uint16_t> other_partition);
  MonotonicTime report_status();

  // In edge_probes.cc.
  MonotonicTime probe_waiting_stream(Stream& stream);
  void request_probe(Stream& stream, Duration interval = {});
  MonotonicTime send_probes();

  Transport& transport_;
  GroupLocator& locator_;
  std::uint64_t cluster_id_;
  ClockMode clock_mode_;
  EdgeOptions options_;
  OutcomeHandler handle_outcome_ = [](std::uint32_t, const Outcome&) {};
  OutcomeHandler handle_release_;  // Empty unless the client holds packets.
  DelayHandler handle_delays_ = [](MonotonicTime, const BatchDelays&) {};
  QueueHandlers queue_handlers_;
  std::size_t window_byte_count_;
  std::unique_ptr<SchedulerContext> scheduler_context_;  // With `sheds_load`.
  std::vector<Stream> streams_;                          // By partition.
  // By partition. Invariant: poll_stream has no work earlier, so a poll reads no other stream.
  std::vector<MonotonicTime> poll_times_;
  std::map<SocketAddress, std::weak_ptr<MonotonicTime>> burst_times_;  // Those of the streams.
  FrameSpacer spacer_;
  Duration latency_{};                   // As in EdgeStream, for all of them.
  std::size_t retained_byte_count_ = 0;  // The sum for all streams.
  TurnBudget turn_budget_;
  ProbeQueue probes_{{.turn_interval = 1ms}};
  StreamOutput output_;
  ByteWriter frame_header_;
  ByteWriter generated_packets_;
  EdgeCounters counters_;
  DelaySummary delays_;
  StatusSender status_;
  MonotonicTime input_start_ = MonotonicTime::max();
  MonotonicTime loss_time_ = MonotonicTime::min();  // In any partition.
  bool has_new_packets_ = false;                    // Since the last poll.
  std::optional<MonotonicTime> packet_time_;        // Of the last poll that followed a packet.
  PacketOrigin outcome_origin_;
  MonotonicTime now_;
};

}  // namespace chainkeeper
