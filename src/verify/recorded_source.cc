#include "verify/recorded_source.h"

namespace chainkeeper {

MutableByteView append_history_entry(ByteWriter& entries, const OutcomeSummary& outcome,
                                     RecordKind kind, Time time, std::size_t body_byte_count) {
  entries.write(outcome);
  return append_record(entries, kind, time, body_byte_count);
}

void write_history_entry(ByteWriter& entries, const Record& record, const Outcome& outcome) {
  if (record.kind == RecordKind::kTick) return;
  const MutableByteView body = append_history_entry(entries, summarize_outcome(outcome),
                                                    record.kind, record.time, record.body.size());
  std::ranges::copy(record.body, body.begin());
  set_record_wait(body.data(), outcome.wait);
  if (outcome.is_omission_refused) mark_follows_omission(body);
  if (record.is_resumed) mark_resumed(body);
}

void RecordedSource::read_records(ByteWriter& records, std::size_t max_record_count) {
  for (; max_record_count > 0 && !record_reader_.is_at_end(); --max_record_count) {
    const auto summary = record_reader_.read<OutcomeSummary>();
    stamps_.check_next_stamp(summary);
    write_record(records, read_record(record_reader_));
  }
}

void RecordedSource::check_outcome(const Outcome& expected) {
  const auto received = outcome_reader_.read<OutcomeSummary>();
  read_record(outcome_reader_);
  compare_outcomes(received, expected);
}

}  // namespace chainkeeper
