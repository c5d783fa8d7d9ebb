#pragma once

#include <vector>

#include "bench/load_generator.h"
#include "bench/report.h"
#include "launcher/fault_schedule.h"
#include "launcher/local_cluster.h"

namespace chainkeeper::bench {

struct BenchmarkOptions {
  std::vector<double> rates;  // One trial each, in packets per second. Empty: search.
  Duration duration{};
  FaultSchedule faults;
  std::optional<OverloadPlan> overload;  // In the same trial as the faults.
  std::uint32_t reload_count = 0;        // Likewise.
  bool is_soak = false;                  // Random faults instead of `faults`.
  std::uint32_t core_count = 1;
  std::vector<std::uint32_t> service_cpus;  // See CpuPlan; empty for no pinning.
  GeneratorOptions generator;
  LocalClusterOptions cluster;
};

// Starts a local cluster, opens the flows, runs the timed part, stops the cluster and verifies
// everything that was sent. Faults are injected into the last trial; after a search that is one
// more, at 70% of the rate. Prints its progress to standard error. Throws std::runtime_error if the
// run cannot finish.
Report run_benchmark(const LoadedChain& chain, const TrafficModel& model,
                     const BenchmarkOptions& options);

}  // namespace chainkeeper::bench
