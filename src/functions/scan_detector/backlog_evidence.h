// The evidence for failures that reach a shard long after their stamps.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "chainkeeper/table.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

// SourceTracker's rows expire by the shard's time. These count targets by stamp time, in any order
// of the partitions' backlogs, and bound the answers that SourceTracker has forgotten.
class BacklogEvidence {
 public:
  explicit BacklogEvidence(TableSetup& setup);

  // Returns 0 unless `failure` is late by a slice. Otherwise returns a lower bound on the distinct
  // targets of its source, in the fullest window that contains this one. Call it for every failure.
  std::uint16_t record_failure(const RecordFailure& failure, Time now);

  // Returns a lower bound on the stamp time of the target's last failure, if that was recorded.
  std::optional<Time> withdraw_target(HostId source, const Target& target);

  // Takes over `answer_count` answers, none of which is later than `last_time`.
  void record_forgotten_answers(HostId source, std::uint64_t answer_count, Time last_time,
                                Time now);

  // Returns an upper bound on the forgotten answers since `start`, or nothing if none is known.
  std::optional<std::uint64_t> count_forgotten_answers(HostId source, Time start) const;

  // Call it for a source whose block has ended early, so that its old targets start no other.
  void discard_targets(HostId source);

 private:
  struct TargetKey {
    HostId source{};
    Target target;
    std::array<std::uint8_t, 6> reserved{};
  };

  struct SliceKey {
    HostId source{};
    Time start;
  };

  struct Answers {
    std::uint64_t count = 0;
    Time last_time;
  };

  std::uint16_t count_targets(const SliceKey& key, Duration slice) const;
  void remove_target(const SliceKey& key);
  void record_old_answers(HostId source, const Answers& answers, Time now);
  void record_unknown_answers(Time last_time);

  Table<TargetKey, Time> targets_;         // The start of the slice in which the target counts.
  Table<SliceKey, std::uint32_t> slices_;  // The number of those targets.
  Table<HostId, Answers> answers_;
  Table<bool, Time> unknown_answer_time_;  // One row: the latest answer that no table has.
  Table<HostId, Answers> old_answers_;     // The expired rows of `answers_`.
};

}  // namespace chainkeeper::scan_detector
