#include <csignal>

#include "control/controller_client.h"
#include "control/state_directory.h"
#include "launcher/cluster_directory.h"
#include "operations_fixture.h"

namespace chainkeeper {
namespace {

TEST_F(OperationsTest, ScalesMovesDrainsReloadsAndStops) {
  EXPECT_EQ(run_command({"status"}).exit_status, 1);
  run_json({"up", "--config", write_config()});
  expect_refusal({"up", "--config", write_config()}, "already running");
  expect_refusal({"init", "--config", write_config()}, "already initialized");
  expect_refusal({"init", "--config", write_config(), "--accept-outdated-state"},
                 "needs --state-dir");
  expect_refusal({"events", "--since=2027-01-02T00:00:00Z", "--until=2027-01-01T00:00:00Z"},
                 "earlier than --until");
  EXPECT_TRUE(wait_until_healthy());

  EXPECT_EQ(run_json({"scale", "nat", "4"})["moved_partitions"].size(), 2);
  expect_refusal({"scale", "ids", "4"}, "it has nat, scan_detector");
  expect_refusal({"scale", "nat", "four"}, "not an integer");
  const auto has_moved = [&] {
    Json partition = wait_for_available_status({"--address=100.64.0.7"});
    return partition["instances"]["nat"]["active"] == "nat:3";
  };
  const std::size_t failover_count = count_logged_failovers();
  run_json({"move", "nat", "--fraction=1", "--to=nat:3"});
  // Only a logged failover or leader change may take the partition from nat:3 for a while.
  EXPECT_TRUE(has_moved() || (count_logged_failovers() > failover_count && wait_until(has_moved)));
  expect_refusal({"move", "nat", "--partition=4"}, "partition 4 does not exist");
  EXPECT_EQ(run_json({"drain", "nat:3", "nat:2"})["drained"].size(), 2);
  expect_refusal({"drain", "host:0"}, "store nodes would remain");

  const Json version = wait_for_available_status()["config_version"];
  expect_refusal({"reload", "--config", write_config(R"("198.19.0.0/29")")},
                 "list it in drained_prefixes");
  expect_refusal({"status", "--address=198.19.0.1"}, "neither");
  EXPECT_EQ(wait_for_available_status()["config_version"], version);
  EXPECT_EQ(run_json({"reload", "--config",
                      write_config(R"("198.18.0.0/29", "198.19.0.0/29")")})["changed"],
            true);
  EXPECT_EQ(wait_for_available_status({"--address=198.19.0.1"})["partition"], 1);

  const std::map<std::string, pid_t> pids = read_pids();
  EXPECT_EQ(run_json({"down"})["stopped"], true);
  for (const auto& [name, pid] : pids) EXPECT_FALSE(is_process_running(pid)) << name;
  EXPECT_EQ(run_json({"down"})["stopped"], false);
  EXPECT_THAT(run_command({"down", "--discard-state"}).standard_output,
              testing::HasSubstr("saved state remains"));
}

TEST_F(OperationsTest, RefusedScaleStartsNoProcess) {
  const std::string config_path = directory.get_path() / "chain.toml";
  std::ofstream(config_path) << R"(
    cluster.partitions = 4
    network.subscriber_prefixes = ["100.64.0.0/10"]
    function = [{type = "scan_detector", instances = 2, min_instances = 1, max_instances = 2}])";
  run_json({"up", "--config", config_path});
  const std::map<std::string, pid_t> pids = read_pids();

  expect_refusal({"scale", "scan_detector", "3"}, "to max_instances (2)");
  ASSERT_EQ(read_pids(), pids);
  expect_refusal({"scale", "scan_detector", "0"}, "is 0, expected 1 to 4096");
  expect_refusal({"scale", "scan_detector", "4097"}, "is 4097, expected 1 to 4096");
}

TEST_F(OperationsTest, FailedSaveDoesNotResumePastTheSetOfAConcurrentSave) {
  run_json({"up", "--config", write_config()});
  ControllerClient client({ClusterDirectory(directory.get_path()).find_endpoints().value().etcd},
                          120s);
  const auto wait_for_pause_requests = [&](std::size_t count) {
    client.wait_for_status(
        [&](const ClusterStatus& status) { return status.state_directories.size() == count; },
        "each `save` had requested the pause");
  };
  const std::filesystem::path failing_path = directory.get_path() / "failing";
  std::filesystem::create_directories(failing_path / "manifest.partial");
  const StateDirectory valid_directory(directory.get_path() / "valid");

  // An uncollected event keeps both commands waiting after their pause requests.
  const pid_t collector = read_pids().at("collector");
  kill(collector, SIGSTOP);
  ASSERT_TRUE(wait_until([&] { return is_process_stopped(collector); }));
  run_json({"block", "100.64.0.7"});
  RunningProgram failing_save(add_directory({"save", "--state-dir", failing_path}));
  wait_for_pause_requests(1);
  RunningProgram valid_save(add_directory({"save", "--state-dir", valid_directory.get_path()}));
  wait_for_pause_requests(2);
  kill(collector, SIGCONT);

  const ProgramResult failure = failing_save.wait_for_exit();
  EXPECT_EQ(failure.exit_status, 1);
  EXPECT_THAT(failure.standard_error, testing::HasSubstr("the cluster stays paused"));
  EXPECT_TRUE(is_paused(client.fetch_status().pause_revision));
  ASSERT_EQ(valid_save.wait_for_exit().exit_status, 0);
  const SavedSetId id = valid_directory.read_manifest().id;
  EXPECT_FALSE(valid_directory.is_consumed(id));
  EXPECT_EQ(run_json({"resume"})["resumed"], true);
  EXPECT_TRUE(valid_directory.is_consumed(id));
}

TEST_F(OperationsTest, CollectsEachBlockOnceAcrossCollectorCrashes) {
  run_json({"up", "--config", write_config()});
  constexpr int kBlockCount = 8;
  for (int index = 0; index < kBlockCount; ++index) {
    run_json({"block", fmt::format("100.64.0.{}", index)});
    const std::map<std::string, pid_t> pids = read_pids();
    if (index % 3 == 1 && pids.contains("collector")) kill(pids.at("collector"), SIGKILL);
  }
  expect_refusal({"state", "--table=block"}, "there is no table \"block\"; the tables are");
  EXPECT_EQ(run_json({"state", "--address=100.64.0.1", "--table=blocks"})["value"]["kind"],
            "manual");
  run_json({"unblock", "100.64.0.1"});
  ASSERT_TRUE(wait_for_output({"events", "--address=100.64.0.1"}, "unblock"));
  const auto count_events = [&] {
    return std::ranges::count(run_command({"events", "--type=scan_command"}).standard_output, '\n');
  };
  EXPECT_TRUE(wait_until([&] { return count_events() > kBlockCount; }));
  EXPECT_EQ(count_events(), kBlockCount + 1);
  expect_refusal({"unblock", "100.64.0.1"}, "not blocked");
  expect_refusal({"block", "100.64.0.0/24"}, "not one IP address");
}

TEST_F(OperationsTest, NamesAffectedSubscribersAndRecoversOnlyOnConfirmation) {
  run_json({"up", "--config", write_config()});
  // With store:0 dead, the block commits only once the survivor has it.
  kill(read_pids().at("store:0"), SIGKILL);
  run_json({"block", "100.64.0.7"});
  kill(read_pids().at("store:1"), SIGKILL);
  const RunningProgram first(add_directory({"store"}));
  const RunningProgram second(add_directory({"store"}));
  ASSERT_TRUE(
      wait_for_output({"status"}, "partitions 0-3, nat shard 0, scan_detector shard 0: stopped"));
  EXPECT_EQ(run_json({"status"}, 1)["affected"][1]["public_addresses"],
            Json({"198.18.0.1", "198.18.0.5"}));
  EXPECT_EQ(run_json({"status", "--address=100.64.0.7"}, 1)["affected"], true);

  EXPECT_EQ(run_json({"recover"}, 1)["groups"][0]["surviving_replicas"], 1);
  EXPECT_EQ(run_json({"status"}, 1)["health"], "unavailable");
  run_json({"recover", "--accept-data-loss"});
  EXPECT_TRUE(wait_for_output({"status"}, "6 of 6 groups have 3 replicas"));
  run_json({"unblock", "100.64.0.7"});
  EXPECT_TRUE(wait_for_output({"events", "--type=partition_recovered"}, R"("partition":3)"));
}

TEST_F(OperationsTest, UpAndRestartReturnOnlyWhenTheClusterIsHealthy) {
  // With the default timeout, a stall of 50 ms could degrade the cluster before a status.
  run_json({"up", "--config", write_config(), "--failure-timeout=3s"});
  EXPECT_EQ(run_json({"status"})["health"], "healthy");
  run_json({"restart"});
  EXPECT_EQ(run_json({"status"})["health"], "healthy");
}

TEST_F(OperationsTest, RollingRestartReplacesEveryProcessAndKeepsTheState) {
  run_json({"up", "--config", write_config()});
  run_json({"block", "100.64.0.7"});
  const std::map<std::string, pid_t> old_pids = read_pids();
  EXPECT_EQ(run_json({"restart"})["restarted"].size(), old_pids.size() - 1);
  const std::map<std::string, pid_t> new_pids = read_pids();
  for (const auto& [name, pid] : old_pids)
    EXPECT_EQ(new_pids.at(name) == pid, name == "etcd") << name;
  const Json nodes = wait_for_available_status()["nodes"];
  EXPECT_EQ(nodes.size(), 7);
  for (const Json& node : nodes) EXPECT_EQ(node["state"], "in_use") << node;
  EXPECT_TRUE(wait_until_healthy());
  run_json({"unblock", "100.64.0.7"});
}

TEST_F(OperationsTest, NoProcessOutlivesTheSupervisor) {
  for (const int signal : {SIGINT, SIGQUIT, SIGKILL}) {
    RunningProgram supervisor(
        add_directory({"up", "--foreground", "--discard-state", "--config", write_config()}));
    ASSERT_TRUE(wait_for_output({"status"}, "healthy"));
    const std::map<std::string, pid_t> pids = read_pids();
    const std::string command_line = read_file(fmt::format("/proc/{}/cmdline", pids.at("etcd")));
    const std::filesystem::path etcd_directory =
        command_line.c_str() + command_line.find("--data-dir=") + std::strlen("--data-dir=");
    ASSERT_TRUE(std::filesystem::exists(etcd_directory));
    kill(pids.at("nat:0"), SIGSTOP);

    supervisor.send_signal(signal);
    EXPECT_EQ(supervisor.wait_for_exit().exit_status, signal == SIGKILL ? 128 + signal : 0);
    for (const auto& entry : pids) {
      EXPECT_TRUE(wait_until([&] { return !is_process_running(entry.second); })) << entry.first;
    }
    EXPECT_EQ(std::filesystem::remove_all(etcd_directory.parent_path()) > 0, signal == SIGKILL);
  }
}

}  // namespace
}  // namespace chainkeeper
