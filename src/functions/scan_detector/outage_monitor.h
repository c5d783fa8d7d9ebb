// Feeds the outcomes of one partition's subscribers to the outage estimators, in the process phase.
#pragma once

#include <cstdint>

#include "chainkeeper/context.h"
#include "outage_estimator.h"
#include "packet_kind.h"
#include "service_history.h"
#include "settings.h"

namespace chainkeeper::scan_detector {

// Each public address has an estimator here, because one address can be blackholed. Each IP version
// has one in a shard, which a partition calls four times per slice.
class OutageMonitor {
 public:
  OutageMonitor(TableSetup& setup, const Settings& settings, const ReloadTracker& reloads,
                UntrackedHosts& untracked_hosts);

  // Prefetches the rows of record_answer.
  void prefetch_rows(const Packet& packet) {
    get_reputations(packet.flow).prefetch(settings_.get_subscriber(packet.flow));
    services_.prefetch_service(packet.flow);
    if (packet.is_translated) address_estimators_.prefetch(packet.public_address);
  }

  // `packet` answers an attempt of its local end in time.
  void record_answer(const Packet& packet, Time now);
  void record_late_answer(const FlowKey& flow, Time now);
  // `packet` is any reply of a target to an attempt of its local end, also a rejection.
  void record_reply(const Packet& packet, Time now);
  // Takes only the failures that a broken path can cause. Returns false if a full table may hide
  // that the subscriber usually gets answers.
  bool record_failure(const FlowKey& flow, Time attempt_time, Time now);
  void forget_subscriber(HostId subscriber);

  // Returns the latest outage of the subscriber's public address.
  Outage find_address_outage(HostId subscriber) const;

  std::uint16_t get_missing_answer_count(HostId subscriber) const {
    return services_.get_missing_answer_count(subscriber);
  }

 private:
  struct Reputation {
    Time first_answer_time;
    Time last_answer_time;
    std::uint32_t public_address = 0;  // 0 without a translation.
    std::uint32_t slice_index = 0;     // The low bits.
    std::uint8_t slice_answer_count = 0;
    std::uint8_t has_failed_in_slice = 0;
    std::int8_t credit = 0;  // Answers minus failures, of the attempts up to last_answer_time.
    std::uint8_t has_failed_since_answer = 0;
    std::uint32_t uncharged_count = 0;  // Failed attempts after last_answer_time.

    void enter_slice(Time now, Duration slice_duration);
    void add_credit(int amount);
  };

  struct PendingReport {
    ByIpVersion<OutcomeSample> samples;
    Time last_report_time;  // Reports continue until then, which keeps their results current.
  };

  using ReputationRow = Table<HostId, Reputation>::Row;

  Table<HostId, Reputation>& get_reputations(const FlowKey& flow) {
    return is_nat64(flow) ? nat64_reputations_ : reputations_;
  }
  void add_sample(const FlowKey& flow, ReputationRow subscriber, const OutcomeSample& sample,
                  Time now);
  PendingReport& open_report(Time now);
  SilenceSample& get_silence_sample(const FlowKey& flow);
  Time get_next_report_time(Time now) const;

  const Settings& settings_;
  UntrackedHosts& untracked_hosts_;
  ServiceHistory services_;
  Table<bool, ByIpVersion<SilenceSample>> silence_samples_;  // One row: of the next report.
  Duration slice_duration_;
  Table<HostId, Reputation> reputations_;        // Of the subscribers that were answered.
  Table<HostId, Reputation> nat64_reputations_;  // Likewise, by IPv4 hosts through NAT64.
  Table<std::uint32_t, OutageEstimator> address_estimators_;
  Table<bool, PendingReport> pending_report_;  // One row.
};

}  // namespace chainkeeper::scan_detector
