// Data parallelism for commands that work through large inputs. The nodes do not use it.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <future>
#include <vector>

namespace chainkeeper {

// The CPUs in the affinity of the calling thread. std::thread::hardware_concurrency ignores it.
std::vector<std::uint32_t> list_usable_cpus();

inline std::size_t get_usable_cpu_count() { return list_usable_cpus().size(); }

// The number of CPUs that the calling thread may keep busy: the usable ones, within its
// CpuShareLimit. The threads of run_in_parallel divide their caller's share.
std::size_t get_cpu_share();

// While it exists, get_cpu_share() in its thread is at most `cpu_count`, which must be positive.
class CpuShareLimit {
 public:
  explicit CpuShareLimit(std::size_t cpu_count);
  ~CpuShareLimit();
  CpuShareLimit(const CpuShareLimit&) = delete;
  CpuShareLimit& operator=(const CpuShareLimit&) = delete;

 private:
  std::size_t previous_limit_;
};

// Calls `run_task` with each index below `task_count`, on get_cpu_share() CPUs. Rethrows an
// exception of a task once all threads have ended.
void run_in_parallel(std::size_t task_count,
                     const std::function<void(std::size_t index)>& run_task);

// Runs producers concurrently, and consumes their results in the submitting thread, in the order of
// submission. At most `max_pending_count` results are unconsumed. An exception of a producer is
// thrown where its result would be consumed.
template <typename Result>
class OrderedPipeline {
 public:
  explicit OrderedPipeline(std::function<void(Result&&)> consume,
                           std::size_t max_pending_count = get_usable_cpu_count())
      : consume_(std::move(consume)), max_pending_count_(max_pending_count) {}

  template <typename Producer>
  void submit_task(Producer produce) {
    if (results_.size() == max_pending_count_) consume_next();
    results_.push_back(std::async(std::launch::async, std::move(produce)));
  }

  // Consumes every result that is left. More tasks may follow.
  void drain_results() {
    while (!results_.empty()) consume_next();
  }

 private:
  void consume_next() {
    std::future<Result> result = std::move(results_.front());
    results_.pop_front();
    consume_(result.get());
  }

  std::function<void(Result&&)> consume_;
  std::size_t max_pending_count_;
  std::deque<std::future<Result>> results_;
};

}  // namespace chainkeeper
