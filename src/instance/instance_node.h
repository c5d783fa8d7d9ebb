#pragma once

#include <map>
#include <string>

#include "instance/partition_cache.h"
#include "instance/stand_in_runner.h"
#include "protocol/pause_filter.h"
#include "protocol/report_schedule.h"

namespace chainkeeper {

struct InstanceOptions {
  NodeOptions node;
  std::string requested_segment;  // Only reported; the controller assigns the segment.
  bool loads_in_background = true;
  // If set, it runs first in each thread whose work must not delay the event loop.
  std::function<void()> demote_thread;
  std::shared_ptr<StandInRunner> stand_in_runner;  // May be null.
  NodeId stand_in_parent;                          // As in NodeReport.
};

// A process that runs one segment for any number of partitions.
class InstanceNode final : public Node {
 public:
  // `registry` must outlive the node.
  InstanceNode(Transport& transport, const FunctionRegistry& registry, InstanceOptions options);

  void set_controller(const NodeId& controller) { reports_.set_controller(controller); }
  NodeReport make_report() const;
  // Returns null unless the cache of `partition` is loaded.
  const SegmentPipeline* find_loaded_pipeline(std::uint16_t partition) const {
    const auto found = caches_.find(partition);
    return found == caches_.end() ? nullptr : found->second.find_loaded_pipeline();
  }

  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override;
  void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) override;
  void handle_disconnect(const NodeId& peer, MonotonicTime now) override;
  MonotonicTime poll(MonotonicTime now) override;

 private:
  bool handle_data_message(const NodeId& from, ByteView message);
  void handle_control_message(const NodeId& from, ByteView message);
  void join_cluster(const ClusterLayout& layout);
  void handle_location(const GroupLocation& location);
  void update_routes(const UpdateRoutes& command);
  void resend_shard_requests();

  // Runs `handle` on the cache of the header's partition, unless the header is outdated.
  template <typename Handler>
  void handle_leader_message(const NodeId& from, const LeaderHeader& header, Handler handle);
  template <typename Handler>
  void run_on_partition(std::uint16_t partition, PartitionCache& cache, Handler handle);

  const FunctionRegistry& registry_;
  InstanceOptions options_;
  PauseFilter pauses_;
  InstanceContext context_;
  ReportSchedule reports_;
  std::map<std::uint16_t, PartitionCache> caches_;  // By partition.
  std::vector<GroupId> shards_;                     // Of its segment, as the last routes list them.
  std::map<std::uint16_t, Duration> partition_busy_times_;
  ProtocolVersion protocol_version_ = kBaseProtocolVersion;  // The newest that a leader has used.
  std::uint64_t routes_revision_ = 0;
  std::uint64_t join_revision_ = 0;
  std::string join_error_;
  std::set<StandIn> stand_ins_;
  bool has_leader_input_ = false;  // Since the last poll.
};

}  // namespace chainkeeper
