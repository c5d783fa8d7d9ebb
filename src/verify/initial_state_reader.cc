#include "verify/initial_state_reader.h"

namespace chainkeeper {
namespace {

// Long enough for a batch whose operations are in a shard's snapshot to reach its event log.
constexpr Duration kQuietPeriod = 100ms;

}  // namespace

InitialStateReader::InitialStateReader(ClusterClient& client, const ClusterLayout& layout)
    : client_(client), layout_(layout), groups_(layout.list_groups()) {
  client.get_event_reader().start([this](std::uint32_t, LoggedEvent&&) { has_new_event_ = true; });
}

bool InitialStateReader::poll() {
  if (has_requested_snapshots_) {
    if (snapshots_.size() < groups_.size() || !has_read_past_snapshots()) return false;
    if (!has_new_event_) return true;
  }
  snapshots_.clear();
  has_new_event_ = false;
  has_requested_snapshots_ = true;
  for (const GroupId& group : groups_) {
    client_.get_snapshot_reader().read_snapshot(
        group, [this, group](Snapshot&& snapshot) { snapshots_[group] = std::move(snapshot); });
  }
  return false;
}

bool InitialStateReader::has_read_past_snapshots() const {
  // With the capture clock, nothing happens between records.
  const Duration delay = layout_.clock_mode == ClockMode::kLive ? kQuietPeriod : Duration::zero();
  for (std::uint32_t partition = 0; partition < layout_.partition_count; ++partition) {
    const auto summary =
        read_summary<PartitionSummary>(snapshots_.at(GroupId::for_partition(partition)));
    if (!client_.get_event_reader().has_read_up_to(partition, summary.next_sequence,
                                                   summary.time + delay)) {
      return false;
    }
  }
  return true;
}

}  // namespace chainkeeper
