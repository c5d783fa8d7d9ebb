// Counters, evidence and blocks: of the remote sources in a shard, or of the subscribers in the
// complete phase of a partition.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "answer_window.h"
#include "attempt_set.h"
#include "backlog_evidence.h"
#include "chainkeeper/table.h"
#include "operations.h"
#include "presumed_answers.h"

namespace chainkeeper::scan_detector {

// Nothing is evicted: at a bound, new sources or targets are not recorded. Each operation uses a
// constant number of rows.
class SourceTracker {
 public:
  // Only a shard has a `backlog`. The constructor only stores it and `presumed_answers`, so their
  // tables can follow.
  SourceTracker(TableSetup& setup, PresumedAnswers& presumed_answers,
                BacklogEvidence* backlog = nullptr);

  std::optional<Refusal> execute(const BeginAttempt& operation, Time now);
  std::optional<bool> execute(const RecordAnswer& operation, Time now);
  std::optional<Detection> execute(const RecordFailure& operation, Time now);
  std::optional<bool> execute(const RecordRefusal& operation, Time now);
  std::optional<Duration> execute(const QueryBlock& operation, Time now);
  std::optional<bool> execute(const SetBlock& operation, Time now);
  std::optional<Detection> execute(const WithdrawTarget& operation, Time now);
  std::optional<Detection> execute(const ReviewBlock& operation, Time now);
  std::optional<bool> execute(const ImportBlock& operation, Time now);
  std::optional<ImportBlock> execute(const TakeBlock& operation, Time now);

  // Calls `void(HostId)`, which may lift the block.
  template <typename Visitor>
  void visit_blocked_sources(Visitor visit) {
    blocks_.visit_rows_if([](const Block&) { return true; },
                          [&](const auto& block) { visit(block.get_key()); });
  }

  // Requires a discard_attempt for each attempt of `host` that has no outcome.
  void forget_source(HostId host, Time now);
  void discard_attempt(AttemptId attempt) { refused_attempts_.erase(attempt); }

  template <typename Operation>
  void prefetch_rows(const Operation& operation) {
    sources_.prefetch(operation.source);
    if constexpr (requires { operation.target; })
      targets_.prefetch({operation.source, operation.target});
    if constexpr (requires { operation.attempt; }) refused_attempts_.prefetch(operation.attempt);
  }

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
    // If not 0, the block awaits late answers: it drops nothing, and has no event or listing.
    std::uint8_t is_provisional = 0;
    BlockKind block_kind = BlockKind::kNone;
    std::uint64_t generation = 0;  // Incremented to discard the source's targets.
    AnswerWindow answers;          // Also those that the cluster may have made late.

    void add_answer(Time partition_time, Time now) {
      answers.add_answers(1, std::clamp(partition_time, Time{}, now), window);
    }
    bool has_pending_attempts() const {
      return attempt_count > answered_count + failed_count + refused_count;
    }
    Time get_end() const { return std::max(idle_deadline, block_end + window); }
    // Its row may still exist, and then stands for no source.
    bool is_forgotten(Time now) const { return now >= get_end() && !has_pending_attempts(); }
    BlockKind get_block_kind(Time now) const {
      return now < block_end ? block_kind : BlockKind::kNone;
    }
    Duration get_remaining_block_time(Enforcement enforcement, Time now) const;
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

  // A detection that late answers or an outage can still withdraw.
  struct RecentDetection {
    Detection detection;  // Its event_kind is kScan until that event is emitted, and then kNone.
    Time attempt_time;    // These two are those of the RecordFailure that started the block.
    Time report_time;
    std::uint32_t target_count = 0;  // With the failures and withdrawals since then.
    std::uint32_t answer_count = 0;  // With the late answers since then.
  };

  struct WindowCounts {
    std::uint16_t target_count = 0;
    std::uint32_t answer_count = 0;
  };

  using DetectionRow = Table<HostId, RecentDetection>::Row;
  using SourceRow = Table<HostId, Source>::Row;
  using Samples = std::array<Target, kSampleTargetCount>;

  void set_expiry_handlers();
  void set_describers();

  SourceRow find_or_add_source(HostId host, const SourceParameters& parameters, Time now);
  // Returns no row if the outcome of `attempt` does not count.
  SourceRow find_pending_source(HostId host, AttemptId attempt, Time now);
  static void refresh_source(SourceRow source, Time now);

  // Returns whether the target is new.
  bool record_target(SourceRow source, const RecordFailure& operation, Time now);
  Samples record_sample(SourceRow source, const Target& target, Time now);
  std::optional<Detection> detect_scan(SourceRow source, const RecordFailure& operation, Time now);
  std::optional<WindowCounts> find_scan_window(SourceRow source, const RecordFailure& operation,
                                               std::uint16_t late_target_count, Time now) const;
  void forget_answers(SourceRow source, Time now);
  void start_block(SourceRow source, BlockKind kind, Duration duration, Time now);
  bool lift_block(HostId host, Time now);
  void end_block(SourceRow source, Time now);
  // Call it before the targets of `source` are discarded for a loss in the cluster.
  void presume_answers(SourceRow source, Time now);
  void discard_targets(SourceRow source);
  // Reports or cancels a detection that has no event yet, or lets it wait. `operation` is a
  // BeginAttempt or a ReviewBlock.
  template <typename Operation>
  std::optional<Detection> confirm_detection(DetectionRow recent, const Operation& operation,
                                             Time now);
  std::optional<Detection> report_detection(DetectionRow recent, Time now);
  std::optional<Detection> withdraw_detection(DetectionRow recent, EventKind event_kind, Time now);

  PresumedAnswers& presumed_answers_;
  BacklogEvidence* backlog_;
  Table<HostId, Source> sources_;
  Table<TargetKey, std::uint64_t> targets_;  // The value is Source::generation.
  // These have rows only for current or just expired sources, which bounds them.
  Table<HostId, Samples> samples_;  // Only for sources that are near the threshold.
  Table<HostId, Block> blocks_;     // Only for state listings.
  AttemptSet refused_attempts_;     // Each has a row in a partition's bounded table.
  Table<HostId, RecentDetection> recent_detections_;
};

}  // namespace chainkeeper::scan_detector
