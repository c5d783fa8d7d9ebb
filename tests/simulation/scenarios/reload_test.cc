// Rollbacks, and commands during a reload.
#include "simulation/scenarios/scenario.h"
#include "store/store_node.h"

namespace chainkeeper::simulation {
namespace {

class ReloadTest : public Scenario {
 protected:
  ReloadTest() { settings.allows_undone_changes = true; }  // The operator orders each rollback.

  static ConfigVersion get_version(Cluster& cluster) {
    return cluster.call_controller(StatusRequest{}).status->config.version;
  }

  static void finish_reload(Cluster& cluster, ReloadRequest request) {
    request.replaced_version = get_version(cluster);
    ASSERT_EQ(cluster.call_controller(request).code, ReplyCode::kAccepted);
    cluster.wait_for_status("the reload", [&](const ClusterStatus& status) {
      return status.is_active_in_all_partitions(request.config.version) && status.is_converged &&
             status.layout->functions == status.config.chain.functions;
    });
    cluster.run_for(200ms);
  }
};

TEST_F(ReloadTest, RollbacksNeverUnloadTheRunningVersion) {
  Cluster& cluster = start_cluster();
  const ReloadRequest baseline = cluster.make_reload_request({});
  finish_reload(cluster, baseline);
  int unavailable_count = 0;
  observe<InstancePosition>([&](const Envelope&, const InstancePosition& position) {
    unavailable_count += position.state == CacheState::kUnavailable ? 1 : 0;
  });
  int baseline_load_count = 0;
  observe<LoadSegment>([&](const Envelope&, const LoadSegment& command) {
    baseline_load_count += command.version == baseline.config.version ? 1 : 0;
  });
  for (std::size_t count = 0; count <= kMaxLoadedVersionCount; ++count) {
    finish_reload(cluster, cluster.make_reload_request({}));
    finish_reload(cluster, baseline);
  }
  EXPECT_EQ(unavailable_count, 0);
  EXPECT_EQ(baseline_load_count, 0);
  cluster.finish();
}

TEST_F(ReloadTest, RollbackPassesAfterAStaleReportNamedItsVersion) {
  settings.function_types = {"nat", "digest"};
  settings.joined_functions = {1};
  settings.absent_functions = {{}, {}, {1}};
  Cluster& cluster = start_cluster();
  const ReloadRequest baseline = cluster.make_reload_request({});
  finish_reload(cluster, baseline);
  // What the controller sends for a deposed leader that still reports `baseline`.
  std::optional<LoadSegment> stale_command;
  observe<LoadSegment>(
      [&](const Envelope&, const LoadSegment& command) { stale_command = command; });
  finish_reload(cluster, cluster.make_reload_request({}));
  for (std::size_t index = 0; index < cluster.get_instances().size(); ++index) {
    const Process& instance = cluster.start_instance(index);
    cluster.run_for(1s);
    stale_command->version = baseline.config.version;
    stale_command->bundle = baseline.bundle;
    cluster.send_command(instance, *stale_command);
  }
  cluster.run_for(100ms);
  finish_reload(cluster, baseline);
  wait_for_commits(0);
  cluster.require_progress();
}

TEST_F(ReloadTest, RecoveryToAnotherChainRunsTheReloadCallbacksFirst) {
  settings.function_types = {"nat", "digest", "digest"};
  settings.absent_functions = {{}, {1}};
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  const Process* survivor = cluster.get_stores()[2];
  drop_if<RaftEnvelope>([&](const Envelope& envelope, const RaftEnvelope&) {
    return envelope.to == survivor || envelope.from == survivor;
  });
  const ConfigVersion version = start_reload();
  cluster.wait_until("the removal", [&] { return cluster.get_layout().functions.size() == 2; });
  std::optional<std::vector<ConfigVersion>> first_reloads;
  observe<ProcessBatch>([&](const Envelope&, const ProcessBatch& message) {
    if (message.header.generation == 0 || first_reloads) return;
    ParsedBatch batch;
    batch.parse_descriptors(message.input.get_view(), message.first_sequence, message.end_time);
    first_reloads = batch.get_reloaded_versions();
  });

  cluster.record_data_loss();
  for (const std::size_t index : {0, 1}) cluster.get_network().kill(*cluster.get_stores()[index]);
  cluster.heal();
  cluster.recover_lost_groups();
  cluster.require_progress();
  EXPECT_EQ(first_reloads, std::vector{version});
}

TEST_F(ReloadTest, CommandForAFunctionOutsideTheChainIsRefused) {
  settings.function_types = {"nat", "digest"};
  settings.absent_functions = {{1}, {}};
  Cluster& cluster = start_cluster();
  const auto execute_command = [&] {
    cluster.set_sending(false);
    cluster.run_for(100ms);
    std::optional<Outcome> result;
    cluster.get_edge(0).set_outcome_observer(
        [&](std::uint32_t, const Outcome& outcome) { result = outcome; });
    cluster.get_edge(0).submit_record(0, RecordKind::kCommand,
                                      make_command_body(1, R"({"value":1})"));
    cluster.get_edges()[0]->wake();
    cluster.wait_until("the outcome", [&] { return result.has_value(); });
    cluster.get_edge(0).set_outcome_observer({});
    return *result;
  };
  const Outcome refusal = execute_command();
  EXPECT_EQ(refusal.verdict, Verdict::kDrop);
  EXPECT_EQ(refusal.drop_reason, kAbsentFunctionReason);
  finish_reload(cluster, cluster.make_reload_request({}));
  EXPECT_EQ(execute_command().verdict, Verdict::kForward);
  cluster.finish();
}

}  // namespace
}  // namespace chainkeeper::simulation
