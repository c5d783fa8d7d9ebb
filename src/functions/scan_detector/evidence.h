// The outcomes of each source by time, and the search for a window in which they are a scan.
//
// The cluster's delays change the order in which outcomes are recorded, but not their times. So
// the result does not depend on those delays.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "chainkeeper/table.h"
#include "loss_history.h"
#include "operations.h"
#include "repeat_counts.h"
#include "slice_counts.h"

namespace chainkeeper::scan_detector {

// Selects the windows that contain the failure at `time`.
struct ScanQuery {
  HostId source{};
  Time time;
  Time end_time;  // As in RecordFailure.
  DetectionRule rule;
  Milliseconds window{};
  std::uint32_t missing_answer_count = 0;  // As in RecordFailure.
  AttemptClassMask failed_class_mask = 0;  // As in Source.
};

struct ScanWindow {
  Time start_time;
  Time end_time;  // The attempts that arrived before this time can still disprove the scan.
  std::uint16_t target_count = 0;
  std::uint32_t answer_count = 0;
  std::uint32_t unknown_count = 0;
};

// Each `time` argument must lie between zero and `now`. Only forget_source uses more than a
// constant number of rows.
class Evidence {
 public:
  explicit Evidence(TableSetup& setup);

  void add_answers(HostId source, Time time, std::uint32_t count, Milliseconds window, Time now) {
    add_events(answers_, source, time, count, window, now);
  }
  void add_unknown_attempts(HostId source, Time time, std::uint32_t count, Milliseconds window,
                            Time now) {
    add_events(unknown_attempts_, source, time, count, window, now);
  }

  // Records the target as failed or unknown. Returns whether that adds a failed target.
  bool add_target(const RecordFailure& failure, Time now);
  // Returns whether the target had failed within the window that ends at `time`.
  bool withdraw_target(HostId source, const Target& target, Time time);
  void discard_targets(HostId source);
  void forget_source(HostId source);

  // Call the first for an attempt whose source has no row, and the second when a source gets one.
  // Any number of its earlier attempts may have been answered.
  void record_untracked_source(HostId source, Time now);
  void add_untracked_attempts(HostId source, Milliseconds window, Time now);
  void record_longer_window(Time end_time);

  void record_loss(const RecordLoss& loss) { losses_.record_loss(loss); }
  void record_loss(const RecordLostAnswers& loss) { losses_.record_loss(loss); }
  void record_loss(const RecordLostSender& loss) { losses_.record_loss(loss); }
  const LossHistory& get_losses() const { return losses_; }
  // As in LossHistory, and also for the lost packets of a sender that is a target of `source`.
  bool has_lost_answer(HostId source, AttemptClassMask class_mask, Time start, Time end) const;

  bool has_targets(HostId source) const { return failures_.peek(source) != nullptr; }
  // Returns an upper bound on the failed and unknown targets in any window.
  std::uint32_t count_targets(HostId source) const;

  // Takes each failure, with the result of count_targets. Returns whether a window with that
  // failure can be a scan by targets that are no longer stored, as after a backlog.
  bool record_partial_scan(const ScanQuery& query, std::uint32_t target_count, Time now);

  // Returns a window that is a scan even if every unknown attempt was answered.
  std::optional<ScanWindow> find_proven_scan(const ScanQuery& query, Time now) const;
  // Returns a window that is a scan if every unknown attempt failed, and if the answers that are
  // lost or no longer stored did not exist. Returns nothing if there is neither of the two.
  std::optional<ScanWindow> find_possible_scan(const ScanQuery& query) const;

  ScanWindow count_stored_outcomes(const ScanQuery& query) const {
    return count_window(query.source, count_targets(query.source), query.time - query.window,
                        query.end_time);
  }

  void prefetch_answers(HostId source) const { answers_.prefetch(source); }
  void prefetch_target(HostId source, const Target& target) const {
    targets_.prefetch({source, target});
    failures_.prefetch(source);
  }

  struct TargetKey {
    HostId source{};
    Target target;
    std::array<std::uint8_t, 6> reserved{};
  };

 private:
  struct TargetTimes {
    Time failure_time;    // Of its last failure, or zero.
    Time suspicion_time;  // Of its last failed or unknown attempt.
    RepeatCounts::WindowMask failure_windows = 0;
    RepeatCounts::WindowMask suspicion_windows = 0;
    std::uint32_t generation = 0;
    std::uint8_t is_in_window = 0;  // If not 0, it leaves the window at the row's deadline.
    std::uint8_t is_retained = 0;   // If not 0, the row stays for outcomes that are recorded late.
    std::array<std::uint8_t, 2> reserved{};
  };

  // Sums up the rows of `targets_` that have this `generation`, and outlasts them.
  struct Failures {
    SliceCounts slices;                     // By failure_time.
    std::uint32_t window_target_count = 0;  // The rows with is_in_window.
    std::uint32_t generation = 0;           // Incremented to discard the targets.
  };

  // A backlog divides a scan into the targets before it and those in it, and one part has half.
  struct PartialScan {
    Time end_time;  // Of the last window in which the source had half of the threshold.
    std::uint64_t late_failure_count = 0;  // Those whose windows had forgotten targets.
  };

  using SliceTable = Table<HostId, SliceCounts>;
  using TargetRow = Table<TargetKey, TargetTimes>::Row;
  using FailuresRow = Table<HostId, Failures>::Row;

  static void add_events(SliceTable& table, HostId source, Time time, std::uint32_t count,
                         Milliseconds window, Time now);
  FailuresRow open_failures(const RecordFailure& failure, Time now);
  void raise_forgotten_time(std::uint16_t key, Time time);
  void record_suspicion(TargetRow target, FailuresRow failures, Time time, bool is_unknown);
  void forget_partial_scan(HostId source, Time end_time);
  bool has_all_targets(const ScanQuery& query) const;
  void remove_target_summaries(HostId source);
  void expire_target(TargetRow target);
  void remove_target(TargetRow target, FailuresRow failures);

  // Returns whether every answer and unknown attempt of the source in `window` is stored.
  bool has_all_answers(const ScanQuery& query, const ScanWindow& window) const;
  ScanWindow count_window(HostId source, std::uint32_t target_count, Time start, Time end) const;
  // Returns the first window for which `bool(const ScanWindow&)` is true.
  template <typename Predicate>
  std::optional<ScanWindow> search_slices(const ScanQuery& query, const SliceCounts& slices,
                                          const RepeatCounts& repeats, Predicate is_scan) const;

  // Only recent sources have rows in the tables by HostId, which bounds them.
  SliceTable answers_;
  SliceTable unknown_attempts_;
  Table<TargetKey, TargetTimes> targets_;
  Table<HostId, Failures> failures_;
  SliceTable suspicions_;  // The targets by suspicion_time, if a recent one is unknown.
  // By a hash of the source: until when an expired row of the first two tables would count. The
  // row kAllTargetsKey has the same for the retained rows of `targets_`, and the later rows for
  // `partial_scans_`. The last rows have the times of record_untracked_source and
  // record_longer_window.
  Table<std::uint16_t, Time> forgotten_times_;
  Table<HostId, PartialScan> partial_scans_;
  RepeatCounts repeated_failures_;
  RepeatCounts repeated_suspicions_;
  LossHistory losses_;
};

}  // namespace chainkeeper::scan_detector
