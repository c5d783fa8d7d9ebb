// The traffic of one partition during a benchmark, and its regeneration for the verifier.
#pragma once

#include <cstdint>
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

// Records only the rate schedule, the translations and digests of the outcomes.
class PartitionTraffic final : public PartitionSource {
 public:
  PartitionTraffic(const TrafficModel& model, std::uint32_t partition);

  std::uint32_t get_partition() const { return partition_; }
  PacketStream& get_stream() { return *stream_; }
  const StampPosition& get_position() const { return position_; }

  // Use this instead of PacketStream::set_rate.
  void set_rate(Time start, double packets_per_second);

  void handle_outcome(const Outcome& outcome) {
    position_.advance(outcome);
    if (outcome.kind == RecordKind::kTick && outcome.verdict != Verdict::kLost) return;
    stream_->handle_outcome(outcome);
    digests_.add_outcome(outcome);
  }

  // Restarts the stream, for the methods of PartitionSource.
  void rewind();

  void read_records(ByteWriter& records, std::size_t max_record_count) override;
  void check_outcome(const Outcome& expected) override { digests_.check_outcome(expected); }
  void check_end() override { digests_.check_end(); }

 private:
  const TrafficModel& model_;
  std::uint32_t partition_;
  std::optional<PacketStream> stream_;
  OutcomeDigests digests_;
  StampPosition position_;
  std::vector<RateChange> rate_changes_;
  std::size_t next_change_index_ = 0;
  Time end_time_;
};

}  // namespace chainkeeper::bench
