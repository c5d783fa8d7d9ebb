#include "state/slot_index.h"

#include <random>

#include <gtest/gtest.h>

#include "state/timer_queue.h"

namespace chainkeeper {
namespace {

constexpr std::uint32_t kSlotCount = 40'000;

TEST(SlotIndexTest, FindsExactlyTheInsertedSlotsThroughGrowthAndErasure) {
  std::mt19937 random(1);
  SlotIndex index;
  std::vector<std::uint32_t> hashes;
  for (std::uint32_t slot = 0; slot < kSlotCount; ++slot) {
    hashes.push_back(slot % 10 == 9 ? hashes.back() : random());
    index.insert(hashes[slot], slot);
    if (slot % 3 == 2) index.erase(hashes[slot - 2], slot - 2);
  }
  for (std::uint32_t slot = 0; slot + 2 < kSlotCount; ++slot) {
    ASSERT_EQ(index.find(hashes[slot], [&](std::uint32_t found) { return found == slot; }),
              slot % 3 == 0 ? SlotIndex::kNoSlot : slot);
  }
}

TEST(TimerQueueTest, YieldsEverySlotInDeadlineOrder) {
  std::mt19937 random(1);
  TimerQueue timers;
  for (std::uint32_t slot = kSlotCount; slot-- > 0;)
    timers.schedule(slot, Time{Duration{random()}});
  std::uint32_t count = 0;
  for (Time previous; timers.get_first_deadline() != kNever; ++count) {
    ASSERT_GE(timers.get_first_deadline(), previous);
    previous = timers.get_first_deadline();
    timers.prepare_due_entries(previous);
    timers.postpone_first(kNever);
  }
  EXPECT_EQ(count, kSlotCount);
}

TEST(TimerQueueTest, KeepsTheEarliestDeadlineOfASlot) {
  TimerQueue timers;
  timers.schedule(1, Time{Duration{20}});
  timers.prepare_due_entries(Time{Duration{20}});
  timers.schedule(2, Time{Duration{30}});
  timers.schedule(2, Time{Duration{10}});
  timers.schedule(2, Time{Duration{40}});
  ASSERT_EQ(timers.get_first_deadline(), Time{Duration{10}});
  timers.prepare_due_entries(Time{Duration{10}});
  EXPECT_EQ(timers.get_first_slot(), 2);
  timers.postpone_first(kNever);
  EXPECT_EQ(timers.get_first_slot(), 1);
  timers.postpone_first(kNever);
  EXPECT_EQ(timers.get_first_deadline(), kNever);
}

}  // namespace
}  // namespace chainkeeper
