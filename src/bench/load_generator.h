#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "bench/sender.h"
#include "verify/history_collector.h"

namespace chainkeeper::bench {

struct GeneratorOptions {
  std::uint32_t thread_count = 1;
  SenderOptions sender;
  bool scales_flush_interval = false;  // With each trial's rate, instead of the one in `sender`.
  std::size_t prefault_byte_count = 0;
  std::vector<std::uint32_t> cpus;  // Each thread is pinned to the next of these, if any.
};

// Returns the partitions, with those of one leader next to each other.
std::vector<std::uint32_t> order_by_leader(const ClusterAccess& access);

// Runs trials on a new cluster with the workload's clock, and records what the verifier needs. The
// packet times of one trial continue where those of the previous one ended. The methods throw
// std::runtime_error if the cluster stops answering.
class LoadGenerator {
 public:
  // Receives the elapsed fraction of a trial, about once per millisecond.
  using ProgressHandler = std::function<void(double fraction)>;

  // `check_health` is called regularly; an exception from it ends the current method.
  LoadGenerator(const TrafficModel& model, const ClusterAccess& access,
                const GeneratorOptions& options, std::function<void()> check_health);

  // Call it once, first.
  void open_flows();

  TrialResult run_trial(const TrialPlan& plan, const ProgressHandler& report_progress = {});

  // Keeps reading events until `is_done` returns true.
  void wait_until(const std::function<bool()>& is_done);

  // Ends the traffic, and reads the final state.
  const StoreHistory& read_history();

  // Returns the sources for the verifier. No trial may follow.
  std::vector<PartitionSource*> rewind_sources();

  // The counts of all trials and of the opening of the flows.
  const TrialResult& get_totals() const { return totals_; }
  std::uint64_t count_established_flows() const;
  std::uint64_t count_returned_flows() const;  // That `reattach` established.
  // Returns the time that each thread worked in the last trial.
  std::vector<Duration> list_busy_times() const;

 private:
  using SenderMethod = TrialResult (Sender::*)(TrialControl&);

  TrialResult run_senders(SenderMethod method, TrialControl& control,
                          const ProgressHandler& report_progress);

  const TrafficModel& model_;
  GeneratorOptions options_;
  std::function<void()> check_health_;
  std::vector<std::unique_ptr<PartitionTraffic>> partitions_;
  std::vector<std::unique_ptr<Sender>> senders_;
  SocketTransport transport_;
  ClusterClient client_;
  HistoryCollector collector_;
  Time time_ = kStartTime;  // At or after that of every packet so far.
  TrialResult totals_;
  MonotonicTime next_health_check_time_;
};

}  // namespace chainkeeper::bench
