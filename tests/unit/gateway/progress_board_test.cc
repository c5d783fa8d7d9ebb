#include "gateway/progress_board.h"

#include <random>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

// Packets move between the threads' queues at random, and each thread reports at random.
TEST(ProgressBoardTest, ResultNeverPassesAnUnfinishedPacket) {
  struct Thread {
    std::vector<MonotonicTime> packets;
    std::vector<MonotonicTime> queue;
    EdgeProgress handed_off;
  };
  std::array<Thread, 3> threads;
  MonotonicTime now{1s};
  ProgressBoard board(threads.size(), now);
  std::mt19937 random(1);
  for (int step = 0; step < 200'000; ++step, now += 1ms) {
    const std::size_t index = random() % threads.size();
    Thread& thread = threads[index];
    const unsigned choice = random() % 20;
    if (choice == 0) {
      thread.packets.push_back(now);
    } else if (choice < 8) {
      std::ranges::copy(std::exchange(thread.queue, {}), std::back_inserter(thread.packets));
      EdgeProgress progress = std::exchange(thread.handed_off, {});
      progress.common.own.add_pending_packet(now);
      for (const MonotonicTime time : thread.packets) progress.common.own.add_pending_packet(time);
      board.add_report(index, progress);
    } else if (!thread.packets.empty()) {
      if (choice < 17) {
        thread.handed_off.common.own.add_pending_packet(thread.packets.back());
        threads[random() % threads.size()].queue.push_back(thread.packets.back());
      }
      thread.packets.pop_back();
    }
    const MonotonicTime complete_until = board.get_progress().common.own.complete_until;
    ASSERT_GT(complete_until, now - 5s);
    for (const Thread& other : threads) {
      for (const MonotonicTime time : other.packets) ASSERT_LE(complete_until, time);
      for (const MonotonicTime time : other.queue) ASSERT_LE(complete_until, time);
    }
  }
}

}  // namespace
}  // namespace chainkeeper
