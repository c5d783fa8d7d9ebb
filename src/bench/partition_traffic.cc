#include "bench/partition_traffic.h"

namespace chainkeeper::bench {

PartitionTraffic::PartitionTraffic(const TrafficModel& model, std::uint32_t partition)
    : model_(model),
      partition_(partition),
      stream_(std::in_place, model, partition, /*learns_translations=*/true) {}

void PartitionTraffic::set_rate(Time start, double packets_per_second) {
  rate_changes_.push_back({stream_->get_next_time(), start, packets_per_second});
  stream_->set_rate(start, packets_per_second);
}

Time PartitionTraffic::record_stamp(const Outcome& outcome) {
  if (outcome.verdict != Verdict::kLost &&
      (stamps_.empty() || stamps_.back().time != outcome.time)) {
    stamps_.push_back({outcome.sequence, outcome.time});
  }
  // A surplus outcome is for the verifier to report.
  if (due_times_.empty()) return last_due_time_;
  const Time due_time = due_times_.front();
  due_times_.pop_front();
  return due_time;
}

Time PartitionTraffic::take_stamp_time() {
  if (stamps_.size() > 1 && stamps_[1].next_sequence <= read_count_) stamps_.pop_front();
  return stamps_.empty() ? Time{} : stamps_.front().time;
}

void PartitionTraffic::rewind() {
  end_time_ = stream_->get_next_time();
  next_change_index_ = 0;
  stream_.emplace(model_, partition_, /*learns_translations=*/true, stream_->take_translations());
}

void PartitionTraffic::read_records(ByteWriter& records, std::size_t max_record_count) {
  const auto allocate = [&](RecordKind kind, Time time, std::size_t byte_count) {
    const MutableByteView body =
        append_record(records, kind, uses_live_clock_ ? take_stamp_time() : time, byte_count);
    if (!refused_sequences_.empty() && refused_sequences_.front() == read_count_) {
      refused_sequences_.pop_front();
      mark_payload_omitted(body);
    }
    ++read_count_;
    return body;
  };
  for (std::size_t record_count = 0; record_count < max_record_count;) {
    const bool is_last_rate = next_change_index_ == rate_changes_.size();
    const Time end = is_last_rate ? end_time_ : rate_changes_[next_change_index_].previous_end;
    if (stream_->write_next(end, allocate)) {
      ++record_count;
    } else if (is_last_rate) {
      return;
    } else {
      const RateChange& change = rate_changes_[next_change_index_++];
      stream_->set_rate(change.start, change.packets_per_second);
    }
  }
}

}  // namespace chainkeeper::bench
