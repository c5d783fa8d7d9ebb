#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/balance.h"
#include "protocol/control_messages.h"

namespace chainkeeper {

// How long a restart waits for a collector, which can prove the disks outdated.
inline constexpr Duration kCollectorReportTimeout = 30s;

struct KnownNode {
  NodeId id;
  NodeReport report;  // The latest.
  MonotonicTime first_report_time;
  // The first report from its data directory, since which no holder has run for
  // kCollectorReportTimeout and then ended. So a node that keeps crashing prolongs no wait.
  MonotonicTime disk_return_time;
  MonotonicTime report_time;
  MonotonicTime expiry_time;
  MonotonicTime confirmed_expiry_time;  // Applies if a peer reports that the node is silent.
  // The reports before and after the last time that it counted as dead.
  MonotonicTime silence_start_time;
  MonotonicTime silence_end_time;
  bool is_alive = true;
  bool is_disconnected = false;                         // Since the latest report.
  MonotonicTime heartbeat_time = MonotonicTime::min();  // Of the last GatewayHeartbeat.
  bool has_exited = false;  // It is dead and disconnected, and sends no heartbeats.
  // Why a repair onto this node stalled. It gets no replicas while this is not empty.
  std::string repair_error;
  MonotonicTime repair_error_end;

  std::uint64_t records_per_second = 0;
  std::uint64_t sampled_record_count = 0;
  double load = 0;  // The busy share of its event loop, from 0 to 1.
  Duration sampled_busy_time{};
  // The part of `load` that each partition causes. It omits those without a measurement.
  std::map<std::uint16_t, double> partition_shares;
  std::map<std::uint16_t, std::uint64_t> sampled_partition_costs;
  int descheduled_percent = 0;
  Duration sampled_descheduled_time{};
  MonotonicTime sample_time;

  // A node that belongs to no cluster counts, because the controller makes it join.
  bool is_member_of(std::uint64_t cluster_id) const {
    return report.cluster_id == cluster_id || report.cluster_id == 0;
  }

  // A gateway is only a client, and follows whichever cluster runs.
  bool is_live_server() const { return is_alive && report.role != NodeRole::kGateway; }

  // Two processes hold neither one address nor one data directory.
  bool is_successor_of(const NodeId& node) const {
    return id != node && (id.address == node.address || holds_directory_of(node));
  }
  bool holds_directory_of(const NodeId& node) const {
    return std::ranges::count(report.disk.predecessors, node.incarnation) > 0;
  }

  bool is_stand_in() const { return !report.stand_in_parent.is_empty(); }

  Candidate make_candidate() const {
    return {id, hash_bytes(get_text_bytes(report.failure_domain)), report.holds_only_shards};
  }
};

// The nodes that report to this controller, and whether they are alive.
class NodeRegistry {
 public:
  explicit NodeRegistry(Duration node_timeout) : node_timeout_(node_timeout) {}

  // Puts the segments of every PartitionReport, also of later ones, in the order of `segments`.
  void set_segments(std::vector<SegmentConfig> segments);

  void record_report(const NodeId& from, NodeReport report, MonotonicTime now);

  // Shortens the node's timeout, because a closed connection usually means a dead process. Returns
  // true if the caller should ask the node for a report.
  bool record_disconnect(const NodeId& peer, MonotonicTime now);

  // A gateway that sends only heartbeats for a node timeout becomes known, as a dead one.
  void record_heartbeat(const NodeId& from, const std::string& name, MonotonicTime now);

  void record_collector_report(const CollectorReport& report) {
    get_flushed_positions(report.cluster_id).merge_positions(report);
    reporting_collectors_.emplace(report.cluster_id, report.collector_id);
  }
  void record_flushed_shards(std::uint64_t cluster_id, std::map<GroupId, ImagePosition> positions) {
    CollectorReport report{cluster_id};
    report.shard_positions.value = std::move(positions);
    get_flushed_positions(cluster_id).merge_positions(report);
  }
  // Returns the latest position of each group that any witness has reported.
  CollectorReport& get_flushed_positions(std::uint64_t cluster_id) {
    return collector_reports_.try_emplace(cluster_id, CollectorReport{cluster_id}).first->second;
  }
  bool has_any_collector_report(std::uint64_t cluster_id) const {
    const auto first = reporting_collectors_.lower_bound({cluster_id, 0});
    return first != reporting_collectors_.end() && first->first == cluster_id;
  }
  bool has_collector_report(std::uint64_t cluster_id, std::uint64_t collector_id) const {
    return reporting_collectors_.contains({cluster_id, collector_id});
  }
  // Returns the latest position of `group` that any witness has reported, or zeros.
  ImagePosition get_collected_position(std::uint64_t cluster_id, const GroupId& group) const;

  // Sets the repair_error of a known node until `end_time`.
  void record_stalled_repair(const NodeId& id, std::string error, MonotonicTime end_time);

  // Gives every live node a full timeout again, after this process did not run.
  void extend_timeouts(MonotonicTime now);

  // Marks silent nodes as dead, and forgets dead ones after an hour or once their name is reused.
  void expire_nodes(MonotonicTime now);

  const std::map<NodeId, KnownNode>& get_nodes() const { return nodes_; }

  // Returns nullptr for a node that is dead or unknown.
  const KnownNode* find_live_node(const NodeId& id) const;

  // Erases the nodes whose address has a later process. One that is only silent or unknown can
  // return, so those go only to bound the list, from its start.
  void erase_ended_nodes(std::vector<NodeId>& ids) const;
  // Erases the first silent nodes of `ids` beyond a fixed number.
  void limit_silent_nodes(std::vector<NodeId>& ids) const;

  // Returns the live members of a cluster that have `role`, ordered by name. A node that has
  // refused to join is no member.
  std::vector<const KnownNode*> list_members(std::uint64_t cluster_id, NodeRole role) const;

 private:
  void restart_timeout(KnownNode& node, MonotonicTime now) const;
  void align_segments(NodeReport& report) const;

  Duration node_timeout_;
  std::vector<SegmentConfig> segments_;
  std::map<NodeId, KnownNode> nodes_;
  std::map<std::uint64_t, CollectorReport> collector_reports_;              // By cluster ID.
  std::set<std::pair<std::uint64_t, std::uint64_t>> reporting_collectors_;  // Cluster ID, own ID.
  // The times of the first and the last heartbeat of each gateway that has sent no report.
  std::map<NodeId, std::pair<MonotonicTime, MonotonicTime>> unreported_gateways_;
};

// Orders "store:9" before "store:10".
bool is_name_less(const std::string& left, const std::string& right);

}  // namespace chainkeeper
