#include "state/group_index.h"

#include <algorithm>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include <gtest/gtest.h>

#include "chainkeeper/bytes.h"

namespace chainkeeper {
namespace {

// The slot range grows between queries, so these see linked, scanned and pending slots together.
TEST(GroupIndexTest, MatchesModelWhileChunksAreLinked) {
  constexpr GroupIndex::Hash kHashCount = 50;
  std::mt19937 random(1);
  GroupIndex index;
  SlotAllocator slots;
  std::vector<std::optional<GroupIndex::Hash>> hashes(20'000);
  std::vector<std::set<std::uint32_t>> expected_slots(kHashCount);

  for (int round = 0; round < 100; ++round) {
    hashes.resize(hashes.size() + 300);
    for (int count = 0; count < 1000; ++count) {
      const std::uint32_t slot = random() % hashes.size();
      std::optional<GroupIndex::Hash>& hash = hashes[slot];
      if (hash) {
        index.erase(slot);
        slots.mark_free(slot);
        expected_slots[*hash].erase(slot);
        hash.reset();
      }
      if (random() % 3 == 0) continue;
      hash = random() % kHashCount;
      index.insert(*hash, slot);
      slots.mark_used(slot);
      expected_slots[*hash].insert(slot);
    }

    const GroupIndex::Hash hash = round % kHashCount;
    std::vector<std::uint32_t> found =
        index.find_slots(hash, slots, [&](std::uint32_t slot) { return hashes[slot].value(); });
    std::ranges::sort(found);
    ASSERT_TRUE(std::ranges::equal(found, expected_slots[hash])) << "round " << round;
  }
}

// With 65,536 lists, the last queries would each return 32 slots.
TEST(GroupIndexTest, ListsStayShortWhileTheTableGrows) {
  constexpr std::uint32_t kQueryCount = 500;
  const auto hash_slot = [](std::uint32_t slot) -> GroupIndex::Hash { return mix_hash(1, slot); };
  GroupIndex index;
  SlotAllocator slots;
  std::uint32_t slot_count = 0;
  for (const std::uint32_t next_slot_count : {100'000, 2'100'000}) {
    for (; slot_count < next_slot_count; ++slot_count) {
      index.insert(hash_slot(slot_count), slot_count);
      slots.mark_used(slot_count);
    }
    std::size_t found_count = 0;
    for (std::uint32_t query = 0; query < 2 * kQueryCount; ++query) {
      if (query == kQueryCount) found_count = 0;
      const std::uint32_t slot = query * (slot_count / (2 * kQueryCount));
      const std::vector<std::uint32_t> found = index.find_slots(hash_slot(slot), slots, hash_slot);
      ASSERT_EQ(std::ranges::count(found, slot), 1);
      found_count += found.size();
      index.erase(slot);
      slots.mark_free(slot);
      ASSERT_EQ(std::ranges::count(index.find_slots(hash_slot(slot), slots, hash_slot), slot), 0);
      index.insert(hash_slot(slot), slot);
      slots.mark_used(slot);
    }
    EXPECT_LE(found_count, kQueryCount * (1 + GroupIndex::kMaxSlotsPerList));
  }
}

}  // namespace
}  // namespace chainkeeper
