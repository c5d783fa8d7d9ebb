#include "bench/memory_monitor.h"

#include <algorithm>
#include <span>

#include "bench/node_reports.h"

namespace chainkeeper::bench {
namespace {

constexpr Duration kSampleInterval = 5s;
constexpr std::size_t kMinSampleCountPerThird = 5;
constexpr double kMaxGrowthShare = 0.05;
constexpr std::uint64_t kMaxGrowthBytes = 16'000'000;  // In addition to the share.

MemorySample take_sample(LocalCluster& cluster, Duration offset) {
  const std::vector<NodeReport> reports = cluster.collect_reports();
  MemorySample sample{offset, {{"tables", sum_groups(reports, &ReplicaReport::state_byte_count)}}};
  for (const NodeReport& node : reports) {
    sample.byte_counts["heap/" + get_role(node)] += node.heap_byte_count;
  }
  for (const auto& [role, byte_count] : cluster.get_resident_byte_counts()) {
    sample.byte_counts["resident/" + role] = byte_count;
  }
  return sample;
}

std::uint64_t get_median(std::span<const MemorySample> samples, const std::string& name) {
  std::vector<std::uint64_t> byte_counts;
  for (const MemorySample& sample : samples) {
    const auto found = sample.byte_counts.find(name);
    if (found != sample.byte_counts.end()) byte_counts.push_back(found->second);
  }
  std::ranges::sort(byte_counts);
  return byte_counts.empty() ? 0 : byte_counts[byte_counts.size() / 2];
}

}  // namespace

std::map<std::string, MemoryTrend> compute_memory_trends(const std::vector<MemorySample>& samples) {
  const std::span steady(
      std::ranges::lower_bound(samples, kMemoryWarmUpDuration, {}, &MemorySample::offset),
      samples.end());
  const std::size_t third = steady.size() / 3;
  std::map<std::string, MemoryTrend> trends;
  if (third < kMinSampleCountPerThird) return trends;
  for (const MemorySample& sample : steady) {
    for (const auto& [name, byte_count] : sample.byte_counts) trends[name];
  }
  for (auto& [name, trend] : trends) {
    trend.early_byte_count = get_median(steady.first(third), name);
    trend.late_byte_count = get_median(steady.last(third), name);
    trend.is_flat =
        trend.late_byte_count <= (1 + kMaxGrowthShare) * trend.early_byte_count + kMaxGrowthBytes;
  }
  return trends;
}

MemoryMonitor::MemoryMonitor(LocalCluster& cluster, Duration duration) {
  samples_ = std::async(
      std::launch::async, [&cluster, duration, is_cancelled = cancellation_.get_future()] {
        std::vector<MemorySample> samples;
        const MonotonicTime start = get_monotonic_time();
        for (Duration offset = kSampleInterval; offset < duration; offset += kSampleInterval) {
          const Duration delay = start + offset - get_monotonic_time();
          if (is_cancelled.wait_for(delay) == std::future_status::ready) break;
          samples.push_back(take_sample(cluster, offset));
        }
        return samples;
      });
}

std::vector<MemorySample> MemoryMonitor::finish() {
  cancellation_.set_value();
  return samples_.get();
}

}  // namespace chainkeeper::bench
