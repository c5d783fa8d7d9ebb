#include "launcher/packet_thread.h"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <ctime>
#include <memory>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

// Allocates and frees the buffers of a backlog. Returns the highest address that they had.
std::uintptr_t run_backlog(std::size_t byte_count, std::size_t buffer_byte_count) {
  std::vector<std::unique_ptr<char[]>> buffers(byte_count / buffer_byte_count);
  std::uintptr_t highest_address = 0;
  for (auto& buffer : buffers) {
    buffer = std::make_unique_for_overwrite<char[]>(buffer_byte_count);
    highest_address = std::max(highest_address, reinterpret_cast<std::uintptr_t>(buffer.get()));
  }
  return highest_address;
}

// The allocator does its periodic work only within allocations.
void allocate_for(std::chrono::seconds duration) {
  const auto end = std::chrono::steady_clock::now() + duration;
  for (bool is_last_round = false; !is_last_round;) {
    is_last_round = std::chrono::steady_clock::now() >= end;
    for (int count = 0; count < 20'000; ++count) run_backlog(50'000, 50'000);
  }
}

// The heap is one address range, and is resident up to its highest address.
TEST(PrefaultedHeapTest, BacklogReusesFreedBuffersOfAnotherSize) {
#ifdef CHAINKEEPER_SANITIZE
  GTEST_SKIP() << "the sanitizers replace the allocator";
#endif
  constexpr std::size_t kBacklogBytes = std::size_t{64} << 20U;
  std::thread([] {
    use_prefaulted_heap();
    const std::uintptr_t first_end = run_backlog(kBacklogBytes, 40'000);
    for (const std::size_t buffer_byte_count : {2000, 200'000}) {
      allocate_for(std::chrono::seconds(2));
      EXPECT_LT(run_backlog(kBacklogBytes, buffer_byte_count), first_end + kBacklogBytes / 4)
          << "buffer_byte_count is " << buffer_byte_count;
    }
  }).join();
}

TEST(PrefaultedHeapTest, PrefaultLeavesItsCpuToOthersForPartOfTheTime) {
#ifdef CHAINKEEPER_SANITIZE
  GTEST_SKIP() << "the sanitizers replace the allocator";
#endif
  std::thread([] {
    const auto get_cpu_time = [] {
      timespec time{};
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
      return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
    };
    use_prefaulted_heap();
    const auto start_time = std::chrono::steady_clock::now();
    const auto start_cpu_time = get_cpu_time();
    prefault_heap(std::size_t{128} << 20U);
    const auto cpu_time = get_cpu_time() - start_cpu_time;
    EXPECT_LT(cpu_time, (std::chrono::steady_clock::now() - start_time) * 3 / 4);
  }).join();
}

}  // namespace
}  // namespace chainkeeper
