#pragma once

#include <map>
#include <string>

#include "protocol/document_revision.h"
#include "protocol/pause_filter.h"
#include "store/replica_scheduler.h"

namespace chainkeeper {

// A process that hosts replicas of partitions and shards.
class StoreNode final : public Node {
 public:
  // `registry` must outlive the node.
  StoreNode(Transport& transport, const FunctionRegistry& registry, StoreOptions options)
      : registry_(registry), store_(transport, std::move(options)) {}

  void set_controller(const NodeId& controller) { store_.reports.set_controller(controller); }
  NodeReport make_report() const;
  // These two activate the replica.
  Replica* find_replica(const GroupId& group) { return replicas_.activate_replica(group); }
  // Returns null unless this node is the ready leader of `partition`.
  PartitionLeader* find_leader(std::uint16_t partition);

  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override;
  void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) override;
  void handle_disconnect(const NodeId& peer, MonotonicTime now) override;
  MonotonicTime poll(MonotonicTime now) override;

 private:
  void set_time(MonotonicTime host_time);
  bool handle_data_message(const NodeId& from, ByteView message);
  bool handle_snapshot_message(const NodeId& from, ByteView message);
  bool handle_link_message(const NodeId& from, ByteView message);
  void handle_control_message(const NodeId& from, ByteView message);
  void handle_hang(const NodeId& instance, const HangNotice& notice);
  // Requires a notice with a partition.
  void handle_hanging_batch(const NodeId& instance, const HangNotice& notice);
  std::vector<NodeId> list_members(const GroupId& group);
  void join_cluster(const JoinCluster& command);
  void recover_from_image(const RecoverGroup& command);
  void store_bundle(StoredBundle bundle);
  void answer_revision_query(const SocketAddress& from, const QueryDocumentRevision& query);
  void answer_location_query(const SocketAddress& from, const LocateGroup& query);

  bool is_own_cluster(std::uint64_t cluster_id) const {
    return cluster_id != 0 && cluster_id == store_.layout.cluster_id;
  }
  // These three are for input that idle groups have too, and do not activate the replica.
  Replica* find_replica(const GroupId& group, Generation generation);
  // Creates an empty replica if there is none, or only one of an older generation.
  Replica* find_or_add_replica(const GroupId& group, Generation generation);
  Dispatcher* find_dispatcher(std::uint16_t partition, Generation generation);

  const FunctionRegistry& registry_;
  PauseFilter pauses_;
  StoreContext store_;
  ReplicaScheduler replicas_{store_};
  std::map<GroupId, std::vector<NodeId>> routes_;
  std::uint64_t routes_revision_ = 0;
  std::uint64_t nonce_ = 0;  // As in NodeReport.
  std::uint64_t join_revision_ = 0;
  std::string join_error_;
  TableLayouts added_operations_;
  TableLayouts extended_layouts_;  // As in NodeReport.
};

}  // namespace chainkeeper
