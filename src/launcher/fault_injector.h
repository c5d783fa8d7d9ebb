#pragma once

#include <cstddef>
#include <future>
#include <vector>

#include "launcher/fault_schedule.h"
#include "launcher/fault_task.h"
#include "launcher/local_cluster.h"

namespace chainkeeper {

// Injects the faults of a schedule into a local cluster. Each fault runs in a thread of its own, so
// faults overlap. One thread at a time calls the methods.
class FaultInjector {
 public:
  FaultInjector(LocalCluster& cluster, FaultSchedule schedule);
  // Abandons the faults that have not finished.
  ~FaultInjector();

  // Starts each fault whose `at` is at most `sent_fraction`, and waits until its signal or request
  // has been sent; at most 20 ms for a target that needs a lookup or has not started. Costs one
  // comparison otherwise.
  void report_progress(double sent_fraction) {
    if (sent_fraction >= next_fraction_) [[unlikely]] {
      start_due_faults(sent_fraction);
    }
  }

  // Returns whether every fault has been started and has finished. Does not block.
  bool is_finished() const;

  // Starts the remaining faults, and waits until pauses have ended, restarted processes run, and,
  // if a controller is alive, `scale`, `move` and `drain` are complete. Throws std::runtime_error
  // if a fault failed.
  void finish();

  // Leaves out each `scale`, `move` and `drain` that no controller accepted. Call it after
  // finish().
  std::size_t get_injected_count() const { return tasks_.size() - context_.skipped_count; }

 private:
  void start_due_faults(double sent_fraction);

  std::promise<void> cancellation_;
  FaultContext context_;
  FaultSchedule schedule_;
  double next_fraction_ = 0;
  std::shared_future<void> last_request_;
  std::vector<std::shared_future<void>> tasks_;  // One for each fault that has been started.
};

}  // namespace chainkeeper
