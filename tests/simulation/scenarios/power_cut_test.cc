// The promises of docs/durability.md, and that their oracles notice a missing mechanism.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control/disk_restart.h"
#include "control/power_cut_survival.h"
#include "raft/membership.h"
#include "simulation/durability_oracle.h"
#include "simulation/planned_stop.h"
#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class PowerCutTest : public Scenario {
 protected:
  PowerCutTest() {
    settings.function_types = {"ledger"};
    settings.partition_count = 1;
    settings.has_disks = true;
    settings.sends_commands = false;
  }

  void start() {
    cluster = &start_cluster();
    oracle.emplace(*cluster);
    oracle->wait_for_confirmations(20);
  }

  Process& get_store(std::size_t index) { return *cluster->get_stores()[index]; }
  SimulatedDisk& get_disk(std::size_t index) { return cluster->get_disks().get_disk(index); }
  SimulatedFiles& get_files(std::size_t index) { return cluster->get_disks().get_files(index); }

  // Starts the controller, the instances, and the store nodes of `indexes`.
  void start_processes(const std::vector<std::size_t>& indexes) {
    cluster->get_control_plane().start_controller(0);
    for (std::size_t index = 0; index < cluster->get_instances().size(); ++index)
      cluster->start_instance(index);
    for (const std::size_t index : indexes) cluster->start_store(index);
  }

  void expect_no_restart(std::string_view obstacle) {
    cluster->run_for(3s);
    const GroupStatus group = cluster->call_controller(StatusRequest{}).status->groups.front();
    EXPECT_EQ(group.generation, 0U);
    EXPECT_EQ(group.health, GroupHealth::kLost);
    EXPECT_THAT(group.restart_obstacle, HasSubstr(obstacle));
  }

  std::vector<std::size_t> list_voter_indexes() {
    std::vector<std::size_t> indexes;
    for (const NodeId& id : wait_for_leader(kFirstPartition).report.voters)
      indexes.push_back(get_store_index(*cluster->get_network().find_process(id)));
    return indexes;
  }

  // Tells the groups to move to three other nodes while the disks of their first voters stall.
  // Then it cuts the power, and starts the first voters long before the others.
  void move_with_stalled_disks(bool reports_success) {
    settings.store_count = 6;
    start();
    oracle->skip_disk_checks();
    const std::vector<std::size_t> first_indexes = list_voter_indexes();
    oracle->withhold_collector_reports();
    oracle->set_sending(false);
    cluster->run_for(200ms);
    DrainRequest drain;
    for (const std::size_t index : first_indexes) {
      get_disk(index).stall(60s, reports_success);
      drain.nodes.push_back(get_store(index).get_id());
    }
    cluster->call_controller(drain);
    cluster->run_for(2s);
    has_moved = list_voter_indexes() != first_indexes;
    oracle->set_sending(true);
    cluster->run_for(500ms);
    cut_all_power(*cluster, random);
    start_processes({first_indexes[0], first_indexes[1]});
    cluster->run_for(3s);
    // Without a collector's report, a restart needs the disks of all voters.
    cluster->start_store(first_indexes[2]);
    cluster->run_for(3s);
  }

  // Cuts the power, and again that of the other two voters once the partition has restarted on one.
  // Two spare nodes run. Returns the indexes of those voters, of which only the last can have
  // restarted the shard.
  std::vector<std::size_t> lose_source_voters_during_restart() {
    settings.store_count = 5;
    start();
    oracle->withhold_collector_reports();
    std::vector<std::size_t> indexes = list_voter_indexes();
    cut_all_power(*cluster, random);
    drop_if<SetVoters>([](const Envelope&, const SetVoters&) { return true; });
    start_processes({0, 1, 2, 3, 4});
    std::erase(indexes, get_store_index(*wait_for_leader(kFirstPartition).process));
    const std::size_t shard_index = get_store_index(*wait_for_leader(kFirstShard).process);
    std::ranges::stable_partition(indexes, [&](std::size_t index) { return index != shard_index; });
    for (const std::size_t index : indexes) cut_power(*cluster, get_store(index), random);
    cluster->get_network().heal();
    cluster->run_for(15s);
    return indexes;
  }

  // Cuts all power, and starts the store nodes of `indexes`. The only collector that reports has
  // seen no change, like one that was down.
  void restart_without_witness(const std::vector<std::size_t>& indexes,
                               EtcdDisk etcd_disk = EtcdDisk::kIntact) {
    oracle->withhold_collector_reports();
    cut_all_power(*cluster, random);
    if (etcd_disk == EtcdDisk::kEmpty) cluster->get_control_plane().roll_back_etcd(0);
    start_processes(indexes);
    const ControlPlane& control_plane = cluster->get_control_plane();
    cluster->wait_until("an election", [&] {
      const Process* controller = control_plane.find_elected_controller();
      return controller != nullptr && controller->is_alive();
    });
    cluster->send_command(*control_plane.find_elected_controller(),
                          CollectorReport{cluster->get_layout().cluster_id});
  }

  // Returns the indexes of the partition's voters, and then those of the other store nodes.
  std::vector<std::size_t> list_voters_and_spares() {
    std::vector<std::size_t> indexes = list_voter_indexes();
    for (std::size_t index = 0; index < cluster->get_stores().size(); ++index) {
      if (std::ranges::count(indexes, index) == 0) indexes.push_back(index);
    }
    return indexes;
  }

  GroupStatus get_partition_status() {
    return cluster->call_controller(StatusRequest{}).status->groups.front();
  }

  Cluster* cluster = nullptr;
  std::optional<DurabilityOracle> oracle;
  Random random{1};
  bool has_moved = false;
};

TEST_F(PowerCutTest, RestartsWithAllThatWasConfirmed) {
  start();
  cut_all_power(*cluster, random);
  oracle->finish();
  EXPECT_EQ(count_events(R"("has_all_tables":false)"), 1U);
}

TEST_F(PowerCutTest, RestartsFromAnyTwoDisksWithoutEtcd) {
  start();
  cluster->call_controller(ScaleRequest{"ledger_0", 1});
  const ConfigVersion version = start_reload();
  cluster->wait_for_convergence();
  for (std::size_t absent = 0; absent < 3; ++absent) {
    cut_all_power(*cluster, random);
    cluster->get_control_plane().roll_back_etcd(0);
    start_processes({(absent + 1) % 3, (absent + 2) % 3});
    oracle->wait_for_confirmations(20);
    cluster->start_store(absent);
    cluster->wait_for_convergence();
  }
  const ClusterStatus status = *cluster->call_controller(StatusRequest{}).status;
  EXPECT_EQ(status.config.version, version);
  EXPECT_EQ(status.segments.front().instance_count, 1U);
  oracle->finish();
}

TEST_F(PowerCutTest, KeepsAllTablesOfSurvivorThatHasEveryChange) {
  start();
  oracle->set_sending(false);
  cluster->run_for(200ms);
  for (const std::size_t index : {0, 1}) cut_power(*cluster, get_store(index), random);
  oracle->finish();
  EXPECT_EQ(count_events(R"("has_all_tables":true)"), 1U);
}

TEST_F(PowerCutTest, WritesRecordsOfBatchesThatSurvivorHadOnlyStamped) {
  start();
  withhold_commits(1s);
  cluster->run_for(200ms);
  const HostedReplica leader = wait_for_leader(kFirstPartition);
  const BatchIndex last_batch =
      leader.process->get_node<StoreNode>().find_leader(0)->get_state().get_stamped().batch;
  // The commit of the next generation's first batch would rewrite the image.
  drop_if<BatchResult>(
      [=](const Envelope&, const BatchResult& result) { return result.batch > last_batch; });
  for (std::size_t index = 0; index < 3; ++index) {
    if (&get_store(index) != leader.process) cluster->start_store(index);
  }
  cluster->run_for(4s);
  ASSERT_GT(leader.process->get_node<StoreNode>().find_replica(kFirstPartition)->get_generation(),
            0U);
  ASSERT_EQ(count_recoveries(kFirstPartition), 1U);
  cut_all_power(*cluster, random);
  oracle->finish();
}

TEST_F(PowerCutTest, PrefersDisksToSurvivorThatLacksAChange) {
  start();
  get_store(2).pause(300ms);
  cluster->get_network().isolate(get_store(2), 300ms);
  oracle->wait_for_confirmations(4);
  for (const std::size_t index : {0, 1}) cut_power(*cluster, get_store(index), random);
  oracle->finish();
  EXPECT_EQ(count_events(R"("has_all_tables":false)"), 1U);
}

TEST_F(PowerCutTest, StartsNoGenerationBesideNodeThatIsOnlySilent) {
  start();
  get_store(0).pause(4s);
  cut_power(*cluster, get_store(1), random);
  cluster->start_store(1);
  expect_no_restart("may still run");
  oracle->finish();
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.generation, 0U);
}

TEST_F(PowerCutTest, CountsNoEmptyDisk) {
  start();
  cut_all_power(*cluster, random);
  get_files(0) = SimulatedFiles(100);
  start_processes({0, 1});
  expect_no_restart("fewer than a majority");
  oracle->finish();
}

TEST_F(PowerCutTest, CountsNoDamagedDisk) {
  start();
  cut_all_power(*cluster, random);
  for (const std::string& name : get_files(0).list_files()) {
    if (name.ends_with("partition-0")) get_files(0).write_file(name, 600, get_bytes(random.draw()));
  }
  oracle->skip_disk_checks();
  start_processes({0, 1});
  expect_no_restart("fewer than a majority");
  const ClusterStatus status = *cluster->call_controller(StatusRequest{}).status;
  EXPECT_THAT(status.find_node(get_store(0).get_id())->disk.alarm, HasSubstr("damaged at offset"));
  oracle->finish();
}

TEST(FlushedFrameTest, DamageToTheLastOneIsNoTornEnd) {
  SimulatedFiles files(0);
  disk::FrameWriter writer(files);
  for (const disk::WriteKind kind : {disk::WriteKind::kReplace, disk::WriteKind::kFlushedAppend}) {
    const disk::WriteRequest request{"file", kind, {SharedBytes::copy_from(get_text_bytes("ab"))}};
    writer.execute_requests({&request, 1});
  }
  SimulatedFiles flushed = files.copy_flushed_files();
  flushed.write_file("file", flushed.read_file("file").size() - 1, get_text_bytes("c"));

  EXPECT_THROW(disk::read_frames(flushed.read_file("file")), DecodeError);
}

TEST_F(PowerCutTest, CountsNoDiskThatAnotherShowsToBeOld) {
  start();
  oracle->withhold_collector_reports();
  const SimulatedFiles backup = get_files(0).copy_flushed_files();
  oracle->wait_for_confirmations(20);
  get_disk(1).stall(60s);
  oracle->wait_for_confirmations(20);
  cut_all_power(*cluster, random);
  get_files(0) = backup;
  start_processes({0, 1});
  expect_no_restart("fewer than a majority");
  oracle->finish();
}

TEST_F(PowerCutTest, CountsNoDiskThatACollectorShowsToBeOld) {
  start();
  const std::array backups{get_files(0).copy_flushed_files(), get_files(1).copy_flushed_files()};
  oracle->wait_for_confirmations(20);
  cut_all_power(*cluster, random);
  for (const std::size_t index : {0, 1}) get_files(index) = backups[index];
  start_processes({0, 1});
  expect_no_restart("fewer than a majority");
}

// The collector has seen the later state, but is still starting.
TEST_F(PowerCutTest, RestartWaitsForACollectorThatKnowsLaterHistory) {
  start();
  oracle->register_collector();
  oracle->skip_disk_checks();
  const std::array backups{get_files(0).copy_flushed_files(), get_files(1).copy_flushed_files()};
  oracle->wait_for_confirmations(20);
  oracle->set_sending(false);
  oracle->withhold_collector_reports();
  cut_all_power(*cluster, random);
  for (const std::size_t index : {0, 1}) get_files(index) = backups[index];
  start_processes({0, 1});
  cluster->run_for(kCollectorReportTimeout - 5s);
  expect_no_restart("no collector has reported");
  oracle->resume_collector_reports();
  cluster->run_for(5s);
  expect_no_restart("fewer than a majority");
  const ClusterStatus status = *cluster->call_controller(StatusRequest{}).status;
  for (const GroupStatus& group : status.groups) EXPECT_EQ(group.generation, 0U);
}

TEST_F(PowerCutTest, RestartsAtTheCollectorsReportOrWithoutALostCollector) {
  start();
  oracle->register_collector();
  for (const bool is_collector_lost : {false, true}) {
    if (is_collector_lost) oracle->withhold_collector_reports();
    cut_all_power(*cluster, random);
    start_processes({0, 1, 2});
    cluster->run_for(is_collector_lost ? kCollectorReportTimeout + 3s : 3s);
    EXPECT_TRUE(cluster->find_leader(kFirstPartition).has_value());
    cluster->wait_for_convergence();
  }
  oracle->finish();
}

TEST_F(PowerCutTest, OldCopiesOfAMajorityWaitForTheLastDiskWithoutACollector) {
  start();
  oracle->register_collector();
  oracle->skip_disk_checks();
  const std::array backups{get_files(0).copy_flushed_files(), get_files(1).copy_flushed_files()};
  oracle->wait_for_confirmations(20);
  oracle->withhold_collector_reports();
  cut_all_power(*cluster, random);
  for (const std::size_t index : {0, 1}) get_files(index) = backups[index];
  start_processes({0, 1});
  cluster->run_for(kCollectorReportTimeout + 5s);
  expect_no_restart("recover --accept-data-loss");
}

TEST_F(PowerCutTest, CountsNoDiskThatACollectorShowsToBeOldForAShard) {
  start();
  oracle->skip_disk_checks();
  const std::array backups{get_files(0).copy_flushed_files(), get_files(1).copy_flushed_files()};
  oracle->wait_for_confirmations(20);
  cluster->run_for(500ms);
  cut_all_power(*cluster, random);
  for (const std::size_t index : {0, 1}) {
    for (const std::string& name : backups[index].list_files()) {
      if (!name.ends_with("shard-0")) continue;
      get_files(index).create_file(name);
      get_files(index).write_file(name, 0, backups[index].read_file(name).get_view());
    }
  }
  start_processes({0, 1});
  cluster->run_for(3s);

  const ClusterStatus status = *cluster->call_controller(StatusRequest{}).status;
  EXPECT_GT(status.groups.front().generation, 0U);
  EXPECT_EQ(status.groups.back().generation, 0U);
  EXPECT_THAT(status.groups.back().restart_obstacle, HasSubstr("outdated one does not count"));
}

TEST_F(PowerCutTest, RestartsWhileAnyOneDiskIsFull) {
  start();
  for (std::size_t index = 0; index < 3; ++index) {
    cut_all_power(*cluster, random);
    get_files(index).is_full = true;
    start_processes({0, 1, 2});
    oracle->wait_for_confirmations(20);
    get_files(index).is_full = false;
    cluster->run_for(2s);
  }
  oracle->finish();
}

TEST_F(PowerCutTest, AbandonsAnOriginWhoseDiskHangs) {
  start();
  cut_all_power(*cluster, random);
  start_processes({0, 1, 2});
  std::optional<std::size_t> hung_index;
  observe<RecoverGroup>([&](const Envelope& envelope, const RecoverGroup&) {
    if (!hung_index) get_disk(hung_index.emplace(get_store_index(*envelope.to))).stall(60s);
  });
  oracle->wait_for_confirmations(20);
  get_disk(hung_index.value()).stall(0s);
  oracle->finish();
}

TEST_F(PowerCutTest, RestartsAlthoughEachFirstImageRaisesTheAlarmOfASlowDisk) {
  start();
  cut_all_power(*cluster, random);
  start_processes({0, 1, 2});
  std::set<Generation> generations;
  observe<RecoverGroup>([&](const Envelope& envelope, const RecoverGroup& command) {
    if (command.group == kFirstPartition && generations.insert(command.generation).second)
      get_disk(get_store_index(*envelope.to)).stall(3s);
  });
  oracle->wait_for_confirmations(20);
  EXPECT_LE(generations.size(), 3U);
  oracle->finish();
}

TEST_F(PowerCutTest, RestoreFailsAtOnceIfAMajorityOfTheDisksIsFull) {
  cluster = &start_cluster();
  PlannedStop stop(*cluster);
  ASSERT_TRUE(stop.finish_save());
  cluster->run_for(200ms);
  get_files(0).is_full = get_files(1).is_full = true;

  EXPECT_THAT([&] { stop.restore(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("disks of partition 0 has failed")));
}

TEST_F(PowerCutTest, RestoredClusterRestartsAtTheReportOfTheSavedClustersCollector) {
  cluster = &start_cluster();
  const std::uint64_t saved_id = cluster->get_layout().cluster_id;
  PlannedStop stop(*cluster);
  ASSERT_TRUE(stop.finish_save());
  cluster->run_for(200ms);
  stop.restore();
  cluster->wait_for_convergence();
  cluster->record_data_loss();  // A power cut loses the tables that are not durable.
  cut_all_power(*cluster, random);
  start_processes({0, 1});
  cluster->run_for(3s);
  Process& collector = cluster->get_network().add_process("witness");
  collector.start<ClusterClient>(collector, cluster->make_access());
  const auto send_report = [&](std::uint64_t cluster_id) {
    collector.send_message(cluster->get_control_plane().find_elected_controller()->get_id(),
                           CollectorReport{cluster_id, {}, /*collector_id=*/1});
  };
  send_report(saved_id + 1);  // Of an unrelated cluster.
  expect_no_restart("the collector that ran before on its earlier directory");
  send_report(saved_id);
  cluster->run_for(3s);
  EXPECT_TRUE(cluster->find_leader(kFirstPartition).has_value());
}

TEST_F(PowerCutTest, RestartedNodeReplacesItsPredecessorWhileAnotherDiskIsFull) {
  start();
  get_files(0).is_full = true;
  oracle->wait_for_confirmations(20);
  cluster->start_store(1);
  oracle->wait_for_confirmations(20);
  cluster->wait_for_convergence();
  cut_all_power(*cluster, random);
  get_files(0).is_full = false;
  oracle->finish();
}

TEST_F(PowerCutTest, SpareReplacesANodeWhoseDiskStaysFull) {
  settings.store_count = 4;
  start();
  const std::size_t index = list_voter_indexes().front();
  get_files(index).is_full = true;
  cluster->wait_until(
      "the replacement", [&] { return std::ranges::count(list_voter_indexes(), index) == 0; },
      100ms);
  oracle->finish();
}

TEST_F(PowerCutTest, RecoveryFromOldDisksTakesANewGeneration) {
  start();
  oracle->set_sending(false);
  oracle->withhold_collector_reports();
  cluster->run_for(200ms);
  const SimulatedFiles backup = get_files(0).copy_flushed_files();
  cut_all_power(*cluster, random);
  start_processes({0, 1, 2});
  cluster->wait_for_convergence();
  const Generation lost_generation = wait_for_leader(kFirstPartition).report.generation;
  cut_all_power(*cluster, random);
  cluster->get_control_plane().roll_back_etcd(0);
  get_files(0) = backup;
  for (const std::size_t index : {1, 2}) get_files(index) = SimulatedFiles(100 + index);
  start_processes({0, 1, 2});
  cluster->recover_lost_groups();

  EXPECT_GT(wait_for_leader(kFirstPartition).report.generation, lost_generation);
}

// Its image can be that of an abandoned generation, which would then replace the others' images.
TEST_F(PowerCutTest, RestartsNoGroupOnOneNode) {
  start();
  cut_all_power(*cluster, random);
  start_processes({0, 1});
  oracle->wait_for_confirmations(20);
  cluster->run_for(1s);
  const Generation generation = wait_for_leader(kFirstPartition).report.generation;
  cut_all_power(*cluster, random);
  start_processes({0});
  cluster->run_for(3s);

  EXPECT_EQ(cluster->call_controller(StatusRequest{}).status->groups.front().generation,
            generation);
  oracle->finish();
}

TEST_F(PowerCutTest, RestartConfirmsNothingThatItsSourceVotersCouldUndo) {
  const std::vector<std::size_t> source_indexes = lose_source_voters_during_restart();
  const GroupStatus status = get_partition_status();
  EXPECT_EQ(status.voters.size(), 1U);
  EXPECT_THAT(status.restart_obstacle, HasSubstr("earlier data directories"));

  cut_all_power(*cluster, random);
  cluster->get_control_plane().roll_back_etcd(0);
  oracle->resume_collector_reports();
  start_processes(source_indexes);
  oracle->wait_for_confirmations(20);
  oracle->finish();
}

TEST_F(PowerCutTest, RestartContinuesOnceASourceVoterReturns) {
  const std::size_t index = lose_source_voters_during_restart().back();
  cluster->start_store(index);
  oracle->wait_for_confirmations(20);
  oracle->finish();
}

TEST_F(PowerCutTest, SecondRestartFromTheSingleVoterStillNeedsTheSourceVoters) {
  const std::vector<std::size_t> source_indexes = lose_source_voters_during_restart();
  const Generation generation = get_partition_status().generation;
  std::vector<std::size_t> other_indexes{0, 1, 2, 3, 4};
  for (const std::size_t index : source_indexes) std::erase(other_indexes, index);
  cut_all_power(*cluster, random);
  start_processes(other_indexes);
  cluster->run_for(15s);

  const GroupStatus status = get_partition_status();
  EXPECT_GT(status.generation, generation);
  EXPECT_EQ(status.voters.size(), 1U);
  oracle->finish();
}

TEST_F(PowerCutTest, OneOfTwoVotersConfirmsNothingThatTheOtherCouldUndo) {
  settings.store_count = 5;
  start();
  const std::vector<std::size_t> nodes = list_voters_and_spares();
  restart_without_witness({nodes[0], nodes[1]});
  oracle->wait_for_confirmations(20);
  cluster->run_for(1s);
  ASSERT_EQ(list_voter_indexes().size(), 2U);

  restart_without_witness({nodes[0], nodes[3], nodes[4]});
  cluster->run_for(3s);
  EXPECT_THAT(get_partition_status().restart_obstacle, HasSubstr("fewer than a majority"));

  restart_without_witness({nodes[1], nodes[2]}, EtcdDisk::kEmpty);
  oracle->wait_for_confirmations(20);
  oracle->resume_collector_reports();
  oracle->finish();
}

// There are more restarts than a directory remembers holders.
TEST_F(PowerCutTest, AnyTwoOfThreeDirectoriesRestartAGroupOfTwoVoters) {
  start();
  for (std::size_t round = 0; round < 27; ++round) {
    restart_without_witness({round % 3, (round + 1) % 3},
                            round % 2 == 0 ? EtcdDisk::kIntact : EtcdDisk::kEmpty);
    oracle->wait_for_confirmations(10);
  }
  oracle->resume_collector_reports();
  oracle->finish();
}

TEST_F(PowerCutTest, ThreeOfFiveVotersConfirmOnlyOnceAllHaveReplacedTheirImages) {
  settings.store_count = settings.replica_count = 5;
  start();
  oracle->skip_disk_checks();
  restart_without_witness({0, 1, 2});
  std::vector<std::size_t> indexes{0, 1, 2};
  for (const GroupId& group : {kFirstPartition, kFirstShard})
    std::erase(indexes, get_store_index(*wait_for_leader(group).process));
  get_disk(indexes.front()).stall(60s);
  cluster->run_for(1500ms);

  restart_without_witness({indexes.front(), 3, 4}, EtcdDisk::kEmpty);
  cluster->run_for(3s);
  oracle->resume_collector_reports();
  oracle->finish();
}

TEST_F(PowerCutTest, SingleVoterNeedsTheSourceVotersAlsoWithoutEtcd) {
  settings.store_count = 5;
  start();
  std::vector<std::size_t> nodes = list_voters_and_spares();
  drop_if<ClusterDocument>([](const Envelope& envelope, const ClusterDocument&) {
    return envelope.from->get_name().starts_with("controller");
  });
  restart_without_witness({nodes[0], nodes[1], nodes[2]});
  const std::size_t voter_index = get_store_index(*wait_for_leader(kFirstPartition).process);
  cluster->wait_until("the first flush", [&] {
    return cluster->find_leader(kFirstPartition)->report.is_membership_durable;
  });
  std::erase(nodes, voter_index);

  restart_without_witness({voter_index, nodes[2], nodes[3]}, EtcdDisk::kEmpty);
  cluster->get_network().heal();
  cluster->run_for(5s);
  EXPECT_THAT(get_partition_status().restart_obstacle, HasSubstr("earlier data directories"));
  oracle->resume_collector_reports();
  oracle->finish();
}

TEST_F(PowerCutTest, IncomingVotersConfirmNothingThatTheOutgoingOnesCouldUndo) {
  settings.store_count = 6;
  start();
  oracle->skip_disk_checks();
  const std::vector<std::size_t> nodes = list_voters_and_spares();
  const std::vector outgoing(nodes.begin(), nodes.begin() + 3);
  const std::vector incoming(nodes.begin() + 3, nodes.end());
  oracle->set_sending(false);
  DrainRequest drain;
  for (const std::size_t index : outgoing) drain.nodes.push_back(get_store(index).get_id());
  for (const std::size_t index : incoming) get_disk(index).stall(1s);
  cluster->call_controller(drain);
  cluster->run_for(800ms);
  std::map<std::size_t, SimulatedFiles> flushed_files;
  for (const std::size_t index : outgoing) {
    get_disk(index).stall(60s);
    flushed_files.emplace(index, get_files(index).copy_flushed_files());
  }
  cluster->run_for(1s);
  ASSERT_FALSE(wait_for_leader(kFirstPartition).report.outgoing_voters.empty());
  oracle->set_sending(true);

  restart_without_witness(incoming);
  for (const auto& [index, files] : flushed_files) get_files(index) = files;
  cluster->run_for(5s);
  EXPECT_THAT(get_partition_status().restart_obstacle, HasSubstr("fewer than a majority"));

  restart_without_witness(outgoing, EtcdDisk::kEmpty);
  oracle->wait_for_confirmations(20);
  oracle->resume_collector_reports();
  oracle->finish();
}

TEST_F(PowerCutTest, StatusPredictsTheWaitForAMissingDiskWithoutACollector) {
  start();
  const auto predict_obstacle = [&] {
    cluster->run_for(1s);
    return find_power_cut_obstacle(*cluster->call_controller(StatusRequest{}).status).value_or("");
  };
  cut_power(*cluster, get_store(2), random);
  EXPECT_EQ(predict_obstacle(), "");
  oracle->withhold_collector_reports();
  EXPECT_THAT(predict_obstacle(), HasSubstr("no collector runs"));

  cut_all_power(*cluster, random);
  start_processes({0, 1});
  expect_no_restart("no collector has reported");
  cluster->start_store(2);
  cluster->wait_for_convergence();
  EXPECT_EQ(predict_obstacle(), "");
}

TEST_F(PowerCutTest, NoPartitionPausesUntilTheDisksHaveThePause) {
  start();
  oracle->set_sending(false);
  get_files(0).is_full = get_files(1).is_full = true;
  cluster->call_controller(PauseRequest{});
  cluster->run_for(2s);
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.pause_revision, 0);

  get_files(0).is_full = false;
  cluster->run_for(2s);
  EXPECT_EQ(wait_for_leader(kFirstPartition).report.pause_revision, 1);
}

TEST_F(PowerCutTest, DirectoryFromBeforeAnEarlierPlannedStopIsNotAdopted) {
  cluster = &start_cluster();
  const SimulatedFiles obsolete_files = get_files(2).copy_flushed_files();
  PlannedStop first_stop(*cluster);
  ASSERT_TRUE(first_stop.finish_save());
  cluster->run_for(200ms);
  first_stop.restore();
  PlannedStop second_stop(*cluster);
  ASSERT_TRUE(second_stop.finish_save());
  cluster->run_for(200ms);

  cut_all_power(*cluster, random);
  cluster->get_control_plane().roll_back_etcd(0);
  get_files(2) = obsolete_files;
  start_processes({0, 1, 2});
  cluster->run_for(3s);
  EXPECT_FALSE(cluster->call_controller(StatusRequest{}).status->layout.has_value());
}

class MissingFirstPartitionTest : public PowerCutTest {
 protected:
  void start_two_replica_sets() {
    settings.partition_count = 6;
    settings.store_count = 6;
    start();
    other_indexes = list_voters_and_spares();
    other_indexes.erase(other_indexes.begin(), other_indexes.begin() + 3);
    while (std::ranges::count(other_indexes,
                              get_store_index(*wait_for_leader(other_partition).process)) == 0) {
      ++other_partition.index;
    }
  }

  void restart_other_replica_set() {
    cut_all_power(*cluster, random);
    if (etcd_write_count) cluster->get_control_plane().roll_back_etcd(*etcd_write_count);
    start_processes(other_indexes);
    cluster->run_for(5s);
  }

  // Makes the next restart use today's etcd. With restore_descriptions, the other replica set also
  // lacks the later descriptions, as in a cluster with more sets than keep a copy.
  void back_up_etcd() {
    cluster->run_for(1s);
    etcd_write_count = cluster->get_control_plane().get_etcd_write_count();
    for (const std::size_t index : other_indexes)
      descriptions[index] = get_files(index).read_file("cluster");
  }

  void restore_descriptions() {
    cluster->run_for(1s);
    for (const auto& [index, bytes] : descriptions) {
      get_files(index).create_file("cluster");
      get_files(index).write_file("cluster", 0, bytes.get_view());
      get_files(index).flush_file("cluster");
    }
  }

  std::vector<std::size_t> other_indexes;     // Of the replica set without the first partition.
  GroupId other_partition = kFirstPartition;  // One of that set.
  std::optional<std::size_t> etcd_write_count;
  std::map<std::size_t, SharedBytes> descriptions;
};

TEST_F(MissingFirstPartitionTest, OtherGroupsRestart) {
  start_two_replica_sets();
  restart_other_replica_set();

  const ClusterStatus status = *cluster->call_controller(StatusRequest{}).status;
  EXPECT_EQ(status.groups[0].health, GroupHealth::kLost);
  EXPECT_EQ(status.groups[other_partition.index].health, GroupHealth::kRedundant);
  oracle->finish();
}

// In a planned stop, their description may lack the pause.
TEST_F(MissingFirstPartitionTest, OtherGroupsWaitIfEtcdIsEmpty) {
  start_two_replica_sets();
  cluster->run_for(1s);
  etcd_write_count = 0;
  restart_other_replica_set();
  cluster->run_for(10s);
  ASSERT_TRUE(cluster->call_controller(StatusRequest{}).status->layout.has_value());
  EXPECT_FALSE(cluster->find_leader(other_partition).has_value());
  oracle->finish();
}

TEST_F(MissingFirstPartitionTest, TheirRestartHidesNoNewerDescription) {
  start_two_replica_sets();
  back_up_etcd();
  cluster->call_controller(ScaleRequest{"ledger_0", 1});
  restore_descriptions();
  restart_other_replica_set();
  ASSERT_TRUE(cluster->find_leader(other_partition).has_value());

  oracle->finish();
  EXPECT_EQ(cluster->call_controller(StatusRequest{}).status->segments.front().instance_count, 1U);
}

TEST_F(MissingFirstPartitionTest, OldDescriptionErasesNoFunctionThatWasAddedLater) {
  settings.function_types = {"ledger", "digest"};
  settings.absent_functions = {{1}, {}};
  start_two_replica_sets();
  back_up_etcd();
  const ConfigVersion version = start_reload();
  cluster->wait_for_convergence();
  restore_descriptions();
  restart_other_replica_set();
  EXPECT_FALSE(cluster->find_leader(other_partition).has_value());

  oracle->finish();
  EXPECT_EQ(cluster->call_controller(StatusRequest{}).status->config.version, version);
}

TEST_F(PowerCutTest, FullDiskGetsNoImageUntilAProbeFits) {
  start();
  get_files(0).is_full = true;
  cluster->run_for(500ms);
  const auto get_condition = [&] {
    return cluster->call_controller(StatusRequest{}).status->find_node(get_store(0).get_id())->disk;
  };
  const std::uint64_t encoded_byte_count = get_condition().written_byte_count;
  cluster->run_for(5s);
  EXPECT_EQ(get_condition().written_byte_count, encoded_byte_count);
  EXPECT_TRUE(get_condition().has_failed);

  get_files(0).is_full = false;
  cluster->run_for(1500ms);
  EXPECT_TRUE(get_condition().is_working());
  oracle->finish();
}

TEST_F(PowerCutTest, RecoverEndsTheWaitForSourceVoters) {
  lose_source_voters_during_restart();
  oracle->skip_disk_checks();  // `recover` confirms on one disk.
  cluster->recover_lost_groups();
  oracle->wait_for_confirmations(20);
}

TEST_F(PowerCutTest, DiskOfAReplacedNodeCountsAsOutdatedForRecover) {
  settings.store_count = 4;
  start();
  const std::size_t replaced_index = list_voter_indexes().back();
  cut_power(*cluster, get_store(replaced_index), random);
  cluster->wait_until(
      "the replacement",
      [&] { return std::ranges::count(list_voter_indexes(), replaced_index) == 0; }, 100ms);
  cluster->run_for(2s);
  oracle->wait_for_confirmations(20);
  oracle->set_sending(false);
  oracle->skip_disk_checks();
  cut_all_power(*cluster, random);
  for (std::size_t index = 0; index < 4; ++index) {
    if (index != replaced_index) get_files(index) = SimulatedFiles(100 + index);
  }
  start_processes({0, 1, 2, 3});
  cluster->run_for(3s);
  const GroupStatus status = get_partition_status();
  EXPECT_TRUE(status.is_survivor_on_disk);
  EXPECT_TRUE(status.is_survivor_replaced);

  std::size_t image_recovery_count = 0;
  observe<RecoverGroup>([&](const Envelope&, const RecoverGroup& command) {
    image_recovery_count += command.group == kFirstPartition ? 1 : 0;
  });
  cluster->record_data_loss();
  cluster->call_controller(RecoverRequest{.lost_generations = {{kFirstPartition, 0}}});
  wait_for_leader(kFirstPartition);
  EXPECT_EQ(image_recovery_count, 0U);
}

TEST_F(PowerCutTest, OneWrongClockAtARestartHasNoEffect) {
  start();
  for (std::size_t index = 0; index < 3; ++index) {
    cut_all_power(*cluster, random);
    cluster->step_host_clock(index, 3600s);
    start_processes({0, 1, 2});
    drop_if<SetVoters>([](const Envelope&, const SetVoters&) { return true; });
    cluster->run_for(3s);
    cluster->heal();
    cluster->wait_for_convergence();
    for (const GroupId& group : {kFirstPartition, kFirstShard})
      EXPECT_LT(abs(wait_for_leader(group).report.state_time - cluster->get_wall_time()), 1s);
    cluster->step_host_clock(index, -3600s);
  }
  oracle->finish();
}

TEST_F(PowerCutTest, RecoversFromOneDiskOnOperatorsOrder) {
  start();
  oracle->set_sending(false);
  cluster->run_for(200ms);
  cut_all_power(*cluster, random);
  for (const std::size_t index : {0, 1}) get_files(index) = SimulatedFiles(100 + index);
  start_processes({0, 1, 2});
  expect_no_restart("fewer than a majority");
  cluster->recover_lost_groups();
  oracle->finish();
}

TEST_F(PowerCutTest, ConfirmsWhileAnyOneDiskStalls) {
  start();
  for (std::size_t index = 0; index < 3; ++index) {
    get_disk(index).stall(3s);
    for (int step = 0; step < 2500; ++step) {
      cluster->run_for(1ms);
      ASSERT_LT(cluster->get_edge(0).get_longest_wait(), 10ms);
    }
    const ClusterStatus status = *cluster->call_controller(StatusRequest{}).status;
    EXPECT_THAT(status.find_node(get_store(index).get_id())->disk.alarm, HasSubstr("has taken"));
    cluster->run_for(1s);
  }
  oracle->finish();
}

TEST_F(PowerCutTest, ReportsTheCommitsWhoseOutcomesWaitForDisks) {
  start();
  oracle->set_sending(false);  // The batch of a command would wait for the shard's disks.
  cluster->run_for(100ms);
  for (std::size_t index = 0; index < 3; ++index) get_disk(index).stall(2s);
  oracle->register_collector();  // A durable change.
  std::set<EdgeSequence> withheld_ends;
  drop_if<EgressHeader>([&](const Envelope&, const EgressHeader& header) {
    withheld_ends.insert(header.withheld_end);
    return false;
  });

  cluster->run_for(500ms);

  EXPECT_GT(withheld_ends.size(), 10);
  EXPECT_GE(cluster->get_edge(0).get_longest_wait(), 500ms);
  oracle->set_sending(true);
  oracle->finish();
}

TEST_F(PowerCutTest, ConfirmsNothingWhileTwoDisksAreFull) {
  start();
  get_files(0).is_full = get_files(1).is_full = true;
  cluster->run_for(100ms);
  const std::size_t confirmed_count = oracle->get_confirmed_count();
  cluster->run_for(2s);

  EXPECT_EQ(oracle->get_confirmed_count(), confirmed_count);
  const ClusterStatus status = *cluster->call_controller(StatusRequest{}).status;
  EXPECT_THAT(status.find_node(get_store(0).get_id())->disk.alarm, HasSubstr("No space"));
  EXPECT_GE(status.groups.front().stall_duration, 1s);
  get_files(0).is_full = false;
  oracle->wait_for_confirmations(20);
  cut_all_power(*cluster, random);
  get_files(1).is_full = false;
  oracle->finish();
}

TEST_F(PowerCutTest, KeepsMembershipUntilOldDisksShowTheNextOne) {
  move_with_stalled_disks(/*reports_success=*/false);
  EXPECT_FALSE(has_moved);
  oracle->finish();
}

// Disks that claim to have the memberships make the leader leave them, as it would without the
// rule.
TEST_F(PowerCutTest, OracleFailsWithoutMembershipRule) {
  move_with_stalled_disks(/*reports_success=*/true);
  EXPECT_TRUE(has_moved);
  EXPECT_THAT([&] { oracle->finish(); }, ThrowsMessage<Violation>(HasSubstr("R3: ")));
}

TEST_F(PowerCutTest, OracleOfConfirmationsFailsWithoutFlush) {
  start();
  for (std::size_t index = 0; index < 3; ++index) get_files(index).ignores_flushes = true;
  EXPECT_THAT([&] { oracle->wait_for_confirmations(20); },
              ThrowsMessage<Violation>(HasSubstr("R1: ")));
}

TEST_F(PowerCutTest, OracleOfRestartFailsWithoutFlush) {
  start();
  oracle->withhold_collector_reports();
  oracle->skip_disk_checks();
  for (std::size_t index = 0; index < 3; ++index)
    get_disk(index).stall(60s, /*reports_success=*/true);
  oracle->wait_for_confirmations(20);
  cut_all_power(*cluster, random);
  EXPECT_THAT([&] { oracle->finish(); }, ThrowsMessage<Violation>(HasSubstr("R3: ")));
}

TEST_F(PowerCutTest, OracleFailsForGenerationBesideQuorum) {
  start();
  EXPECT_THAT(
      [&] {
        cluster->send_command(get_store(0),
                              RecoverGroup{.group = kFirstPartition, .generation = 1});
        cluster->run_for(10ms);
      },
      ThrowsMessage<Violation>(HasSubstr("R2: ")));
}

}  // namespace
}  // namespace chainkeeper::simulation
