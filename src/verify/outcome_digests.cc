#include "verify/outcome_digests.h"

#include "verify/outcome_summary.h"

namespace chainkeeper {
namespace {

std::uint64_t extend_digest(std::uint64_t digest, const Outcome& outcome) {
  digest = hash_value(OutcomeHeader{outcome.time, 0, 0, outcome.kind, outcome.verdict,
                                    outcome.drop_stage, outcome.drop_reason},
                      mix_hash(digest, outcome.sequence));
  digest = mix_hash(digest, compute_packet_digest(outcome.packet));
  return outcome.generated.empty() ? digest : hash_bytes(outcome.generated, digest);
}

}  // namespace

void OutcomeDigests::add_outcome(const Outcome& outcome) {
  if (outcome.kind == RecordKind::kTick && outcome.verdict != Verdict::kLost) return;
  if (received_count_++ % kRunLength == 0) received_digests_.push_back(0);
  received_digests_.back() = extend_digest(received_digests_.back(), outcome);
}

void OutcomeDigests::check_outcome(const Outcome& expected) {
  if (expected_count_ == received_count_) {
    throw Violation(fmt::format("sequence {}: no outcome was received", expected.sequence));
  }
  const std::uint64_t index = expected_count_++;
  expected_digest_ = extend_digest(index % kRunLength == 0 ? 0 : expected_digest_, expected);
  const bool ends_run = expected_count_ % kRunLength == 0 || expected_count_ == received_count_;
  if (ends_run && expected_digest_ != received_digests_[index / kRunLength]) {
    throw Violation(fmt::format("sequence {} to {}: the outcomes differ from the expected ones",
                                expected.sequence - index % kRunLength, expected.sequence));
  }
}

void OutcomeDigests::check_end() const {
  if (expected_count_ != received_count_) {
    throw Violation(
        fmt::format("{} outcomes were received for {} records", received_count_, expected_count_));
  }
}

}  // namespace chainkeeper
