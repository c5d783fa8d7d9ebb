#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "edge/cluster_client.h"
#include "edge/flow_order_buffer.h"
#include "gateway/arrival_merger.h"
#include "gateway/flush_schedule.h"
#include "gateway/forwarder.h"
#include "gateway/handoff_queue.h"
#include "gateway/input_backlog.h"
#include "gateway/progress_board.h"
#include "net/socket_transport.h"
#include "runtime/loss_ledger.h"

namespace chainkeeper {

struct WorkerOptions {
  Duration flush_interval = 500us;              // As in FlushSchedule.
  Duration latency_target = 4500us;             // Likewise.
  bool ignores_payload_waivers = false;         // As in EdgeOptions.
  bool queues_overload = false;                 // Instead of shedding it.
  Duration target_delay = kDefaultTargetDelay;  // As in EdgeOptions.
  EdgeRole role = EdgeRole::kGateway;
  GatewayIdentity identity;                                  // As in EdgeOptions.
  MonotonicTime initial_plan_expiry = MonotonicTime::max();  // As in Forwarder::set_plan.
};

// The event loop of one thread of a gateway. It reads its own queues of the interfaces, hands each
// packet to the thread that choose_sending_thread names, and carries those that it gets itself
// through the cluster and out. If several queues have packets of one flow, that thread merges them.
//
// Under load it polls on a timer instead of waiting for input, as a network driver does. No sender
// then pays for waking it, and the kernel has no wait queue to notify for each packet.
class GatewayWorker {
 public:
  // `queues` has one element for each thread. It and `board` outlive the worker. Throws
  // std::system_error.
  GatewayWorker(std::size_t index, std::deque<HandoffQueue>& queues, ProgressBoard& board,
                InterfaceSet& interfaces, const ClusterAccess& access, const AddressPlan& plan,
                const WorkerOptions& options);

  // As in Gateway.
  void update_cluster(const ClusterAccess& access, const AddressPlan& plan,
                      MonotonicTime plan_expiry);

  // Waits at most `max_wait` for input, and forwards it.
  void run_once(Duration max_wait);

  // Ends the reading of the interfaces.
  void stop_receiving();

  // Sends a tick to each of this thread's partitions that has no record in flight. Returns how many
  // of those partitions have given an outcome since `start_time`.
  std::uint32_t probe_partitions(MonotonicTime start_time);

  // The sum for all workers is the number of records in the gateway and in the cluster.
  std::int64_t count_unfinished_records();

  // Returns whether a packet has arrived since `start_time`, or is still unread.
  bool has_input_since(MonotonicTime start_time) const;

  // Reports that no router sends to the gateway any more. With `has_lost_packets`, some did so
  // until now.
  void report_stop(bool has_lost_packets);

  const NodeId& get_id() const { return session_->transport.get_id(); }
  ClusterClient& get_client() { return session_->client; }
  const Interfaces& get_interfaces() const { return *interfaces_; }
  const GatewayCounters& get_counters() const { return counters_; }
  // Returns when it last dropped a packet for lack of a credit or of memory.
  MonotonicTime get_shed_time() const { return shed_time_; }
  const FragmentCounters& get_fragment_counters() const {
    return forwarder_.get_fragment_counters();
  }

 private:
  struct PartitionQueue {
    MonotonicTime outcome_time = MonotonicTime::min();
    bool awaits_probe = false;                // The next outcome is that of a tick.
    FlowOrderBuffer<MonotonicTime> outcomes;  // With their arrival times.
  };

  struct Session {
    Session(const ClusterAccess& access, std::uint32_t source_ip, const EdgeOptions& options,
            const WorkerOptions& worker_options)
        : cluster_id(access.layout.cluster_id),
          transport({source_ip, 0}),
          client(transport, access, options),
          partitions(access.layout.partition_count),
          flushes(access.layout.partition_count, worker_options.flush_interval,
                  worker_options.latency_target) {}

    std::uint64_t cluster_id;
    SocketTransport transport;
    ClusterClient client;
    std::vector<PartitionQueue> partitions;
    FlushSchedule flushes;
    LossLedger losses;
    Duration wait_time{};  // That of `transport` at the start of the current turn.
  };

  // The records for one thread.
  struct HandoffBatch {
    ByteWriter records;
    std::uint32_t record_count = 0;
  };

  void open_session(const ClusterAccess& access);
  void forget_removed_functions(const std::vector<FunctionConfig>& functions);
  EdgeClient& get_edge() { return session_->client.get_edge(); }
  void handle_outcome(std::uint32_t partition, const Outcome& outcome);
  void enable_packet_holding();
  void deliver_outcome(std::uint32_t partition, const Outcome& outcome);
  Duration get_min_poll_interval() const;
  Duration get_max_poll_interval() const;
  Duration wait_for_poll();
  void choose_input_mode();
  void submit_loss_records();
  void report_losses();
  void advance_time();
  void report_progress();
  void set_polling(bool is_polling);
  void read_descriptors(std::span<const int> descriptors);
  std::size_t receive_packets(int descriptor);
  void drop_refused_packet(Side side, ByteView packet);
  void receive_handoffs();
  void accept_handoff(const Record& record);
  bool submit_record(std::uint32_t partition, const Record& record);
  GatewayDrop get_shed_reason(std::uint32_t partition);
  void count_shed_packet(GatewayDrop reason, std::uint32_t partition, const Record& record,
                         MonotonicTime arrival_time);
  std::optional<std::uint16_t> find_other_partition(std::uint32_t partition,
                                                    const Record& record) const;
  bool try_hand_off(std::uint32_t partition, const Record& record);
  void flush_handoffs();

  std::size_t index_;
  std::deque<HandoffQueue>& queues_;
  ProgressBoard& board_;
  WorkerOptions options_;
  GatewayCounters counters_;
  std::unique_ptr<Interfaces> interfaces_;
  std::vector<int> descriptors_ = interfaces_->get_descriptors();
  bool merges_input_ = interfaces_->splits_flows();  // Every packet then passes `merger_`.
  ArrivalMerger merger_;
  Forwarder forwarder_;
  std::unique_ptr<Session> session_;
  bool has_odd_session_count_ = false;
  std::vector<FunctionConfig> functions_;
  ProtocolVersion protocol_version_;
  ConfigVersion plan_version_;
  std::vector<HandoffBatch> handoffs_;  // By thread.
  std::int64_t handoff_balance_ = 0;    // The records pushed, less those consumed.
  MonotonicTime now_ = get_monotonic_time();
  MonotonicTime turn_start_ = now_;
  Duration read_duration_{};  // Of the current turn's poll.
  MonotonicTime poll_time_;   // Of the last poll.
  Duration poll_interval_{};
  MonotonicTime polling_end_;            // Unless the load continues.
  MonotonicTime input_deadline_ = now_;  // By which an undisturbed thread reads its input.
  MonotonicTime receive_time_ = MonotonicTime::min();  // Of the last packet of the interfaces.
  MonotonicTime shed_time_ = MonotonicTime::min();
  InputBacklog backlog_;
  MonotonicTime input_start_ = now_;  // No packet that is being read has arrived earlier.
  EdgeProgress handed_off_;           // The packets handed off since the last report to `board_`.
  MonotonicTime next_report_time_;
  MonotonicTime next_loss_record_time_;
  std::uint64_t reported_loss_count_ = 0;
  MonotonicTime load_period_start_ = now_;
  std::int64_t load_packet_count_ = 0;  // Received or handed over since load_period_start_.
  bool has_refused_flows_ = false;      // At the start of the batch that is being read.
  bool has_unread_input_ = false;       // The current turn's poll has ended at its limit.
  bool is_polling_ = false;
  bool is_receiving_ = true;
};

}  // namespace chainkeeper
