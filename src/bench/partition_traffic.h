// The traffic of one partition during a benchmark, and its regeneration for the verifier.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "bench/overload_stream.h"
#include "bench/packet_stream.h"
#include "verify/outcome_digests.h"

namespace chainkeeper::bench {

struct RateChange {
  Time previous_end;  // Where the stream stopped at the previous rate.
  Time start;
  double packets_per_second = 0;
};

// Records only the rate schedule, the translations, digests of the outcomes and, with the live
// clock, the stamp time of each batch and the packets that were shed or added.
class PartitionTraffic final : public PartitionSource {
 public:
  PartitionTraffic(const TrafficModel& model, std::uint32_t partition);

  std::uint32_t get_partition() const { return partition_; }
  PacketStream& get_stream() { return *stream_; }
  const StampPosition& get_position() const { return position_; }

  // Use this instead of PacketStream::set_rate.
  void set_rate(Time start, double packets_per_second);

  // Call it for each packet that is sent.
  void record_due_time(Time time) {
    last_due_time_ = time;
    if (uses_live_clock_) due_times_.push_back(time);
  }

  Time get_last_due_time() const { return last_due_time_; }

  // Call it, instead of record_due_time, for a packet of the stream that is shed.
  void record_shed_packet(Time due_time);

  OverloadStream& get_overload_stream() { return *overload_stream_; }
  // Returns this partition's share of an overload.
  double get_overload_share() const;
  // Call it for each packet of an overload that is sent. It commits `step`.
  void record_added_packet(OverloadStep step, Time due_time);

  // Returns whether the next outcome is that of such a packet.
  bool awaits_added_packet() const { return outcome_position_ == next_edit_position_; }

  // Returns the time at which the packet was due.
  Time handle_outcome(const Outcome& outcome) {
    for (std::uint64_t sequence = position_.next_sequence; sequence < outcome.sequence;
         ++sequence) {
      skipped_sequences_.push_back(sequence);
    }
    position_.advance(outcome);
    if (outcome.kind == RecordKind::kTick && outcome.verdict != Verdict::kLost)
      return last_due_time_;
    if (awaits_added_packet()) [[unlikely]] {
      handle_added_outcome(outcome);
    } else {
      stream_->handle_outcome(outcome);
      if (++outcome_position_ == next_edit_position_) skip_shed_outcomes();
    }
    digests_.add_outcome(outcome);
    if (outcome.is_omission_refused) refused_sequences_.push_back(outcome.sequence);
    return uses_live_clock_ ? record_stamp(outcome) : outcome.time;
  }

  // Restarts the stream, for the methods of PartitionSource. `reloads` have the sequence numbers
  // that no outcome had.
  void rewind(std::span<const ReloadStamp> reloads = {});

  void read_records(ByteWriter& records, std::size_t max_record_count) override;
  void check_outcome(const Outcome& expected) override {
    if (expected.kind != RecordKind::kReload) digests_.check_outcome(expected);
  }
  void check_end() override { digests_.check_end(); }

 private:
  // A difference between the stream's packets and those that were sent.
  struct Edit {
    std::uint64_t position : 45;  // The number of earlier packets of the stream.
    bool is_shed : 1;             // The packet at `position`. Otherwise a step precedes it.
    OverloadStep::Kind step_kind : 2;
    std::uint16_t step_subscriber;

    OverloadStep get_step() const { return {step_kind, step_subscriber}; }
  };

  struct LiveStamp {
    std::uint64_t first_sequence = 0;
    Time time;
    WaitCode wait = 0;
  };

  void handle_added_outcome(const Outcome& outcome);
  void skip_shed_outcomes();
  Time record_stamp(const Outcome& outcome);
  LiveStamp take_stamp();

  const TrafficModel& model_;
  std::uint32_t partition_;
  std::optional<PacketStream> stream_;
  std::optional<OverloadStream> overload_stream_;
  std::deque<Edit> edits_;
  std::size_t next_edit_index_ = 0;  // The first one that the outcomes have not passed.
  std::uint64_t next_edit_position_ = UINT64_MAX;
  std::uint64_t outcome_position_ = 0;
  OutcomeDigests digests_;
  StampPosition position_;
  std::vector<RateChange> rate_changes_;
  std::size_t next_change_index_ = 0;
  Time end_time_;
  Time last_due_time_;

  bool uses_live_clock_ = runs_as_deployed(model_.options.workload);
  std::deque<Time> due_times_;    // Of the packets without an outcome.
  std::deque<LiveStamp> stamps_;  // Each change of the time or the wait.
  std::uint64_t read_count_ = 0;
  std::deque<std::uint64_t> skipped_sequences_;
  std::deque<ReloadStamp> reloads_;
  std::deque<std::uint64_t> refused_sequences_;  // See Outcome::is_omission_refused.
};

}  // namespace chainkeeper::bench
