#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "protocol/control_messages.h"
#include "protocol/data_messages.h"
#include "protocol/message_tunnels.h"
#include "protocol/node_options.h"
#include "protocol/peer_monitor.h"
#include "protocol/remote_links.h"
#include "protocol/report_schedule.h"
#include "protocol/snapshot.h"
#include "runtime/batch.h"
#include "store/bundle_store.h"
#include "store/dispatch/replay_budget.h"
#include "store/durable/node_disk.h"
#include "store/edge_status_table.h"
#include "store/host_clocks.h"
#include "store/input_delay_tracker.h"
#include "store/slow_link_detector.h"

namespace chainkeeper {

inline constexpr Duration kMinDeferralInterval = 8ms;
inline constexpr Duration kMinFailureInterval = 500ms;

struct StoreOptions {
  NodeOptions node;
  bool allows_fault_injection = false;
  std::function<Time()> read_wall_clock;
  // Receives the stamped records of each batch that may be crashing instances. Optional.
  std::function<void(std::uint32_t partition, BatchIndex batch, ByteView records)>
      save_suspended_batch;
  bool holds_only_shards = false;  // A request to the controller.
  // Of the applied entries that all replicas together keep for lagging ones on other nodes.
  std::uint64_t max_retained_log_byte_count = 256 << 20;
  std::function<MonotonicTime()> read_monotonic_clock;  // Optional; see HostClocks.
  // Only on a host with one CPU, whose instance and kernel leave this node a part of its time.
  std::function<Duration()> read_host_idle_time;
  // Tests lower it, so that ordinary batches are split.
  std::uint64_t max_unsplit_result_byte_count = kMaxBatchResultBytes;
  disk::Disk* disk = nullptr;  // It must outlive the node. Without one, a power cut loses all.
};

// What the replicas of one store node share.
struct StoreContext {
  StoreContext(Transport& node_transport, StoreOptions node_options)
      : transport(node_transport),
        options(std::move(node_options)),
        peers(transport, options.node.timeouts),
        clocks(transport, options.read_wall_clock, options.read_monotonic_clock),
        snapshots(transport),
        reports(options.node.report_interval) {}

  // Records `revision`. Returns false if a command of that revision is outdated.
  bool admit_revision(std::uint64_t revision) {
    spec_revision = std::max(spec_revision, revision);
    return revision == spec_revision;
  }

  // With one CPU, a successor has only half of its time for a further leadership. So the factor of
  // two in Slowdown::should_yield_to applies there even if no node is usually descheduled.
  int get_usual_descheduled_percent() const {
    constexpr int kMinOneCpuPercent = 10;
    return std::max(peers.get_usual_descheduled_percent(),
                    options.read_host_idle_time ? kMinOneCpuPercent : 0);
  }

  // Call it for each failover. One failure causes those of many groups at about the same time.
  void count_peer_failure() {
    if (now < next_failure_time) return;
    ++counters.peer_failure_count;
    next_failure_time = now + kMinFailureInterval;
  }

  Transport& transport;
  StoreOptions options;
  PeerMonitor peers;
  SlowLinkDetector slow_links{transport.get_id(), peers};
  ReplayBudget replays;
  MessageTunnels tunnels{transport};
  RemoteLinks remote_links{transport};
  HostClocks clocks;
  InputDelayTracker input_delays;
  EdgeStatusTable edges{transport};
  SnapshotServer snapshots;
  ReportSchedule reports;
  BundleStore bundles;
  NodeDisk disk{options.disk, transport.get_id()};
  ClusterLayout layout;
  std::vector<FunctionType> function_types;  // Parallel to layout.functions.
  // The highest revision of the controller's spec that a command or a peer has named. Raft messages
  // carry it, so every leader knows the revisions of the commands that its log came from.
  std::uint64_t spec_revision = 0;

  NodeCounters counters;
  MonotonicTime next_failure_time;  // An earlier failover belongs to the last counted failure.

  MonotonicTime now;       // Without this node's long pauses; for all timeouts.
  MonotonicTime host_now;  // With them; for `clocks`, and the time of groups.
  MonotonicTime withhold_commits_until;
  // Standbys are not urgent, so all of them get their deltas together, as often as a deferred
  // follower gets entries.
  Duration deferral_interval = kMinDeferralInterval;
  bool is_standby_update_due = false;
  bool has_standby_backlog = false;
  double retained_log_share = 0;  // Of StoreOptions::max_retained_log_byte_count.

  ParsedBatch scratch_batch;
  ByteWriter scratch_bytes;
};

}  // namespace chainkeeper
