#include "verify/outcome_summary.h"

#include "base/long_hash.h"

namespace chainkeeper {
namespace {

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

}  // namespace

std::uint64_t compute_packet_digest(ByteView bytes) { return hash_long_bytes(bytes); }

OutcomeSummary summarize_outcome(const Outcome& outcome) {
  return {outcome.sequence,
          compute_packet_digest(outcome.packet),
          compute_packet_digest(outcome.generated),
          {outcome.time, static_cast<std::uint16_t>(outcome.packet.size()),
           static_cast<std::uint16_t>(outcome.generated.size()), outcome.kind, outcome.verdict,
           outcome.drop_stage, outcome.drop_reason}};
}

void compare_outcomes(const OutcomeSummary& received, const Outcome& expected) {
  const OutcomeSummary summary = summarize_outcome(expected);
  if (std::memcmp(&received, &summary, sizeof(summary)) != 0) [[unlikely]] {
    throw Violation(
        fmt::format("sequence {}: {}", expected.sequence, describe_difference(received, summary)));
  }
}

void StampChecker::check_next_stamp(const OutcomeSummary& summary) {
  const auto expected_sequence = std::exchange(next_sequence_, summary.sequence + 1);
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

}  // namespace chainkeeper
