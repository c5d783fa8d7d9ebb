#include "verify/history_collector.h"

#include <utility>

namespace chainkeeper {

HistoryCollector::HistoryCollector(ClusterClient& client, const ClusterLayout& layout,
                                   bool acknowledges_events)
    : client_(client),
      layout_(layout),
      groups_(layout.list_groups()),
      acknowledges_events_(acknowledges_events) {
  history_.has_live_clock = layout.clock_mode == ClockMode::kLive;
  history_.partitions.resize(layout.partition_count);
  client.get_event_reader().start([this](std::uint32_t partition, LoggedEvent&& event) {
    handle_event(partition, std::move(event));
  });
}

void HistoryCollector::select_groups(std::vector<GroupId> groups) {
  groups_ = std::move(groups);
  std::vector<std::uint32_t> partitions;
  for (const GroupId& group : groups_) {
    if (group.is_partition()) partitions.push_back(group.index);
  }
  client_.get_event_reader().select_partitions(partitions);
}

void HistoryCollector::set_coverages(const OrderCoverages& coverages) {
  for (const auto& [shard, coverage] : coverages) {
    if (std::exchange(coverages_[shard], coverage) != coverage) ++progress_count_;
  }
}

void HistoryCollector::read_final_state(const std::vector<StampPosition>& positions) {
  step_ = Step::kPartitionSnapshots;
  for (const GroupId& group : groups_) {
    if (!group.is_partition()) continue;
    read_snapshot(group, [position = positions.at(group.index)](const Snapshot& snapshot) {
      const auto summary = read_summary<PartitionSummary>(snapshot);
      return StampPosition{summary.next_sequence, summary.time} >= position;
    });
  }
}

// With a live clock, timers issue operations throughout. Each step therefore reads at least as far
// as the one before, and the last ends at a point where no shard's order has a gap.
bool HistoryCollector::poll() {
  if (step_ == Step::kComplete) return true;
  if (acknowledges_events_) client_.get_event_reader().acknowledge_events();
  if (step_ == Step::kPartitionSnapshots && !find_missing_snapshot()) {
    step_ = Step::kEventsUpToPartitions;
  }
  if (step_ == Step::kEventsUpToPartitions && !find_missing_events()) read_shard_snapshots();
  if (step_ == Step::kShardSnapshots && !find_missing_snapshot()) step_ = Step::kEventsUpToShards;
  if (step_ != Step::kEventsUpToShards || find_missing_events()) return false;
  for (const GroupId& group : groups_) {
    if (!group.is_partition()) continue;
    history_.partitions[group.index].end_time =
        *client_.get_event_reader().get_end_time(group.index);
  }
  step_ = Step::kComplete;
  return true;
}

std::string HistoryCollector::describe_wait() const {
  if (const auto group = find_missing_snapshot()) {
    return "the snapshot of " + layout_.format_group(*group);
  }
  const auto group = find_missing_events();
  return group ? "the events of " + layout_.format_group(*group) : "nothing";
}

void HistoryCollector::handle_event(std::uint32_t partition, LoggedEvent&& event) {
  if (step_ == Step::kComplete || std::holds_alternative<StoreEvent>(event)) return;
  if (!std::holds_alternative<ProgressStamp>(event)) ++progress_count_;
  if (const auto* order = std::get_if<SharedOrder>(&event)) {
    coverages_[GroupId::for_shard(order->function_id, order->shard)].merge(
        {order->operation_count, order->first_position + order->operation_count});
  }
  history_.partitions[partition].add_event(std::move(event));
}

void HistoryCollector::read_snapshot(const GroupId& group,
                                     std::function<bool(const Snapshot&)> is_recent) {
  client_.get_snapshot_reader().read_snapshot(
      group, [this, group, is_recent = std::move(is_recent)](Snapshot&& snapshot) {
        if (!is_recent(snapshot)) return read_snapshot(group, is_recent);
        history_.final_snapshots[group] = std::move(snapshot);
        ++progress_count_;
      });
}

void HistoryCollector::read_shard_snapshots() {
  step_ = Step::kShardSnapshots;
  for (const GroupId& group : groups_) {
    if (group.is_partition()) continue;
    read_snapshot(group, [position = coverages_[group].end_position](const Snapshot& snapshot) {
      return read_summary<ShardSummary>(snapshot).operation_count >= position;
    });
  }
}

std::optional<GroupId> HistoryCollector::find_missing_snapshot() const {
  for (const GroupId& group : groups_) {
    const bool is_requested = group.is_partition() || step_ >= Step::kShardSnapshots;
    if (is_requested && !history_.final_snapshots.contains(group)) return group;
  }
  return std::nullopt;
}

std::optional<GroupId> HistoryCollector::find_missing_events() const {
  const EventReader& reader = client_.get_event_reader();
  for (const auto& [group, snapshot] : history_.final_snapshots) {
    if (group.is_partition()) {
      const auto summary = read_summary<PartitionSummary>(snapshot);
      if (!reader.has_read_up_to(group.index, summary.next_sequence, summary.time) ||
          !reader.get_end_time(group.index)) {
        return group;
      }
      continue;
    }
    const OrderCoverage& coverage = coverages_.at(group);
    const std::uint64_t first_position =
        history_.initial_snapshots.empty()
            ? 0
            : read_summary<ShardSummary>(history_.initial_snapshots.at(group)).operation_count;
    if (first_position + coverage.operation_count <
        std::max(coverage.end_position, read_summary<ShardSummary>(snapshot).operation_count)) {
      return group;
    }
  }
  return std::nullopt;
}

}  // namespace chainkeeper
