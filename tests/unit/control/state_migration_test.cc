#include "control/state_migration.h"

#include <set>

#include <gmock/gmock.h>

#include "chainkeeper/flow_key_table.h"
#include "chainkeeper/program.h"
#include "functions/nat/address_pool.h"
#include "functions/rate_limiter/assignment_directory.h"
#include "functions/scan_detector/attempt_tracker.h"
#include "functions/scan_detector/source_tracker.h"
#include "state/table_set.h"

namespace chainkeeper::scan_detector {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// For a table that the migrated state does not have.
class UnsavedTables final : public TableSetup {
 public:
  Declaration& declare_table(std::string_view name, std::size_t key_byte_count,
                             std::size_t value_byte_count, Phase phase) override {
    return tables_.declare_table(declarations_, name, key_byte_count, value_byte_count, phase);
  }

 private:
  TableSet tables_{/*tracks_changes=*/false};
  TableDeclarations declarations_;
};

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

  // Returns the counts of partition 0, partition 1 and shard 1.
  std::vector<int> count_rows(std::string_view table_name) {
    std::vector<int> counts;
    access_snapshots([&](const SavedFunctionState& state) {
      for (SavedTables* tables :
           {state.partitions.at(0), state.partitions.at(1), state.shards.at(1)}) {
        counts.push_back(0);
        tables->visit_rows(table_name, [&](ByteView, ByteView) { ++counts.back(); });
      }
    });
    return counts;
  }

  LoadedChain chain;
  TableLayouts saved_layouts = describe_table_layouts(chain);
  std::map<GroupId, Snapshot> snapshots;
};

TEST_F(StateMigrationTest, AcceptsOnlyALowerVersionOfAFunctionThatCanMigrate) {
  const auto check_layouts = [&] {
    check_table_layouts(saved_layouts, describe_table_layouts(chain, saved_layouts));
  };
  EXPECT_NO_THROW(check_layouts());
  const auto migrate_state = std::exchange(chain.types[0].migrate_state, nullptr);
  EXPECT_THAT(check_layouts, ThrowsMessage<InputError>(HasSubstr("saved with state version 0")));
  chain.types[0].migrate_state = migrate_state;
  for (auto& [owner, lines] : saved_layouts) lines.front() = "state version 9";
  EXPECT_THAT(check_layouts, ThrowsMessage<InputError>(HasSubstr("saved with state version 9")));
}

TEST_F(StateMigrationTest, MovesOnlyTheScanStateOfSubscribersToTheirPartitions) {
  const IpAddress address = parse_address("100.64.0.7").value();
  const auto partition = static_cast<std::uint16_t>(chain.config.plan.get_partition(address));
  const HostId subscriber = get_host_id(address);
  const HostId remote = get_host_id(parse_address("192.0.2.1").value());
  const Time now{std::chrono::hours{1}};
  const SourceParameters parameters{Milliseconds{60'000}, 10};
  UnsavedTables unsaved_tables;
  PresumedAnswers presumed_answers(unsaved_tables);
  access_snapshots([&](const SavedFunctionState& state) {
    SourceTracker shard(*state.shards[1], presumed_answers);
    std::uint32_t sequence = 0;
    for (const HostId source : {subscriber, remote}) {
      RecordFailure failure{
          {source}, {}, now, {}, {}, parameters, {Milliseconds{9000}, 0, 1, BlockKind::kAutomatic},
          10};
      failure.is_new_attempt = 1;
      shard.execute(failure, now);
      shard.execute(
          BeginAttempt{{source}, parameters, sequence++, partition, Enforcement::kAllBlocks, 1},
          now);
    }
    // The subscriber's refused attempt has the sequence 0.
    FlowKeyTable<AttemptTracker::Flow>(*state.partitions[partition], "subscriber_flows")
        .insert({address, address});
  });

  migrate_snapshots(chain, saved_layouts, snapshots);

  for (const char* table : {"sources", "targets", "samples", "blocks", "refused_attempts"}) {
    EXPECT_THAT(count_rows(table), testing::ElementsAre(1 - partition, partition, 1)) << table;
  }
  access_snapshots([&](const SavedFunctionState& state) {
    SourceTracker subscribers(*state.partitions[partition], presumed_answers);
    EXPECT_EQ(subscribers.execute(QueryBlock{{subscriber}, Enforcement::kAllBlocks}, now),
              std::chrono::seconds{9});
    subscribers.discard_attempt({0, partition});
    SourceTracker(*state.shards[1], presumed_answers).discard_attempt({1, partition});
  });
  EXPECT_THAT(count_rows("refused_attempts"), testing::ElementsAre(0, 0, 0));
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
}  // namespace chainkeeper::scan_detector
