// The memory of a local cluster over time, and whether it is flat.
#pragma once

#include <future>
#include <map>
#include <string>
#include <vector>

#include "launcher/local_cluster.h"

namespace chainkeeper::bench {

// Ended UDP flows stay in the NAT for 300 s, so the tables grow for that long.
inline constexpr Duration kMemoryWarmUpDuration = std::chrono::seconds{330};

struct MemorySample {
  Duration offset{};  // From the start of the monitor.
  // "tables" is one replica of every group. "heap/ROLE" and "resident/ROLE" are sums over
  // processes.
  std::map<std::string, std::uint64_t> byte_counts;
};

// The medians of the first and the last third of the samples after the warm-up. A median ignores
// the backlog of a fault, and the moments at which a process is dead.
struct MemoryTrend {
  std::uint64_t early_byte_count = 0;
  std::uint64_t late_byte_count = 0;
  bool is_flat = false;
};

// Returns a trend for each name, or nothing if there are too few samples after the warm-up.
std::map<std::string, MemoryTrend> compute_memory_trends(const std::vector<MemorySample>& samples);

// Takes a sample every few seconds for `duration`, in a thread of its own.
class MemoryMonitor {
 public:
  MemoryMonitor(LocalCluster& cluster, Duration duration);

  // Call it once.
  std::vector<MemorySample> finish();

 private:
  std::future<std::vector<MemorySample>> samples_;
  std::promise<void> cancellation_;  // Its destruction ends the thread too.
};

}  // namespace chainkeeper::bench
