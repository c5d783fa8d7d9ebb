#include "shared_tables.h"

namespace chainkeeper::scan_detector {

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
    : remote_sources_(setup), outage_estimators_(setup, "network_outages") {
  add_source_operations<BeginAttempt, RecordAnswer, RecordFailure, RecordRefusal, QueryBlock,
                        SetBlock, WithdrawTarget, ReviewBlock>(setup);
  setup.add_operation<ReportOutcomes>(
      [this](const ReportOutcomes& report, Time) { return add_outcomes(report); });
}

ByIpVersion<Outage> SharedTables::add_outcomes(const ReportOutcomes& report) {
  ByIpVersion<Outage> outages;
  for (std::size_t index = 0; index < outages.size(); ++index) {
    OutageEstimator& estimator = *outage_estimators_.find_or_insert(index);
    estimator.add_sample(report.samples[index], report.partition_time,
                         get_slice_duration(report.attempt_timeout));
    outages[index] = estimator.get_outage();
  }
  return outages;
}

}  // namespace chainkeeper::scan_detector
