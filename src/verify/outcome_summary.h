// A received outcome in a fixed size, for the sources that check each outcome by itself.
#pragma once

#include <optional>

#include "verify/history.h"

namespace chainkeeper {

struct OutcomeSummary {
  std::uint64_t sequence = 0;
  std::uint64_t packet_digest = 0;
  std::uint64_t generated_digest = 0;
  OutcomeHeader header;
};

// Returns a 64-bit digest of the bytes of packets.
std::uint64_t compute_packet_digest(ByteView bytes);

OutcomeSummary summarize_outcome(const Outcome& outcome);

// Throws Violation with the first field that differs.
void compare_outcomes(const OutcomeSummary& received, const Outcome& expected);

// A source checks the stamps while it reads ahead, because a missing record would also distort the
// shared order.
class StampChecker {
 public:
  // Throws Violation if the outcome was lost, or does not follow the previous one.
  void check_next_stamp(const OutcomeSummary& summary);

 private:
  std::optional<std::uint64_t> next_sequence_;
};

}  // namespace chainkeeper
