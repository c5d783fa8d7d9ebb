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

void PartitionTraffic::rewind() {
  end_time_ = stream_->get_next_time();
  next_change_index_ = 0;
  stream_.emplace(model_, partition_, /*learns_translations=*/true, stream_->take_translations());
}

void PartitionTraffic::read_records(ByteWriter& records, std::size_t max_record_count) {
  const auto allocate = [&](RecordKind kind, Time time, std::size_t byte_count) {
    return append_record(records, kind, time, byte_count);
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
