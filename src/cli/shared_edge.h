// Lets many threads send records through the one edge of a long-running process.
#pragma once

#include <deque>
#include <future>
#include <memory>
#include <mutex>
#include <vector>

#include "cli/control_record.h"

namespace chainkeeper {

class SharedEdge {
 public:
  // For one request. The events of a record are those of its outcome; see CommandTexts::audit.
  class Sender final : public RecordSender {
   public:
    // `timeout` and the expiry of each record count from `request_time`, or else from its sending.
    Sender(SharedEdge& edge, Duration timeout, std::optional<MonotonicTime> request_time = {});

    const RunningCluster& get_cluster() const override { return *cluster_; }
    Result send_record(std::uint32_t partition, const Record& record) override;

   private:
    SharedEdge& edge_;
    std::optional<MonotonicTime> request_time_;
    std::shared_ptr<const RunningCluster> cluster_;
  };

  // The thread that runs `session` calls this.
  explicit SharedEdge(ClusterSession& session);

  // Ignores an older revision, and another cluster.
  void set_cluster(RunningCluster cluster);
  std::shared_ptr<const RunningCluster> get_cluster();

 private:
  struct Submission {
    std::uint32_t partition = 0;
    RecordKind kind = RecordKind::kCommand;
    SharedBytes body;
    MonotonicTime time;
    std::promise<RecordSender::Result> result;
  };

  void submit_records();
  void handle_outcome(std::uint32_t partition, const Outcome& outcome);

  EdgeClient& edge_;
  FileDescriptor wakeup_;
  std::vector<std::deque<Submission>> pending_;  // By partition, in the order of the outcomes.

  std::mutex mutex_;  // For the rest.
  std::shared_ptr<const RunningCluster> cluster_;
  std::vector<Submission> new_submissions_;
};

}  // namespace chainkeeper
