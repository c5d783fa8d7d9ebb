#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "net/socket_transport.h"
#include "traffic/progress_printer.h"
#include "traffic/run_output.h"
#include "verify/history_collector.h"

namespace chainkeeper {

struct SessionOptions {
  ReplayOptions replay;
  EdgeOptions edge;
  SocketAddress listen_address{.ip = 0x7f000001};
  Duration progress_timeout = 20s;
  bool is_new_cluster = true;  // No record has been stamped, and the session is its only client.
  bool acknowledges_events = true;
};

// The replay ended early. The session's results so far remain valid.
class ReplayError : public std::runtime_error {
 public:
  explicit ReplayError(const std::string& message, std::optional<std::uint32_t> partition = {})
      : std::runtime_error(message), stalled_partition(partition) {}

  std::optional<std::uint32_t> stalled_partition;
};

// Replays a capture to a cluster over real sockets, and collects the history. The steps block, and
// throw ReplayError after an interrupt, or after the progress timeout.
class ReplaySession : private RecordSink {
 public:
  ReplaySession(const LoadedChain& chain, Capture capture, const ClusterAccess& access,
                const SessionOptions& options, RunOutput& output,
                const std::atomic<bool>& is_interrupted);

  // The first step, if the cluster is not new and the record is to be verifiable.
  void read_initial_state();

  // Returns once the first `packet_count` packets are on their way, without their outcomes.
  void send_packets(std::size_t packet_count);

  // Sends the rest, and receives every outcome.
  void finish_traffic();

  // Keeps receiving until `is_done` returns true. It has no timeout.
  void wait_until(const std::function<bool()>& is_done);

  // The last step.
  void read_final_state();

  Replayer& get_replayer() { return replayer_; }
  const ReplayLog& get_log() const { return log_; }
  TrafficTotals get_totals();
  StoreHistory take_history();

 private:
  bool has_capacity(std::uint32_t partition) const override {
    return edge_.has_capacity(partition);
  }
  MutableByteView append_record(std::uint32_t partition, RecordKind kind, Time time,
                                std::size_t body_byte_count) override {
    return edge_.append_record(partition, kind, time, body_byte_count);
  }
  std::uint64_t get_stamped_count(std::uint32_t partition) const override {
    return edge_.get_stamped_count(partition);
  }
  void flush() override { edge_.flush(); }

  void drive_client(Duration max_wait);
  void replay_until(const std::function<bool()>& is_done);

  ClusterLayout layout_;
  SessionOptions options_;
  const std::atomic<bool>& is_interrupted_;
  SocketTransport transport_;
  ClusterClient client_;
  EdgeClient& edge_;
  Replayer replayer_;
  ReplayLog log_;
  std::optional<HistoryCollector> collector_;
  ProgressPrinter progress_;
  std::size_t step_outcome_count_ = 0;  // In the current call of drive_client.
  MonotonicTime outcome_time_;
};

}  // namespace chainkeeper
