// Asks the active instances about their functions' tables.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "control/cluster_lookup.h"
#include "control/cluster_status.h"
#include "control/etcd_client.h"
#include "net/socket_transport.h"
#include "protocol/query_messages.h"

namespace chainkeeper {

// The controller's status, which names the partitions' voters. Any thread may use it.
class StatusCache {
 public:
  using ClusterGetter = std::function<std::shared_ptr<const RunningCluster>()>;

  // `timeout` is for the first status. `get_cluster` must need no controller.
  StatusCache(EtcdEndpoints etcd, Duration timeout, ClusterGetter get_cluster = {})
      : etcd_(std::move(etcd)), timeout_(timeout), get_cluster_(std::move(get_cluster)) {}

  // Returns one of an initialized cluster that is at most a second old, or the last one while no
  // controller answers. Its layout and configuration are never older than those of `get_cluster`.
  // Throws std::runtime_error if there is none.
  std::shared_ptr<const ClusterStatus> get_status();
  // The next call of get_status asks the controller.
  void expire_status();

 private:
  std::shared_ptr<const ClusterStatus> get_controller_status();

  EtcdEndpoints etcd_;
  Duration timeout_;
  ClusterGetter get_cluster_;
  std::mutex mutex_;
  std::shared_ptr<const ClusterStatus> status_;
  MonotonicTime refresh_time_;
};

// One thread at a time may use it.
class FunctionQuerier {
 public:
  using AnswerHandler = std::function<void(const FunctionQuery&, FunctionAnswer&&)>;

  // Each call of run_queries may take `timeout`.
  FunctionQuerier(StatusCache& statuses, Duration timeout);

  StatusCache& get_statuses() const { return statuses_; }

  // Sets the IDs, times and slots of `queries`, and repeats a scan until the table's end. An
  // instance has one small query at a time, so that its packets pass in between. The answers
  // include every batch that was committed before the call. Throws std::runtime_error.
  void run_queries(std::vector<FunctionQuery> queries, const AnswerHandler& handle_answer);

  // Call it regularly between queries: a key rotation waits for every transport with a peer.
  void run_idle(Duration duration);

 private:
  // The queries of one instance. The first is in flight.
  struct InstanceQueue {
    std::deque<FunctionQuery> queries;
    MonotonicTime deadline;
  };

  // The queries that wait for a quorum of their partition's voters to confirm its leader.
  struct LeaderSearch {
    PartitionQuery request;
    MonotonicTime deadline;
    std::vector<FunctionQuery> queries;
    std::map<NodeId, std::optional<PartitionAnswer>> answers;  // By each voter that was asked.
  };

  void route_queries();
  void query_voters(LeaderSearch& search, const std::vector<NodeId>& voters);
  void receive_answer(const NodeId& from, const PartitionAnswer& answer);
  void queue_queries(std::vector<FunctionQuery> queries, const PartitionAnswer& leader);
  void abandon_search(std::uint16_t partition);
  void send_first_query(const NodeId& instance, InstanceQueue& queue);
  void receive_answer(const NodeId& from, FunctionAnswer answer,
                      const AnswerHandler& handle_answer);
  void abandon_instance(const NodeId& instance, std::string_view cause);
  void record_failure(const FunctionQuery& query, std::string_view cause);

  StatusCache& statuses_;
  Duration timeout_;
  SocketTransport transport_;
  std::uint64_t last_request_id_ = 0;
  std::vector<FunctionQuery> unrouted_queries_;
  MonotonicTime routing_time_;
  std::shared_ptr<const ClusterStatus> status_;     // Of the last routing.
  std::map<std::uint16_t, LeaderSearch> searches_;  // By partition.
  std::map<NodeId, InstanceQueue> queues_;
  std::string failure_;
};

}  // namespace chainkeeper
