#include "outage_monitor.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace chainkeeper::scan_detector {
namespace {

// A few subscribers cannot raise the baseline, and then feign its collapse.
constexpr std::uint8_t kMaxAnswersPerSlice = 32;
constexpr int kMaxCredit = 32;
// Failures with no answer in their timeout cost at most this much credit together, so that a
// reputation survives an outage.
constexpr std::uint32_t kMaxChargePerAnswer = 4;
constexpr std::chrono::minutes kReputationTimeout{5};
constexpr int kReportsPerSlice = 4;
constexpr int kReportedSlicesAfterFailure = 20;

// The carrier's resolvers and other subscribers still answer during an upstream outage.
bool is_from_upstream(const Packet& reply) {
  return reply.flow.remote_port != kDnsPort && !reply.is_hairpin;
}

}  // namespace

void OutageMonitor::Reputation::enter_slice(Time now, Duration slice_duration) {
  const auto index = static_cast<std::uint32_t>(now.time_since_epoch() / slice_duration);
  if (std::exchange(slice_index, index) != index) slice_answer_count = has_failed_in_slice = 0;
}

void OutageMonitor::Reputation::add_credit(int amount) {
  credit = static_cast<std::int8_t>(std::clamp(credit + amount, -kMaxCredit, kMaxCredit));
}

OutageMonitor::OutageMonitor(TableSetup& setup, const Settings& settings,
                             const ReloadTracker& reloads, UntrackedHosts& untracked_hosts)
    : settings_(settings),
      untracked_hosts_(untracked_hosts),
      services_(setup, settings, reloads, untracked_hosts),
      silence_samples_(setup, "silence_report"),
      slice_duration_(get_slice_duration(settings.attempt_timeout)),
      reputations_(setup, "reputations",
                   {.max_row_count = settings.max_source_count, .expiry = Expiry::kDeferred}),
      nat64_reputations_(setup, "nat64_reputations",
                         {.max_row_count = settings.max_source_count, .expiry = Expiry::kDeferred}),
      address_estimators_(setup, "address_outages"),
      pending_report_(setup, "outcome_report") {
  pending_report_.set_expiry_handler([this](const auto& report, Context& context) {
    const Time now = context.get_time();
    context.call(ReportOutcomes{std::exchange(report->samples, {}),
                                std::exchange(*silence_samples_.find_or_insert({}), {}),
                                now - Duration{1}, settings_.attempt_timeout});
    if (now < report->last_report_time) report.set_deadline(get_next_report_time(now));
  });
}

void OutageMonitor::record_answer(const Packet& packet, Time now) {
  services_.record_answer(packet.flow, now);
  const ReputationRow subscriber =
      get_reputations(packet.flow)
          .find_or_insert(settings_.get_subscriber(packet.flow), now + kReputationTimeout);
  if (!subscriber) {
    return untracked_hosts_.add_host(UntrackedHosts::Kind::kReputation,
                                     settings_.get_subscriber(packet.flow),
                                     now + kReputationTimeout);
  }
  if (subscriber->first_answer_time == Time{}) subscriber->first_answer_time = now;
  subscriber->last_answer_time = now;
  if (packet.is_translated) subscriber->public_address = packet.public_address;
  subscriber->add_credit(1 - static_cast<int>(std::exchange(subscriber->uncharged_count, 0)));
  subscriber->enter_slice(now, slice_duration_);

  if (!is_from_upstream(packet)) return;
  const bool has_failed = std::exchange(subscriber->has_failed_since_answer, 0) != 0;
  if (subscriber->slice_answer_count == kMaxAnswersPerSlice) return;
  const bool is_served = ++subscriber->slice_answer_count == 1 && !has_failed;
  add_sample(packet.flow, subscriber,
             {.first_answer_time = now, .answer_count = 1, .served_source_count = is_served}, now);
}

void OutageMonitor::record_late_answer(const FlowKey& flow, Time now) {
  if (const ReputationRow subscriber = get_reputations(flow).find(settings_.get_subscriber(flow))) {
    add_sample(flow, subscriber, {.late_answer_count = 1}, now);
  }
}

void OutageMonitor::record_reply(const Packet& packet, Time now) {
  if (!is_from_upstream(packet)) return;
  open_report(now);
  get_silence_sample(packet.flow) += {.first_reply_time = now, .last_reply_time = now};
}

bool OutageMonitor::record_failure(const FlowKey& flow, Time attempt_time, Time now) {
  using FailureClass = ServiceHistory::FailureClass;
  const HostId subscriber_id = settings_.get_subscriber(flow);
  const FailureClass failure_class = services_.record_failure(flow, attempt_time, now);
  if (failure_class != FailureClass::kUnusualService) {
    get_silence_sample(flow) += {.first_failed_attempt_time = attempt_time,
                                 .min_failing_source = subscriber_id,
                                 .max_failing_source = subscriber_id};
  }
  open_report(now).last_report_time = now + kReportedSlicesAfterFailure * slice_duration_;
  const bool has_history = failure_class != FailureClass::kUntracked;
  const ReputationRow subscriber = get_reputations(flow).find(subscriber_id);
  // Without its row, the subscriber's failures are no sample of an outage, nor excused by one.
  if (!subscriber)
    return has_history &&
           !untracked_hosts_.has_host(UntrackedHosts::Kind::kReputation, subscriber_id);
  subscriber->has_failed_since_answer = 1;
  if (attempt_time < subscriber->last_answer_time) {
    subscriber->add_credit(-1);
  } else if (subscriber->uncharged_count < kMaxChargePerAnswer) {
    ++subscriber->uncharged_count;
  }
  subscriber->enter_slice(now, slice_duration_);
  // Failures that look like a scan are no evidence of an outage while others get answers.
  const bool is_first = failure_class == FailureClass::kUsual &&
                        std::exchange(subscriber->has_failed_in_slice, 1) == 0;
  // The first answers of a scan arrive before its first timeouts, and are no reputation.
  const bool is_reputable =
      subscriber->credit > 0 && attempt_time >= subscriber->first_answer_time + slice_duration_;
  add_sample(flow, subscriber,
             {.last_failed_attempt_time = attempt_time,
              .failure_count = 1,
              .failing_source_count = is_first,
              .reputable_source_count = is_first && is_reputable},
             now);
  return has_history;
}

void OutageMonitor::forget_subscriber(HostId subscriber) {
  services_.forget_subscriber(subscriber);
  if (const ReputationRow row = reputations_.find(subscriber)) row.erase();
  if (const ReputationRow row = nat64_reputations_.find(subscriber)) row.erase();
}

Outage OutageMonitor::find_address_outage(HostId subscriber) const {
  const Reputation* reputation =
      (is_ipv4(subscriber) ? reputations_ : nat64_reputations_).peek(subscriber);
  if (reputation == nullptr) return {};
  const OutageEstimator* estimator = address_estimators_.peek(reputation->public_address);
  return estimator == nullptr ? Outage{} : estimator->get_outage();
}

void OutageMonitor::add_sample(const FlowKey& flow, ReputationRow subscriber,
                               const OutcomeSample& sample, Time now) {
  subscriber.set_deadline(now + kReputationTimeout);
  const bool is_ipv4_flow = flow.remote_address.is_ipv4();
  if (is_ipv4_flow && subscriber->public_address != 0) {
    const auto estimator = address_estimators_.find_or_insert(subscriber->public_address);
    estimator->add_sample(sample, now, slice_duration_);
    estimator.set_deadline(estimator->get_deadline(slice_duration_));
  }
  open_report(now).samples[get_ip_version_index(is_ipv4_flow)] += sample;
}

OutageMonitor::PendingReport& OutageMonitor::open_report(Time now) {
  return *pending_report_.find_or_insert({}, get_next_report_time(now));
}

SilenceSample& OutageMonitor::get_silence_sample(const FlowKey& flow) {
  return (
      *silence_samples_.find_or_insert({}))[get_ip_version_index(flow.remote_address.is_ipv4())];
}

Time OutageMonitor::get_next_report_time(Time now) const {
  const Duration interval = slice_duration_ / kReportsPerSlice;
  return now - now.time_since_epoch() % interval + interval;
}

}  // namespace chainkeeper::scan_detector
