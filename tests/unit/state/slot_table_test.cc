#include "chainkeeper/slot_table.h"

#include <array>
#include <cstdint>
#include <iterator>
#include <map>
#include <memory>
#include <random>
#include <stdexcept>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

#include "state/replicated_tables.h"
#include "state/table_set.h"

namespace chainkeeper {
namespace {

using SlotValue = std::array<std::uint64_t, 5>;

struct SlotTables : TableSetup {
  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase phase) override {
    return set.declare_table(declarations, name, key_byte_count, value_byte_count, phase);
  }

  TableSet set{/*tracks_changes=*/true};
  TableDeclarations declarations;
  SlotTable<SlotValue> keyless{*this, "keyless"};
  Table<std::uint32_t, std::uint32_t> keyed{*this, "keyed"};
};

void change_random_slot(std::mt19937_64& random, bool is_growing, SlotTable<SlotValue>& table,
                        std::map<std::uint32_t, SlotValue>& model) {
  if (model.empty() || random() % 8 < (is_growing ? 5 : 2)) {
    std::vector<std::uint32_t> slots(random() % 3);
    std::size_t value_count = 0;
    table.insert_rows(slots, [&](SlotValue& value) {
      std::uint32_t lowest_free_slot = 0;
      while (model.contains(lowest_free_slot)) ++lowest_free_slot;
      EXPECT_EQ(slots[value_count], lowest_free_slot);
      EXPECT_EQ(value, model[lowest_free_slot]);
      value[0] = model[lowest_free_slot][0] = value_count++;
    });
    ASSERT_EQ(value_count, slots.size());
    return;
  }
  const auto row = std::next(model.begin(), static_cast<int>(random() % model.size()));
  ASSERT_EQ(table.peek_row(row->first), row->second);
  if (const std::size_t index = random() % 10; index < row->second.size()) {
    table.open_row(row->first)[index] = row->second[index] = random() % 3;
  } else {
    table.erase_rows({&row->first, 1});
    model.erase(row);
  }
}

TEST(SlotTableTest, MatchesAModelThroughTakeoversAndSnapshots) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    auto active = std::make_unique<SlotTables>();
    auto standby = std::make_unique<SlotTables>();
    ReplicatedTables replica;
    std::map<std::uint32_t, SlotValue> model;
    for (int batch = 0; batch < 120; ++batch) {
      for (std::size_t count = 1 + random() % 60; count > 0; --count)
        ASSERT_NO_FATAL_FAILURE(change_random_slot(random, batch < 50, active->keyless, model));
      ByteWriter delta;
      active->set.write_delta(Phase::kProcess, delta);
      replica.apply_delta(delta.get_view());
      standby->set.apply_delta(delta.get_view(), Time{});
      ASSERT_EQ(standby->set.compute_digest(), active->set.compute_digest());
      ASSERT_EQ(standby->set.get_entries()[0].table->get_row_count(), model.size());
      if (random() % 10 == 0) std::swap(active, standby);
      if (random() % 20 != 0) continue;
      standby = std::make_unique<SlotTables>();
      for (const SharedBytes& page : replica.get_tables().at(0).share_pages())
        standby->set.append_page(0, page);
    }
  }
}

TEST(SlotTableTest, ErasingAFreeSlotThrows) {
  SlotTables tables;
  std::array<std::uint32_t, 2> slots{};
  tables.keyless.insert_rows(slots, [](SlotValue&) {});
  tables.keyless.erase_rows(slots);
  EXPECT_THROW(tables.keyless.erase_rows(slots), std::logic_error);
}

TEST(SlotScanTest, StepsVisitEachRowOnceAndSkipFreeSlots) {
  SlotTables tables;
  std::vector<std::uint32_t> expected_keys;
  for (std::uint32_t key = 0; key < 1000; ++key) *tables.keyed.insert(key) = key + 1;
  for (std::uint32_t key = 0; key < 1000; ++key) {
    const bool is_kept = key % 3 != 0 && (key < 100 || key > 900);
    is_kept ? expected_keys.push_back(key) : tables.keyed.find(key).erase();
  }
  std::vector<std::uint32_t> keys;
  int step_count = 0;
  for (std::uint32_t slot = 0; slot != UINT32_MAX; ++step_count) {
    slot = tables.keyed.scan_slots(slot, 50, [&](std::uint32_t key, std::uint32_t value, Time) {
      EXPECT_EQ(value, key + 1);
      keys.push_back(key);
    });
  }
  EXPECT_EQ(keys, expected_keys);
  EXPECT_EQ(step_count, 4);
}

}  // namespace
}  // namespace chainkeeper
