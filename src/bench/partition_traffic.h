// The traffic of one partition during a benchmark, and its regeneration for the verifier.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "bench/packet_stream.h"
#include "verify/outcome_digests.h"

namespace chainkeeper::bench {

struct RateChange {
  Time previous_end;  // Where the stream stopped at the previous rate.
  Time start;
  double packets_per_second = 0;
};

// Records only the rate schedule, the translations, digests of the outcomes and, with the live
// clock, the stamp time of each batch.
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

  // Returns the time at which the packet was due.
  Time handle_outcome(const Outcome& outcome) {
    position_.advance(outcome);
    if (outcome.kind == RecordKind::kTick && outcome.verdict != Verdict::kLost)
      return last_due_time_;
    stream_->handle_outcome(outcome);
    digests_.add_outcome(outcome);
    if (outcome.is_omission_refused) refused_sequences_.push_back(outcome.sequence);
    return uses_live_clock_ ? record_stamp(outcome) : outcome.time;
  }

  // Restarts the stream, for the methods of PartitionSource.
  void rewind();

  void read_records(ByteWriter& records, std::size_t max_record_count) override;
  void check_outcome(const Outcome& expected) override { digests_.check_outcome(expected); }
  void check_end() override { digests_.check_end(); }

 private:
  Time record_stamp(const Outcome& outcome);
  Time take_stamp_time();

  const TrafficModel& model_;
  std::uint32_t partition_;
  std::optional<PacketStream> stream_;
  OutcomeDigests digests_;
  StampPosition position_;
  std::vector<RateChange> rate_changes_;
  std::size_t next_change_index_ = 0;
  Time end_time_;
  Time last_due_time_;

  bool uses_live_clock_ = runs_as_deployed(model_.options.workload);
  std::deque<Time> due_times_;        // Of the packets without an outcome.
  std::deque<StampPosition> stamps_;  // The first sequence with each stamp time.
  std::uint64_t read_count_ = 0;
  std::deque<std::uint64_t> refused_sequences_;  // See Outcome::is_omission_refused.
};

}  // namespace chainkeeper::bench
