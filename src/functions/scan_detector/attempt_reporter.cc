#include "attempt_reporter.h"

#include <algorithm>
#include <chrono>

#include "packet_kind.h"

namespace chainkeeper::scan_detector {
namespace {

constexpr std::chrono::milliseconds kArrivalTimeResolution{1};

// A reply's own arrival is later by any delay of its attempt, so it would make the window depend
// on that delay.
Time get_reply_time(const PendingAttempt& attempt, const Context& context) {
  return context.has_live_clock() ? attempt.span.arrival_time : context.get_time();
}

}  // namespace

AttemptReporter::AttemptReporter(TableSetup& setup, const Settings& settings,
                                 std::uint32_t partition, Direction direction,
                                 OutageMonitor& outage_monitor, const ReloadTracker& reloads,
                                 const LostReplyTable& lost_replies)
    : settings_(settings),
      partition_(static_cast<std::uint16_t>(partition)),
      direction_(direction),
      outage_monitor_(outage_monitor),
      reloads_(reloads),
      lost_replies_(lost_replies),
      reviews_(
          setup, has_subscriber_sources() ? "subscriber_reviews" : "remote_reviews",
          {.max_row_count = settings.get_max_flow_count(direction), .expiry = Expiry::kDeferred}) {
  reviews_.set_expiry_handler(
      [this](ReviewTable::Row review, Context& context) { review_source(review, context); });
}

void AttemptReporter::report_attempt(const Packet& packet, bool is_tracked,
                                     Context& context) const {
  const HostId source = get_source(packet.flow);
  call_source(direction_,
              BeginAttempt{{source},
                           settings_.get_source_parameters(),
                           static_cast<std::uint32_t>(packet.sequence),
                           partition_,
                           settings_.get_enforcement(source),
                           is_tracked,
                           settings_.is_version_4,
                           context.get_progress().complete_until},
              context);
}

void AttemptReporter::report_untracked_attempt(const Packet& packet, Context& context) const {
  if (!settings_.is_version_4) return;
  call_source(
      direction_,
      RecordUntrackedAttempt{
          {get_source(packet.flow)}, settings_.get_source_parameters(), packet.arrival_time},
      context);
}

void AttemptReporter::report_dropped_attempt(const Packet& packet, Context& context) {
  if (packet.drop_state == DropState::kRefused) {
    const RecordRefusal refusal{{get_source(packet.flow)}, settings_.get_source_parameters()};
    return has_subscriber_sources() ? context.defer_operation(refusal) : context.post(refusal);
  }
  // The verdict is fixed, but only the result can tell that this failure needs an event.
  RecordFailure failure =
      make_failure(packet.flow, packet.arrival_time, packet.arrival_time, context);
  failure.is_new_attempt = 1;
  failure.class_mask = 0;
  failure.attempt.partition = partition_;
  if (reloads_.may_be_older_flow(packet.flow, packet.time)) {
    failure.rule.block_kind = BlockKind::kNone;  // It may be a late reply.
  }
  report_target_failure(failure, context);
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

void AttemptReporter::report_answer(const Packet& packet, const PendingAttempt& attempt,
                                    Context& context) {
  call_source(direction_,
              RecordAnswer{{get_source(packet.flow)},
                           {attempt.sequence, partition_},
                           get_reply_time(attempt, context)},
              context);
  if (has_subscriber_sources()) outage_monitor_.record_answer(packet, context.get_time());
}

void AttemptReporter::report_late_answer(const Packet& packet, Context& context) const {
  if (has_subscriber_sources()) outage_monitor_.record_late_answer(packet.flow, context.get_time());
  withdraw_target(packet, context);
}

void AttemptReporter::withdraw_target(const Packet& packet, Context& context) const {
  call_source(
      direction_,
      WithdrawTarget{
          {get_source(packet.flow)}, get_target(packet.flow, direction_), {}, packet.arrival_time},
      context);
}

void AttemptReporter::report_rejection(const Packet& packet, const PendingAttempt& attempt,
                                       Context& context) {
  const Time timeout_time = attempt.span.arrival_time + settings_.attempt_timeout;
  RecordFailure failure = make_failure(attempt.flow, get_reply_time(attempt, context),
                                       std::min(packet.arrival_time, timeout_time), context);
  failure.attempt = {attempt.sequence, partition_};
  if (is_rejection_by_target(packet)) report_reply(packet);
  if (find_lost_replies(attempt.flow).answer_time >= attempt.span.arrival_time) [[unlikely]] {
    failure.span = attempt.span;
    failure.is_unknown = 1;
  }
  if (attempt.is_response) {
    failure.rule.block_kind = BlockKind::kNone;
  } else if (!is_rejection_by_target(packet)) {
    return report_path_failure(failure, attempt, /*is_timeout=*/false, context);
  }
  report_target_failure(failure, context);
}

void AttemptReporter::report_timeout(const PendingAttempt& attempt, Context& context) {
  const Time time = context.has_live_clock() ? attempt.span.arrival_time + settings_.attempt_timeout
                                             : context.get_time();
  RecordFailure failure = make_failure(attempt.flow, time, time, context);
  failure.attempt = {attempt.sequence, partition_};
  failure.span = attempt.span;
  const LostReplyTable::LossTimes losses = find_lost_replies(attempt.flow);
  const bool may_lack_answer = losses.answer_time >= attempt.span.arrival_time ||
                               is_affected_by_loss(attempt, context.get_progress());
  failure.is_unknown = may_lack_answer || losses.rejection_time >= attempt.span.arrival_time;
  failure.is_unanswered = failure.is_unknown != 0 && !may_lack_answer && settings_.is_version_4;
  // A datagram in the middle of a flow needs no answer either.
  if (attempt.is_response || reloads_.may_be_older_flow(attempt.flow, attempt.span.arrival_time))
    failure.rule.block_kind = BlockKind::kNone;
  if (attempt.is_response || failure.is_unknown != 0)
    return call_source(direction_, failure, context);
  report_path_failure(failure, attempt, /*is_timeout=*/true, context);
}

void AttemptReporter::discard_attempt(const PendingAttempt& attempt, Context& context) const {
  context.defer_operation(
      DiscardAttempt{{get_source(attempt.flow)}, {attempt.sequence, partition_}});
}

HostId AttemptReporter::get_source(const FlowKey& flow) const {
  return has_subscriber_sources() ? settings_.get_subscriber(flow)
                                  : settings_.get_remote_source(flow.remote_address);
}

AttemptClass AttemptReporter::get_class(const FlowKey& flow) const {
  return get_attempt_class(flow.protocol, has_subscriber_sources() && is_hairpin(flow));
}

LostReplyTable::LossTimes AttemptReporter::find_lost_replies(const FlowKey& flow) const {
  if (lost_replies_.is_empty()) return {};
  return lost_replies_.find_losses(
      {get_source(flow), get_target(flow, direction_), direction_, get_class(flow)});
}

bool AttemptReporter::is_affected_by_loss(const PendingAttempt& attempt,
                                          const Progress& progress) const {
  const auto follows_arrival = [&](Time loss_time) {
    return loss_time != Time{} && loss_time >= attempt.span.arrival_time;
  };
  return follows_arrival(progress.last_loss_time) ||
         (follows_arrival(progress.last_hairpin_loss_time) && is_hairpin(attempt.flow));
}

bool AttemptReporter::is_hairpin(const FlowKey& flow) const {
  return settings_.plan.is_subscriber(flow.remote_address) ||
         settings_.plan.find_public_index(flow.remote_address);
}

RecordFailure AttemptReporter::make_failure(const FlowKey& flow, Time time, Time end_time,
                                            const Context& context) const {
  RecordFailure failure;
  failure.source = get_source(flow);
  failure.time = time;
  failure.end_time = context.has_live_clock() ? end_time + kArrivalTimeResolution : time;
  failure.parameters = settings_.get_source_parameters();
  failure.rule = settings_.get_detection_rule(failure.source);
  failure.max_target_row_count = settings_.max_target_count;
  failure.target = get_target(flow, direction_);
  if (settings_.is_version_4) failure.class_mask = 1U << static_cast<unsigned>(get_class(flow));
  if (has_subscriber_sources()) {
    failure.missing_answer_count = outage_monitor_.get_missing_answer_count(failure.source);
  }
  return failure;
}

void AttemptReporter::report_target_failure(RecordFailure failure, Context& context) {
  const Time now = context.get_time();
  const Time complete_until = context.get_progress().complete_until;
  if (complete_until + kMaxNormalProgressLag < now && schedule_review(failure.source, now))
      [[unlikely]] {
    failure.is_stalled = 1;
    failure.span.arrival_time = std::min(failure.time, complete_until);
    failure.report_time = now + settings_.get_grace_period();
  }
  call_source(direction_, failure, context);
}

void AttemptReporter::report_path_failure(RecordFailure failure, const PendingAttempt& attempt,
                                          bool is_timeout, Context& context) {
  failure.span = attempt.span;
  failure.is_hairpin = is_hairpin(attempt.flow);
  if (has_subscriber_sources()) {
    if (!outage_monitor_.record_failure(attempt.flow, attempt.span.departure_time,
                                        context.get_time()))
      failure.is_unknown = 1;
    failure.missing_answer_count = outage_monitor_.get_missing_answer_count(failure.source);
    if (attempt.flow.remote_address.is_ipv4() &&
        outage_monitor_.find_address_outage(failure.source).overlaps(attempt.span)) {
      failure.rule.block_kind = BlockKind::kNone;
    }
  }
  const Time complete_until = context.get_progress().complete_until;
  // Without a review, neither late answers nor an outage could prevent the block.
  if ((is_timeout || has_subscriber_sources()) && !schedule_review(failure.source, complete_until))
    failure.is_unknown = 1;
  if (is_timeout) failure.report_time = complete_until + settings_.get_grace_period();
  call_source(direction_, failure, context);
}

bool AttemptReporter::schedule_review(HostId source, Time failure_time) {
  const Time grace_end = failure_time + settings_.get_grace_period();
  const auto review = reviews_.find_or_insert(source, grace_end);
  if (!review) return false;
  *review = std::max(*review, failure_time);
  review.set_deadline(std::min(review.get_deadline(), grace_end));
  return true;
}

// A subscriber gets a last review when an outage that began with its last failure must be known.
void AttemptReporter::review_source(ReviewTable::Row review, Context& context) const {
  const HostId source = review.get_key();
  const Progress progress = context.get_progress();
  call_source(direction_,
              ReviewBlock{{source},
                          progress.complete_until,
                          {outage_monitor_.find_address_outage(source)},
                          settings_.get_enforcement(source)},
              context);
  const Time grace_end = *review + settings_.get_grace_period();
  if (progress.complete_until < grace_end) {
    review.set_deadline(grace_end);
  } else if (has_subscriber_sources()) {
    review.set_deadline(*review + settings_.attempt_timeout);
  }
}

}  // namespace chainkeeper::scan_detector
