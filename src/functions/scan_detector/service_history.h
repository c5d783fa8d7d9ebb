// The answers that each subscriber usually gets from each service, in the process phase.
#pragma once

#include <cstdint>

#include "chainkeeper/packet.h"
#include "chainkeeper/table.h"
#include "reload_tracker.h"
#include "settings.h"
#include "untracked_hosts.h"

namespace chainkeeper::scan_detector {

// A service is one remote port below 1024, or all higher ports together, in one IP version. When a
// subscriber's servers fail, its answers leave `window` while its attempts continue. This history
// still has them, so the outage needs no other subscriber as evidence.
class ServiceHistory {
 public:
  // How a failure compares with the subscriber's history.
  enum class FailureClass : std::uint8_t {
    kUnusualService,  // Neither HTTP, HTTPS nor a service that usually answers the subscriber.
    kUnusualRate,     // The failures would be a scan even beside the usual answers.
    kUsual,
    kUntracked,  // A full table may hide the usual answers.
  };

  ServiceHistory(TableSetup& setup, const Settings& settings, const ReloadTracker& reloads,
                 UntrackedHosts& untracked_hosts);

  void prefetch_service(const FlowKey& flow) { services_.prefetch(get_key(flow)); }

  // The local end of `flow` has made the attempt.
  void record_answer(const FlowKey& flow, Time now);
  // Takes only the failures that a broken path can cause.
  FailureClass record_failure(const FlowKey& flow, Time attempt_time, Time now);
  void forget_subscriber(HostId subscriber);

  // Returns how many recent failures of `subscriber` would usually have been answers.
  std::uint16_t get_missing_answer_count(HostId subscriber) const;

 private:
  struct ServiceKey {
    HostId subscriber{};
    std::uint64_t port = 0;  // With kNat64Flag.
  };

  // Outcomes are counted in consecutive periods of length `window`. The counts saturate.
  struct Service {
    Time period_start;
    Time first_failed_attempt_time;  // Of the failures since the last answer.
    Milliseconds usual_duration{};   // In which the usual answers arrived.
    std::uint16_t usual_answer_count = 0;
    std::uint16_t answer_count = 0;
    std::uint16_t failure_count = 0;
    std::uint16_t previous_failure_count = 0;
    std::uint16_t consecutive_failure_count = 0;
    std::uint8_t is_first_period = 1;
    std::uint8_t has_always_failed = 0;
  };

  // The service of a subscriber that misses the most answers.
  struct MissingAnswers {
    std::uint16_t port = 0;
    std::uint16_t count = 0;
  };

  ServiceKey get_key(const FlowKey& flow) const;
  void advance_period(Service& service, Time now) const;
  std::uint32_t estimate_answer_count(const Service& service, Time attempt_time) const;
  // Returns false if the table is full.
  bool record_missing_answers(const ServiceKey& key, std::uint32_t count, Time now);

  const Settings& settings_;
  const ReloadTracker& reloads_;
  UntrackedHosts& untracked_hosts_;
  Table<ServiceKey, Service> services_;  // Only those that have answered.
  Table<HostId, MissingAnswers> missing_answers_;
};

}  // namespace chainkeeper::scan_detector
