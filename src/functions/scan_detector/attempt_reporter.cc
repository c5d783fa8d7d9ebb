#include "attempt_reporter.h"

namespace chainkeeper::scan_detector {

AttemptReporter::AttemptReporter(TableSetup& setup, const Settings& settings,
                                 std::uint32_t partition, Direction direction,
                                 OutageMonitor& outage_monitor, const QueueingDelay& queueing_delay,
                                 const ReloadTracker& reloads, HairpinSources& hairpin_sources)
    : settings_(settings),
      partition_(static_cast<std::uint16_t>(partition)),
      direction_(direction),
      outage_monitor_(outage_monitor),
      queueing_delay_(queueing_delay),
      reloads_(reloads),
      hairpin_sources_(hairpin_sources),
      reviews_(setup, has_subscriber_sources() ? "subscriber_reviews" : "remote_reviews",
               {.max_row_count = settings.get_max_flow_count(direction)}) {
  reviews_.set_expiry_handler(
      [this](ReviewTable::Row review, Context& context) { review_source(review, context); });
}

bool AttemptReporter::is_hairpin(const FlowKey& flow) const {
  return has_subscriber_sources() && (settings_.plan.is_subscriber(flow.remote_address) ||
                                      settings_.plan.find_public_index(flow.remote_address));
}

void AttemptReporter::report_attempt(const Packet& packet, bool is_tracked,
                                     Context& context) const {
  const HostId source = get_source(packet.flow);
  if (context.has_live_clock() && is_hairpin(packet.flow)) {
    hairpin_sources_.add_source(source, packet.time + settings_.attempt_timeout +
                                            queueing_delay_.get_report_delay(context));
  }
  call_source(direction_,
              BeginAttempt{{source},
                           settings_.get_source_parameters(),
                           static_cast<std::uint32_t>(packet.sequence),
                           partition_,
                           settings_.get_enforcement(source),
                           is_tracked,
                           packet.time - queueing_delay_.get_round_trip(),
                           queueing_delay_.get_loss_time(is_hairpin_source(source))},
              context);
}

void AttemptReporter::report_dropped_attempt(const Packet& packet, Context& context) const {
  if (packet.drop_state == DropState::kRefused) {
    const RecordRefusal refusal{{get_source(packet.flow)}, settings_.get_source_parameters()};
    return has_subscriber_sources() ? context.defer_operation(refusal) : context.post(refusal);
  }
  // The verdict is fixed, but only the result can tell that this failure needs an event.
  RecordFailure failure = make_failure(packet.flow, packet.time);
  failure.is_new_attempt = 1;
  if (reloads_.may_be_older_flow(packet.flow, packet.time)) {
    failure.rule.block_kind = BlockKind::kNone;  // It may be a late reply.
  }
  call_source(direction_, failure, context);
}

void AttemptReporter::report_retransmission(const FlowKey& flow, bool is_new_flow,
                                            Context& context) const {
  const HostId source = get_source(flow);
  call_source(direction_, QueryBlock{{source}, settings_.get_enforcement(source), is_new_flow},
              context);
}

void AttemptReporter::report_reply(const Packet& packet) const {
  if (has_subscriber_sources()) outage_monitor_.record_reply(packet, packet.time);
}

void AttemptReporter::report_answer(const Packet& packet, std::uint32_t sequence,
                                    Context& context) {
  const RecordAnswer answer{{get_source(packet.flow)}, {sequence, partition_}, packet.time};
  if (!has_subscriber_sources()) return context.post(answer);
  context.defer_operation(answer);
  outage_monitor_.record_answer(packet, context.get_time());
}

void AttemptReporter::report_late_answer(const FlowKey& flow, Context& context) const {
  if (has_subscriber_sources())
    outage_monitor_.record_late_answer(get_source(flow), context.get_time());
  WithdrawTarget withdrawal{{get_source(flow)}, get_target(flow)};
  withdrawal.is_delayed = queueing_delay_.may_have_delayed_answer(context);
  withdrawal.partition_time = context.get_time();
  call_source(direction_, withdrawal, context);
}

void AttemptReporter::report_failure(const FlowKey& flow, std::uint32_t sequence, Time attempt_time,
                                     FailureCause cause, Context& context) {
  const Time now = context.get_time();
  RecordFailure failure = make_failure(flow, now);
  failure.attempt = {sequence, partition_};
  failure.is_lost = cause == FailureCause::kLossInCluster;
  if (cause == FailureCause::kLossInCluster && is_hairpin(flow))
    hairpin_sources_.add_source(failure.source, now + settings_.window);
  // A datagram in the middle of a flow needs no answer.
  if (cause == FailureCause::kLossInCluster || cause == FailureCause::kResponse ||
      (cause == FailureCause::kTimeout && reloads_.may_be_older_flow(flow, attempt_time))) {
    failure.rule.block_kind = BlockKind::kNone;
  }
  if (cause != FailureCause::kTimeout && cause != FailureCause::kNoRoute) {
    return call_source(direction_, failure, context);
  }

  failure.attempt_time = attempt_time;
  if (has_subscriber_sources()) {
    outage_monitor_.record_failure(flow, attempt_time, now);
    failure.missing_answer_count = outage_monitor_.get_missing_answer_count(failure.source);
    if (outage_monitor_.find_address_outage(failure.source).contains(attempt_time)) {
      failure.rule.block_kind = BlockKind::kNone;
    }
  }
  const bool defers_event =
      cause == FailureCause::kTimeout && settings_.get_grace_period() < settings_.block_duration;
  const bool has_review =
      (defers_event || has_subscriber_sources()) && schedule_review(failure.source, now);
  if (has_review && defers_event) {
    // The timeout has included the current round trip already.
    failure.report_time =
        now + queueing_delay_.get_report_delay(context) - queueing_delay_.get_round_trip();
  }
  call_source(direction_, failure, context);
}

void AttemptReporter::discard_attempt(const FlowKey& flow, std::uint32_t sequence,
                                      Context& context) const {
  context.defer_operation(DiscardAttempt{{get_source(flow)}, {sequence, partition_}});
}

void AttemptReporter::resume_reviews(Time now) {
  if (reviews_.get_row_count() == 0) return;
  reviews_.visit_rows_if([](Time) { return true; },
                         [&](ReviewTable::Row review) { review.set_deadline(now); });
}

void AttemptReporter::excuse_failures(const LateLossReport& report, Time now) {
  if (reviews_.get_row_count() == 0) return;
  reviews_.visit_rows_if(
      [&](Time failure_time) { return failure_time > report.start; },
      [&](ReviewTable::Row review) {
        if (report.loss == EdgeLoss::kHairpinPackets && !is_hairpin_source(review.get_key()))
          return;
        *review = kExcusedFailureTime;
        review.set_deadline(now);
      });
}

HostId AttemptReporter::get_source(const FlowKey& flow) const {
  return has_subscriber_sources() ? get_host_id(flow.local_address)
                                  : settings_.get_remote_source(flow.remote_address);
}

Target AttemptReporter::get_target(const FlowKey& flow) const {
  return has_subscriber_sources() ? Target{flow.remote_address, flow.remote_port}
                                  : Target{flow.local_address, flow.local_port};
}

RecordFailure AttemptReporter::make_failure(const FlowKey& flow, Time now) const {
  RecordFailure failure;
  failure.source = get_source(flow);
  failure.partition_time = now;
  failure.parameters = settings_.get_source_parameters();
  failure.rule = settings_.get_detection_rule(failure.source);
  failure.max_target_row_count = settings_.max_target_count;
  failure.target = get_target(flow);
  if (has_subscriber_sources()) {
    failure.missing_answer_count = outage_monitor_.get_missing_answer_count(failure.source);
  }
  return failure;
}

bool AttemptReporter::schedule_review(HostId source, Time now) {
  const Time grace_end = now + settings_.get_grace_period();
  const auto review = reviews_.find_or_insert(source, grace_end);
  if (!review) return false;
  *review = now;
  review.set_deadline(std::min(review.get_deadline(), grace_end));
  return true;
}

// A subscriber gets a last review when an outage that began with its last failure must be known.
void AttemptReporter::review_source(ReviewTable::Row review, Context& context) const {
  const Time now = context.get_time();
  const HostId source = review.get_key();
  const Time watermark = queueing_delay_.get_watermark(context);
  call_source(direction_,
              ReviewBlock{{source},
                          watermark,
                          queueing_delay_.get_loss_time(is_hairpin_source(source)),
                          {outage_monitor_.find_address_outage(source)},
                          settings_.get_enforcement(source),
                          *review == kExcusedFailureTime},
              context);
  if (*review == kExcusedFailureTime) return;
  const Time grace_end = *review + queueing_delay_.get_report_delay(context);
  if (now < grace_end) {
    review.set_deadline(grace_end);
  } else if (watermark < grace_end) {
    review.set_deadline(now + queueing_delay_.get_poll_interval(context));
  } else if (has_subscriber_sources()) {
    review.set_deadline(*review + settings_.attempt_timeout);
  }
}

}  // namespace chainkeeper::scan_detector
