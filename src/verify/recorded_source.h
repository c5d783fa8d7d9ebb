// A PartitionSource that keeps every record, and checks each outcome by itself.
#pragma once

#include "verify/outcome_summary.h"

namespace chainkeeper {

// Appends an entry, and returns its record's body for the caller to fill.
MutableByteView append_history_entry(ByteWriter& entries, const OutcomeSummary& outcome,
                                     RecordKind kind, Time time, std::size_t body_byte_count);

// Appends a record and a fixed-size summary of its outcome, or nothing for a tick. `record.time` is
// the stamp time that the caller expects; with a live clock, that is `outcome.time`.
void write_history_entry(ByteWriter& entries, const Record& record, const Outcome& outcome);

// Throws DecodeError if an entry is malformed.
class RecordedSource final : public PartitionSource {
 public:
  // `entries` come from write_history_entry, and must outlive the source.
  explicit RecordedSource(ByteView entries) : record_reader_(entries), outcome_reader_(entries) {}

  void read_records(ByteWriter& records, std::size_t max_record_count) override;
  void check_outcome(const Outcome& expected) override;
  void check_end() override {}  // Each outcome is stored with its record.

 private:
  ByteReader record_reader_;
  ByteReader outcome_reader_;
  StampChecker stamps_;
};

}  // namespace chainkeeper
