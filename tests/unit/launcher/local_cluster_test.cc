#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "chainkeeper/program.h"
#include "cluster/support/program.h"
#include "launcher/fault_injector.h"

namespace chainkeeper {
namespace {

using testing::Contains;
using testing::Key;
using testing::Not;

constexpr const char* kConfig = R"(
  cluster.partitions = 4
  network.subscriber_prefixes = ["100.64.0.0/10"]
  [[function]]
  type = "scan_detector"
  name = "scan")";

class LocalClusterTest : public testing::Test {
 protected:
  // Starts the cluster too.
  FaultInjector& prepare_faults(std::string_view entries) {
    const FaultSchedule schedule =
        parse_fault_schedule("faults.toml", fmt::format("fault = [{}]", entries), chain.config);
    cluster.emplace(chain, LocalClusterOptions{.executable = CHAINKEEPER_PROGRAM,
                                               .processes_path = directory.get_path() / "list.json",
                                               .log_directory = directory.get_path(),
                                               .controller_count = get_controller_count(schedule)});
    return injector.emplace(*cluster, schedule);
  }

  std::map<std::string, pid_t> read_pids() const {
    std::map<std::string, pid_t> pids;
    for (const Json& entry : Json::parse(read_file(directory.get_path() / "list.json"))) {
      pids[entry["name"]] = entry["pid"];
    }
    return pids;
  }

  ClusterStatus wait_until_converged() const {
    return ControllerClient(cluster->get_etcd_endpoints(), 60s)
        .wait_for_status([](auto& status) { return status.is_converged && status.is_redundant(); },
                         "convergence");
  }

  // Returns the last term in which a process named `store_name` has taken over `group`, or 0.
  std::uint64_t read_leading_term(std::string store_name, std::string_view group) const {
    std::ranges::replace(store_name, ':', '-');
    const std::string log = read_file(directory.get_path() / (store_name + ".log"));
    const std::string prefix = fmt::format("leading {} in term ", group);
    const std::size_t position = log.rfind(prefix);
    return position == std::string::npos ? 0 : std::stoull(log.substr(position + prefix.size()));
  }

  FunctionRegistry registry = get_builtin_functions();
  LoadedChain chain = load_chain({"chain.toml", kConfig}, registry);
  TemporaryDirectory directory;
  std::optional<LocalCluster> cluster;
  std::optional<FaultInjector> injector;
};

TEST_F(LocalClusterTest, IsReadyWhenTheConstructorReturns) {
  // With the default timeouts, a stall of 50 ms could degrade the cluster before the first status.
  cluster.emplace(chain,
                  LocalClusterOptions{.executable = CHAINKEEPER_PROGRAM,
                                      .timeouts = {.failure_timeout = 10s, .stall_timeout = 10s}});
  const ClusterStatus status = ControllerClient(cluster->get_etcd_endpoints(), 60s).fetch_status();
  ASSERT_EQ(status.groups.size(), 5);
  EXPECT_TRUE(status.is_redundant());
  for (const GroupStatus& group : std::span(status.groups).first(4)) {
    const SegmentReport& segment = group.partition.value().segments.at(0);
    EXPECT_FALSE(segment.active_instance.is_empty());
    EXPECT_EQ(segment.warm_instances.size(), 2);
  }
}

TEST_F(LocalClusterTest, InjectsEachFaultAtItsFractionAndAccountsForDeadProcesses) {
  FaultInjector& faults = prepare_faults(R"(
    {at = 0.2, action = "pause", target = "store:1", duration = "1h"},
    {at = 0.5, action = "kill", target = "scan:0"})");
  const std::map<std::string, pid_t> pids = read_pids();
  EXPECT_EQ(pids.size(), 7);
  EXPECT_EQ(cluster->collect_reports().size(), 5);
  const double cpu_seconds = cluster->get_cpu_seconds().at("scan");

  faults.report_progress(0.49);
  EXPECT_EQ(faults.get_injected_count(), 1);
  EXPECT_TRUE(wait_until([&] { return is_process_stopped(pids.at("store:1")); }));
  faults.report_progress(0.5);
  EXPECT_TRUE(wait_until([&] { return !read_pids().contains("scan:0"); }));
  EXPECT_TRUE(wait_until([&] { return !is_process_running(pids.at("scan:0")); }));
  EXPECT_FALSE(faults.is_finished());
  EXPECT_GE(cluster->get_cpu_seconds().at("scan"), cpu_seconds);
  EXPECT_EQ(cluster->collect_reports().size(), 5);
  EXPECT_THAT(cluster->get_crashes(), testing::IsEmpty());

  kill(pids.at("scan:1"), SIGKILL);
  ASSERT_TRUE(wait_until([&] { return !cluster->get_crashes().empty(); }));
  EXPECT_THAT(cluster->get_crashes()[0], testing::StartsWith("scan:1 got signal 9"));
  injector.reset();
  cluster.reset();
  for (const auto& [name, pid] : pids) EXPECT_FALSE(is_process_running(pid)) << name;
}

TEST_F(LocalClusterTest, CompletesOperationsWhileEtcdAndTheElectedControllerFail) {
  prepare_faults(R"(
    {at = 0.1, action = "restart", target = "etcd", duration = "50ms"},
    {at = 0.1, action = "pause", target = "controller:1", duration = "10ms"},
    {at = 0.2, action = "kill", target = "controller"},
    {at = 0.3, action = "scale", target = "scan", instances = 4},
    {at = 0.3, action = "move", target = "scan", fraction = 0.5},
    {at = 0.4, action = "add_store"},
    {at = 0.5, action = "drain", target = "store:0"})")
      .finish();

  const ClusterStatus status = wait_until_converged();
  EXPECT_EQ(status.segments[0].placement.instances.size(), 4);
  EXPECT_EQ(status.nodes[0].state, NodeState::kDrained);
  EXPECT_EQ(status.layout->cluster_id, cluster->get_access().layout.cluster_id);
  EXPECT_EQ(read_pids().size(), 10);
}

TEST_F(LocalClusterTest, ScaleStartsAReplacementForADrainedInstance) {
  prepare_faults(R"(
    {at = 0.1, action = "drain", target = "scan:0"},
    {at = 0.2, action = "scale", target = "scan", instances = 2})")
      .finish();
  EXPECT_THAT(read_pids(), Contains(Key("scan:2")));
  EXPECT_THAT(read_pids(), Not(Contains(Key("scan:3"))));
  EXPECT_EQ(wait_until_converged().segments[0].placement.instances.size(), 2);
}

TEST_F(LocalClusterTest, FinishesWithoutAController) {
  prepare_faults(R"(
    {at = 0.1, action = "kill", target = "controller"},
    {at = 0.2, action = "scale", target = "scan", instances = 3})")
      .finish();
  EXPECT_THAT(read_pids(), Not(Contains(Key("controller"))));
  EXPECT_EQ(injector->get_injected_count(), 1);  // No controller accepted the scale.
}

TEST_F(LocalClusterTest, IsolatesAndRestartsTheCurrentLeaders) {
  FaultInjector& faults = prepare_faults(R"(
    {at = 0.1, action = "isolate", target = "store:leader:1", duration = "2s", direction = "inbound"},
    {at = 0.9, action = "restart", target = "store:shared-leader"})");
  const ClusterStatus before = wait_until_converged();
  // A stall can change a leader at any time. Unlike a status, the logs keep every change.
  const std::string partition_leader = before.find_node(before.groups[1].leader)->name;
  const std::uint64_t partition_term = read_leading_term(partition_leader, "partition 1");
  faults.report_progress(0.1);
  const auto is_successor = [&](const NodeStatus& node) {
    return node.name != partition_leader &&
           read_leading_term(node.name, "partition 1") > partition_term;
  };
  ASSERT_TRUE(wait_until([&] { return std::ranges::any_of(before.nodes, is_successor); }));
  ControllerClient client(cluster->get_etcd_endpoints(), 60s);

  const ClusterStatus converged = wait_until_converged();
  const std::string shard_leader = converged.find_node(converged.groups.back().leader)->name;
  const std::uint64_t shard_term = read_leading_term(shard_leader, "scan shard 0");
  std::vector<LocalProcess> killed = cluster->list_processes();
  faults.finish();
  std::erase_if(killed, [&](const LocalProcess& process) { return cluster->is_running(process); });
  ASSERT_EQ(killed.size(), 1);
  if (killed[0].spec.name != shard_leader) {
    EXPECT_GT(read_leading_term(killed[0].spec.name, "scan shard 0"), shard_term);
  }
  client.wait_for_status([&](auto& status) { return !status.find_node(killed[0].id); },
                         "a restart");
  EXPECT_THAT(wait_until_converged().groups.back().voters, Not(Contains(killed[0].id)));
}

TEST_F(LocalClusterTest, KillsEveryNodeOfAHost) {
  prepare_faults(R"({at = 0, action = "kill", target = "host:1"})").finish();
  EXPECT_THAT(read_pids(), testing::ElementsAre(Key("controller"), Key("etcd"), Key("scan:0"),
                                                Key("store:0"), Key("store:2")));
}

TEST_F(LocalClusterTest, SaysWhichProgramIsMissing) {
  const auto start = [&] { LocalCluster(chain, {.executable = directory.get_path() / "absent"}); };
  EXPECT_THAT(start, testing::ThrowsMessage<std::system_error>(testing::HasSubstr("absent")));
}

}  // namespace
}  // namespace chainkeeper
