#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "chainkeeper/packet_builder.h"
#include "edge/flow_order_buffer.h"
#include "traffic/capture.h"
#include "traffic/reply_table.h"
#include "traffic/skew_limit.h"
#include "traffic/summary.h"

namespace chainkeeper {

// The sending side of an EdgeClient.
class RecordSink {
 public:
  virtual ~RecordSink() = default;
  virtual bool has_capacity(std::uint32_t partition) const = 0;
  virtual MutableByteView append_record(std::uint32_t partition, RecordKind kind, Time time,
                                        std::size_t body_byte_count) = 0;
  virtual std::uint64_t get_stamped_count(std::uint32_t partition) const = 0;
  virtual void flush() = 0;
};

struct ReplayOptions {
  ClockMode clock_mode = ClockMode::kCapture;
  std::optional<double> packets_per_second;  // Absent: as fast as the cluster accepts.
  std::optional<Duration> max_skew;          // Absent: chosen from the capture.
  bool resubmits_refused_packets = false;    // Their stamps then depend on the timing of outcomes.
  bool marks_capture_end = false;            // Requires ClockMode::kCapture.
};

// What became of one IP packet of the capture. A hairpinned packet has the stamp of its first pass
// and the verdict of its last.
struct PacketResult {
  enum class Status : std::uint8_t { kUnsent, kInFlight, kForwarded, kDropped, kLost };

  std::optional<std::uint64_t> sequence;
  Duration latency{};  // While in flight, the due time since the start.
  std::uint32_t frame_index = 0;
  std::uint32_t egress_index = 0;
  std::uint16_t partition = 0;
  Status status = Status::kUnsent;
  std::uint8_t drop_stage = 0;
  std::uint8_t drop_reason = 0;
};

// One pass of a packet through the chain, as it was sent.
struct SentPacket {
  std::uint32_t packet_index = 0;
  ReplyDecision decision;
  std::uint16_t byte_count = 0;
  RecordKind kind = RecordKind::kTick;
  bool is_omission_refused : 1 = false;  // Set by ReplayLog.
  bool is_resumed : 1 = false;           // `byte_count` includes a Resumption.
};

// Sends a capture through a cluster, and plays its remote hosts. It performs no I/O. Which records
// a partition gets, in which order and with which times, does not depend on the timing of outcomes.
class Replayer {
 public:
  // Receives each record other than a tick, in stamp order.
  using Observer = std::function<void(std::uint32_t partition, const SentPacket& packet,
                                      const Outcome& outcome)>;
  // Receives each outcome whose packet leaves the chain for good, in its flow's order.
  using EgressHandler = std::function<void(const Outcome& outcome)>;

  Replayer(const LoadedChain& chain, Capture capture, const ReplayOptions& options,
           RecordSink& sink, Observer observe, EgressHandler handle_egress);

  // Sends and flushes what is due. Call it after each group of outcomes, and no later than the time
  // that it returns. The first call starts the replay.
  MonotonicTime poll(MonotonicTime now);
  void handle_outcome(std::uint32_t partition, const Outcome& outcome, MonotonicTime now);

  // Sends only the first `packet_count` packets until the next call.
  void set_packet_limit(std::size_t packet_count) { packet_limit_ = packet_count; }

  // Until `end`, the cluster stamps and processes records but releases no outcome.
  void expect_withheld_commits(MonotonicTime end) { withholding_end_ = end; }

  std::size_t get_packet_count() const { return results_.size(); }
  // Counts the packets that were sent or left unsent.
  std::size_t get_handled_count() const { return handled_count_; }
  bool is_finished() const;

  // Returns the partition that has waited longest for an outcome, and since when.
  std::optional<std::pair<std::uint32_t, MonotonicTime>> find_longest_wait() const;

  std::vector<StampPosition> get_positions() const;
  TrafficTotals get_totals() const;
  std::uint64_t get_hairpinned_count() const { return hairpinned_count_; }
  std::optional<Duration> get_max_skew() const { return max_skew_; }
  const Capture& get_capture() const { return capture_; }

  // Fills a record's `body` with the bytes that were sent. Safe in several threads once the replay
  // has ended.
  void write_body(const SentPacket& packet, MutableByteView body) const;

  // Returns the results in capture order. The replay cannot continue afterwards.
  std::vector<PacketResult> take_results();

 private:
  // One pass of a packet through the chain.
  struct Pass {
    std::uint32_t packet_index = 0;
    RecordKind kind = RecordKind::kTick;
    bool reenters = false;  // If it is forwarded, a kHairpinPacket pass follows.
    ReplyTable::FlowReference flow;
  };

  struct PendingRecord {
    Pass pass;
    Time time;
    ReplyDecision decision;
    std::uint16_t byte_count = 0;  // Of the packet.
    bool is_resumed = false;

    SentPacket get_packet() const {
      return {pass.packet_index,
              decision,
              static_cast<std::uint16_t>(byte_count + (is_resumed ? sizeof(Resumption) : 0)),
              pass.kind,
              /*is_omission_refused=*/false,
              is_resumed};
    }
  };

  struct Partition {
    ReplyTable replies;
    std::vector<Pass> passes;  // In capture order.
    std::size_t next_pass_index = 0;
    std::deque<PendingRecord> pending;
    FlowOrderBuffer<PendingRecord> outcomes;
    std::uint64_t received_count = 0;
    std::optional<Time> sent_time;
    bool has_sent_capture_end = false;
    Time completed_time;  // At first that of its first packet, before which it has no timers.
    StampPosition position;
    MonotonicTime progress_time;
  };

  void assign_passes(const AddressPlan& plan);
  void resolve_flows(Partition& partition) const;
  MonotonicTime release_due_packets(MonotonicTime now);
  Duration get_due_offset(std::size_t packet_index) const;
  std::size_t count_stamped_pending(std::uint32_t partition_index) const;
  SkewLimit compute_skew_limit(MonotonicTime now) const;
  Time get_next_time(const Partition& partition) const;
  void send_passes(std::uint32_t partition_index, Time time_limit, MonotonicTime now);
  bool send_pass(std::uint32_t partition_index, const Pass& pass, MonotonicTime now);
  void send_ticks(const SkewLimit& limit, MonotonicTime now);
  void append_record(std::uint32_t partition_index, PendingRecord record, MonotonicTime now);
  void prefetch_pass_state(const Partition& partition, const Pass& pass) const;
  ByteView get_original_body(std::uint32_t packet_index, RecordKind kind) const;
  void finish_pass(const PendingRecord& record, const Outcome& outcome, MonotonicTime now);

  Capture capture_;
  ReplayOptions options_;
  RecordSink& sink_;
  Observer observe_;
  EgressHandler handle_egress_;
  std::optional<Duration> max_skew_;  // Absent if no result depends on the skew.
  std::vector<Partition> partitions_;
  std::vector<PacketResult> results_;                               // Parallel to capture_.packets.
  absl::flat_hash_map<std::uint32_t, PacketBytes> hairpin_bodies_;  // By packet index.
  absl::flat_hash_map<std::pair<std::uint32_t, RecordKind>, Resumption> resumptions_;  // By pass.

  std::optional<MonotonicTime> start_time_;
  MonotonicTime withholding_end_;
  std::size_t packet_limit_ = SIZE_MAX;
  std::size_t released_count_ = 0;  // The packets before this one are due.
  std::size_t handled_count_ = 0;
  std::uint64_t hairpinned_count_ = 0;
  bool has_advanced_ = false;  // In this poll, which may have left more to send.
  Time last_packet_time_;      // The latest of any packet that was sent.
  TrafficTotals totals_;
};

}  // namespace chainkeeper
