#include "state/group_index.h"

#include <algorithm>
#include <optional>
#include <random>
#include <set>
#include <vector>

#include <gtest/gtest.h>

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
    std::vector<std::uint32_t> found = index.find_slots(hash, slots);
    std::ranges::sort(found);
    ASSERT_TRUE(std::ranges::equal(found, expected_slots[hash])) << "round " << round;
  }
}

}  // namespace
}  // namespace chainkeeper
