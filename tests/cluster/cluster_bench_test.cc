// `bench-cluster` with `bench-generator` processes, on nodes that are started by hand.
#include <list>
#include <sstream>

#include "cluster/support/run_fixture.h"
#include "launcher/local_etcd.h"

namespace chainkeeper {
namespace {

std::vector<Json> parse_lines(const ProgramResult& result) {
  std::vector<Json> lines;
  std::istringstream output(result.standard_output);
  for (std::string line; std::getline(output, line);) lines.push_back(Json::parse(line));
  return lines;
}

class ClusterBenchTest : public RunFixture {
 protected:
  void SetUp() override {
    etcd_processes_.start_process(etcd_.make_process_spec(get_path("etcd")));
    const std::string etcd_flag = "--etcd=" + to_string(etcd_.get_address());
    nodes_.emplace_back(std::vector<std::string>{"controller", etcd_flag});
    for (int index = 0; index < 3; ++index) {
      // The default directory would outlast the test, and a later one may get this etcd's port.
      nodes_.emplace_back(std::vector<std::string>{"store", etcd_flag, "--allow-fault-injection",
                                                   "--data-dir",
                                                   get_path("store-" + std::to_string(index))});
    }
    for (int index = 0; index < 6; ++index) {
      nodes_.emplace_back(
          std::vector<std::string>{"instance", etcd_flag, "--allow-fault-injection"});
    }
  }

  ProgramResult run_benchmark(std::vector<std::string> flags) {
    const LocalEtcd port_reservation;
    const std::string address = to_string(port_reservation.get_address());
    for (int index = 0; index < 2; ++index) {
      generators.emplace_back(
          std::vector<std::string>{"bench-generator", "--coordinator", address});
    }
    flags.insert(flags.begin(),
                 {"bench-cluster", "--etcd", to_string(etcd_.get_address()), "--listen", address,
                  "--nodes=9", "--generators=2", "--partitions=5", "--instances=1",
                  "--instances=scan_detector=2", "--flows=5000"});
    return run_program(flags);
  }

  std::list<RunningProgram> generators;

 private:
  LocalEtcd etcd_;
  ProcessGroup etcd_processes_{get_path(""), {}};
  std::list<RunningProgram> nodes_;
};

TEST_F(ClusterBenchTest, VerifiesTheTrialsOfSeveralGenerators) {
  const ProgramResult result = run_benchmark({"--rate=2000", "--rate=8000", "--duration=1s"});

  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  std::vector<Json> lines = parse_lines(result);
  ASSERT_EQ(lines.size(), 3);
  Json& summary = lines.back();
  EXPECT_EQ(summary["verified"], true);
  EXPECT_GE(summary["concurrent_flows"], 5000);
  EXPECT_NEAR(lines[0]["trial"]["packets"]["offered"], 2000, 10);
  EXPECT_NEAR(lines[1]["trial"]["packets"]["offered"], 8000, 10);
  for (RunningProgram& generator : generators) {
    const ProgramResult generator_result = generator.wait_for_exit();
    EXPECT_EQ(generator_result.exit_status, 0);
    std::uint64_t outcome_count = 0;
    for (const Json& line : parse_lines(generator_result)) {
      outcome_count += line.at("second").at("outcomes").get<std::uint64_t>();
    }
    EXPECT_GT(outcome_count, 0);
  }
}

TEST_F(ClusterBenchTest, VerifiesMobileTraffic) {
  const ProgramResult result = run_benchmark({"--workload=mobile", "--rate=2000", "--duration=1s"});

  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_NEAR(parse_lines(result).back()["packets"]["offered"], 2000, 10);
}

TEST_F(ClusterBenchTest, ScalesOutWithPacketsInFlight) {
  const ProgramResult result = run_benchmark(
      {"--rate=4000", "--duration=8s", "--scenario=scale-out", "--scenario-packets=1000"});

  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_GE(parse_lines(result).back()["moved_packets_in_flight"], 1000);
}

TEST_F(ClusterBenchTest, ReplaysThePacketsOfASilentInstance) {
  const ProgramResult result = run_benchmark(
      {"--rate=4000", "--duration=6s", "--scenario=long-replay", "--scenario-packets=2000"});

  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  const Json summary = parse_lines(result).back();
  EXPECT_GE(summary["replayed_packets"], 2000);
  EXPECT_GT(summary["duplicate_operations_suppressed"], 0);
}

TEST_F(ClusterBenchTest, FailsIfTheScenarioLacksItsPackets) {
  const ProgramResult result =
      run_benchmark({"--rate=1000", "--duration=1s", "--scenario=long-replay"});

  EXPECT_EQ(result.exit_status, 1);
  EXPECT_NE(result.standard_error.find("1000000 packets were in flight"), std::string::npos);
}

TEST_F(ClusterBenchTest, FailsIfNoPowerCutHappens) {
  const ProgramResult result =
      run_benchmark({"--workload=mobile", "--rate=1000", "--duration=1s", "--scenario=power-cut"});

  EXPECT_EQ(result.exit_status, 1);
  EXPECT_NE(result.standard_error.find("did not restart from their disks"), std::string::npos);
}

TEST(ClusterBenchFlagsTest, RefusesMoreGeneratorsThanPartitions) {
  const ProgramResult result = run_program(
      {"bench-cluster", "--listen=127.0.0.1:1", "--nodes=19", "--generators=5", "--partitions=4"});

  EXPECT_EQ(result.exit_status, 2);
  EXPECT_NE(result.standard_error.find("--generators"), std::string::npos);
}

}  // namespace
}  // namespace chainkeeper
