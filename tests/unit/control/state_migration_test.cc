#include "control/state_migration.h"

#include <set>

#include <gmock/gmock.h>

#include "chainkeeper/flow_key_table.h"
#include "chainkeeper/program.h"
#include "functions/nat/address_pool.h"
#include "functions/rate_limiter/assignment_directory.h"
#include "state/table_set.h"

namespace chainkeeper {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class StateMigrationTest : public testing::Test {
 protected:
  explicit StateMigrationTest(const std::string& function_type = "scan_detector",
                              const std::string& settings = "shards = 2")
      : chain(load_chain({"chain.toml", R"(cluster.partitions = 2
            network.subscriber_prefixes = ["100.64.0.0/10"]
            function = [{)" + settings + ", type = \"" +
                                            function_type + "\"}]"},
                         get_builtin_functions())) {
    for (auto& [owner, lines] : saved_layouts) lines.front() = "state version 0";
    for (const std::uint16_t index : {0, 1}) {
      snapshots[GroupId::for_partition(index)];
      snapshots[GroupId::for_shard(0, index)];
    }
  }

  void access_snapshots(const std::function<void(const SavedFunctionState&)>& access) {
    LoadedChain accessor = chain;
    accessor.types[0].migrate_state = access;
    migrate_snapshots(accessor, saved_layouts, snapshots);
  }

  LoadedChain chain;
  TableLayouts saved_layouts = describe_table_layouts(chain);
  std::map<GroupId, Snapshot> snapshots;
};

TEST_F(StateMigrationTest, AcceptsOnlyALowerVersionOfAFunctionThatCanMigrate) {
  const auto check_layouts = [&] { check_saved_table_layouts(saved_layouts, chain); };
  EXPECT_NO_THROW(check_layouts());
  const auto migrate_state = std::exchange(chain.types[0].migrate_state, nullptr);
  EXPECT_THAT(check_layouts, ThrowsMessage<InputError>(HasSubstr("saved with state version 0")));
  chain.types[0].migrate_state = migrate_state;
  for (auto& [owner, lines] : saved_layouts) lines.front() = "state version 9";
  EXPECT_THAT(check_layouts, ThrowsMessage<InputError>(HasSubstr("saved with state version 9")));
}

class LimiterMigrationTest : public StateMigrationTest {
 protected:
  LimiterMigrationTest() : StateMigrationTest("rate_limiter") {}
};

TEST_F(LimiterMigrationTest, CopiesEachAssignedPlanToTheShardOfItsSubscriber) {
  using rate_limiter::PlanTag;
  constexpr std::uint32_t kSubscriberCount = 20;
  access_snapshots([&](const SavedFunctionState& state) {
    for (std::uint32_t index = 1; index <= kSubscriberCount; ++index) {
      *Table<HostId, PlanTag>(*state.partitions[index % 2], "assigned_plans")
           .insert(HostId{index}) = PlanTag{index};
    }
  });

  migrate_snapshots(chain, saved_layouts, snapshots);

  access_snapshots([&](const SavedFunctionState& state) {
    for (std::uint32_t index = 1; index <= kSubscriberCount; ++index) {
      const rate_limiter::FindAssignment lookup{HostId{index}};
      const Table<HostId, PlanTag> plans(*state.shards[lookup.get_shard_key() % 2],
                                         "published_plans");
      EXPECT_THAT(plans.peek(lookup.subscriber), testing::Pointee(PlanTag{index}));
    }
  });
}

class NatMigrationTest : public StateMigrationTest {
 protected:
  NatMigrationTest() : StateMigrationTest("nat", R"(public_prefixes = ["198.18.0.0/31"])") {}
};

TEST_F(NatMigrationTest, SetsATimerForEachSavedBlock) {
  const nat::PortBlock block{.address = 1, .first_port = 1024, .port_count = 512};
  const Time save_time{std::chrono::hours{1}};
  access_snapshots([&](const SavedFunctionState& state) {
    Table<nat::PortBlock, std::array<std::uint32_t, 4>>(*state.partitions[1], "blocks")
        .insert(block);
  });

  migrate_snapshots(chain, saved_layouts, snapshots, save_time);

  access_snapshots([&](const SavedFunctionState& state) {
    using TimerTable = Table<nat::PortBlock, std::uint8_t>;
    EXPECT_EQ(TimerTable(*state.partitions[0], "restored_blocks").get_row_count(), 0);
    TimerTable timers(*state.partitions[1], "restored_blocks");
    ASSERT_TRUE(timers.find(block));
    EXPECT_EQ(timers.find(block).get_deadline(), save_time);
  });
}

TEST_F(NatMigrationTest, SetsNoTimerForABlockOfVersion1) {
  for (auto& [owner, lines] : saved_layouts) lines.front() = "state version 1";
  access_snapshots([&](const SavedFunctionState& state) {
    Table<nat::PortBlock, std::array<std::uint32_t, 4>>(*state.partitions[1], "blocks")
        .insert({1, 1024, 512});
  });

  migrate_snapshots(chain, saved_layouts, snapshots);

  std::optional<std::size_t> timer_count;
  access_snapshots([&](const SavedFunctionState& state) {
    timer_count = Table<nat::PortBlock, std::uint8_t>(*state.partitions[1], "restored_blocks")
                      .get_row_count();
  });
  EXPECT_EQ(timer_count, 0);
}

// One batch runs all timers with one deadline, and each of these emits a record.
TEST_F(NatMigrationTest, ManySavedBlocksHaveSeveralDeadlines) {
  constexpr std::uint32_t kBlockCount = 100'000;
  access_snapshots([&](const SavedFunctionState& state) {
    Table<nat::PortBlock, std::array<std::uint32_t, 4>> blocks(*state.partitions[0], "blocks");
    for (std::uint32_t address = 0; address < kBlockCount; ++address) {
      blocks.insert({address, 1024, 512})->back() = 1;  // BlockOwner::mapping_count.
    }
  });

  migrate_snapshots(chain, saved_layouts, snapshots, Time{std::chrono::hours{1}});

  std::set<Time> deadlines;
  access_snapshots([&](const SavedFunctionState& state) {
    Table<nat::PortBlock, std::uint8_t> timers(*state.partitions[0], "restored_blocks");
    ASSERT_EQ(timers.get_row_count(), kBlockCount);
    for (std::uint32_t address = 0; address < kBlockCount; ++address) {
      deadlines.insert(timers.find({address, 1024, 512}).get_deadline());
    }
  });
  EXPECT_GT(deadlines.size(), 20);
}

}  // namespace
}  // namespace chainkeeper
