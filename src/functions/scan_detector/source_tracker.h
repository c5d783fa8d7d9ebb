// Counters, evidence and blocks: of the remote sources in a shard, or of the subscribers in the
// complete phase of a partition.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "attempt_set.h"
#include "chainkeeper/subscriber_scan.h"
#include "chainkeeper/table_sweep.h"
#include "evidence.h"
#include "operations.h"
#include "source_rows.h"

namespace chainkeeper::scan_detector {

// Nothing is evicted: at a bound, new sources or targets are not recorded. Each operation uses a
// constant number of rows.
class SourceTracker {
 public:
  using BlockSweep = TableSweep<HostId, Block>;

  // `plan` names the sources in listings.
  explicit SourceTracker(TableSetup& setup, const AddressPlan& plan = {});

  std::optional<Refusal> execute(const BeginAttempt& operation, Time now);
  std::optional<Detection> execute(const RecordAnswer& operation, Time now);
  std::optional<Detection> execute(const RecordFailure& operation, Time now);
  std::optional<bool> execute(const RecordRefusal& operation, Time now);
  std::optional<Duration> execute(const QueryBlock& operation, Time now);
  std::optional<bool> execute(const SetBlock& operation, Time now);
  std::optional<Detection> execute(const WithdrawTarget& operation, Time now);
  std::optional<Detection> execute(const ReviewBlock& operation, Time now);
  std::optional<Detection> execute(const RecordUntrackedAttempt& operation, Time now);
  std::optional<bool> execute(const RecordLongerWindow& operation, Time now);
  std::optional<bool> execute(const RecordLoss& operation, Time now);
  std::optional<bool> execute(const RecordLostAnswers& operation, Time now);
  std::optional<bool> execute(const RecordLostSender& operation, Time now);
  std::optional<bool> execute(const ImportBlock& operation, Time now);
  std::optional<bool> execute(const EndFormerBlocks& operation, Time now);
  std::optional<ImportBlock> execute(const TakeBlock& operation, Time now);

  // Declares a sweep of the blocked sources.
  BlockSweep make_block_sweep(TableSetup& setup, BlockSweep::Visitor visit) {
    return {setup, "block_sweep", blocks_, std::move(visit), Phase::kComplete};
  }

  std::optional<ImportBlock> find_manual_block(HostId host) const;

  // Requires a discard_attempt for each attempt of `host` that has no outcome.
  void forget_source(HostId host, Time now);
  void discard_attempt(AttemptId attempt) { refused_attempts_.erase(attempt); }

  // Returns whether one of the last targets of the recent detection of `host` has this IP version.
  bool has_detected_target(HostId host, bool is_ipv4) const;

  // Requires tables of which only the durable one has rows.
  void restore_manual_blocks(Time now);

  // As in Function. They are in source_listing.cc.
  void describe_source(HostId host, Time now, Json& fields) const;
  std::optional<std::uint32_t> scan_sources(const SubscriberScan& scan, Time now,
                                            std::vector<SubscriberCount>& counts) const;

  void prefetch_answer_rows(HostId source) { evidence_.prefetch_answers(source); }

  template <typename Operation>
  void prefetch_rows(const Operation& operation) {
    sources_.prefetch(operation.source);
    if constexpr (requires { operation.target; })
      evidence_.prefetch_target(operation.source, operation.target);
    if constexpr (requires { operation.attempt; }) refused_attempts_.prefetch(operation.attempt);
    if constexpr (std::is_same_v<Operation, RecordAnswer>) prefetch_answer_rows(operation.source);
  }

 private:
  using DetectionRow = Table<HostId, RecentDetection>::Row;
  using SourceRow = Table<HostId, Source>::Row;
  using Samples = std::array<Target, kSampleTargetCount>;

  void set_describers(const AddressPlan& plan);
  bool is_blocked(HostId host, const Source& source, Time now) const;
  bool is_listed(HostId host, const Block& block, Time now) const;

  SourceRow find_or_add_source(HostId host, const SourceParameters& parameters, Time now);
  // Returns no row if the outcome of `attempt` does not count.
  SourceRow find_pending_source(HostId host, AttemptId attempt, Time now);
  static void refresh_source(SourceRow source, Time now);

  void record_sample(SourceRow source, const Target& target, Time now);
  Detection describe_window(SourceRow source, const ScanQuery& query, const ScanWindow& window,
                            EventKind event_kind) const;
  std::optional<Detection> detect_scan(SourceRow source, const RecordFailure& operation, Time now);
  std::optional<Detection> detect_suspicion(SourceRow source, const ScanQuery& query,
                                            bool may_lack_targets, Time now);

  // Reports or cancels a detection that has no event yet, or lets it wait. `operation` is a
  // BeginAttempt or a ReviewBlock.
  template <typename Operation>
  std::optional<Detection> confirm_detection(DetectionRow recent, const Operation& operation,
                                             Time now);
  std::optional<Detection> cancel_detection(DetectionRow recent, Time now);
  // Returns whether a loss may have taken attempts or late answers that disprove the source's
  // detection. Its block then has no effect, and the next attempt or failure withdraws it.
  bool may_lack_answers(HostId host, const Source& source) const;
  Duration get_block_time(HostId host, const Source& source, Enforcement enforcement,
                          Time now) const;
  std::optional<Detection> report_detection(DetectionRow recent, Time now);
  // Counts an answered or unknown attempt that arrived at `time` against the source's detection.
  std::optional<Detection> revise_detection(SourceRow source, Time time, bool is_unknown, Time now);
  std::optional<Detection> withdraw_detection(DetectionRow recent, Withdrawal reason, Time now);

  void start_block(SourceRow source, BlockKind kind, Duration duration, Time now);
  bool lift_block(HostId host, Time now);
  void end_block(SourceRow source, Time now);
  void discard_targets(HostId source);

  Table<HostId, Source> sources_;
  Evidence evidence_;
  // These have rows only for current or just expired sources, which bounds them.
  Table<HostId, Samples> samples_;      // Only for sources that are near the threshold.
  Table<HostId, Block> blocks_;         // Only for state listings.
  Table<HostId, Block> manual_blocks_;  // The durable copy of those rows.
  AttemptSet refused_attempts_;         // Each has a row in a partition's bounded table.
  Table<HostId, RecentDetection> recent_detections_;
};

}  // namespace chainkeeper::scan_detector
