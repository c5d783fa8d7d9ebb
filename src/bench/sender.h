#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <vector>

#include "bench/partition_traffic.h"
#include "bench/trial.h"
#include "edge/cluster_client.h"
#include "net/socket_transport.h"

namespace chainkeeper::bench {

// Selects a free loopback port.
inline constexpr SocketAddress kLoopbackAddress{.ip = 0x7f000001};

constexpr ClockMode get_clock_mode(Workload workload) {
  return runs_as_deployed(workload) ? ClockMode::kLive : ClockMode::kCapture;
}

constexpr std::size_t get_default_datagram_byte_count(Workload workload) {
  return runs_as_deployed(workload) ? 1472 : kMaxDatagramBytes;
}

struct SenderOptions {
  Duration busy_poll_duration{};
  // Each partition sends the packets that have become due once per interval.
  Duration flush_interval = std::chrono::microseconds{500};
  // The partitions then take turns within the interval, so that their batches do not wait for each
  // other in the nodes that they share. That costs a thread one wake-up per partition.
  bool shares_leader_cpu = false;
  std::size_t max_datagram_byte_count = kMaxDatagramBytes;
  SocketAddress address = kLoopbackAddress;
  Duration latency_limit = kLatencyLimit;
  bool ignores_payload_waivers = false;
};

// What the senders of one trial share.
struct TrialControl {
  Time start;
  Time end;
  MonotonicTime wall_start;  // When the packet with the time `start` is due.
  std::uint64_t max_late_count = UINT64_MAX;
  std::atomic<std::uint64_t> late_count = 0;
  std::atomic<bool> is_aborted = false;  // After an error in any thread.
  std::optional<OverloadPlan> overload;
  // A backlog then grows inside the cluster, up to its window, instead of in the edge's queues.
  bool bypasses_queues = false;
};

// Either may be empty.
struct SenderObservers {
  std::function<void(std::uint32_t partition, const Outcome& outcome, Duration latency)>
      handle_outcome;
  std::function<void(MonotonicTime now)> poll;  // After each iteration of the event loop.
};

// Sends the traffic of some partitions, and receives their outcomes. One thread at a time runs it.
// Each method returns once every record has its outcome, and throws std::runtime_error if the
// cluster stops answering.
class Sender final : private Node {
 public:
  Sender(const ClusterAccess& access, const SenderOptions& options,
         std::vector<PartitionTraffic*> partitions);

  ClusterClient& get_client() { return client_; }
  Transport& get_transport() { return transport_; }
  void set_observers(SenderObservers observers) { observers_ = std::move(observers); }

  void set_flush_interval(Duration interval) { flush_interval_ = interval; }
  // A higher limit than the default raises EdgeOptions::target_delay in proportion.
  void set_latency_limit(Duration limit);

  // Sends the packets before `control.end` as fast as the cluster answers.
  TrialResult run_closed_loop(TrialControl& control);

  // Sends each packet when it is due, through the queues of a gateway. It gives up on the rest when
  // `control.max_late_count` is exceeded, or a while after the end.
  TrialResult run_open_loop(TrialControl& control);

  // Advances every partition to `control.end`.
  TrialResult send_ticks(TrialControl& control);

  // Runs one iteration of the event loop. Between trials, that serves the other users of the
  // client.
  void receive_outcomes(Duration max_wait);

  // Returns the time of the last open-loop trial in which this sender was not waiting.
  Duration get_busy_time() const { return busy_time_; }

 private:
  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override;
  void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) override;
  void handle_disconnect(const NodeId& peer, MonotonicTime now) override;
  MonotonicTime poll(MonotonicTime now) override;

  void handle_outcome(std::uint32_t partition, const Outcome& outcome);
  void handle_release(std::uint32_t partition, const Outcome& outcome);
  void count_outcome(std::uint32_t partition, const Outcome& outcome, const PendingPacket& packet);
  StreamCounters sum_counters() const;
  void begin_trial(TrialControl& control);
  MonotonicTime send_due_packets(MonotonicTime now);
  bool send_packets(PartitionTraffic& traffic, Time end, std::uint64_t max_pending_count);
  bool offer_packet(PartitionTraffic& traffic, Time end);
  Admission offer_record(PartitionTraffic& traffic, const Record& record, const PacketSpec& spec,
                         bool is_added);
  void record_admission(PartitionTraffic& traffic, const PendingPacket& packet,
                        const PacketSpec& spec, Admission admission);
  void drop_packet(PartitionTraffic& traffic, std::uint64_t index, std::size_t byte_count);
  bool send_overload(Duration offset);
  bool send_returning_packets(PartitionTraffic& traffic, Duration offset);
  TrafficTotals& get_phase_totals(Time due_time);
  bool has_sent_all() const;
  TrialResult finish_trial(std::uint64_t unsent_count = 0);

  Duration flush_interval_;
  bool shares_leader_cpu_;
  Duration latency_limit_;
  SocketTransport transport_;
  ClusterClient client_;
  std::vector<PartitionTraffic*> partitions_;
  std::vector<PartitionTraffic*> partitions_by_index_;  // Null for those of other senders.

  // Those that wait for a disk flush, by partition and sequence.
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint64_t>, PendingPacket> held_packets_;

  SenderObservers observers_;
  TrialControl* control_ = nullptr;
  TrialResult result_;
  StreamCounters initial_counters_;
  EdgeCounters initial_edge_counters_;
  std::uint64_t unreported_late_count_ = 0;
  std::vector<MonotonicTime> flush_times_;         // The next one of each of partitions_.
  std::size_t next_partition_index_ = 0;           // Modulo their count.
  std::vector<std::uint64_t> overload_positions_;  // The past send times of each of partitions_.
  std::array<std::uint8_t, kMaxStreamPacketBytes> offered_packet_{};
  std::uint64_t shed_byte_count_ = 0;
  Duration busy_time_{};
  MonotonicTime datagram_time_;
  std::optional<std::pair<MonotonicTime, BatchDelays>> frame_delays_;  // Until its first outcome.
  MonotonicTime idle_time_;     // When no record was pending last.
  MonotonicTime outcome_time_;  // Of the latest outcome.
};

}  // namespace chainkeeper::bench
