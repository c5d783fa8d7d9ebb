#include "base/parallel.h"

#include <sched.h>

#include <gmock/gmock.h>

#include <numeric>
#include <thread>

namespace chainkeeper {
namespace {

TEST(ParallelTest, CountsOnlyTheCpusInTheAffinity) {
  std::async(std::launch::async, [] {
    cpu_set_t mask{};
    CPU_SET(list_usable_cpus().back(), &mask);
    ASSERT_EQ(sched_setaffinity(0, sizeof(mask), &mask), 0);
    EXPECT_EQ(get_usable_cpu_count(), 1);
  }).get();
}

TEST(ParallelTest, RunsEachTaskOnce) {
  for (const std::size_t task_count : {0, 1, 1000}) {
    std::vector<int> call_counts(task_count);
    run_in_parallel(task_count, [&](std::size_t index) { ++call_counts[index]; });
    EXPECT_THAT(call_counts, testing::Each(1));
  }
}

TEST(ParallelTest, TasksDivideTheCpusAmongThemselves) {
  const std::size_t cpu_count = get_usable_cpu_count();
  for (const std::size_t task_count : {1, 2, 1000}) {
    std::vector<std::size_t> shares(task_count);
    run_in_parallel(task_count, [&](std::size_t index) { shares[index] = get_cpu_share(); });
    EXPECT_THAT(shares, testing::Each(std::max<std::size_t>(cpu_count / task_count, 1)));
    EXPECT_EQ(get_cpu_share(), cpu_count);
  }
}

TEST(ParallelTest, LimitOfOneCpuKeepsEveryTaskInTheCallingThread) {
  const CpuShareLimit limit(1);
  const CpuShareLimit higher_limit(2);
  std::vector<std::thread::id> thread_ids(1000);
  run_in_parallel(thread_ids.size(), [&](std::size_t index) {
    thread_ids[index] = std::this_thread::get_id();
    std::this_thread::yield();
  });
  EXPECT_THAT(thread_ids, testing::Each(std::this_thread::get_id()));
}

TEST(ParallelTest, RethrowsTheExceptionOfATask) {
  const auto run_task = [](std::size_t index) {
    if (index == 77) throw std::range_error("task 77");
  };
  EXPECT_THROW(run_in_parallel(100, run_task), std::range_error);
  EXPECT_EQ(get_cpu_share(), get_usable_cpu_count());
}

TEST(OrderedPipelineTest, ConsumesResultsInTheOrderOfSubmission) {
  std::vector<int> results;
  OrderedPipeline<int> pipeline([&](int result) { results.push_back(result); });
  std::vector<int> expected(200);
  std::iota(expected.begin(), expected.end(), 0);
  for (const int value : expected) {
    pipeline.submit_task([value] {
      std::this_thread::sleep_for(std::chrono::microseconds(value % 3 * 200));
      return value;
    });
    EXPECT_GE(results.size() + get_usable_cpu_count(), value + 1);
  }
  pipeline.drain_results();
  EXPECT_EQ(results, expected);
}

}  // namespace
}  // namespace chainkeeper
