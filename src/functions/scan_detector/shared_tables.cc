#include "shared_tables.h"

#include <algorithm>

namespace chainkeeper::scan_detector {
namespace {

// Returns the union of two outages that overlap, or else the later one.
Outage merge_outages(const Outage& first, const Outage& second) {
  if (first.end < second.start) return second;
  if (second.end < first.start) return first;
  return {std::min(first.start, second.start), std::max(first.end, second.end)};
}

}  // namespace

template <typename... Operations>
void SharedTables::add_source_operations(SharedSetup& setup) {
  const auto execute = [this](const auto& operation, Time now) {
    return remote_sources_.execute(operation, now);
  };
  const auto prefetch = [this](const auto& operation) { remote_sources_.prefetch_rows(operation); };
  (setup.add_operation<Operations>(execute), ...);
  (setup.add_prefetcher<Operations>(prefetch), ...);
}

SharedTables::SharedTables(SharedSetup& setup)
    : remote_sources_(setup),
      outage_estimators_(setup, "network_outages"),
      silence_detectors_(setup, "network_silences") {
  add_source_operations<BeginAttempt, RecordAnswer, RecordFailure, RecordRefusal, QueryBlock,
                        SetBlock, WithdrawTarget, ReviewBlock, ImportBlock, TakeBlock,
                        RecordUntrackedAttempt>(setup);
  const auto execute = [this](const auto& operation, Time now) {
    return remote_sources_.execute(operation, now);
  };
  setup.add_operation<RecordLoss>(execute);
  setup.add_operation<RecordLostAnswers>(execute);
  setup.add_operation<RecordLostSender>(execute);
  setup.add_operation<RecordLongerWindow>(execute);
  setup.add_operation<EndFormerBlocks>(execute);
  setup.add_operation<ReportOutcomes>(
      [this](const ReportOutcomes& report, Time) { return add_outcomes(report); });
}

ByIpVersion<Outage> SharedTables::add_outcomes(const ReportOutcomes& report) {
  const Duration slice_duration = get_slice_duration(report.attempt_timeout);
  ByIpVersion<Outage> outages;
  for (std::size_t index = 0; index < outages.size(); ++index) {
    OutageEstimator& estimator = *outage_estimators_.find_or_insert(index);
    estimator.add_sample(report.samples[index], report.partition_time, slice_duration);
    SilenceDetector& detector = *silence_detectors_.find_or_insert(index);
    detector.add_sample(report.silence_samples[index], report.partition_time, slice_duration);
    outages[index] = merge_outages(estimator.get_outage(), detector.get_outage());
  }
  return outages;
}

}  // namespace chainkeeper::scan_detector
