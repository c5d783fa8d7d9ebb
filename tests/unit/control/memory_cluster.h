// A controller, store nodes and instances in one thread, on a lossless network in virtual time.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "control/controller.h"

namespace chainkeeper {

// Loads a NAT and a scan detector. `nat_keys` is added to the NAT's table.
LoadedChain load_test_chain(std::uint32_t partition_count, std::uint32_t instance_count,
                            std::string_view nat_keys = "");

class MemoryCluster final : private ControllerStorage {
 public:
  // Starts a controller. Each step takes `step` of virtual time, and is also the network's delay.
  explicit MemoryCluster(Duration step = 5ms);
  ~MemoryCluster() override;

  // A node without a `host` has its own. Hosts take three failure domains in turn. A store node is
  // named "store:N", and an instance, which is a spare, "instance:N".
  std::vector<NodeId> add_stores(std::size_t count, std::optional<std::uint32_t> host = {});
  std::vector<NodeId> add_instances(std::size_t count, std::optional<std::uint32_t> host = {});

  void kill_node(const NodeId& id);
  void set_paused(const NodeId& id, bool is_paused);
  // Loses what has arrived for a paused node, as if it had been cut off instead.
  void discard_input(const NodeId& id);
  // Sets the busy share that the node's transport measures.
  void set_load(const NodeId& id, double load);
  // Adds `cost` to the node's busy time for each packet that it stamps or processes from now on.
  void set_packet_cost(const NodeId& id, Duration cost);
  // Starts an edge that sends `packet_counts[partition]` packets in each step.
  void start_traffic(const ClusterStatus& status, std::vector<int> packet_counts);
  // Kills the controller, and elects a new one that reads `stored_spec`.
  void replace_controller(const ControllerOptions& options = {});
  const NodeId& get_controller_id() const { return controller_id_; }
  NodeReport make_instance_report(const NodeId& id) const;

  void run_for(Duration duration);
  // Repeats the request while the controller is unavailable.
  ControlReply send_request(const OperatorRequest& request);
  ClusterStatus fetch_status() { return send_request(StatusRequest{}).status.value(); }
  // Fails the test after a minute of virtual time.
  ClusterStatus wait_for_status(const std::function<bool(const ClusterStatus&)>& is_done);
  // Waits until the controller has noticed earlier changes, and has nothing left to do.
  ClusterStatus wait_until_converged();

  // From now on the reports show exactly one of `partitions` without a leader, each for a second in
  // turn. They must have the same leader.
  void hide_leaders_in_turn(std::vector<std::uint32_t> partitions);

  int count_placement_commands();
  // Replaces the controller, and counts its placement commands during `duration`.
  int count_moves_of_new_controller(Duration duration);

  std::optional<ClusterSpec> stored_spec;
  bool is_storage_available = true;
  std::optional<MessageType> dropped_command;  // The controller's messages of this type are lost.
  std::function<void(const NodeId&, NodeReport&)> edit_report;  // On its way to the controller.
  // Of the controller's messages.
  std::map<MessageType, int> command_counts;
  std::size_t max_command_byte_count = 0;
  int report_count = 0;
  Duration controller_cpu_time{};

 private:
  struct Endpoint;
  struct Delivery {
    NodeId from;
    NodeId to;  // Only the address for a datagram.
    std::vector<std::uint8_t> bytes;
  };

  void save_spec(const ClusterSpec& spec) override { unsaved_spec_ = spec; }
  void publish_summary(const ClusterSummary& /*summary*/) override {}

  Endpoint& add_endpoint(std::optional<std::uint32_t> ip = {});
  template <typename ReportingNode, typename Options>
  std::vector<NodeId> add_nodes(const std::string& role, std::size_t count,
                                std::optional<std::uint32_t> host, Options options);
  void run_step();
  void run_endpoint(Endpoint& endpoint);

  Duration step_;
  MonotonicTime now_{3600s};
  std::vector<std::unique_ptr<Endpoint>> endpoints_;  // By port.
  std::vector<Delivery> deliveries_;
  std::map<std::string, std::size_t> name_counts_;
  Endpoint* client_ = nullptr;
  std::function<void()> send_packets_;
  std::optional<ControlReply> reply_;
  NodeId controller_id_;
  Controller* controller_ = nullptr;
  std::optional<ClusterSpec> unsaved_spec_;
};

}  // namespace chainkeeper
