// The traffic of one partition during a benchmark, and its regeneration for the verifier.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "bench/overload_stream.h"
#include "bench/packet_stream.h"
#include "bench/reattach_stream.h"
#include "bench/session_starts.h"
#include "bench/translation_order.h"
#include "verify/outcome_digests.h"

namespace chainkeeper::bench {

struct RateChange {
  Time previous_end;  // Where the stream stopped at the previous rate.
  Time start;
  double packets_per_second = 0;
};

// A packet that has neither an outcome nor was dropped.
struct PendingPacket {
  Time due_time;
  std::uint32_t translation_request = TranslationOrder::kNoRequest;
  bool is_added = false;  // Of an overload.
};

// Records only the rate schedule, the translations, digests of the outcomes and, with the live
// clock, the stamp time of each batch and the packets that were added, postponed or dropped.
class PartitionTraffic final : public PartitionSource {
 public:
  PartitionTraffic(const TrafficModel& model, std::uint32_t partition);

  std::uint32_t get_partition() const { return partition_; }
  PacketStream& get_stream() { return *stream_; }
  StampPosition get_position() const { return std::max(position_, starts_.get_position()); }

  // Use this instead of PacketStream::set_rate.
  void set_rate(Time start, double packets_per_second);

  // Call it after the stream has written a packet, and then one of the next two.
  PendingPacket take_stream_packet(Time due_time) {
    last_due_time_ = due_time;
    if (!uses_live_clock_ || !stream_->take_translation_request()) return {due_time};
    return {due_time, stream_translations_.add_request()};
  }
  void record_sent_packet(const PendingPacket& packet) {
    ++packet_count_;
    if (uses_live_clock_) sent_packets_.push_back(packet);
  }
  // The edge has not sent the packet of `spec` at once.
  void record_postponed_packet(const PendingPacket& packet, const PacketSpec& spec);

  // Returns the index that the next packet gets.
  std::uint64_t get_packet_count() const { return packet_count_; }
  // One of them follows for each postponed packet.
  void record_released_packet(std::uint64_t index);
  PendingPacket record_dropped_packet(std::uint64_t index);

  Time get_last_due_time() const { return last_due_time_; }

  OverloadStream& get_overload_stream() { return *overload_stream_; }
  // Returns this partition's share of an overload.
  double get_overload_share() const;
  // As take_stream_packet, for a packet of an overload. It commits `step`.
  PendingPacket take_added_packet(OverloadStep step, Time due_time);

  ReattachStream& get_reattach_stream() { return *reattach_stream_; }
  SessionStarts& get_session_starts() { return starts_; }
  // As take_stream_packet, after ReattachStream::write_step.
  PendingPacket take_returning_packet(ReattachStream::Step step, Time due_time);

  // Returns whether the next outcome is that of such a packet.
  bool awaits_added_packet() const {
    return !sent_packets_.empty() && sent_packets_.front().is_added;
  }

  // Returns the time at which the packet was due.
  Time handle_outcome(const Outcome& outcome) {
    for (std::uint64_t sequence = position_.next_sequence; sequence < outcome.sequence;
         ++sequence) {
      skipped_sequences_.push_back(sequence);
    }
    position_.advance(outcome);
    if (outcome.kind == RecordKind::kTick && outcome.verdict != Verdict::kLost)
      return last_due_time_;
    if (!uses_live_clock_) stream_->handle_outcome(outcome);
    digests_.add_outcome(outcome);
    if (outcome.is_omission_refused) refused_sequences_.push_back(outcome.sequence);
    return uses_live_clock_ ? record_stamp(outcome) : outcome.time;
  }

  // Restarts the stream, for the methods of PartitionSource. `reloads` have the sequence numbers
  // that no outcome had.
  void rewind(std::span<const ReloadStamp> reloads = {});

  void read_records(ByteWriter& records, std::size_t max_record_count) override;
  void check_outcome(const Outcome& expected) override {
    if (expected.kind == RecordKind::kSession) return starts_.check_outcome(expected);
    if (expected.kind != RecordKind::kReload) digests_.check_outcome(expected);
  }
  void check_end() override { digests_.check_end(); }

 private:
  // A difference between the stream's packets and those that were sent.
  struct Edit {
    enum class Kind : std::uint8_t {
      kAdd,       // The packet with the index `position` is the step in `operand`.
      kPostpone,  // That packet is not sent in its turn.
      kRelease,   // The postponed packet with the index `operand` precedes it.
      kDrop,      // That one is never sent.
    };

    std::uint64_t position : 62;
    Kind kind : 2;
    std::uint64_t operand = 0;
  };

  struct PostponedPacket {
    PendingPacket packet;
    std::optional<std::uint64_t> tcp_remote_address;
  };

  struct RegeneratedPacket {
    RecordKind kind{};
    std::vector<std::uint8_t> bytes;
  };

  struct LiveStamp {
    std::uint64_t first_sequence = 0;
    Time time;
    WaitCode wait = 0;
  };

  void add_translation(const PendingPacket& packet, const Outcome& outcome);
  std::optional<Edit> take_edit(Edit::Kind kind);
  bool is_reattach() const { return model_.options.returning_subscriber_count != 0; }
  Record write_added_packet(std::uint64_t operand, MutableByteView buffer);
  Time record_stamp(const Outcome& outcome);
  LiveStamp take_stamp();

  const TrafficModel& model_;
  std::uint32_t partition_;
  std::optional<PacketStream> stream_;
  std::optional<OverloadStream> overload_stream_;
  std::optional<ReattachStream> reattach_stream_;  // A run uses at most one of these two.
  SessionStarts starts_;
  std::deque<Edit> edits_;
  std::uint64_t packet_count_ = 0;  // Of both streams.
  TranslationOrder stream_translations_;
  TranslationOrder overload_translations_;
  absl::flat_hash_map<std::uint64_t, PostponedPacket> postponed_packets_;      // By index.
  absl::flat_hash_map<std::uint64_t, RegeneratedPacket> regenerated_packets_;  // Likewise.
  OutcomeDigests digests_;
  StampPosition position_;
  std::vector<RateChange> rate_changes_;
  std::size_t next_change_index_ = 0;
  Time end_time_;
  Time last_due_time_;

  bool uses_live_clock_ = runs_as_deployed(model_.options.workload);
  std::deque<PendingPacket> sent_packets_;
  std::deque<LiveStamp> stamps_;  // Each change of the time or the wait.
  std::uint64_t read_count_ = 0;
  std::deque<std::uint64_t> skipped_sequences_;
  std::deque<ReloadStamp> reloads_;
  std::deque<std::uint64_t> refused_sequences_;  // See Outcome::is_omission_refused.
};

}  // namespace chainkeeper::bench
