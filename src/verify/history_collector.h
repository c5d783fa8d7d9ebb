#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "edge/cluster_client.h"
#include "verify/history.h"

namespace chainkeeper {

// The operations of one shard that the events received so far account for.
struct OrderCoverage {
  std::uint64_t operation_count = 0;
  std::uint64_t end_position = 0;

  void merge(const OrderCoverage& other) {
    operation_count += other.operation_count;
    end_position = std::max(end_position, other.end_position);
  }

  friend bool operator==(const OrderCoverage&, const OrderCoverage&) = default;
};

using OrderCoverages = std::map<GroupId, OrderCoverage>;  // By shard.

// Reads the events and the final snapshots of a cluster. It performs no I/O: the caller drives
// `client`, and calls poll after each step.
class HistoryCollector {
 public:
  // Starts the client's event reader. If `acknowledges_events`, the store may discard the events
  // that it receives. `client` must not be driven after the collector is destroyed.
  HistoryCollector(ClusterClient& client, const ClusterLayout& layout,
                   bool acknowledges_events = true);

  // Call it before read_final_state if a reload has changed the chain.
  void set_layout(const ClusterLayout& layout) {
    layout_ = layout;
    groups_ = layout.list_groups();
  }

  // Reads only `groups`, so that several collectors can divide a cluster. The one that has the
  // shards needs set_coverages with the sum of the others' coverages.
  void select_groups(std::vector<GroupId> groups);
  const OrderCoverages& get_coverages() const { return coverages_; }
  void set_coverages(const OrderCoverages& coverages);
  // Returns whether all snapshots have arrived, and only later events can complete the history.
  bool awaits_last_events() const { return step_ == Step::kEventsUpToShards; }
  // Lets a complete history grow again, until the next poll that returns true.
  void resume_reading() { step_ = Step::kEventsUpToShards; }

  // Starts reading snapshots that are at or after `positions`, which is by partition. Call it once,
  // after the last outcome.
  void read_final_state(const std::vector<StampPosition>& positions);

  // Returns true once the history is complete; it then no longer changes.
  bool poll();

  // Returns what an incomplete history waits for, such as "the snapshot of partition 3".
  std::string describe_wait() const;

  // Returns a number that grows whenever an event or a snapshot arrives.
  std::uint64_t get_progress_count() const { return progress_count_; }

  StoreHistory& get_history() { return history_; }

 private:
  enum class Step : std::uint8_t {
    kTraffic,
    kPartitionSnapshots,
    kEventsUpToPartitions,
    kShardSnapshots,
    kEventsUpToShards,
    kComplete,
  };

  void handle_event(std::uint32_t partition, LoggedEvent&& event);
  void read_snapshot(const GroupId& group, std::function<bool(const Snapshot&)> is_recent);
  void read_shard_snapshots();
  std::optional<GroupId> find_missing_snapshot() const;
  std::optional<GroupId> find_missing_events() const;

  ClusterClient& client_;
  ClusterLayout layout_;
  std::vector<GroupId> groups_;
  bool acknowledges_events_;
  Step step_ = Step::kTraffic;
  StoreHistory history_;
  OrderCoverages coverages_;
  std::uint64_t progress_count_ = 0;
};

}  // namespace chainkeeper
