#pragma once

#include <cstdint>
#include <vector>

#include "verify/history.h"

namespace chainkeeper {

// The outcomes of one partition, as one digest for each run of kRunLength. It provides the checks
// of a PartitionSource that regenerates its records. A digest covers every field of an Outcome.
// It has its own cache line, because another thread regenerates the records meanwhile.
class alignas(64) OutcomeDigests {
 public:
  static constexpr std::uint64_t kRunLength = 256;

  // Call it for each received outcome, in order. It ignores a tick.
  void add_outcome(const Outcome& outcome);

  // As in PartitionSource.
  void check_outcome(const Outcome& expected);
  void check_end() const;

 private:
  std::vector<std::uint64_t> received_digests_;
  std::uint64_t received_count_ = 0;
  std::uint64_t expected_digest_ = 0;
  std::uint64_t expected_count_ = 0;
};

}  // namespace chainkeeper
