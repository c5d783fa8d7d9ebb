#include "loss_reporter.h"

#include <algorithm>

#include "attempt_reporter.h"

namespace chainkeeper::scan_detector {
namespace {

template <typename Operation>
void post_to_every_shard(Operation operation, Context& context) {
  for (; operation.shard < context.get_shard_count(); ++operation.shard) context.post(operation);
}

}  // namespace

LossReporter::LossReporter(TableSetup& setup, const Settings& settings,
                           const PortOwners& port_owners, LostReplyTable& lost_replies)
    : settings_(settings),
      port_owners_(port_owners),
      lost_replies_(lost_replies),
      previous_(setup, "previous_progress") {}

void LossReporter::report_losses(Context& context) {
  const Progress progress = context.get_progress();
  Previous& previous = *previous_.find_or_insert({});
  // After a stop, only this table knows that a gateway had held packets before it.
  RecordLoss loss{.start = std::min(progress.loss_start_time, previous.stall_start),
                  .end = progress.last_loss_time,
                  .retention = get_retention()};
  if (loss.end > previous.loss_time) {
    context.defer_operation(loss);
    post_to_every_shard(loss, context);
  }
  if (progress.last_hairpin_loss_time > previous.hairpin_loss_time) {
    loss.end = progress.last_hairpin_loss_time;
    loss.is_hairpin = 1;
    context.defer_operation(loss);
  }
  const bool is_stalled = progress.complete_until + kMaxNormalProgressLag < context.get_time();
  previous = {progress.last_loss_time, progress.last_hairpin_loss_time,
              is_stalled ? progress.complete_until : kNever};
}

void LossReporter::report_shed_packets(const ShedPackets& report, Context& context) {
  for (const LostReplies& replies : report.replies) {
    const FlowKey& flow = replies.flow;
    const auto report_source = [&](HostId source) {
      const bool is_own_packet = replies.is_hairpin != 0 && replies.scope == LossScope::kReceiver &&
                                 source != kAllSources &&
                                 source == get_subscriber_id(settings_.plan, flow.remote_address);
      if (!is_own_packet) report_lost_replies(source, replies, report.start_time, context);
    };
    if (replies.scope == LossScope::kPartition || replies.scope == LossScope::kSender) {
      report_source(kAllSources);
    } else if (replies.direction == Direction::kOutbound) {
      report_source(settings_.get_remote_source(flow.remote_address));
    } else if (settings_.plan.find_public_index(flow.local_address)) {
      port_owners_.visit_owners(flow.local_address.to_ipv4(), flow.local_port, report.start_time,
                                report_source);
    } else {
      report_source(settings_.get_subscriber(flow));
    }
  }
}

Duration LossReporter::get_retention() const {
  return Duration{settings_.block_duration} + 2 * (Duration{settings_.window} + kMaxOutcomeDelay);
}

void LossReporter::report_lost_replies(HostId source, const LostReplies& replies, Time start_time,
                                       Context& context) {
  const Direction direction =
      replies.direction == Direction::kInbound ? Direction::kOutbound : Direction::kInbound;
  const bool has_sender = replies.scope == LossScope::kSender && settings_.is_version_4;
  const bool has_target =
      has_sender || (replies.scope == LossScope::kFlow && source != kAllSources);
  const LostReplyTable::Key key{source, has_target ? get_target(replies.flow, direction) : Target{},
                                direction,
                                get_attempt_class(replies.flow.protocol, replies.is_hairpin != 0)};
  lost_replies_.add_loss(key, replies.has_answer != 0, context.get_time());
  // The rest concerns the attempts that have already failed. A rejection changes none of them.
  if (replies.has_answer == 0) return;
  if (has_target && !has_sender)
    return call_source(direction, WithdrawTarget{{source}, key.target, {}, start_time}, context);
  const auto send_operation = [&](const auto& operation, bool is_for_one_shard) {
    if (direction == Direction::kOutbound) return context.defer_operation(operation);
    is_for_one_shard ? context.post(operation) : post_to_every_shard(operation, context);
  };
  const RecordLoss loss{start_time, context.get_time(), get_retention()};
  if (!settings_.is_version_4) return send_operation(loss, false);
  if (has_sender) {
    return send_operation(
        RecordLostSender{loss.start, loss.end, loss.retention, 0, key.target, key.attempt_class},
        false);
  }
  send_operation(
      RecordLostAnswers{source, loss.start, loss.end, loss.retention, 0, key.attempt_class},
      source != kAllSources);
}

}  // namespace chainkeeper::scan_detector
