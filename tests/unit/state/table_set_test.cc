#include "state/table_set.h"

#include <map>
#include <random>
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chainkeeper/progress.h"

#include "base/monotonic_time.h"
#include "chainkeeper/flow_key_table.h"
#include "state/replicated_tables.h"

namespace chainkeeper {
namespace {

using Key = std::array<std::uint8_t, 3>;
using Value = std::array<std::uint64_t, 3>;
using ExpiredRow = std::pair<Time, Key>;

class Tables : public TableSetup {
 public:
  explicit Tables(TableOptions options = {}) : table(*this, "rows", options) {}

  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase phase) override {
    return set.declare_table(declarations, name, key_byte_count, value_byte_count, phase);
  }

  SharedBytes take_delta() {
    ByteWriter writer;
    set.write_delta(Phase::kProcess, writer);
    return writer.release();
  }

  std::vector<ExpiredRow> expire(Time now) {
    std::vector<ExpiredRow> expired;
    set.expire_rows(Phase::kProcess, now, [&](std::size_t, detail::RawRow raw) {
      const Table<Key, Value>::Row row(raw);
      expired.emplace_back(row.get_deadline(), row.get_key());
    });
    return expired;
  }

  TableSet set{/*tracks_changes=*/true};
  TableDeclarations declarations;
  Table<Key, Value> table;
};

std::unique_ptr<Tables> load_tables(const std::vector<SharedBytes>& pages) {
  auto tables = std::make_unique<Tables>();
  for (const SharedBytes& page : pages) tables->set.append_page(0, page);
  return tables;
}

struct ModelRow {
  Value value{};
  Time deadline;
};

void change_random_row(std::mt19937_64& random, Time now, Tables& tables,
                       std::map<Key, ModelRow>& model) {
  const Key key{static_cast<std::uint8_t>(random() % 8), 0, static_cast<std::uint8_t>(random())};
  const Time deadline =
      random() % 8 == 0 ? kNever : now + 1ms * static_cast<int>(1 + random() % 200);
  const auto row = tables.table.find(key);
  ASSERT_EQ(static_cast<bool>(row), model.contains(key));
  if (!row) {
    tables.table.insert(key, deadline);
    model[key] = {{}, deadline};
    return;
  }
  ASSERT_EQ(*row, model[key].value);
  const std::size_t choice = random() % 5;
  if (choice == 3) {
    row.erase();
    model.erase(key);
  } else if (choice == 4) {
    row.set_deadline(model[key].deadline = deadline);
  } else {
    (*row)[choice] = model[key].value[choice] = random() % 3;
  }
}

std::vector<ExpiredRow> expire_model(std::map<Key, ModelRow>& model, Time now) {
  std::set<ExpiredRow> expired;
  for (const auto& [key, row] : model) {
    if (row.deadline <= now) expired.emplace(row.deadline, key);
  }
  for (const ExpiredRow& expiry : expired) model.erase(expiry.second);
  return {expired.begin(), expired.end()};
}

TEST(TableSetTest, ActiveStandbyAndReplicaMatchAModelThroughTakeovers) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    auto active = std::make_unique<Tables>();
    auto standby = std::make_unique<Tables>();
    ReplicatedTables replica;
    std::map<Key, ModelRow> model;
    Time now{1s};
    for (int batch = 0; batch < 200; ++batch) {
      for (std::size_t count = 1 + random() % 100; count > 0; --count) {
        ASSERT_NO_FATAL_FAILURE(change_random_row(random, now, *active, model));
      }
      now += 1ms * (random() % 5);
      ASSERT_EQ(active->expire(now), expire_model(model, now));
      const SharedBytes delta = active->take_delta();
      replica.apply_delta(delta.get_view());
      standby->set.apply_delta(delta.get_view(), now);
      ASSERT_EQ(standby->set.compute_digest(), active->set.compute_digest());
      if (random() % 10 == 0) std::swap(active, standby);
      if (random() % 20 == 0) standby = load_tables(replica.get_tables()[0].share_pages());
    }
    EXPECT_EQ(active->table.get_row_count(), model.size());
  }
}

TEST(TableSetTest, SnapshotKeepsItsContentWhileRowsChange) {
  Tables tables;
  (*tables.table.insert({1}))[0] = 10;
  tables.take_delta();
  const std::vector<SharedBytes> pages = tables.set.get_entries()[0].table->share_pages();
  (*tables.table.find({1}))[0] = 11;
  EXPECT_EQ((*load_tables(pages)->table.find({1}))[0], 10);
}

TEST(TableSetTest, DeltaHasOnlyTheWordsThatChanged) {
  Tables tables;
  tables.table.insert({1});
  tables.take_delta();
  (*tables.table.find({1}))[1] = 0;
  tables.table.insert({2}).erase();
  EXPECT_TRUE(tables.take_delta().empty());
  for (int count = 0; count < 5; ++count) ++(*tables.table.find({1}))[1];
  EXPECT_EQ(tables.take_delta().size(), sizeof(DeltaSection) + 4 + 8);
}

TEST(TableSetTest, FullTableRefusesNewRowsAndKeepsOldOnes) {
  Tables tables({.max_row_count = 1});
  EXPECT_TRUE(tables.table.insert({1}));
  EXPECT_FALSE(tables.table.find_or_insert({2}));
  EXPECT_TRUE(tables.table.find_or_insert({1}));
}

TEST(TableSetTest, RejectsADeltaForAnotherRowSize) {
  Tables tables;
  ByteWriter delta;
  delta.write(DeltaSection{.table_index = 0, .row_byte_count = 16});
  EXPECT_THROW(tables.set.apply_delta(delta.get_view(), {}), DecodeError);
}

TEST(ReplicatedTablesTest, RejectsTwoRowSizesForATableThatDoesNotExistYet) {
  const ReplicatedTables replica;
  replica.validate_delta(get_bytes(DeltaSection{.row_byte_count = 16}));
  EXPECT_THROW(replica.validate_delta(get_bytes(DeltaSection{.row_byte_count = 24})), DecodeError);
}

TEST(DeltaTest, AChangeHeaderHoldsTheLastSlotAndWordOfEveryRowSize) {
  for (std::size_t word_count = 1; word_count <= 32; ++word_count) {
    const std::size_t row_byte_count = word_count * detail::kWordBytes;
    const std::size_t header_byte_count = count_change_header_bytes(row_byte_count);
    const std::uint32_t word_mask = 1U << (word_count - 1);
    std::vector<std::uint8_t> bytes(header_byte_count + detail::kWordBytes);
    store_change_header(bytes.data(), header_byte_count, RowStore::kMaxSlotCount - 1, word_mask);
    std::vector<std::pair<std::uint32_t, std::uint32_t>> changes;
    visit_row_changes(bytes, row_byte_count, [&](const RowChange& change) {
      changes.emplace_back(change.slot, change.word_mask);
    });
    EXPECT_THAT(changes, testing::ElementsAre(std::pair(RowStore::kMaxSlotCount - 1, word_mask)));
  }
}

TEST(ReplicatedTablesTest, DefersDeltasAfterASnapshotWithoutChangingAnySnapshot) {
  std::mt19937_64 random(1);
  Tables active;
  ReplicatedTables replica;
  const auto commit_batches = [&](int batch_count) {
    for (; batch_count > 0; --batch_count) {
      for (int count = 0; count < 200; ++count) {
        const std::uint64_t bits = random();
        (*active.table.find_or_insert(
            {static_cast<std::uint8_t>(bits), static_cast<std::uint8_t>(bits >> 8U)}))[0] = bits;
      }
      replica.apply_delta(active.take_delta().get_view());
    }
  };
  commit_batches(100);
  EXPECT_FALSE(replica.has_deferred_deltas());

  std::vector<std::pair<std::vector<SharedBytes>, std::uint64_t>> snapshots;
  for (int count = 0; count < 4; ++count) {
    snapshots.emplace_back(replica.get_tables()[0].share_pages(), active.set.compute_digest());
    commit_batches(4);
    EXPECT_TRUE(replica.has_deferred_deltas());
  }
  commit_batches(20);
  EXPECT_FALSE(replica.has_deferred_deltas());

  snapshots.emplace_back(replica.get_tables()[0].share_pages(), active.set.compute_digest());
  for (const auto& [pages, digest] : snapshots) {
    EXPECT_EQ(load_tables(pages)->set.compute_digest(), digest);
  }
}

class SuspensionTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kRowCount = 300'000;

  SuspensionTest() {
    for (std::uint32_t index = 0; index < kRowCount; ++index) write_row(index);
    replica.apply_delta(active.take_delta().get_view());
    replica.share_pages(
        [&](std::size_t, const std::vector<SharedBytes>& pages) { snapshot = pages; });
    snapshot_digest = active.set.compute_digest();
  }

  void write_row(std::uint32_t index) {
    (*active.table.find_or_insert({static_cast<std::uint8_t>(index),
                                   static_cast<std::uint8_t>(index >> 8U),
                                   static_cast<std::uint8_t>(index >> 16U)}))[0] = random();
  }

  void commit_batches(int batch_count) {
    for (; batch_count > 0; --batch_count) {
      for (int count = 0; count < 200; ++count) write_row(random() % kRowCount);
      replica.apply_delta(active.take_delta().get_view());
      replica.apply_deferred_deltas();
    }
  }

  std::size_t count_copied_pages() const {
    return std::ranges::count_if(snapshot, &SharedBytes::is_unique);
  }

  void expect_both_states() {
    EXPECT_EQ(load_tables(snapshot)->set.compute_digest(), snapshot_digest);
    snapshot.clear();
    commit_batches(200);
    EXPECT_FALSE(replica.has_deferred_deltas());
    EXPECT_EQ(load_tables(replica.get_tables()[0].share_pages())->set.compute_digest(),
              active.set.compute_digest());
  }

  std::mt19937_64 random{1};
  Tables active;
  ReplicatedTables replica;
  std::vector<SharedBytes> snapshot;
  std::uint64_t snapshot_digest = 0;
};

TEST_F(SuspensionTest, CopiesNoPageWhileTheDeltasAreSmall) {
  commit_batches(300);

  EXPECT_EQ(count_copied_pages(), 0);
  expect_both_states();
}

TEST_F(SuspensionTest, CopiesPagesOnceTheDeltasAreLarge) {
  commit_batches(2000);

  EXPECT_GT(count_copied_pages(), snapshot.size() / 2);
  expect_both_states();
}

TEST(ReplicatedTablesTest, RejectsAWordBeyondTheRow) {
  ByteWriter delta;
  delta.write(DeltaSection{.row_byte_count = 16, .byte_count = 12});
  store_change_header(delta.extend(4), 4, /*slot=*/0, /*word_mask=*/4);
  delta.write(std::uint64_t{1});
  EXPECT_THROW(ReplicatedTables().validate_delta(delta.get_view()), DecodeError);
}

TEST(ReplicatedTablesTest, RejectsASlotThatSkipsAPage) {
  Tables tables;
  ByteWriter delta;
  delta.write(DeltaSection{.row_byte_count = 40, .byte_count = 4});
  store_change_header(delta.extend(4), 4, /*slot=*/2 * RowStore::kPageRowCount, /*word_mask=*/0);
  const auto is_slot_error = testing::ThrowsMessage<DecodeError>(testing::HasSubstr("slot 512"));
  EXPECT_THAT([&] { ReplicatedTables().validate_delta(delta.get_view()); }, is_slot_error);
  EXPECT_THAT([&] { tables.set.apply_delta(delta.get_view(), {}); }, is_slot_error);
}

TEST(ReplicatedTablesTest, AcceptsAHighSlotAboveRowsThatOneBatchInsertedAndErased) {
  constexpr std::uint32_t kRowCount = 5 * RowStore::kPageRowCount + 7;
  const auto make_key = [](std::uint32_t index) {
    return Key{static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(index >> 8U)};
  };
  Tables active;
  for (std::uint32_t index = 0; index <= kRowCount; ++index) active.table.insert(make_key(index));
  for (std::uint32_t index = 0; index < kRowCount; ++index)
    active.table.find(make_key(index)).erase();
  const SharedBytes delta = active.take_delta();

  EXPECT_NO_THROW(ReplicatedTables().validate_delta(delta.get_view()));
  Tables standby;
  standby.set.apply_delta(delta.get_view(), {});
  EXPECT_EQ(standby.table.get_row_count(), 1);
  EXPECT_EQ(standby.set.compute_digest(), active.set.compute_digest());
}

std::vector<FlowKey> make_flow_keys() {
  const IpAddress local = IpAddress::from_ipv4(0x64400007);
  const IpAddress remote = IpAddress::from_ipv4(0xcb007109);
  // These end with the same four bytes as the IPv4 addresses.
  const IpAddress local_v6 = parse_address("2001:db8::6440:7").value();
  const IpAddress remote_v6 = parse_address("3fff::cb00:7109").value();
  return {{local, remote, 40000, 443, kUdp},
          {local, remote, 40000, 443, kTcp},
          {local, remote_v6, 40000, 443, kUdp},
          {local_v6, remote, 40000, 443, kUdp},
          {local_v6, remote_v6, 40000, 443, kUdp}};
}

TEST(FlowKeyTableTest, KeepsTheKeysOfBothIpVersionsDistinct) {
  Tables tables;
  FlowKeyTable<std::uint64_t> flows(tables, "flows");
  const std::vector<FlowKey> keys = make_flow_keys();
  for (std::size_t index = 0; index < keys.size(); ++index) *flows.insert(keys[index]) = index;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const auto row = flows.find(keys[index]);
    ASSERT_TRUE(row);
    EXPECT_EQ(row.get_key(), keys[index]);
    EXPECT_EQ(*row, index);
    EXPECT_EQ(flows.peek(keys[index]), &*row);
    row.erase();
    EXPECT_FALSE(flows.find(keys[index]));
  }
  EXPECT_EQ(flows.get_row_count(), 0U);
}

TEST(FlowKeyTableTest, MaxRowCountBoundsBothIpVersionsTogether) {
  Tables tables;
  FlowKeyTable<std::uint64_t> flows(tables, "flows", {.max_row_count = 2});
  const std::vector<FlowKey> keys = make_flow_keys();
  EXPECT_TRUE(flows.insert(keys[0]));
  EXPECT_TRUE(flows.insert(keys[4]));
  EXPECT_FALSE(flows.insert(keys[1]));
  EXPECT_FALSE(flows.insert(keys[3]));
  flows.find(keys[4]).erase();
  EXPECT_TRUE(flows.insert(keys[1]));
}

TEST(TableSetTest, CountsEachOpenedRowOnceUntilTheDelta) {
  constexpr std::size_t kChangeBytes = 48;  // A row of five words, and a change header.
  Tables tables;
  tables.table.insert({1});
  tables.table.insert({2});
  tables.table.find({1});
  EXPECT_EQ(tables.set.count_opened_bytes(Phase::kProcess), 2 * kChangeBytes);
  EXPECT_EQ(tables.set.count_opened_bytes(Phase::kComplete), 0);

  tables.take_delta();
  tables.table.find({1});
  EXPECT_EQ(tables.set.count_opened_bytes(Phase::kProcess), kChangeBytes);
}

TEST(GroupRangeTest, MatchesAModelThroughChangesAndDeltas) {
  const auto get_group = [](const Key& key) { return key[0] * 256 + key[1]; };
  std::mt19937_64 random(1);
  Tables active;
  Tables standby;
  for (Tables* tables : {&active, &standby}) tables->table.set_group_function(get_group);
  std::set<Key> model;
  for (int round = 0; round < 300; ++round) {
    for (int count = 0; count < 100; ++count) {
      const Key key{static_cast<std::uint8_t>(random() % 8), static_cast<std::uint8_t>(random()),
                    static_cast<std::uint8_t>(random() % 8)};
      model.insert(key).second ? void(active.table.insert(key))
                               : (model.erase(key), active.table.find(key).erase());
    }
    const int first = static_cast<int>(random() % 2048);
    const int last = first + static_cast<int>(random() % (1U << (random() % 12)));
    std::vector<Key> expected;
    std::ranges::copy_if(model, std::back_inserter(expected), [&](const Key& key) {
      return first <= get_group(key) && get_group(key) <= last;
    });
    standby.set.apply_delta(active.take_delta().get_view(), Time{});
    for (Tables* tables : {&active, &standby}) {
      std::vector<Key> visited;
      tables->table.visit_groups(first, last,
                                 [&](const auto& row) { visited.push_back(row.get_key()); });
      ASSERT_EQ(visited, expected) << "round " << round;
    }
    standby.take_delta();
  }
}

TEST(GroupRangeTest, DeferredTimersStopOnceTheyHaveVisitedTheirRows) {
  Tables tables({.expiry = Expiry::kDeferred});
  tables.set.enable_deferred_expiry();
  tables.table.set_group_function([](const Key& key) { return key[0]; });
  const Time deadline{std::chrono::seconds(1)};
  for (std::uint8_t group = 0; group < 100; ++group) {
    for (std::uint8_t index = 0; index < 50; ++index)
      tables.table.insert({group, index}, index == 0 ? deadline : kNever);
  }
  for (int expected_count = 3; expected_count <= 9; expected_count += 3) {
    tables.set.expire_deferred_rows(
        Phase::kProcess, deadline, {.work_count = 150 * kWorkPerVisitedRow},
        [&](std::size_t, detail::RawRow raw) {
          tables.table.visit_group(Table<Key, Value>::Row(raw).get_key()[0],
                                   [](const auto& row) { row.erase(); });
        });
    EXPECT_EQ(tables.table.get_row_count(), 50U * (100 - expected_count));
  }
}

}  // namespace
}  // namespace chainkeeper
