// The shared state of the scan detector: counters, evidence and blocks for each source.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "answer_window.h"
#include "attempt_set.h"
#include "chainkeeper/shared.h"
#include "operations.h"

namespace chainkeeper::scan_detector {

// Nothing is evicted: at a bound, new sources or targets are not recorded. Each operation uses a
// constant number of rows.
class SourceTracker final : public SharedState {
 public:
  explicit SourceTracker(SharedSetup& setup);

 private:
  struct Source {
    std::uint64_t attempt_count = 0;  // At least the sum of the next three; the rest are pending.
    std::uint64_t answered_count = 0;
    std::uint64_t failed_count = 0;
    std::uint64_t refused_count = 0;
    Time idle_deadline;  // Not before the deadline of any of the source's targets.
    Time block_end;
    Milliseconds window{};
    std::uint16_t target_count = 0;  // The rows of `targets_` that have this `generation`.
    std::uint8_t reserved = 0;
    BlockKind block_kind = BlockKind::kNone;
    std::uint64_t generation = 0;  // Incremented to discard the source's targets.
    AnswerWindow answers;

    bool has_pending_attempts() const {
      return attempt_count > answered_count + failed_count + refused_count;
    }
    Time get_end() const { return std::max(idle_deadline, block_end + window); }
    // Its row may still exist, and then stands for no source.
    bool is_forgotten(Time now) const { return now >= get_end() && !has_pending_attempts(); }
    BlockKind get_block_kind(Time now) const {
      return now < block_end ? block_kind : BlockKind::kNone;
    }
    std::optional<BlockStatus> find_enforced_block(Enforcement enforcement, Time now) const;
  };

  struct TargetKey {
    HostId source{};
    Target target;
    std::array<std::uint8_t, 6> reserved{};
  };

  struct Block {
    Time start;
    Time end;
    BlockKind kind = BlockKind::kNone;
    std::array<std::uint8_t, 7> reserved{};
  };

  using SourceRow = Table<HostId, Source>::Row;
  using Samples = std::array<Target, kSampleTargetCount>;

  void add_operations(SharedSetup& setup);
  void add_prefetchers(SharedSetup& setup);
  void set_expiry_handlers();
  void set_describers();

  std::optional<BlockStatus> execute(const BeginAttempt& operation, Time now);
  std::optional<bool> execute(const RecordAnswer& operation, Time now);
  std::optional<Detection> execute(const RecordFailure& operation, Time now);
  std::optional<bool> execute(const RecordRefusal& operation, Time now);
  std::optional<BlockStatus> execute(const QueryBlock& operation, Time now);
  std::optional<bool> execute(const SetBlock& operation, Time now);

  SourceRow find_or_add_source(HostId host, const SourceParameters& parameters, Time now);
  // Returns no row if the outcome of `attempt` does not count.
  SourceRow find_pending_source(HostId host, AttemptId attempt, Time now);
  static void refresh_source(SourceRow source, Time now);

  void record_target(SourceRow source, const RecordFailure& operation, Time now);
  Samples record_sample(SourceRow source, const Target& target, Time now);
  std::optional<Detection> detect_scan(SourceRow source, const RecordFailure& operation, Time now);
  void start_block(SourceRow source, BlockKind kind, Duration duration, Time now);
  bool lift_block(HostId host, Time now);

  Table<HostId, Source> sources_;
  Table<TargetKey, std::uint64_t> targets_;  // The value is Source::generation.
  // These two have rows only for current or just expired sources, which bounds them.
  Table<HostId, Samples> samples_;  // Only for sources that are near the threshold.
  Table<HostId, Block> blocks_;     // Only for state listings.
  // Refused attempts whose outcome is still to come. Each has a row in a partition's bounded table.
  AttemptSet refused_attempts_;
};

}  // namespace chainkeeper::scan_detector
