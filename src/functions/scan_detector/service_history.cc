#include "service_history.h"

#include <algorithm>
#include <chrono>

#include "outage_estimator.h"
#include "packet_kind.h"

namespace chainkeeper::scan_detector {
namespace {

constexpr std::uint16_t kHttpPort = 80;
constexpr std::uint16_t kHttpsPort = 443;
constexpr std::uint16_t kFirstUserPort = 1024;  // RFC 6335 section 6.
constexpr std::uint64_t kNat64Flag = 2 * kFirstUserPort;
constexpr std::chrono::hours kServiceTimeout{24};
constexpr int kMaxExtrapolationFactor = 4;

void increment_saturating(std::uint16_t& count) {
  if (count < kMaxTargetsPerSource) ++count;
}

}  // namespace

ServiceHistory::ServiceHistory(TableSetup& setup, const Settings& settings,
                               const ReloadTracker& reloads, UntrackedHosts& untracked_hosts)
    : settings_(settings),
      reloads_(reloads),
      untracked_hosts_(untracked_hosts),
      services_(setup, "services",
                {.max_row_count = settings.max_target_count, .expiry = Expiry::kDeferred}),
      missing_answers_(setup, "missing_answers", {.max_row_count = settings.max_source_count}) {
  services_.set_group_function([](const ServiceKey& key) { return key.subscriber; });
}

void ServiceHistory::record_answer(const FlowKey& flow, Time now) {
  // Rounding saves most writes of the deadline.
  const Time deadline = std::chrono::ceil<std::chrono::minutes>(now + kServiceTimeout);
  const auto service = services_.find_or_insert(get_key(flow), deadline);
  if (!service) {
    return untracked_hosts_.add_host(UntrackedHosts::Kind::kService, settings_.get_subscriber(flow),
                                     deadline);
  }
  service.set_deadline(deadline);
  if (service->usual_answer_count == 0) service->period_start = now;
  advance_period(*service, now);
  service->consecutive_failure_count = 0;
  increment_saturating(service->answer_count);
  if (service->answer_count > service->usual_answer_count) {
    service->usual_answer_count = service->answer_count;
    service->usual_duration = std::chrono::duration_cast<Milliseconds>(now - service->period_start);
  }
}

ServiceHistory::FailureClass ServiceHistory::record_failure(const FlowKey& flow, Time attempt_time,
                                                            Time now) {
  const ServiceKey key = get_key(flow);
  const bool is_web = flow.remote_port == kHttpPort || flow.remote_port == kHttpsPort;
  const auto service = services_.find(key);
  if (!service && untracked_hosts_.has_host(UntrackedHosts::Kind::kService, key.subscriber))
    return FailureClass::kUntracked;
  if (!service) return is_web ? FailureClass::kUnusualRate : FailureClass::kUnusualService;
  advance_period(*service, now);
  // The first answers of a scan arrive before its first timeouts.
  if (service->is_first_period != 0 &&
      attempt_time < service->period_start + get_slice_duration(settings_.attempt_timeout)) {
    service->has_always_failed = 1;
  }
  if (service->consecutive_failure_count == 0) service->first_failed_attempt_time = attempt_time;
  increment_saturating(service->consecutive_failure_count);
  increment_saturating(service->failure_count);

  const std::uint32_t expected_count = estimate_answer_count(*service, attempt_time);
  const std::uint32_t recent_count = service->failure_count + service->previous_failure_count;
  if (!record_missing_answers(key, std::min(expected_count, recent_count), now))
    return FailureClass::kUntracked;

  if (service->has_always_failed != 0 && !is_web) return FailureClass::kUnusualService;
  const std::uint16_t failure_count =
      std::min(service->consecutive_failure_count,
               std::max(service->failure_count, service->previous_failure_count));
  const DetectionRule rule = settings_.get_detection_rule(key.subscriber);
  return failure_count >= rule.threshold && rule.exceeds_ratio(failure_count, expected_count)
             ? FailureClass::kUnusualRate
             : FailureClass::kUsual;
}

void ServiceHistory::forget_subscriber(HostId subscriber) {
  services_.visit_group(subscriber, [](const auto& service) { service.erase(); });
  if (const auto row = missing_answers_.find(subscriber)) row.erase();
}

std::uint16_t ServiceHistory::get_missing_answer_count(HostId subscriber) const {
  const MissingAnswers* answers = missing_answers_.peek(subscriber);
  return answers == nullptr ? 0 : answers->count;
}

ServiceHistory::ServiceKey ServiceHistory::get_key(const FlowKey& flow) const {
  return {settings_.get_subscriber(flow),
          std::min(flow.remote_port, kFirstUserPort) | (is_nat64(flow) ? kNat64Flag : 0)};
}

// Only a period in which the service works lowers the usual count. A longer `window` ends the
// period, and raises that count in proportion.
void ServiceHistory::advance_period(Service& service, Time now) const {
  const Duration window = settings_.window;
  const double growth = reloads_.get_window_growth(service.period_start);
  if (now < service.period_start + window && growth == 1) return;
  if (service.answer_count > service.failure_count) {
    service.usual_answer_count = std::max<std::uint16_t>(
        service.answer_count, service.usual_answer_count - service.usual_answer_count / 8);
    service.has_always_failed = 0;
  }
  if (growth > 1) {
    service.usual_answer_count = static_cast<std::uint16_t>(
        std::min<double>(service.usual_answer_count * growth, kMaxTargetsPerSource));
  }
  service.previous_failure_count =
      now < service.period_start + 2 * window ? service.failure_count : 0;
  service.answer_count = service.failure_count = service.is_first_period = 0;
  service.period_start = now;
}

// Returns the usual answers per `window`. If they arrived in only a part of it, and not in one
// burst, their rate is extrapolated over the duration of the consecutive failures.
std::uint32_t ServiceHistory::estimate_answer_count(const Service& service,
                                                    Time attempt_time) const {
  if (service.usual_duration < settings_.attempt_timeout) return service.usual_answer_count;
  const Milliseconds answer_duration =
      std::max(service.usual_duration, settings_.window / kMaxExtrapolationFactor);
  const auto failure_duration = std::chrono::duration_cast<Milliseconds>(
      std::clamp<Duration>(attempt_time - service.first_failed_attempt_time, {}, settings_.window));
  return static_cast<std::uint32_t>(std::uint64_t{service.usual_answer_count} *
                                    std::max(failure_duration, answer_duration) / answer_duration);
}

bool ServiceHistory::record_missing_answers(const ServiceKey& key, std::uint32_t count, Time now) {
  const Time deadline = now + settings_.window;
  const auto answers = missing_answers_.find_or_insert(key.subscriber, deadline);
  if (!answers) return false;
  if (answers->port != key.port && answers->count > count) return true;
  *answers = {static_cast<std::uint16_t>(key.port),
              static_cast<std::uint16_t>(std::min<std::uint32_t>(count, kMaxTargetsPerSource))};
  answers.set_deadline(deadline);
  return true;
}

}  // namespace chainkeeper::scan_detector
