#include "memory_cluster.h"

#include <ctime>

#include <spdlog/spdlog.h>

#include "chainkeeper/program.h"
#include "control/controller_client.h"
#include "edge/cluster_client.h"
#include "instance/instance_node.h"
#include "store/store_node.h"

namespace chainkeeper {
namespace {

constexpr Duration kTestTimeout = 60s;
constexpr std::uint32_t kFirstHostIp = 1U << 16U;

const FunctionRegistry& get_registry() {
  static const FunctionRegistry registry = get_builtin_functions();
  return registry;
}

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + Duration(time.tv_nsec);
}

}  // namespace

LoadedChain load_test_chain(std::uint32_t partition_count, std::uint32_t instance_count,
                            std::string_view nat_keys) {
  const std::string text = fmt::format(R"(
    cluster.partitions = {0}
    network.subscriber_prefixes = ["100.64.0.0/10"]
    [[function]]
    type = "nat"
    instances = {1}
    public_prefixes = ["198.18.0.0/22"]
    {2}
    [[function]]
    type = "scan_detector"
    instances = {1})",
                                       partition_count, instance_count, nat_keys);
  return load_chain({"chain.toml", text}, get_registry());
}

struct MemoryCluster::Endpoint final : Transport {
  Endpoint(MemoryCluster& owner, const NodeId& node_id) : cluster(owner), id(node_id) {}

  const NodeId& get_id() const override { return id; }

  void send_encoded_message(const NodeId& to, const MessageBuffer& message) override {
    std::vector<std::uint8_t>& bytes = cluster.deliveries_.emplace_back(Delivery{id, to}).bytes;
    message.visit_parts(
        [&](ByteView part) { bytes.insert(bytes.end(), part.begin(), part.end()); });
    if (static_cast<MessageType>(bytes[0]) == NodeReport::kType) ++cluster.report_count;
    if (cluster.edit_report) {
      dispatch(ByteView(bytes), [&](NodeReport report) {
        cluster.edit_report(id, report);
        const SharedBytes edited = CommandSender::encode_message(report);
        bytes.assign(edited.get_view().begin(), edited.get_view().end());
      });
    }
    if (id != cluster.controller_id_ || to == cluster.client_->id) return;
    ++cluster.command_counts[static_cast<MessageType>(bytes[0])];
    cluster.max_command_byte_count = std::max(cluster.max_command_byte_count, bytes.size());
    if (static_cast<MessageType>(bytes[0]) == cluster.dropped_command)
      cluster.deliveries_.pop_back();
  }

  void send_encoded_datagram(const SocketAddress& to, ByteView datagram) override {
    cluster.deliveries_.push_back({id, {0, to}, {datagram.begin(), datagram.end()}});
  }

  Duration get_busy_time() const override { return busy_time; }
  void disconnect(const NodeId& /*peer*/) override {}

  void add_busy_time() {
    busy_time += std::chrono::duration_cast<Duration>(cluster.step_ * load);
    if (packet_cost == 0s) return;
    const std::uint64_t count = count_packets();
    busy_time += packet_cost * (count - std::exchange(charged_packet_count, count));
  }

  MemoryCluster& cluster;
  NodeId id;
  std::unique_ptr<Node> node;  // Null once it is killed.
  std::function<void(const NodeId&)> set_controller;
  std::function<std::uint64_t()> count_packets;
  Duration packet_cost{};
  std::uint64_t charged_packet_count = 0;
  bool is_paused = false;
  double load = 0;
  Duration busy_time{};
  std::vector<Delivery> inbox;
  MonotonicTime deadline;
};

MemoryCluster::MemoryCluster(Duration step) : step_(step), client_(&add_endpoint()) {
  spdlog::set_level(spdlog::level::off);
  client_->node = std::make_unique<MessageReceiver>([this](const NodeId&, ByteView message) {
    dispatch(message, [&](ControlReply reply) { reply_ = std::move(reply); });
  });
  replace_controller();
}

MemoryCluster::~MemoryCluster() = default;

std::vector<NodeId> MemoryCluster::add_stores(std::size_t count,
                                              std::optional<std::uint32_t> host) {
  return add_nodes<StoreNode>("store", count, host,
                              StoreOptions{.read_wall_clock = [] { return Time(1s); }});
}

std::vector<NodeId> MemoryCluster::add_instances(std::size_t count,
                                                 std::optional<std::uint32_t> host) {
  return add_nodes<InstanceNode>("instance", count, host,
                                 InstanceOptions{.loads_in_background = false});
}

void MemoryCluster::kill_node(const NodeId& id) { endpoints_[id.address.port]->node.reset(); }

void MemoryCluster::set_paused(const NodeId& id, bool is_paused) {
  endpoints_[id.address.port]->is_paused = is_paused;
}

void MemoryCluster::discard_input(const NodeId& id) { endpoints_[id.address.port]->inbox.clear(); }

void MemoryCluster::set_load(const NodeId& id, double load) {
  endpoints_[id.address.port]->load = load;
}

void MemoryCluster::set_packet_cost(const NodeId& id, Duration cost) {
  Endpoint& endpoint = *endpoints_[id.address.port];
  endpoint.packet_cost = cost;
  endpoint.charged_packet_count = endpoint.count_packets();
}

// The packets are malformed, and count as load like any others.
void MemoryCluster::start_traffic(const ClusterStatus& status, std::vector<int> packet_counts) {
  ClusterAccess access{*status.layout};
  for (const GroupStatus& group : status.groups)
    access.routes.push_back({group.group, group.voters});
  Endpoint& endpoint = add_endpoint();
  auto client = std::make_unique<ClusterClient>(endpoint, access);
  EdgeClient& edge = client->get_edge();
  edge.set_outcome_handler([](std::uint32_t, const Outcome&) {});
  endpoint.node = std::move(client);
  send_packets_ = [&edge, packet_counts = std::move(packet_counts)] {
    for (std::uint32_t partition = 0; partition < packet_counts.size(); ++partition) {
      for (int count = 0; count < packet_counts[partition]; ++count) {
        edge.submit_record(partition, {RecordKind::kOutboundPacket, {}, get_text_bytes("packet")});
      }
    }
    edge.flush();
  };
}

void MemoryCluster::replace_controller(const ControllerOptions& options) {
  if (controller_ != nullptr) kill_node(controller_id_);
  unsaved_spec_.reset();
  Endpoint& endpoint = add_endpoint();
  controller_id_ = endpoint.id;
  ControllerStorage& storage = *this;
  auto controller = std::make_unique<Controller>(endpoint, storage, options);
  controller_ = controller.get();
  endpoint.node = std::move(controller);
  controller_->handle_election(stored_spec, now_);
  for (const auto& other : endpoints_) {
    if (other->node && other->set_controller) other->set_controller(controller_id_);
  }
}

NodeReport MemoryCluster::make_instance_report(const NodeId& id) const {
  return dynamic_cast<InstanceNode&>(*endpoints_[id.address.port]->node).make_report();
}

void MemoryCluster::run_for(Duration duration) {
  for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) run_step();
}

ControlReply MemoryCluster::send_request(const OperatorRequest& request) {
  const MonotonicTime deadline = now_ + kTestTimeout;
  do {
    reply_.reset();
    client_->send_message(controller_id_, ControlRequest{1, request});
    while (!reply_ && now_ < deadline) run_step();
    if (!reply_) return {.code = ReplyCode::kUnavailable};
  } while (reply_->code == ReplyCode::kUnavailable);
  return *reply_;
}

ClusterStatus MemoryCluster::wait_for_status(
    const std::function<bool(const ClusterStatus&)>& is_done) {
  for (const MonotonicTime deadline = now_ + kTestTimeout; now_ < deadline;) {
    if (ClusterStatus status = fetch_status(); is_done(status)) return status;
  }
  throw std::runtime_error("the expected status did not occur");
}

ClusterStatus MemoryCluster::wait_until_converged() {
  run_for(ControllerOptions{}.node_timeout + 200ms);
  return wait_for_status([](const ClusterStatus& status) { return status.is_converged; });
}

void MemoryCluster::hide_leaders_in_turn(std::vector<std::uint32_t> partitions) {
  edit_report = [this, partitions = std::move(partitions)](const NodeId&, NodeReport& report) {
    const GroupId group =
        GroupId::for_partition(partitions[now_.time_since_epoch() / 1s % partitions.size()]);
    const auto replica = std::ranges::find(report.replicas, group, &ReplicaReport::group);
    if (replica == report.replicas.end()) return;
    replica->is_leader = false;
    replica->partition.reset();
  };
}

int MemoryCluster::count_placement_commands() {
  return command_counts[MessageType::kSetVoters] +
         command_counts[MessageType::kTransferLeadership] +
         command_counts[MessageType::kAssignInstances];
}

int MemoryCluster::count_moves_of_new_controller(Duration duration) {
  command_counts.clear();
  replace_controller();
  run_for(duration);
  return count_placement_commands();
}

MemoryCluster::Endpoint& MemoryCluster::add_endpoint(std::optional<std::uint32_t> ip) {
  const auto index = static_cast<std::uint16_t>(endpoints_.size());
  const NodeId id{hash_value(std::uint32_t{index}), {ip.value_or(index), index}};
  return *endpoints_.emplace_back(std::make_unique<Endpoint>(*this, id));
}

template <typename ReportingNode, typename Options>
std::vector<NodeId> MemoryCluster::add_nodes(const std::string& role, std::size_t count,
                                             std::optional<std::uint32_t> host, Options options) {
  std::vector<NodeId> ids;
  while (ids.size() < count) {
    const std::size_t index = name_counts_[role]++;
    options.node = {fmt::format("{}:{}", role, index),
                    fmt::format("host:{}", host.value_or(index) % 3)};
    Endpoint& endpoint = add_endpoint(host ? std::optional(kFirstHostIp + *host) : std::nullopt);
    auto node = std::make_unique<ReportingNode>(endpoint, get_registry(), options);
    endpoint.set_controller = std::bind_front(&ReportingNode::set_controller, node.get());
    endpoint.count_packets = [&reporter = *node] {
      return reporter.make_report().counters.processed_record_count;
    };
    endpoint.set_controller(controller_id_);
    endpoint.node = std::move(node);
    ids.push_back(endpoint.id);
  }
  return ids;
}

void MemoryCluster::run_step() {
  now_ += step_;
  if (send_packets_) send_packets_();
  if (unsaved_spec_ && is_storage_available) {
    stored_spec = std::exchange(unsaved_spec_, std::nullopt);
    controller_->handle_saved_spec();
  }
  for (Delivery& delivery : std::exchange(deliveries_, {})) {
    endpoints_[delivery.to.address.port]->inbox.push_back(std::move(delivery));
  }
  for (const auto& endpoint : endpoints_) {
    if (!endpoint->node) endpoint->inbox.clear();
    if (!endpoint->node || endpoint->is_paused) continue;
    endpoint->add_busy_time();
    const bool is_controller = endpoint->id == controller_id_;
    if (is_controller) controller_cpu_time -= read_thread_cpu_time();
    run_endpoint(*endpoint);
    if (is_controller) controller_cpu_time += read_thread_cpu_time();
  }
}

void MemoryCluster::run_endpoint(Endpoint& endpoint) {
  if (endpoint.inbox.empty() && now_ < endpoint.deadline) return;
  for (const Delivery& delivery : std::exchange(endpoint.inbox, {})) {
    if (delivery.to.is_empty()) {
      endpoint.node->handle_datagram(delivery.from.address, delivery.bytes, now_);
    } else {
      endpoint.node->handle_message(delivery.from, delivery.bytes, now_);
    }
  }
  endpoint.deadline = std::min(endpoint.node->poll(now_), now_ + 100ms);
}

}  // namespace chainkeeper
