// Runs a small cluster in memory, and corrupts the messages and datagrams of its own traffic, so
// that malformed input reaches nodes in every state. The input is a list of Corruption values. The
// only allowed failure is a DecodeError from a handler.
#include <deque>

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "chainkeeper/packet_builder.h"
#include "edge/cluster_client.h"
#include "instance/instance_node.h"
#include "store/store_node.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kStoreCount = 3;
constexpr std::size_t kInstancesPerSegment = 2;
constexpr std::uint64_t kClusterId = 1;
constexpr int kRoundCount = 40;
constexpr std::size_t kMaxDeliveriesPerRound = 200;

constexpr std::string_view kConfigText = R"(
cluster.partitions = 1
network.subscriber_prefixes = ["100.64.0.0/10"]
function = [{type = "counter"}, {type = "counter", name = "second", segment = "rest"},
            {type = "counter", name = "third", segment = "rest"}]
)";

struct Increment {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint64_t;
  std::uint64_t get_shard_key() const { return port; }
  std::uint16_t port = 0;
};

// Uses tables, timers, operations, events and a rewrite. Unlike a built-in function it has no
// invariant between rows, which a well-formed delta or snapshot with altered values would break.
class CounterFunction final : public Function {
 public:
  explicit CounterFunction(TableSetup& setup) : counts_(setup, "counts") {}

  void process_packet(const Packet& packet, Context& context) override {
    if (const auto row = counts_.find_or_insert(packet.flow, packet.time + 20ms)) ++*row;
    context.call(Increment{packet.flow.local_port});
    context.emit_event("count", {{"port", packet.flow.local_port}});
    context.set_ip_id(1);
  }

 private:
  Table<FlowKey, std::uint64_t> counts_;
};

class SharedCounters final : public SharedState {
 public:
  explicit SharedCounters(SharedSetup& setup) : counts_(setup, "totals") {
    setup.add_operation<Increment>([this](const Increment& operation, Time) {
      return ++*counts_.find_or_insert(operation.port);
    });
  }

 private:
  Table<std::uint16_t, std::uint64_t> counts_;
};

FunctionType make_counter_type() {
  return {.name = "counter",
          .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
            return [](TableSetup& setup, std::uint32_t) {
              return std::make_unique<CounterFunction>(setup);
            };
          },
          .create_shared_state =
              [](SharedSetup& setup) { return std::make_unique<SharedCounters>(setup); }};
}

struct Corruption {
  std::uint8_t skip_count;  // The number of deliveries to leave intact before this one.
  std::uint8_t operation;
  std::uint8_t offset;
  std::uint8_t value;
};

struct Delivery {
  NodeId from;
  SocketAddress to;
  bool is_datagram = false;
  PacketBytes bytes;
};

// Raft tolerates no peer that lies: a replica stops by design if a committed entry or a snapshot is
// invalid, or if two bootstraps name different voters.
bool is_trusted(const Delivery& delivery) {
  const auto type = static_cast<MessageType>(delivery.bytes[0]);
  return !delivery.is_datagram && delivery.to.port < kStoreCount &&
         (type == MessageType::kRaft || type == MessageType::kPieces ||
          type == MessageType::kRaftSnapshotOffer || type == MessageType::kBootstrapGroup);
}

// The port of a node is its index.
NodeId make_node_id(std::uint16_t index) { return {index + 1U, {1, index}}; }

class QueueTransport final : public Transport {
 public:
  QueueTransport(std::uint16_t index, std::deque<Delivery>& queue)
      : id_(make_node_id(index)), queue_(queue) {}

  const NodeId& get_id() const override { return id_; }
  void disconnect(const NodeId& /*peer*/) override {}

  void send_encoded_message(const NodeId& to, const MessageBuffer& message) override {
    PacketBytes bytes;
    message.visit_parts(
        [&](ByteView part) { bytes.insert(bytes.end(), part.begin(), part.end()); });
    if (to == make_node_id(to.address.port)) queue_.push_back({id_, to.address, false, bytes});
  }

  void send_encoded_datagram(const SocketAddress& to, ByteView datagram) override {
    queue_.push_back({id_, to, true, {datagram.begin(), datagram.end()}});
  }

 private:
  NodeId id_;
  std::deque<Delivery>& queue_;
};

class CorruptedCluster {
 public:
  CorruptedCluster(const FunctionRegistry& registry, const LoadedChain& chain, ByteView corruptions)
      : corruptions_(corruptions),
        layout_(make_cluster_layout(chain.config, chain.version, ClockMode::kLive, kClusterId, 0)) {
    std::vector<NodeId> stores;
    for (std::size_t index = 0; index < kStoreCount; ++index) {
      stores.push_back(add_node<StoreNode>(
          registry, StoreOptions{.read_wall_clock = [] { return Time(1000s); }}));
    }
    InstanceAssignment assignment(layout_.segments.size());
    for (std::size_t index = 0; index < kInstancesPerSegment * assignment.size(); ++index) {
      assignment[index / kInstancesPerSegment].push_back(
          add_node<InstanceNode>(registry, InstanceOptions{.loads_in_background = false}));
    }
    add_node<ClusterClient>(ClusterAccess{layout_, {stores[0].address}},
                            EdgeOptions{.max_datagram_byte_count = 200, .sends_commands = true});
    configure_nodes(chain.bundle, stores, assignment);
    stores_ = std::move(stores);
    assignment_ = std::move(assignment);
  }

  // Returns the number of forwarded packets.
  int run() {
    auto& client = static_cast<ClusterClient&>(*nodes_.back());
    int forwarded_count = 0;
    client.get_edge().set_outcome_handler([&](std::uint32_t /*partition*/, const Outcome& outcome) {
      forwarded_count += outcome.verdict == Verdict::kForward ? 1 : 0;
      visit_generated_packets(outcome, [](Direction, ByteView) {});
    });
    client.get_event_reader().start([](std::uint32_t /*partition*/, LoggedEvent&&) {});
    for (int round = 0; round < kRoundCount; ++round) {
      if (round % 4 == 0) drive_client(client, round);
      now_ += 3ms;
      for (std::size_t count = 0; count < kMaxDeliveriesPerRound; ++count) {
        if (queue_.empty()) poll_nodes();
        if (queue_.empty()) break;
        deliver_next();
      }
    }
    return forwarded_count;
  }

 private:
  template <typename NodeType, typename... Arguments>
  NodeId add_node(const Arguments&... arguments) {
    transports_.emplace_back(nodes_.size(), queue_);
    nodes_.push_back(std::make_unique<NodeType>(transports_.back(), arguments...));
    return transports_.back().get_id();
  }

  // The client stands in for the controller. The third store node joins later.
  void configure_nodes(const ConfigBundle& bundle, const std::vector<NodeId>& stores,
                       const InstanceAssignment& assignment) {
    Transport& controller = transports_.back();
    std::vector<GroupRoute> routes;
    for (const GroupId& group : layout_.list_groups()) routes.push_back({group, stores});
    for (const QueueTransport& node : transports_) {
      controller.send_message(node.get_id(), JoinCluster{layout_});
      controller.send_message(node.get_id(), UpdateRoutes{kClusterId, 1, routes});
    }
    for (const GroupId& group : layout_.list_groups()) {
      const std::vector<NodeId> voters{stores[0], stores[1]};
      for (const NodeId& voter : voters) {
        controller.send_message(voter, BootstrapGroup{kClusterId,
                                                      group,
                                                      0,
                                                      voters,
                                                      layout_.initial_config_version,
                                                      {},
                                                      layout_.get_chain()});
      }
    }
    for (std::size_t index = 0; index < assignment.size(); ++index) {
      for (const NodeId& instance : assignment[index]) {
        controller.send_message(instance,
                                LoadSegment{kClusterId, layout_.segments[index].name,
                                            layout_.get_chain().list_function_names(),
                                            compute_config_version(bundle), pack_bundle(bundle)});
      }
    }
  }

  void drive_client(ClusterClient& client, int round) {
    Transport& controller = transports_.back();
    const GroupId partition = GroupId::for_partition(0);
    if (round == 24) std::ranges::reverse(assignment_.back());
    AssignInstances command{kClusterId, 0};
    for (std::size_t index = 0; index < assignment_.size(); ++index) {
      command.assignment[layout_.segments[index].name] = assignment_[index];
    }
    controller.send_message(stores_[0], command);
    if (round == 16) controller.send_message(stores_[0], SetVoters{kClusterId, partition, stores_});
    if (round == 20) client.get_snapshot_reader().read_snapshot(partition, [](Snapshot&&) {});
    if (round == 28) {
      controller.send_message(stores_[0], TransferLeadership{kClusterId, partition, stores_[2]});
    }
    // The later packets span several datagrams.
    const std::string payload(10 * round, 'x');
    const PacketBytes packet = build_packet(
        {make_endpoint("100.64.0.2", 1000 + round), make_endpoint("192.0.2.1", 80), kUdp, payload});
    client.get_edge().submit_record(0, {RecordKind::kOutboundPacket, Time(), packet});
    client.get_edge().flush();
    client.get_event_reader().acknowledge_events();
  }

  void poll_nodes() {
    for (const auto& node : nodes_) node->poll(now_);
  }

  void deliver_next() {
    Delivery delivery = std::move(queue_.front());
    queue_.pop_front();
    corrupt_bytes(delivery.bytes, is_trusted(delivery));
    if (delivery.to.port >= nodes_.size()) return;
    Node& node = *nodes_[delivery.to.port];
    try {
      if (delivery.is_datagram) {
        node.handle_datagram(delivery.from.address, delivery.bytes, now_);
      } else {
        node.handle_message(delivery.from, delivery.bytes, now_);
      }
    } catch (const DecodeError&) {
      // A transport discards the input.
    }
  }

  void corrupt_bytes(PacketBytes& bytes, bool only_truncates) {
    while (corruptions_.size() >= sizeof(Corruption) && !bytes.empty()) {
      const auto corruption = load_unaligned<Corruption>(corruptions_.data());
      if (skipped_count_++ < corruption.skip_count) return;
      skipped_count_ = 0;
      corruptions_ = corruptions_.subspan(sizeof(Corruption));
      const std::size_t offset =
          ((corruption.operation / 4 * 256) + corruption.offset) % bytes.size();
      const auto position = bytes.begin() + offset;
      switch (only_truncates ? 3 : corruption.operation % 4) {
        case 0:
          *position = corruption.value;
          break;
        case 1:
          std::fill_n(position, std::min<std::size_t>(8, bytes.size() - offset), corruption.value);
          break;
        case 2:
          bytes.insert(position, corruption.value);
          break;
        default:
          bytes.resize(offset);
      }
    }
  }

  ByteView corruptions_;
  std::size_t skipped_count_ = 0;
  ClusterLayout layout_;
  std::vector<NodeId> stores_;
  InstanceAssignment assignment_;
  MonotonicTime now_{1000s};
  std::deque<Delivery> queue_;
  std::deque<QueueTransport> transports_;
  std::vector<std::unique_ptr<Node>> nodes_;  // Parallel to transports_; the client is last.
};

}  // namespace
}  // namespace chainkeeper

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace chainkeeper;
  static const FunctionRegistry registry{make_counter_type()};
  static const LoadedChain chain = load_chain({"fuzz.toml", std::string(kConfigText)}, registry);
  spdlog::set_level(spdlog::level::off);
  const int forwarded_count = CorruptedCluster(registry, chain, {data, size}).run();
  CHECK_INVARIANT(size != 0 || forwarded_count == kRoundCount / 4,
                  "the intact cluster forwarded {} packets", forwarded_count);
  return 0;
}
