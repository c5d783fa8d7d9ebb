#include "bench/session_starts.h"

#include <stdexcept>

#include "net/socket_transport.h"
#include "radius/request_writer.h"
#include "verify/history.h"

namespace chainkeeper::bench {
namespace {

constexpr std::string_view kRadiusSecret = "benchmark";

}  // namespace

SessionStarts::SessionStarts(const TrafficModel& model, std::uint32_t partition)
    : model_(model), subscribers_(model.population.get_hosts(partition).starting_subscribers) {}

const ReturningSubscriber* SessionStarts::find_next_subscriber() const {
  return starts_.size() < subscribers_.size() ? &subscribers_[starts_.size()] : nullptr;
}

std::vector<std::uint8_t> SessionStarts::take_request(Time arrival_time) {
  starts_.push_back({arrival_time});
  return make_request(starts_.size() - 1);
}

std::vector<std::uint8_t> SessionStarts::make_request(std::size_t index) const {
  const ReturningSubscriber& subscriber = subscribers_[index];
  const std::uint32_t rank =
      subscriber.rank + (subscriber.is_idle ? model_.options.returning_subscriber_count : 0);
  const std::string imsi = fmt::format("00101{:010}", rank);
  const std::string imsi_attribute =
      static_cast<char>(radius::k3gppImsi) + (static_cast<char>(imsi.size() + 2) + imsi);
  RadiusAttributes attributes{
      {radius::kAcctStatusType, encode_radius_integer(radius::kStart)},
      {radius::kAcctSessionId, fmt::format("{:016x}", rank)},
      {radius::kFramedIpAddress,
       encode_radius_integer(model_.population.get_subscriber_ipv4(subscriber.index))},
      {radius::kNasIdentifier, "packet-gateway-1"},
      {radius::kCallingStationId, fmt::format("1555{:07}", rank)},
      {radius::kVendorSpecific, encode_radius_integer(radius::k3gppVendorId) + imsi_attribute},
      {radius::kEventTimestamp,
       encode_radius_integer(starts_[index].arrival_time.time_since_epoch() / 1s)},
      {radius::kAcctDelayTime, encode_radius_integer(0)}};
  if (subscriber.is_idle && !model_.options.idle_plan.empty())
    attributes.emplace_back(static_cast<std::uint8_t>(PlanAttribute::kFilterId),
                            model_.options.idle_plan);
  return write_accounting_request(attributes, static_cast<std::uint8_t>(rank), kRadiusSecret);
}

const ReturningSubscriber& SessionStarts::add_outcome(const Outcome& outcome) {
  const std::size_t index = outcome_count_++;
  starts_[index] = {
      starts_[index].arrival_time, outcome.time, outcome.sequence, outcome.wait, outcome.verdict,
      outcome.session_effect};
  position_.advance(outcome);
  if (!subscribers_[index].is_idle) answered_count_.fetch_add(1, std::memory_order_relaxed);
  return subscribers_[index];
}

bool SessionStarts::read_record(std::uint64_t sequence, ByteWriter& records) {
  if (read_count_ == starts_.size() || starts_[read_count_].sequence != sequence) return false;
  const Start& start = starts_[read_count_];
  const auto request = parse_accounting_request(make_request(read_count_++),
                                                {std::string(kRadiusSecret)}, start.arrival_time);
  const SharedBytes body = encode_to_bytes(request.value().reports.front());
  write_record(records, {.kind = RecordKind::kSession,
                         .time = start.stamp_time,
                         .body = body.get_view(),
                         .wait = start.wait});
  return true;
}

void SessionStarts::check_outcome(const Outcome& expected) {
  const Start& start = starts_.at(checked_count_++);
  if (start.verdict != expected.verdict || start.effect != expected.session_effect) {
    throw Violation(fmt::format("sequence {}: the outcome of a Start differs from the expected one",
                                expected.sequence));
  }
}

StartSender::StartSender(EdgeClient& edge, const TrafficModel& model,
                         std::vector<SessionStarts*> partitions, const OverloadPlan& plan,
                         MonotonicTime trial_start)
    : edge_(edge),
      options_(model.options),
      partitions_(std::move(partitions)),
      plan_(plan),
      trial_start_(trial_start),
      server_(edge, model.population.get_plan(), {std::string(kRadiusSecret)},
              [](const SocketAddress&, ByteView) {}) {
  edge.set_outcome_handler([this](std::uint32_t partition, const Outcome& outcome) {
    server_.handle_outcome(partition, outcome);
    const Duration due_offset = get_due_offset(partitions_[partition]->add_outcome(outcome));
    totals_.add_outcome(outcome, /*ip_byte_count=*/0,
                        get_monotonic_time() - trial_start_ - due_offset);
  });
}

StartSender::~StartSender() {
  edge_.set_outcome_handler([](std::uint32_t, const Outcome&) {});
}

Duration StartSender::get_due_offset(const ReturningSubscriber& subscriber) const {
  return plan_.get_return_offset(subscriber.rank, subscriber.is_idle
                                                      ? options_.idle_subscriber_count
                                                      : options_.returning_subscriber_count);
}

bool StartSender::send_due_requests() {
  const MonotonicTime now = get_monotonic_time();
  edge_.advance_time(now);
  bool is_finished = true;
  for (SessionStarts* starts : partitions_) {
    const ReturningSubscriber* next = starts->find_next_subscriber();
    for (; next != nullptr && get_due_offset(*next) <= now - trial_start_;
         next = starts->find_next_subscriber()) {
      const Time arrival_time = std::chrono::system_clock::now();
      server_.handle_request({}, starts->take_request(arrival_time), arrival_time);
      ++totals_.offered_count;
    }
    is_finished &= next == nullptr && !starts->has_pending_requests();
  }
  edge_.flush();
  const AccountingCounters& counters = server_.get_counters();
  for (std::size_t result = 0; result < counters.size(); ++result) {
    if (counters[result] == 0 || AccountingResult(result) == AccountingResult::kApplied) continue;
    throw std::runtime_error(fmt::format("{} RADIUS Starts had the result {}", counters[result],
                                         kAccountingResultNames[result]));
  }
  return is_finished;
}

}  // namespace chainkeeper::bench
