#include "completion_handler.h"

#include <type_traits>

#include "events.h"

namespace chainkeeper::scan_detector {

CompletionHandler::CompletionHandler(TableSetup& setup, const Settings& settings,
                                     BlockFilter& block_filter)
    : settings_(settings),
      block_filter_(block_filter),
      subscribers_(setup, settings.plan),
      network_outages_(setup, "known_outages", {.phase = Phase::kComplete}),
      export_sweep_(subscribers_.make_block_sweep(
          setup,
          [this](HostId source, Time, Context& context) { export_block(source, context); })) {}

template <typename Operation>
std::optional<typename Operation::Result> CompletionHandler::resolve_result(
    const OperationResult& result, Time now) {
  if (!result.is_deferred) return result.get_result<Operation>();
  auto operation = result.get_operation<Operation>();
  if constexpr (std::is_same_v<Operation, RecordFailure>) {
    if (get_network_outage(operation.target.address.is_ipv4()).overlaps(operation.span)) {
      operation.rule.block_kind = BlockKind::kNone;
    }
  } else if constexpr (std::is_same_v<Operation, ReviewBlock>) {
    // A subscriber behind NAT64 has targets of both versions, and only those of IPv4 need its
    // public address.
    const bool has_ipv4_target = subscribers_.has_detected_target(operation.source, true);
    if (!has_ipv4_target) operation.outages.front() = {};
    operation.outages.back() = get_network_outage(has_ipv4_target);
    if (has_ipv4_target && subscribers_.has_detected_target(operation.source, false) &&
        get_network_outage(false).end > operation.outages.back().end) {
      operation.outages.back() = get_network_outage(false);
    }
  }
  return subscribers_.execute(operation, now);
}

template <typename Operation>
void CompletionHandler::emit_detection(const OperationResult& result, Context& context) {
  if (const auto detection = resolve_result<Operation>(result, context.get_time())) {
    emit_detection_event(settings_.plan, result.get_operation<Operation>().source, *detection,
                         context);
  }
}

bool CompletionHandler::complete_packet(const Packet& packet, const OperationResult& result,
                                        Context& context) {
  const Time now = context.get_time();
  if (result.is<BeginAttempt>()) {
    const std::optional<Refusal> refusal = resolve_result<BeginAttempt>(result, now);
    if (!refusal) return block_filter_.filter_attempt(packet, Duration::zero(), now);
    emit_detection_event(settings_.plan, result.get_operation<BeginAttempt>().source,
                         refusal->detection, context);
    return block_filter_.filter_attempt(packet, refusal->remaining_block_time, now);
  }
  if (result.is<QueryBlock>()) {
    const Duration block_time = resolve_result<QueryBlock>(result, now).value_or(Duration::zero());
    return result.get_operation<QueryBlock>().is_new_flow != 0
               ? block_filter_.filter_attempt(packet, block_time, now)
               : block_filter_.filter_retransmission(packet, block_time, now);
  }
  complete_operation(result, context);
  return block_filter_.filter_packet(packet, now);
}

void CompletionHandler::complete_operation(const OperationResult& result, Context& context) {
  const Time now = context.get_time();
  if (result.is<RecordAnswer>()) {
    emit_detection<RecordAnswer>(result, context);
  } else if (result.is<RecordFailure>()) {
    emit_detection<RecordFailure>(result, context);
  } else if (result.is<RecordRefusal>()) {
    resolve_result<RecordRefusal>(result, now);
  } else if (result.is<WithdrawTarget>()) {
    emit_detection<WithdrawTarget>(result, context);
  } else if (result.is<ReviewBlock>()) {
    emit_detection<ReviewBlock>(result, context);
  } else if (result.is<RecordUntrackedAttempt>()) {
    emit_detection<RecordUntrackedAttempt>(result, context);
  } else if (result.is<RecordLongerWindow>()) {
    resolve_result<RecordLongerWindow>(result, now);
  } else if (result.is<RecordLostAnswers>()) {
    resolve_result<RecordLostAnswers>(result, now);
  } else if (result.is<RecordLostSender>()) {
    resolve_result<RecordLostSender>(result, now);
  } else if (result.is<RecordLoss>()) {
    resolve_result<RecordLoss>(result, now);
  } else if (result.is<SetBlock>()) {
    emit_command_result(settings_.plan, result.get_operation<SetBlock>(),
                        resolve_result<SetBlock>(result, now).value_or(false), context);
  } else if (result.is<ExportBlocks>()) {
    export_sweep_.start(context);
  } else if (result.is<RestoreBlocks>()) {
    subscribers_.restore_manual_blocks(now);
  } else if (const auto block = result.get_result<TakeBlock>()) {
    subscribers_.execute(*block, now);
  } else if (const auto outages = result.get_result<ReportOutcomes>()) {
    *network_outages_.find_or_insert({}) = *outages;
  }
}

void CompletionHandler::complete_release(HostId subscriber,
                                         std::span<const OperationResult> results, Time now) {
  Time command_cutoff = kNever;
  for (const OperationResult& result : results) {
    if (result.is<KeepLaterBlock>())
      command_cutoff = result.get_operation<KeepLaterBlock>().command_cutoff;
    if (!result.is<DiscardAttempt>()) continue;
    subscribers_.discard_attempt(result.get_operation<DiscardAttempt>().attempt);
  }
  const std::optional<ImportBlock> block = subscribers_.find_manual_block(subscriber);
  subscribers_.forget_source(subscriber, now);
  if (block && block->start > command_cutoff) subscribers_.execute(*block, now);
  block_filter_.forget_subscriber(subscriber);
}

void CompletionHandler::export_block(HostId source, Context& context) {
  if (find_subscriber_partition(settings_.plan, source)) return;
  if (const auto block = subscribers_.execute(TakeBlock{{source}}, context.get_time()))
    context.post(*block);
}

Outage CompletionHandler::get_network_outage(bool is_ipv4) const {
  const ByIpVersion<Outage>* outages = network_outages_.peek({});
  return outages == nullptr ? Outage{} : (*outages)[get_ip_version_index(is_ipv4)];
}

}  // namespace chainkeeper::scan_detector
