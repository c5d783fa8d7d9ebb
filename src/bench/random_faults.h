// The faults of a soak test.
#pragma once

#include <future>
#include <optional>
#include <string>
#include <vector>

#include "bench/random.h"
#include "launcher/fault_schedule.h"
#include "launcher/local_cluster.h"

namespace chainkeeper::bench {

struct RandomFault {
  Fault fault;
  std::string kind;  // The action and the class of its target, such as "restart store".
};

// Returns the next fault for a cluster of `processes`. It never restarts a node of host 0, because
// a restart hides a leak. The result does not depend on the order of `processes`.
RandomFault draw_fault(Random& random, const ChainConfig& config,
                       std::vector<LocalProcess> processes);

struct InjectedFault {
  RandomFault drawn;
  Duration offset{};  // From the start of the injector.
};

struct RandomFaultLog {
  std::vector<InjectedFault> faults;
  Duration max_repair_wait{};
  std::optional<std::string> error;  // Why the injection ended early.
};

// Injects a random fault every few seconds, in a thread of its own. Faults may hit a repair, but a
// restart waits until the cluster is repaired, so no group loses the memory of a majority.
class RandomFaultInjector {
 public:
  // Starts faults for `duration`.
  RandomFaultInjector(LocalCluster& cluster, const ChainConfig& config, std::uint64_t seed,
                      Duration duration);
  // Waits only for the current fault.
  ~RandomFaultInjector();

  // Waits until the last fault has ended and the cluster is repaired. Call it once.
  RandomFaultLog finish() { return log_.get(); }

 private:
  RandomFaultLog run_faults();
  // With `requires_convergence`, the planned instances must also be active again.
  void wait_for_repair(RandomFaultLog& log, bool requires_convergence);
  bool is_cancelled_at(MonotonicTime time) const;

  LocalCluster& cluster_;
  const ChainConfig& config_;
  Random random_;
  MonotonicTime start_time_;
  Duration duration_;
  std::promise<void> cancellation_;
  std::future<void> is_cancelled_;
  std::future<RandomFaultLog> log_;
};

}  // namespace chainkeeper::bench
