// Simulated processes and the network between them.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <new>
#include <optional>
#include <string>
#include <vector>

#include "net/datagram_bundler.h"
#include "net/node.h"
#include "protocol/edge_frames.h"
#include "protocol/flush_notice.h"
#include "protocol/message_tunnels.h"
#include "protocol/types.h"
#include "simulation/cpu_pool.h"
#include "simulation/random.h"
#include "simulation/scheduler.h"

namespace chainkeeper::simulation {

// Function code throws this to end its process, as a segmentation fault would. Its base is the one
// type that the runtime does not catch.
struct ProcessCrash : std::bad_alloc {
  explicit ProcessCrash(Duration delay = {}) : exit_delay(delay) {}

  Duration exit_delay;  // The process's sockets stay open for this long, as during a core dump.
};

class Network;
class Process;

inline constexpr Duration kDefaultMaxInputDelay = 50us;

enum class InputKind : std::uint8_t { kMessage, kDatagram, kDisconnect };

// What a filter between two hosts drops.
enum class PacketClass : std::uint8_t { kAll, kTcp, kUdp, kLarge };

inline constexpr std::size_t kMaxSmallPacketBytes = 1000;

struct Envelope {
  InputKind kind = InputKind::kMessage;
  Process* from = nullptr;
  Process* to = nullptr;
  SharedBytes bytes;

  // Calls `handler(const Type&)` if this is a message or datagram of that type.
  template <typename Type, typename Handler>
  void visit(const Handler& handler) const {
    constexpr bool kIsMessage = std::is_same_v<decltype(Type::kType), const MessageType>;
    if (kind != (kIsMessage ? InputKind::kMessage : InputKind::kDatagram)) return;
    if constexpr (std::is_same_v<Type, IngressHeader>) {
      ByteReader reader(bytes.get_view());
      if (!reader.is_at_end() && reader.read<DatagramType>() == HoldingIngress::kType) {
        handler(decode<IngressHeader>(reader));
        return;
      }
    }
    dispatch(bytes.get_view(), [&](const Type& decoded) { handler(decoded); });
  }
};

struct NetworkConditions {
  Duration latency = 50us;
  Duration jitter = 50us;
  double datagram_loss_probability = 0;
  double message_loss_probability = 0;
  double duplicate_probability = 0;
  double reorder_probability = 0;
  Duration max_reorder_delay = 20ms;
  // What a process measures for each packet between an edge and a leader. It takes no time.
  Duration send_cost{};
};

// One incarnation of a node, with its own monotonic clock.
class Process final : public Transport {
 public:
  Process(Network& network, std::string name, const NodeId& id, Duration clock_offset)
      : network_(network), name_(std::move(name)), id_(id), clock_offset_(clock_offset) {}

  const NodeId& get_id() const override { return id_; }
  void send_encoded_message(const NodeId& to, const MessageBuffer& message) override;
  void send_encoded_datagram(const SocketAddress& to, ByteView datagram) override;
  void send_bulk_datagram(const SocketAddress& to, const BulkDatagram& datagram) override {
    send_observed_datagram(to, datagram);
  }
  StreamStatus get_stream_status(const NodeId& peer) const override;
  Duration get_send_cost() const override { return send_cost_; }
  void disconnect(const NodeId& peer) override;
  void set_hang_notices(const std::vector<TaggedDatagram>& notices) override {
    hang_notices_ = notices;
  }
  void set_hang_tag(std::uint32_t tag, std::uint64_t suffix) override {
    hang_tag_ = tag;
    hang_suffix_ = suffix;
  }

  template <typename NodeType, typename... Arguments>
  NodeType& start(Arguments&&... arguments) {
    node_ = std::make_unique<NodeType>(std::forward<Arguments>(arguments)...);
    wake();
    return get_node<NodeType>();
  }

  template <typename NodeType>
  NodeType& get_node() const {
    return dynamic_cast<NodeType&>(*node_);
  }

  const std::string& get_name() const { return name_; }
  MonotonicTime get_time() const;
  bool is_alive() const { return node_ != nullptr; }
  bool is_paused() const;

  // Runs `task` in the process's loop, unless the process dies first.
  void post_task(Scheduler::Task task);
  // Schedules a poll, for a caller that has used the node directly.
  void wake();
  void pause(Duration duration);
  // Like pause, but only the event loop stops.
  void hang(Duration duration);
  // Pauses the process for `pause_duration` of each `period`, until `duration` ends or a heal.
  void throttle(Duration pause_duration, Duration period, Duration duration);
  // Makes the process wait up to `delay` before it handles input, as an overloaded one does.
  void set_max_input_delay(Duration delay) { max_input_delay_ = delay; }
  // Makes all input arrive this much later, as behind a standing queue.
  void set_receive_delay(Duration delay) { receive_delay_ = delay; }
  // Makes the process's messages to all peers share one queue of this rate. Datagrams bypass it.
  void limit_send_rate(int mbits_per_second) { byte_duration_ = Duration{8us} / mbits_per_second; }
  // Makes all input share one link of this rate, with a burst of 50 ms and a queue of 200 ms. A
  // full queue drops datagrams. Messages wait instead, and those of one iteration share packets.
  void limit_receive_rate(int packets_per_second);
  void lift_receive_limit() { packet_duration_ = {}; }
  // Makes each datagram or message that it handles take this much CPU time. A full socket buffer
  // drops datagrams.
  void set_input_cost(Duration cost) { input_cost_ = cost; }

 private:
  friend Network;

  void send_observed_datagram(const SocketAddress& to, const BulkDatagram& datagram);
  void send_packet(const SocketAddress& to, const BulkDatagram& packet);
  void receive_input(const Envelope& envelope, std::size_t packet_count);
  void forward_link_queue();
  void queue_input(const Envelope& envelope);
  bool offer_to_route(const NodeId& to, const MessageBuffer& message) override;
  void wake_at(Duration time);
  void request_iteration();
  void prioritize_control_datagrams();
  void run_iteration();
  void schedule_hang_notice();
  void record_descheduled_time();
  // Returns the time at which the message's last byte leaves.
  Duration enqueue_message(std::size_t byte_count);

  Network& network_;
  std::string name_;
  NodeId id_;
  Duration clock_offset_;
  std::unique_ptr<Node> node_;
  MessageTunnels tunnel_decoder_{*this};  // Shows tunneled input to the delivery observers.
  std::vector<TaggedDatagram> hang_notices_;
  std::uint32_t hang_tag_ = 0;
  std::uint64_t hang_suffix_ = 0;
  DatagramBundler bundler_{std::bind_front(&Process::send_packet, this)};
  std::deque<Envelope> inputs_;
  std::vector<Scheduler::Task> tasks_;
  Duration wake_time_ = Duration::max();
  Duration timer_time_{};
  Duration pause_time_{};  // The start of the first pause since the last iteration.
  Duration resume_time_{};
  Duration iteration_time_{};
  Duration max_input_delay_ = kDefaultMaxInputDelay;
  Duration receive_delay_{};
  Duration byte_duration_{};
  Duration send_queue_end_time_{};
  Duration packet_duration_{};
  std::deque<std::pair<Envelope, std::size_t>> link_queue_;  // With the number of packets.
  std::size_t link_queue_packet_count_ = 0;
  Duration link_free_time_{};
  Duration input_cost_{};
  Duration send_cost_{};
  Duration busy_end_time_{};
  Duration cpu_wait_{};  // Since the last iteration.
  bool awaits_cpu_ = false;
  bool is_hung_ = false;
  bool refuses_connections_ = false;
  bool is_output_discarded_ = false;
};

class Network {
 public:
  using Observer = std::function<void(const Envelope&)>;
  using Filter = std::function<bool(const Envelope&)>;

  Network(Scheduler& scheduler, std::uint64_t seed) : scheduler_(scheduler), random_(seed) {}

  // A name that was used before gets the same address, and a new incarnation.
  // Processes with the same `host_index` share an IP address, and nothing else.
  Process& add_process(const std::string& name, std::optional<std::uint32_t> host_index = {});
  // Adds the process "`role`:`index`", and stores it in `processes` at `index`.
  Process& replace_process(std::vector<Process*>& processes, std::string_view role,
                           std::size_t index, std::optional<std::uint32_t> host_index = {});

  // Peers get no notification if `is_silent`, as after a power loss.
  void kill(Process& process, bool is_silent = false);
  // Notifies the peers of a dead process.
  void close_sockets(Process& process);

  // Blocks one direction. Datagrams are lost. Messages are lost too, unless `holds_messages`: then
  // they arrive after the cut, as TCP retransmissions do.
  void cut(const Process& from, const Process& to, Duration duration, bool holds_messages = false);
  void isolate(const Process& process, Duration duration, bool holds_messages = false);

  // Drops `packets` in one direction, as a filter does. TCP holds the dropped messages and all
  // later ones of their connection, and stalls in both directions if it loses acknowledgements.
  void block(const Process& from, const Process& to, PacketClass packets, Duration duration);

  // Makes the next messages wait for `duration` behind a backlog, on a connection that works.
  void delay_messages(const Process& from, const Process& to, Duration duration) {
    get_link(from, to).last_message_time = scheduler_.get_time() + duration;
  }

  // Discards the messages in flight between the two, and notifies both.
  void reset_connection(Process& first, Process& second);

  // Makes all processes share `cpu_count` CPUs for the costs of their input. An iteration then
  // costs one more input, and reads control datagrams first, as SocketTransport does.
  void share_cpus(int cpu_count) { cpus_.emplace(scheduler_, cpu_count); }

  // Ends all cuts, pauses, delays, rate limits and losses. Discards the datagrams in flight from
  // dead processes, so that no record of a dead edge is stamped after the final state is read.
  void heal();

  NetworkConditions& get_conditions() { return conditions_; }
  // `observer` sees each envelope when it is sent.
  void add_observer(Observer observer) { send_observers_.push_back(std::move(observer)); }
  // An envelope is lost if `filter` returns false.
  void set_filter(Filter filter) { filter_ = std::move(filter); }
  // `observer` sees each envelope just before its receiver handles it.
  void add_delivery_observer(Observer observer) {
    delivery_observers_.push_back(std::move(observer));
  }
  Process* find_process(const NodeId& id) const;
  // Returns the latest incarnation at each address.
  const std::vector<Process*>& get_processes() const { return latest_processes_; }

  // Returns a hash of the time, receiver and bytes of every delivery so far.
  std::uint64_t get_trace_digest() const { return trace_digest_; }

 private:
  friend Process;

  // One direction between two addresses.
  struct Link {
    Duration cut_end{};
    Duration tcp_block_end{};
    Duration udp_block_end{};
    Duration large_block_end{};
    Duration hold_end{};  // Of the messages on the current connection.
    std::uint64_t received_byte_count = 0;
    Duration last_message_time{};
    Duration last_datagram_time{};
    Duration write_time{};  // Messages of one instant share a write.
    std::size_t written_byte_count = 0;
    std::uint64_t connection_count = 0;  // A message arrives only on its own connection.
    bool holds_messages = false;
    bool is_connected = false;
  };

  Link& get_link(const Process& from, const Process& to);
  Process* find_process(const SocketAddress& address) const;
  void close_connection(Process& closer, Process& peer);
  // Shows `envelope` to the observers. Returns false if the filter drops it.
  bool admit(const Envelope& envelope);
  void transmit(const Envelope& envelope) {
    if (admit(envelope)) transmit_admitted(envelope);
  }
  void transmit_admitted(const Envelope& envelope);
  void schedule_arrival(const Envelope& envelope, Link& link);
  void observe_tunneled_messages(const Envelope& datagram);
  void deliver(const Envelope& envelope);
  // Returns the number of datagrams or messages in `packet`.
  int deliver_packet(const Envelope& packet);

  Scheduler& scheduler_;
  Random random_;
  std::optional<CpuPool> cpus_;
  NetworkConditions conditions_;
  std::map<std::uint64_t, Process*> process_by_incarnation_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<Process*> latest_processes_;  // By address.
  std::vector<std::vector<Link>> links_;    // By the addresses of the sender and the receiver.
  Filter filter_;
  Duration heal_time_{};
  std::vector<Observer> send_observers_;
  std::vector<Observer> delivery_observers_;
  std::uint64_t trace_digest_ = 0;
};

}  // namespace chainkeeper::simulation
