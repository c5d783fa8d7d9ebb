#include "traffic/replay_log.h"

#include "verify/recorded_source.h"

namespace chainkeeper {

class ReplayLog::Source final : public PartitionSource {
 public:
  Source(const ReplayLog& log, std::uint32_t partition)
      : log_(log), entries_(log.entries_[partition]), next_outcome_(entries_.begin()) {}

  void read_records(ByteWriter& records, std::size_t max_record_count) override {
    const std::size_t end = std::min(entries_.size(), record_index_ + max_record_count);
    for (; record_index_ < end; ++record_index_) {
      stamps_.check_next_stamp(entries_[record_index_].outcome);
      log_.write_record(entries_, record_index_, records);
    }
  }

  void check_outcome(const Outcome& expected) override {
    compare_outcomes((next_outcome_++)->outcome, expected);
  }

  void check_end() override {}  // Each outcome is stored with its record.

 private:
  const ReplayLog& log_;
  const std::deque<Entry>& entries_;
  std::size_t record_index_ = 0;
  std::deque<Entry>::const_iterator next_outcome_;
  StampChecker stamps_;
};

std::unique_ptr<PartitionSource> ReplayLog::make_source(std::uint32_t partition) const {
  return std::make_unique<Source>(*this, partition);
}

void ReplayLog::write_entries(OutputFile& file) const {
  ByteWriter entry_bytes;
  for (const std::deque<Entry>& entries : entries_) {
    std::uint64_t byte_count = entries.size() * (sizeof(OutcomeSummary) + kRecordHeaderBytes);
    for (const Entry& entry : entries) byte_count += entry.packet.byte_count;
    file.write(get_bytes(byte_count));
    for (std::size_t index = 0; index < entries.size(); ++index) {
      prefetch_packets(entries, index);
      const auto& [outcome, packet, wait] = entries[index];
      const Time time = get_stamp_time(entries[index]);
      entry_bytes.clear();
      write_body(entries[index],
                 append_history_entry(entry_bytes, outcome, packet.kind, time, packet.byte_count));
      file.write(entry_bytes.get_view());
    }
  }
}

void ReplayLog::write_record(const std::deque<Entry>& entries, std::size_t index,
                             ByteWriter& records) const {
  prefetch_packets(entries, index);
  const SentPacket& packet = entries[index].packet;
  const Time time = get_stamp_time(entries[index]);
  write_body(entries[index], append_record(records, packet.kind, time, packet.byte_count));
}

void ReplayLog::write_body(const Entry& entry, MutableByteView record_body) const {
  replayer_.write_body(entry.packet, record_body);
  set_record_wait(record_body.data(), entry.wait);
  if (entry.packet.is_omission_refused) mark_follows_omission(record_body);
}

void ReplayLog::prefetch_packets(const std::deque<Entry>& entries, std::size_t index) const {
  const std::vector<CapturedPacket>& packets = replayer_.get_capture().packets;
  prefetch_scattered_packets(packets, entries.size() - index, [&](std::size_t distance) {
    return entries[index + distance].packet.packet_index;
  });
}

Time ReplayLog::get_stamp_time(const Entry& entry) const {
  return knows_stamp_times_ && is_packet(entry.packet.kind)
             ? replayer_.get_capture().packets[entry.packet.packet_index].time
             : entry.outcome.header.time;
}

}  // namespace chainkeeper
