#include "verify/recorded_source.h"

#include <xxhash.h>

namespace chainkeeper {
namespace {

struct OutcomeSummary {
  std::uint64_t sequence = 0;
  std::uint64_t packet_digest = 0;
  std::uint64_t generated_digest = 0;
  OutcomeHeader header;
};

OutcomeSummary summarize_outcome(const Outcome& outcome) {
  return {outcome.sequence,
          XXH3_64bits(outcome.packet.data(), outcome.packet.size()),
          XXH3_64bits(outcome.generated.data(), outcome.generated.size()),
          {outcome.time, static_cast<std::uint16_t>(outcome.packet.size()),
           static_cast<std::uint16_t>(outcome.generated.size()), outcome.kind, outcome.verdict,
           outcome.drop_stage, outcome.drop_reason}};
}

std::string format_verdict(const OutcomeHeader& header) {
  if (header.verdict == Verdict::kForward) return "forward";
  return fmt::format("drop at stage {} with reason {}", header.drop_stage, header.drop_reason);
}

std::string describe_difference(const OutcomeSummary& received, const OutcomeSummary& expected) {
  const OutcomeHeader& left = received.header;
  const OutcomeHeader& right = expected.header;
  if (received.sequence != expected.sequence) {
    return fmt::format("the outcome has sequence {}", received.sequence);
  }
  if (left.kind != right.kind) {
    return fmt::format("the outcome has record kind {}, expected {}", static_cast<int>(left.kind),
                       static_cast<int>(right.kind));
  }
  if (left.time != right.time) {
    return fmt::format("the stamp time is {} ns, expected {} ns",
                       left.time.time_since_epoch().count(), right.time.time_since_epoch().count());
  }
  if (left.verdict != right.verdict || left.drop_stage != right.drop_stage ||
      left.drop_reason != right.drop_reason) {
    return fmt::format("the verdict is {}, expected {}", format_verdict(left),
                       format_verdict(right));
  }
  if (received.packet_digest != expected.packet_digest) {
    return fmt::format("the forwarded packet ({} bytes) differs from the expected one ({} bytes)",
                       left.packet_byte_count, right.packet_byte_count);
  }
  return fmt::format("the generated packets ({} bytes) differ from the expected ones ({} bytes)",
                     left.generated_byte_count, right.generated_byte_count);
}

void check_stamp(const OutcomeSummary& summary, std::optional<std::uint64_t> expected_sequence) {
  if (summary.header.verdict == Verdict::kLost) {
    throw Violation(
        fmt::format("sequence {}: the outcome was lost", expected_sequence.value_or(0)));
  }
  if (expected_sequence && summary.sequence != *expected_sequence) {
    throw Violation(fmt::format(
        "sequence {}: the next outcome has sequence {}, so a packet is {}", *expected_sequence,
        summary.sequence,
        summary.sequence < *expected_sequence ? "repeated" : "missing or out of order"));
  }
}

}  // namespace

void write_history_entry(ByteWriter& entries, const Record& record, const Outcome& outcome) {
  if (record.kind == RecordKind::kTick) return;
  entries.write(summarize_outcome(outcome));
  write_record(entries, record);
}

void RecordedSource::read_records(ByteWriter& records, std::size_t max_record_count) {
  for (; max_record_count > 0 && find_entry(record_cursor_); --max_record_count) {
    const auto summary = record_cursor_.reader.read<OutcomeSummary>();
    // Checked while reading ahead, because a missing record would also distort the shared order.
    check_stamp(summary, next_sequence_);
    next_sequence_ = summary.sequence + 1;
    write_record(records, read_record(record_cursor_.reader));
  }
}

void RecordedSource::check_outcome(const Outcome& expected) {
  find_entry(outcome_cursor_);
  const auto received = outcome_cursor_.reader.read<OutcomeSummary>();
  read_record(outcome_cursor_.reader);
  const OutcomeSummary summary = summarize_outcome(expected);
  if (std::memcmp(&received, &summary, sizeof(summary)) != 0) [[unlikely]] {
    throw Violation(
        fmt::format("sequence {}: {}", expected.sequence, describe_difference(received, summary)));
  }
}

bool RecordedSource::find_entry(Cursor& cursor) const {
  while (cursor.reader.is_at_end() && cursor.next_chunk < chunks_.size()) {
    cursor.reader = ByteReader(chunks_[cursor.next_chunk++]);
  }
  return !cursor.reader.is_at_end();
}

}  // namespace chainkeeper
