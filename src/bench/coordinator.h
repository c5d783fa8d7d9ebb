#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "bench/generator_messages.h"
#include "verify/history_collector.h"

namespace chainkeeper::bench {

// Runs trials with generators in other processes, on a new cluster with the workload's clock. Each
// generator reads and verifies its own partitions, and the coordinator the shards, so it has no
// other peers. The methods throw std::runtime_error if a generator fails or the cluster stops
// answering.
class Coordinator final : private Node {
 public:
  explicit Coordinator(const SocketAddress& address) : transport_(address) {}

  void wait_for_generators(std::size_t generator_count, Duration timeout);

  // Deals out the partitions, and opens the flows. `assignment.partitions` is ignored.
  void open_flows(GeneratorAssignment assignment);

  // Ignores `plan.stops_on_failure`: generators that stop at different times would leave gaps in
  // which handshakes time out.
  TrialResult run_trial(const TrialPlan& plan, Duration latency_limit,
                        bool bypasses_queues = false);

  // Safe in any thread. It takes effect while another method waits.
  void withhold_commits(Duration duration);

  // Ends the traffic, and has the generators read their partitions' final state and events.
  void read_partitions();
  // Reads the shards' final state, and has the generators read the events up to it.
  void read_shards();
  // Call it after those. Returns the sum of the generators' findings, without `order_streams`.
  FindingsReply collect_findings();
  // Call it after read_shards and collect_findings.
  VerificationResult verify_history(const ClusterLayout& layout, const LoadedChain& chain,
                                    const std::function<void(std::uint64_t)>& report_progress);
  // The generators then exit.
  void disconnect_generators();

  const TrialResult& get_totals() const { return totals_; }
  std::uint64_t get_established_flow_count() const { return established_flow_count_; }

 private:
  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override;
  void handle_datagram(const SocketAddress& from, ByteView datagram, MonotonicTime now) override;
  void handle_disconnect(const NodeId& peer, MonotonicTime now) override;
  MonotonicTime poll(MonotonicTime now) override;

  void wait_until(const std::function<bool()>& is_done);
  void send_request(const NodeId& generator, const auto& request);
  void wait_for_replies(Duration timeout);
  void request_histories();
  void add_findings(FindingsReply reply);
  std::vector<RoundOutput> run_round(std::vector<RoundInput> inputs);
  TrialResult run_step(const StepRequest& request);

  SocketTransport transport_;
  std::optional<ClusterClient> client_;
  std::optional<HistoryCollector> collector_;
  std::size_t generator_count_ = 0;
  std::set<NodeId> generators_;
  std::set<NodeId> awaited_generators_;
  std::vector<StepReply> step_replies_;
  std::map<NodeId, RoundOutput> round_outputs_;
  OrderCoverages coverages_;
  FindingsReply findings_;
  std::atomic<std::optional<std::uint32_t>> withheld_milliseconds_;  // Not yet sent.
  Time time_ = kStartTime;  // At or after that of every packet so far.
  TrialResult totals_;
  std::uint64_t established_flow_count_ = 0;
};

}  // namespace chainkeeper::bench
