#include "reload_tracker.h"

#include <algorithm>
#include <utility>

namespace chainkeeper::scan_detector {

ReloadTracker::ReloadTracker(TableSetup& setup, const Settings& settings, std::uint32_t partition)
    : settings_(settings),
      partition_(partition),
      window_change_(setup, "window_change"),
      start_time_(setup, kStartTableName),
      plan_(setup, "plan_summary", {.is_durable = true}),
      prefix_change_(setup, kPrefixChangeTableName, {.is_durable = true}),
      fetched_subscribers_(
          setup, "fetched_subscribers",
          {.max_row_count = settings.max_source_count, .expiry = Expiry::kDeferred}) {}

void ReloadTracker::record_partition_start() {
  start_time_.find_or_insert({});
  record_plan();
  open_window_change();
}

// Even a surviving replica can lack the last flows.
void ReloadTracker::record_recovery(RecoveryScope scope, Context& context) {
  if (const auto start_time = start_time_.find({})) start_time.erase();
  open_window_change();
  if (scope != RecoveryScope::kDurableTables) return;
  record_plan();
  context.defer_operation(RestoreBlocks{});
  // The reload of a restart precedes its recovery, and so has seen no block.
  if (prefix_change_.get_row_count() != 0) context.defer_operation(ExportBlocks{});
}

void ReloadTracker::record_reload(Context& context) {
  record_window(context);
  if (!record_plan()) return;
  const auto change = prefix_change_.find_or_insert({}, context.get_time());
  change.set_deadline(std::max(context.get_time() + plan_.peek({})->max_block_duration,
                               change.get_deadline() + Duration{1}));
  context.defer_operation(ExportBlocks{});
  if (partition_ == 0 && settings_.is_version_4) end_former_blocks(context);
}

// A range is added only together with its prefix, whose blocks are in the shards by then.
void ReloadTracker::end_former_blocks(Context& context) const {
  for (const SubscriberRange& range : settings_.plan.subscriber_ranges) {
    EndFormerBlocks operation{get_host_range(range.prefix),
                              std::uint64_t{1} << (64U - range.subscriber_prefix_length)};
    for (; operation.shard < context.get_shard_count(); ++operation.shard) context.post(operation);
  }
}

bool ReloadTracker::may_be_older_flow(const FlowKey& flow, Time attempt_time) const {
  if (flow.protocol != kUdp) return false;
  const Time* start_time = start_time_.peek({});
  return start_time != nullptr && *start_time != Time{} &&
         attempt_time < *start_time + settings_.get_idle_timeout(flow);
}

void ReloadTracker::fetch_block(HostId subscriber, Context& context) {
  if (prefix_change_.get_row_count() == 0 || !find_subscriber_partition(settings_.plan, subscriber))
    return;
  const Time end_time = prefix_change_.find({}).get_deadline();
  if (const auto fetched = fetched_subscribers_.find_or_insert(subscriber)) {
    if (fetched.get_deadline() == end_time) return;
    fetched.set_deadline(end_time);
  }
  context.call(TakeBlock{{subscriber}});
}

ReloadTracker::WindowChange& ReloadTracker::open_window_change() {
  WindowChange& change = *window_change_.find_or_insert({});
  if (change.window == Milliseconds::zero()) change = {settings_.window, settings_.window};
  return change;
}

void ReloadTracker::record_window(Context& context) {
  WindowChange& change = open_window_change();
  if (change.window == settings_.window) return;
  change = {settings_.window, change.window, context.get_time()};
  if (change.window < change.previous_window || !settings_.is_version_4) return;
  // The answers to the pending attempts are stored for the previous window too.
  RecordLongerWindow operation{context.get_time() + settings_.attempt_timeout};
  context.defer_operation(operation);
  for (; operation.shard < context.get_shard_count(); ++operation.shard) context.post(operation);
}

bool ReloadTracker::record_plan() {
  std::uint64_t prefix_hash = 0;
  for (const Prefix& prefix : settings_.plan.subscriber_prefixes) {
    prefix_hash += hash_value(get_host_range(prefix));
  }
  const auto plan = plan_.find_or_insert({});
  plan->max_block_duration = std::max<Duration>(plan->max_block_duration, settings_.block_duration);
  return std::exchange(plan->prefix_hash, prefix_hash) != prefix_hash;
}

}  // namespace chainkeeper::scan_detector
