// The saved state of versions 0 to 2 continues in the current tables.
#include <functional>

#include <gmock/gmock.h>

#include "chainkeeper/program.h"
#include "control/state_migration.h"
#include "functions/scan_detector/attempt_tracker.h"
#include "functions/scan_detector/old_rows.h"
#include "functions/scan_detector/server_cache.h"
#include "functions/scan_detector/source_tracker.h"

namespace chainkeeper::scan_detector {
namespace {

using namespace std::chrono_literals;

const IpAddress kSubscriberAddress = IpAddress::from_ipv4(0x64400007);
const IpAddress kRemoteAddress = IpAddress::from_ipv4(0xc0000242);
constexpr Time kSaveTime{1000h};
constexpr SourceParameters kSavedParameters{60s, 10};
constexpr DetectionRule kSavedRule{300s, 4000, 10, BlockKind::kAutomatic};

// The tables that the migration changes, as the older versions declared them.
struct OldSourceTables : SharedState {
  static constexpr TableOptions kOptions{.phase = Phase::kComplete};

  explicit OldSourceTables(TableSetup& setup)
      : sources(setup, "sources", kOptions),
        targets(setup, "targets", kOptions),
        blocks(setup, "blocks", kOptions),
        detections(setup, "recent_detections", kOptions),
        presumed_answers(setup, "presumed_answers", kOptions),
        refused_attempts(setup) {}

  Table<HostId, OldSource> sources;
  Table<Evidence::TargetKey, std::uint64_t> targets;
  Table<HostId, Block> blocks;
  Table<HostId, OldDetection> detections;
  Table<HostId, OldPresumedAnswers> presumed_answers;
  AttemptSet refused_attempts;
};

struct OldDetector : Function, OldSourceTables {
  explicit OldDetector(TableSetup& setup)
      : OldSourceTables(setup), flows(setup, "subscriber_flows"), servers(setup, "udp_servers") {}
  void process_packet(const Packet& /*packet*/, Context& /*context*/) override {}

  FlowKeyTable<AttemptTracker::Flow> flows;
  Table<std::uint64_t, ServerCache::FlowBits> servers;
};

class ScanMigrationTest : public testing::Test {
 protected:
  using Accessor = std::function<void(SavedTables& partition, SavedTables& shard)>;

  // Saves what `write` puts in the old tables, and calls `check` with the migrated ones.
  static void migrate_tables(std::uint32_t version, const Accessor& write, const Accessor& check) {
    const ConfigBundle bundle{"chain.toml", R"(cluster.partitions = 1
        network.subscriber_prefixes = ["100.64.0.0/10"]
        function = [{type = "scan_detector"}])"};
    const FunctionType old_type{
        .name = "scan_detector",
        .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
          return
              [](TableSetup& setup, std::uint32_t) { return std::make_unique<OldDetector>(setup); };
        },
        .create_shared_state =
            [](SharedSetup& setup) { return std::make_unique<OldSourceTables>(setup); },
        .state_version = version};
    const LoadedChain old_chain = load_chain(bundle, {old_type});
    const LoadedChain chain = load_chain(bundle, get_builtin_functions());
    std::map<GroupId, Snapshot> snapshots{{GroupId::for_partition(0), {}},
                                          {GroupId::for_shard(0, 0), {}}};
    const auto access_tables = [&](LoadedChain accessor, const Accessor& access) {
      const TableLayouts layouts = describe_table_layouts(accessor);
      ++accessor.types[0].state_version;
      accessor.types[0].migrate_state = [&](const SavedFunctionState& state) {
        access(*state.partitions.at(0), *state.shards.at(0));
      };
      migrate_snapshots(accessor, layouts, snapshots);
    };
    access_tables(old_chain, write);
    check_saved_table_layouts(describe_table_layouts(old_chain), chain);
    migrate_snapshots(chain, describe_table_layouts(old_chain), snapshots, kSaveTime);
    access_tables(chain, check);
  }

  static void write_block(OldSourceTables& tables, HostId host, BlockKind kind) {
    *tables.sources.insert(host, kSaveTime + 69s) = {
        .totals = {1, 0, 0, 1}, .block_end = kSaveTime + 9s, .window = 60s, .block_kind = kind};
    *tables.blocks.insert(host, kSaveTime + 9s) = {kSaveTime - 1s, kSaveTime + 9s, kind};
  }

  static Duration query_block(SavedTables& tables, HostId host) {
    return SourceTracker(tables)
        .execute(QueryBlock{{host}, Enforcement::kAllBlocks}, kSaveTime)
        .value_or(0s);
  }

  const HostId subscriber = get_host_id(kSubscriberAddress);
  const HostId remote = get_host_id(kRemoteAddress);
};

TEST(ScanOutdatedStateTest, RestoreOfABackupForgetsThatTheDetectorHasSeenEveryFlow) {
  const LoadedChain chain = load_chain({"chain.toml", R"(cluster.partitions = 1
        network.subscriber_prefixes = ["100.64.0.0/10"]
        function = [{type = "scan_detector"}])"},
                                       get_builtin_functions());
  std::map<GroupId, Snapshot> snapshots{{GroupId::for_partition(0), {}}};
  const auto count_start_rows = [&](bool inserts_row) {
    std::size_t row_count = 0;
    LoadedChain accessor = chain;
    accessor.types[0].discard_outdated_state = [&](const SavedFunctionState& state) {
      ReloadTracker::StartTable table(*state.partitions.at(0), ReloadTracker::kStartTableName);
      if (inserts_row) table.insert({});
      row_count = table.get_row_count();
    };
    discard_outdated_rows(accessor, snapshots, kSaveTime, kSaveTime);
    return row_count;
  };
  count_start_rows(/*inserts_row=*/true);
  ASSERT_EQ(count_start_rows(/*inserts_row=*/false), 1U);
  discard_outdated_rows(chain, snapshots, kSaveTime, kSaveTime);
  EXPECT_EQ(count_start_rows(/*inserts_row=*/false), 0U);
}

TEST_F(ScanMigrationTest, TotalsAnswersAndTargetsContinue) {
  migrate_tables(
      2,
      [&](SavedTables&, SavedTables& shard) {
        OldSourceTables tables(shard);
        *tables.sources.insert(remote, kSaveTime + 120s) = {.totals = {12, 2, 10, 0},
                                                            .idle_deadline = kSaveTime + 60s,
                                                            .window = 60s,
                                                            .generation = 1,
                                                            .slice_end = kSaveTime - 1s,
                                                            .answer_counts = {1, 0, 1}};
        *tables.presumed_answers.insert(remote) = {kSaveTime, {1}};
        // The first target has been discarded.
        for (std::uint16_t port = 0; port < 10; ++port)
          *tables.targets.insert({remote, {{}, port}}, kSaveTime + 30s) = port == 0 ? 0 : 1;
      },
      [&](SavedTables&, SavedTables& shard) {
        SourceTracker tracker(shard);
        std::optional<Detection> detection;
        for (std::uint16_t port = 100; port < 200 && !detection; ++port) {
          RecordFailure failure{{remote}, {}, kSaveTime, kSaveTime};
          failure.parameters = kSavedParameters;
          failure.rule = kSavedRule;
          failure.max_target_row_count = 1000;
          failure.target.port = port;
          failure.is_new_attempt = 1;
          detection = tracker.execute(failure, kSaveTime);
        }
        ASSERT_TRUE(detection);
        EXPECT_EQ(detection->window_target_count, 13);
        EXPECT_EQ(detection->window_answer_count, 2U);
        EXPECT_EQ(detection->window_unknown_count, 1U);
        EXPECT_EQ(detection->attempt_count, 16U);
      });
}

TEST_F(ScanMigrationTest, BlocksContinueAndManualOnesBecomeDurable) {
  migrate_tables(
      2,
      [&](SavedTables& partition, SavedTables& shard) {
        OldSourceTables subscribers(partition);
        OldSourceTables remote_sources(shard);
        write_block(subscribers, subscriber, BlockKind::kAutomatic);
        write_block(remote_sources, remote, BlockKind::kManual);
      },
      [&](SavedTables& partition, SavedTables& shard) {
        EXPECT_EQ(query_block(partition, subscriber), 9s);
        EXPECT_EQ(query_block(shard, remote), 9s);
        using BlockTable = Table<HostId, Block>;
        EXPECT_EQ(BlockTable(partition, "manual_blocks").get_row_count(), 0U);
        EXPECT_EQ(BlockTable(shard, "manual_blocks").find(remote).get_deadline(), kSaveTime + 9s);
      });
}

TEST_F(ScanMigrationTest, DetectionThatWaitsIsReportedUnlessTheStopWasALoss) {
  for (const auto& [loss_time, expected_kind] :
       {std::pair{Time{}, EventKind::kScan}, {kSaveTime, EventKind::kSuspicion}}) {
    migrate_tables(
        2,
        [&](SavedTables&, SavedTables& shard) {
          OldSourceTables tables(shard);
          write_block(tables, remote, BlockKind::kAutomatic);
          tables.sources.find(remote)->is_provisional = 1;
          *tables.detections.insert(remote) = {
              {.rule = kSavedRule, .window = 60s, .event_kind = EventKind::kScan},
              kSaveTime - 3s,
              kSaveTime + 500ms,
              10};
        },
        [&, time = loss_time, kind = expected_kind](SavedTables&, SavedTables& shard) {
          SourceTracker tracker(shard);
          tracker.execute(RecordLoss{time, time}, kSaveTime);
          const auto detection = tracker.execute(
              ReviewBlock{{remote}, kSaveTime + 1s, {}, Enforcement::kAllBlocks}, kSaveTime + 1s);
          EXPECT_EQ(detection.value_or(Detection{}).event_kind, kind);
        });
  }
}

TEST_F(ScanMigrationTest, PendingAttemptsPrecedeTheStopAndServersAreRemembered) {
  const FlowKey key{kSubscriberAddress, kRemoteAddress};
  migrate_tables(
      2,
      [&](SavedTables& partition, SavedTables&) {
        OldDetector detector(partition);
        detector.flows.insert(key, kSaveTime + 2500ms)->refresh_second = 1000 * 3600;
        *detector.servers.insert(7, kSaveTime + 2h) = {4};
      },
      [&](SavedTables& partition, SavedTables&) {
        EXPECT_EQ(FlowKeyTable<AttemptTracker::Flow>(partition, "subscriber_flows")
                      .find(key)
                      ->deadline_age,
                  3500U);
        EXPECT_TRUE(ServerCache(partition).has_flow(7, 2, kSaveTime + 119min));
        EXPECT_FALSE(ServerCache(partition).has_flow(7, 2, kSaveTime + 2h));
      });
}

TEST_F(ScanMigrationTest, Version0MovesOnlyTheStateOfSubscribersToTheirPartitions) {
  migrate_tables(
      0,
      [&](SavedTables& partition, SavedTables& shard) {
        OldSourceTables tables(shard);
        for (const HostId host : {subscriber, remote})
          write_block(tables, host, BlockKind::kAutomatic);
        // The subscriber's refused attempt has the sequence 0.
        for (const std::uint32_t sequence : {0, 1}) tables.refused_attempts.insert({sequence, 0});
        OldDetector(partition).flows.insert({kSubscriberAddress, kRemoteAddress});
      },
      [&](SavedTables& partition, SavedTables& shard) {
        EXPECT_EQ(query_block(partition, subscriber), 9s);
        EXPECT_EQ(query_block(partition, remote), 0s);
        EXPECT_EQ(query_block(shard, subscriber), 0s);
        EXPECT_EQ(query_block(shard, remote), 9s);
        EXPECT_TRUE(AttemptSet(partition).erase({0, 0}));
        EXPECT_FALSE(AttemptSet(shard).erase({0, 0}));
        EXPECT_TRUE(AttemptSet(shard).erase({1, 0}));
      });
}

}  // namespace
}  // namespace chainkeeper::scan_detector
