#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "traffic/output_file.h"
#include "traffic/replayer.h"
#include "verify/outcome_summary.h"

namespace chainkeeper {

// The records of a replay and their outcomes, in stamp order. It holds no packet: the replayer
// builds each record again from the capture.
class ReplayLog {
 public:
  // With `knows_stamp_times`, each stamp must have the time of its packet in the capture.
  // `replayer` must outlive the log.
  ReplayLog(const Replayer& replayer, std::uint32_t partition_count, bool knows_stamp_times)
      : replayer_(replayer), knows_stamp_times_(knows_stamp_times), entries_(partition_count) {}

  void add_entry(std::uint32_t partition, const SentPacket& packet, const Outcome& outcome) {
    entries_[partition].push_back({summarize_outcome(outcome), packet, outcome.wait});
    entries_[partition].back().packet.is_omission_refused = outcome.is_omission_refused;
    has_refused_omission_ |= outcome.is_omission_refused;
  }

  bool has_refused_omission() const { return has_refused_omission_; }

  // The log must outlive the source. Sources may be used in different threads.
  std::unique_ptr<PartitionSource> make_source(std::uint32_t partition) const;

  // Writes the entries of each partition with append_history_entry, after their size (8 bytes).
  void write_entries(OutputFile& file) const;

 private:
  struct Entry {
    OutcomeSummary outcome;
    SentPacket packet;
    WaitCode wait = 0;
  };

  class Source;

  void write_record(const std::deque<Entry>& entries, std::size_t index, ByteWriter& records) const;
  void write_body(const Entry& entry, MutableByteView record_body) const;
  void prefetch_packets(const std::deque<Entry>& entries, std::size_t index) const;
  Time get_stamp_time(const Entry& entry) const;

  const Replayer& replayer_;
  bool knows_stamp_times_;
  bool has_refused_omission_ = false;
  std::vector<std::deque<Entry>> entries_;  // By partition.
};

}  // namespace chainkeeper
