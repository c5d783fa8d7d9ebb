// The complete phase of the scan detector. It executes the operations on the partition's
// subscribers, and turns their results and those of the shards into verdicts and events.
#pragma once

#include <optional>
#include <span>

#include "block_filter.h"
#include "chainkeeper/context.h"
#include "outage_estimator.h"
#include "source_tracker.h"

namespace chainkeeper::scan_detector {

// The subscribers are in this phase because their blocks depend on outages, which a shard reports.
class CompletionHandler {
 public:
  CompletionHandler(TableSetup& setup, const Settings& settings, BlockFilter& block_filter);

  void prefetch_subscriber(HostId subscriber, bool is_reply) {
    subscribers_.prefetch_rows(SourceOperation{subscriber});
    if (is_reply) subscribers_.prefetch_answer_rows(subscriber);
  }

  const SourceTracker& get_subscribers() const { return subscribers_; }

  // Returns whether `packet`, which called the operation of `result`, must be dropped.
  bool complete_packet(const Packet& packet, const OperationResult& result, Context& context);
  void complete_operation(const OperationResult& result, Context& context);
  void complete_release(HostId subscriber, std::span<const OperationResult> results, Time now);

 private:
  // Executes a deferred operation, or else reads the shard's result.
  template <typename Operation>
  std::optional<typename Operation::Result> resolve_result(const OperationResult& result, Time now);
  template <typename Operation>
  void emit_detection(const OperationResult& result, Context& context);

  void export_block(HostId source, Context& context);
  Outage get_network_outage(bool is_ipv4) const;

  const Settings& settings_;
  BlockFilter& block_filter_;
  SourceTracker subscribers_;
  Table<bool, ByIpVersion<Outage>> network_outages_;  // One row: the last result of ReportOutcomes.
  SourceTracker::BlockSweep export_sweep_;
};

}  // namespace chainkeeper::scan_detector
