#include "base/parallel.h"

#include <sched.h>

#include <cerrno>
#include <system_error>
#include <utility>

namespace chainkeeper {
namespace {

thread_local std::size_t cpu_share_limit = SIZE_MAX;

}  // namespace

std::vector<std::uint32_t> list_usable_cpus() {
  cpu_set_t mask{};
  if (sched_getaffinity(0, sizeof(mask), &mask) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_getaffinity");
  }
  std::vector<std::uint32_t> cpus;
  for (std::uint32_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

std::size_t get_cpu_share() { return std::min(cpu_share_limit, get_usable_cpu_count()); }

CpuShareLimit::CpuShareLimit(std::size_t cpu_count)
    : previous_limit_(std::exchange(cpu_share_limit, std::min(cpu_share_limit, cpu_count))) {}

CpuShareLimit::~CpuShareLimit() { cpu_share_limit = previous_limit_; }

void run_in_parallel(std::size_t task_count,
                     const std::function<void(std::size_t index)>& run_task) {
  if (task_count == 0) return;
  const std::size_t cpu_count = get_cpu_share();
  const std::size_t thread_count = std::min(task_count, cpu_count);
  std::atomic<std::size_t> next_index = 0;
  const auto run_worker = [&] {
    const CpuShareLimit limit(cpu_count / thread_count);
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      run_task(index);
    }
  };
  std::vector<std::future<void>> workers;
  while (workers.size() + 1 < thread_count) {
    workers.push_back(std::async(std::launch::async, run_worker));
  }
  run_worker();
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace chainkeeper
