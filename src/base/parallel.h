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

// Calls `run_task` with each index below `task_count`, on every CPU. Rethrows an exception of a
// task once all threads have ended.
inline void run_in_parallel(std::size_t task_count,
                            const std::function<void(std::size_t index)>& run_task) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_worker = [&] {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      run_task(index);
    }
  };
  std::vector<std::future<void>> workers;
  const std::size_t thread_count = std::min(task_count, get_usable_cpu_count());
  while (workers.size() + 1 < thread_count) {
    workers.push_back(std::async(std::launch::async, run_worker));
  }
  run_worker();
  for (std::future<void>& worker : workers) worker.get();
}

// Runs producers concurrently, and consumes their results in the submitting thread, in the order of
// submission. At most one result for each CPU is unconsumed. An exception of a producer is thrown
// where its result would be consumed.
template <typename Result>
class OrderedPipeline {
 public:
  explicit OrderedPipeline(std::function<void(Result&&)> consume) : consume_(std::move(consume)) {}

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
  std::size_t max_pending_count_ = get_usable_cpu_count();
  std::deque<std::future<Result>> results_;
};

}  // namespace chainkeeper
