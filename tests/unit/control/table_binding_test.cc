// Rows stay with their table's name, whatever the order of the declarations.
#include <algorithm>
#include <deque>
#include <map>
#include <random>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "control/state_migration.h"
#include "runtime/function_executor.h"
#include "runtime/shard_executor.h"
#include "runtime/table_layouts.h"

namespace chainkeeper {
namespace {

using NumberTable = Table<std::uint64_t, std::uint64_t>;
using Names = std::vector<std::string>;
using RowsByName = std::map<std::string, std::uint64_t>;

class NumberTables : public Function, public SharedState {
 public:
  NumberTables(TableSetup& setup, const Names& names) {
    for (const std::string& name : names) {
      tables_.emplace_back(setup, name)
          .set_describer([](std::uint64_t, std::uint64_t number, Time, Json& key, Json& value) {
            key = 0;
            value = number;
          });
    }
  }

  void process_packet(const Packet& /*packet*/, Context& /*context*/) override {}

 private:
  std::deque<NumberTable> tables_;
};

// One build of a function that has the tables `names` in its partition and in its shard.
LoadedChain make_build(const Names& names, const Names& retired_names = {}) {
  LoadedChain chain;
  chain.config.functions = {{.name = "numbers", .type = "numbers", .shard_count = 1}};
  chain.types = {
      {.name = "numbers",
       .create_shared_state =
           [names](SharedSetup& setup) { return std::make_unique<NumberTables>(setup, names); },
       .retired_tables = retired_names}};
  chain.factories = {[names](TableSetup& setup, std::uint32_t) {
    return std::make_unique<NumberTables>(setup, names);
  }};
  return chain;
}

const GroupId kBoundPartition = GroupId::for_partition(0);
const GroupId kBoundShard = GroupId::for_shard(0, 0);

// Writes the pages of `rows` by the indexes in `shapes`, without the code under test.
Snapshot make_pages(const std::vector<TableShape>& shapes, const RowsByName& rows) {
  Snapshot snapshot;
  for (std::size_t index = 0; index < shapes.size(); ++index) {
    if (!rows.contains(shapes[index].name)) continue;
    const std::array<std::uint64_t, 3> row{detail::kUsedFlag | detail::kDeadlineMask, 0,
                                           rows.at(shapes[index].name)};
    std::vector<std::uint8_t> page(RowStore::kPageRowCount * sizeof(row));
    std::ranges::copy(get_bytes(row), page.begin());
    append_pages(snapshot, 0, index, {SharedBytes::copy_from(page)});
  }
  return snapshot;
}

std::map<GroupId, Snapshot> make_snapshots(const TableLayouts& layouts, const RowsByName& rows) {
  const FunctionConfig function{.name = "numbers"};
  return {{kBoundPartition, make_pages(list_partition_tables(layouts, function), rows)},
          {kBoundShard, make_pages(list_shard_tables(layouts, function), rows)}};
}

void expect_rows(const LoadedChain& chain, const std::map<GroupId, Snapshot>& snapshots,
                 const RowsByName& expected_rows) {
  RowsByName rows;
  const auto add_row = [&](std::string_view table, const Json&, const Json& value) {
    rows[std::string(table)] = value;
  };
  const auto partition = make_empty_executor(chain, 0);
  load_pages(snapshots.at(kBoundPartition), 0, partition->get_tables());
  partition->describe_rows({}, add_row);
  EXPECT_EQ(std::exchange(rows, {}), expected_rows);
  ShardExecutor shard(chain.types[0]);
  load_pages(snapshots.at(kBoundShard), 0, shard.get_tables());
  shard.describe_rows(add_row);
  EXPECT_EQ(rows, expected_rows);
}

TEST(TableBindingTest, RowsKeepTheirTablesThroughRandomUpgradesAndRestores) {
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Names names{"first (old)"};
    RowsByName rows{{names[0], random()}};
    TableLayouts layouts = describe_table_layouts(make_build(names));
    for (int step = 0; step < 12; ++step) {
      auto snapshots = make_snapshots(layouts, rows);
      const bool is_restore = random() % 2 == 0;
      Names retired_names;
      if (is_restore && random() % 2 == 0) {
        retired_names.push_back(names.back());
        rows.erase(names.back());
        names.pop_back();
      }
      const std::string new_name = fmt::format("table{}", step);
      names.push_back(new_name);
      std::ranges::shuffle(names, random);
      LoadedChain build = make_build(names, retired_names);
      const TableLayouts declared = describe_table_layouts(build);
      if (is_restore) {
        check_saved_table_layouts(layouts, build);
        migrate_snapshots(build, layouts, snapshots);
        layouts = declared;
      } else {
        check_running_table_layouts(layouts, declared);
        for (auto& [owner, lines] : find_extended_layouts(layouts, declared))
          layouts[owner] = lines;
        EXPECT_THAT(find_extended_layouts(layouts, declared), testing::IsEmpty());
        bind_tables(build, layouts);
      }
      expect_rows(build, snapshots, rows);
      rows[new_name] = random();
    }
  }
}

TEST(TableBindingTest, AnOlderBuildRunsAndRestoresUntilTheUpgradeIsFinal) {
  const LoadedChain old_build = make_build({"kept"});
  LoadedChain new_build = make_build({"added", "kept"});
  new_build.types[0].state_version = 1;
  TableLayouts running = describe_table_layouts(old_build);
  const auto check_build = [&](const LoadedChain& build) {
    check_running_table_layouts(running, describe_table_layouts(build, running));
  };
  EXPECT_THROW(check_build(new_build), InputError);
  new_build.types[0].runs_previous_state_version = true;
  EXPECT_NO_THROW(check_build(new_build));
  extend_table_layouts(running,
                       find_extended_layouts(running, describe_table_layouts(new_build, running)));

  // A rollback, which is finalized too.
  running = finalize_table_layouts(running, describe_table_layouts(old_build));
  for (const LoadedChain* build : std::array{&old_build, &std::as_const(new_build)}) {
    EXPECT_NO_THROW(check_build(*build));
    EXPECT_NO_THROW(check_saved_table_layouts(running, *build));
    EXPECT_TRUE(find_extended_layouts(running, describe_table_layouts(*build, running)).empty());
  }

  running = finalize_table_layouts(running, describe_table_layouts(new_build));
  EXPECT_NO_THROW(check_build(new_build));
  EXPECT_THROW(check_build(old_build), InputError);
  EXPECT_THROW(check_saved_table_layouts(running, old_build), InputError);
}

TEST(TableBindingTest, OnlyARestoreAcceptsARetiredTableAndNothingAcceptsAMissingOne) {
  const TableLayouts saved = describe_table_layouts(make_build({"kept", "old"}));
  const auto names_old_table =
      testing::ThrowsMessage<InputError>(testing::HasSubstr("saved with table old "));
  EXPECT_THAT([&] { check_saved_table_layouts(saved, make_build({"kept"})); }, names_old_table);
  const LoadedChain build = make_build({"kept"}, {"old"});
  EXPECT_NO_THROW(check_saved_table_layouts(saved, build));
  EXPECT_THAT([&] { check_running_table_layouts(saved, describe_table_layouts(build)); },
              names_old_table);
}

TEST(TableBindingTest, OnlyAMigrationChangesTheRowSizeOfAName) {
  using WideTable = Table<std::uint64_t, std::array<std::uint64_t, 2>>;
  const TableLayouts saved = describe_table_layouts(make_build({"numbers"}));
  LoadedChain build = make_build({"numbers"}, {"numbers", "never_saved"});
  build.factories[0] = [](TableSetup& setup, std::uint32_t) {
    WideTable(setup, "numbers")
        .set_describer([](std::uint64_t, const auto& pair, Time, Json& key, Json& value) {
          key = 0;
          value = pair[1];
        });
    return std::make_unique<NumberTables>(setup, Names{});
  };
  EXPECT_THAT([&] { check_saved_table_layouts(saved, build); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("32-byte rows")));

  build.types[0].state_version = 1;
  build.types[0].migrate_state = [](const SavedFunctionState& state) {
    SavedTables& tables = *state.partitions.at(0);
    EXPECT_EQ(NumberTable(tables, "never_saved").get_row_count(), 0);
    WideTable wide_rows(tables, "numbers");
    tables.visit_rows("numbers", [&](ByteView, ByteView value) {
      *wide_rows.insert(0) = {0, load_unaligned<std::uint64_t>(value.data())};
    });
  };
  check_saved_table_layouts(saved, build);
  auto snapshots = make_snapshots(saved, {{"numbers", 7}});
  migrate_snapshots(build, saved, snapshots);
  expect_rows(build, snapshots, {{"numbers", 7}});
}

TEST(TableBindingTest, RefusesADamagedDescription) {
  for (const char* line : {"", "table (", "table t (phase 2, 8-byte keys, 24-byte rows)",
                           "table t (phase 0, 8-byte keys, 8-byte rows)",
                           "table t (phase 0, 8-byte keys, 264-byte rows)"}) {
    EXPECT_THROW(
        list_partition_tables({{"the partitions of f", {"state version 0", line}}}, {.name = "f"}),
        InputError)
        << line;
  }
}

}  // namespace
}  // namespace chainkeeper
