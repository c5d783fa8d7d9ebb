// A PartitionSource that keeps every record, and checks each outcome by itself.
#pragma once

#include <vector>

#include "verify/history.h"

namespace chainkeeper {

// Appends a record and a fixed-size summary of its outcome, or nothing for a tick. `record.time` is
// the stamp time that the caller expects; with a live clock, that is `outcome.time`.
void write_history_entry(ByteWriter& entries, const Record& record, const Outcome& outcome);

// Throws DecodeError if an entry is malformed.
class RecordedSource final : public PartitionSource {
 public:
  // Each chunk holds whole entries of write_history_entry, and must outlive the source.
  explicit RecordedSource(std::vector<ByteView> chunks) : chunks_(std::move(chunks)) {}

  void read_records(ByteWriter& records, std::size_t max_record_count) override;
  void check_outcome(const Outcome& expected) override;
  void check_end() override {}  // Each outcome is stored with its record.

 private:
  struct Cursor {
    std::size_t next_chunk = 0;
    ByteReader reader{ByteView{}};
  };

  bool find_entry(Cursor& cursor) const;

  std::vector<ByteView> chunks_;
  Cursor record_cursor_;
  Cursor outcome_cursor_;
  std::optional<std::uint64_t> next_sequence_;  // Of the record cursor.
};

}  // namespace chainkeeper
