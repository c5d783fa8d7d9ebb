#include "store/partition/pending_notices.h"

#include <algorithm>

namespace chainkeeper {
namespace {

void append_removed_types(const Chain& previous, const Chain& next,
                          std::vector<std::string>& types) {
  for (const FunctionConfig& function : previous.functions) {
    if (!find_function_index(next.functions, function.id)) types.push_back(function.type);
  }
}

}  // namespace

void PendingNotices::add_delay(BatchIndex batch, const DelayEntry& entry) {
  DelayEntry& delay = delays.try_emplace({batch, entry.is_before_stamp}, entry).first->second;
  delay.since = std::min(delay.since, entry.since);
  delay.until = std::max(delay.until, entry.until);
  delay.has_second_pass |= entry.has_second_pass;
}

void PendingNotices::add_recovery(BatchIndex first_batch, const RecoveryEntry& entry) {
  recoveries = {{first_batch, entry}};
  clock_offsets.erase(clock_offsets.lower_bound(first_batch), clock_offsets.end());
}

void PendingNotices::add_chain_recovery(const Chain& previous, const Chain& next) {
  if (!types_removed_by_recovery) types_removed_by_recovery.emplace();
  append_removed_types(previous, next, *types_removed_by_recovery);
}

// A recovery's event waits for the generation's first batch, because a partition that restarts
// empty has no time before it.
ByteWriter PendingNotices::take_events(std::uint16_t partition, const StampedBatch& batch,
                                       bool is_last, const Deployment& deployment, EventLog& log) {
  ByteWriter events;
  const auto write_notice = [&](StoreNotice::Content content) {
    encode(events, LoggedEvent{StoreNotice{batch.stamp.end_time, partition,
                                           batch.start.next_sequence, std::move(content)}});
  };
  if (const auto recovery = recoveries.extract(batch.get_index())) {
    checkpoint_generation = recovery.mapped().generation;
    const EventPosition kept = *std::exchange(kept_position, std::nullopt);
    write_notice(RecoveryNotice{checkpoint_generation, kept.next_sequence, kept.generation,
                                kept.batch > 0 ? std::optional(kept.time) : std::nullopt});
    log.withdraw_batches(kept, events);
  }
  if (auto types = std::exchange(types_removed_by_recovery, std::nullopt)) {
    write_notice(ChainNotice{deployment.chain.list_function_names(), std::move(*types),
                             batch.start.next_sequence});
  }
  while (!delays.empty() && (is_last || delays.begin()->first.first <= batch.get_index()))
    write_notice(delays.extract(delays.begin()).mapped());
  if (const auto clock = clock_offsets.extract(batch.get_index())) write_notice(clock.mapped());
  for (const BuildEntry& entry : std::exchange(builds, {}))
    write_notice(BuildNotice{entry.segment, to_string(entry.build)});
  if (batch.stamp.reloaded_version != ConfigVersion{})
    encode(events, LoggedEvent{ReloadStamp{batch.stamp.reloaded_version, batch.stamp.end_time}});
  if (deployment.chain_end == batch.get_index()) {
    const Chain& next = deployment.next_chain.chain;
    ChainNotice notice{next.list_function_names(), {}, batch.get_end().next_sequence};
    append_removed_types(deployment.chain, next, notice.removed_types);
    write_notice(std::move(notice));
  }
  return events;
}

}  // namespace chainkeeper
