#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "edge/cluster_client.h"
#include "verify/history.h"

namespace chainkeeper {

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

  // The operations of one shard that the events received so far account for.
  struct OrderCoverage {
    std::uint64_t operation_count = 0;
    std::uint64_t end_position = 0;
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
  std::map<GroupId, OrderCoverage> coverages_;
  std::uint64_t progress_count_ = 0;
};

}  // namespace chainkeeper
