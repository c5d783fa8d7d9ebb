#include "chainkeeper/detail/slot_index.h"

#include <random>
#include <set>

#include <gtest/gtest.h>

#include "state/slot_allocator.h"
#include "state/timer_queue.h"

namespace chainkeeper {
namespace {

using detail::SlotIndex;
using namespace std::chrono_literals;

constexpr std::uint32_t kSlotCount = 40'000;

TEST(SlotIndexTest, FindsExactlyTheInsertedSlotsThroughGrowthAndErasure) {
  std::mt19937 random(1);
  SlotIndex index;
  std::vector<std::uint32_t> hashes;
  for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
    hashes.push_back(slot % 100 > 80 ? hashes.back() : random());
    index.insert(hashes[slot], slot);
    if (slot % 3 == 2) index.erase(hashes[slot - 2], slot - 2);
  }
  for (std::uint32_t slot = 0; slot + 2 < kSlotCount; ++slot) {
    ASSERT_EQ(index.find(hashes[slot], [&](std::uint32_t found) { return found == slot; }),
              slot % 3 == 0 ? SlotIndex::kNoSlot : slot);
  }
}

TEST(SlotAllocatorTest, VisitsTheSlotsThatItWillAllocateNext) {
  SlotAllocator slots;
  for (std::uint32_t slot = 0; slot < 10'000; ++slot) slots.mark_used(slot);
  for (const std::uint32_t slot : {9000, 3, 4100, 64}) slots.mark_free(slot);
  std::vector<std::uint32_t> visited;
  slots.visit_free_slots(5, [&](std::uint32_t slot) { visited.push_back(slot); });
  EXPECT_EQ(visited, (std::vector<std::uint32_t>{3, 64, 4100, 9000, 10'000}));
}

TEST(TimerQueueTest, YieldsEverySlotInDeadlineOrderWhileTheTreeGrows) {
  std::mt19937 random(1);
  TimerQueue timers;
  std::vector<Time> deadlines;
  std::multiset<Time> expected;
  for (Time now; deadlines.size() < kSlotCount || !expected.empty();) {
    for (int count = 0; count < 2 && deadlines.size() < kSlotCount; ++count) {
      deadlines.push_back(now + Duration{random() >> (random() % 20)});
      expected.insert(deadlines.back());
      timers.schedule(deadlines.size() - 1, deadlines.back());
    }
    while (!timers.has_imminent_timers()) {
      ASSERT_LE(timers.get_lower_bound(), *expected.begin());
      for (const std::uint32_t slot : timers.take_next_slots())
        timers.schedule(slot, deadlines[slot]);
    }
    now = timers.get_lower_bound();
    ASSERT_EQ(now, *expected.begin());
    ASSERT_EQ(now, deadlines[timers.get_first_slot()]);
    expected.erase(expected.begin());
    timers.remove_first();
  }
  EXPECT_EQ(timers.get_lower_bound(), kNever);
}

// Owns the queue as a table does: it has each slot's current deadline.
class TimerReschedulingTest : public testing::Test {
 protected:
  using Slots = std::vector<std::uint32_t>;

  void set_deadline(std::uint32_t slot, Duration deadline) {
    timers.schedule(slot, deadlines_[slot] = Time{deadline});
  }

  // Returns the slots whose deadlines are at or before `end`, in the order in which they expire.
  Slots expire_slots(Duration end) {
    Slots slots;
    while (timers.get_lower_bound() <= Time{end}) {
      if (!timers.has_imminent_timers()) {
        for (const std::uint32_t slot : timers.take_next_slots())
          timers.schedule(slot, deadlines_[slot]);
        continue;
      }
      const std::uint32_t slot = timers.get_first_slot();
      if (deadlines_[slot] == timers.get_lower_bound()) {
        slots.push_back(slot);
        deadlines_[slot] = kNever;
      }
      timers.remove_first();
      timers.schedule(slot, deadlines_[slot]);
    }
    return slots;
  }

  TimerQueue timers;

 private:
  std::vector<Time> deadlines_ = std::vector(kSlotCount, kNever);
};

TEST_F(TimerReschedulingTest, AdvancesAPendingTimer) {
  set_deadline(1, 20s);
  set_deadline(2, 30s);
  set_deadline(2, 10s);
  EXPECT_EQ(timers.get_lower_bound(), Time{10s});
  EXPECT_EQ(expire_slots(10s), Slots{2});
  EXPECT_EQ(expire_slots(1h), Slots{1});
  EXPECT_EQ(timers.get_lower_bound(), kNever);
}

TEST_F(TimerReschedulingTest, AdvancesATimerThroughEveryLevelOfTheTree) {
  set_deadline(0, 1s);
  set_deadline(1, 20s);
  set_deadline(kSlotCount - 1, 30s);
  ASSERT_EQ(expire_slots(1s), Slots{0});  // The pending timers enter the tree.
  set_deadline(2, 5s);
  set_deadline(kSlotCount - 1, 10s);
  EXPECT_EQ(expire_slots(10s), (Slots{2, kSlotCount - 1}));
  EXPECT_EQ(expire_slots(1h), Slots{1});
  EXPECT_EQ(timers.get_lower_bound(), kNever);
}

TEST_F(TimerReschedulingTest, AdvancesDistantAndImminentTimersBeforeTheFirstImminentOne) {
  set_deadline(0, 1s);
  set_deadline(1, 1s + 500us);
  set_deadline(2, 1s + 600us);
  set_deadline(3, 30s);
  ASSERT_EQ(expire_slots(1s), Slots{0});
  ASSERT_TRUE(timers.has_imminent_timers());
  set_deadline(2, 1s + 200us);
  set_deadline(3, 1s + 100us);
  EXPECT_EQ(expire_slots(1s + 200us), (Slots{3, 2}));
  EXPECT_EQ(expire_slots(1h), Slots{1});
  EXPECT_EQ(timers.get_lower_bound(), kNever);
}

TEST_F(TimerReschedulingTest, ExpiresAnAdvancedAndThenPostponedTimerOnceAtItsLastDeadline) {
  set_deadline(1, 20s);
  set_deadline(2, 30s);
  set_deadline(2, 10s);
  set_deadline(2, 40s);
  EXPECT_EQ(expire_slots(39s), Slots{1});
  EXPECT_EQ(expire_slots(40s), Slots{2});
  EXPECT_EQ(timers.get_lower_bound(), kNever);
}

}  // namespace
}  // namespace chainkeeper
