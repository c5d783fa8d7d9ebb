// What a shard of the scan detector holds: the remote sources, and the outages of the cluster.
#pragma once

#include <cstdint>

#include "chainkeeper/shared.h"
#include "outage_estimator.h"
#include "source_tracker.h"

namespace chainkeeper::scan_detector {

class SharedTables final : public SharedState {
 public:
  explicit SharedTables(SharedSetup& setup);

  void process_recovery(Time time) override { remote_sources_.restore_manual_blocks(time); }

 private:
  template <typename... Operations>
  void add_source_operations(SharedSetup& setup);
  ByIpVersion<Outage> add_outcomes(const ReportOutcomes& report);

  SourceTracker remote_sources_;
  Table<std::uint64_t, OutageEstimator> outage_estimators_;  // By get_ip_version_index.
  Table<std::uint64_t, SilenceDetector> silence_detectors_;  // Likewise.
};

}  // namespace chainkeeper::scan_detector
