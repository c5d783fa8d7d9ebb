// `chainkeeper bench` and `generate`, end to end. No test depends on whether a rate meets the
// limit.
#include <fstream>

#include "cluster/support/run_fixture.h"

namespace chainkeeper {
namespace {

class BenchTest : public RunFixture {
 protected:
  static Json run_verified_bench(std::vector<std::string> flags) {
    flags.insert(flags.begin(), {"bench", "--flows", "5000", "--partitions", "4", "--store-nodes",
                                 "3", "--instances", "2", "--threads", "2", "--json"});
    const ProgramResult result = run_program(flags);
    EXPECT_EQ(result.exit_status, 0) << result.standard_error;
    Json summary = Json::parse(result.standard_output);
    EXPECT_EQ(summary["verified"], true);
    return summary;
  }

  static Json run_bench(std::vector<std::string> flags) {
    Json summary = run_verified_bench(std::move(flags));
    EXPECT_EQ(summary["whole_run"]["unintended_drops"], 0);
    return summary;
  }
};

TEST_F(BenchTest, VerifiesARunInWhichAnInstanceAndAStoreNodeDie) {
  const std::string faults = write_file("faults.toml", R"(
      fault = [{at = 0.2, action = "kill", target = "nat:0"},
               {at = 0.6, action = "kill", target = "store:shared-leader"}])");

  const Json summary = run_bench({"--rate", "10000", "--duration", "3s", "--faults", faults});

  EXPECT_NEAR(summary["packets"]["offered"], 30'000, 10);
  EXPECT_EQ(summary["faults_injected"], 2);
  EXPECT_GT(summary["failovers"], 0);
  EXPECT_GE(summary["concurrent_flows"], 5000);
  EXPECT_GT(summary["drops"]["rate_limiter"]["over_subscriber_rate"], 0);
}

TEST_F(BenchTest, VerifiesMobileTrafficWithTheLiveClockThroughAFailover) {
  const std::string faults = write_file("faults.toml", R"(
      fault = [{at = 0.2, action = "kill", target = "ids:0"},
               {at = 0.6, action = "kill", target = "store:0"}])");

  const Json summary =
      run_bench({"--workload", "mobile", "--rate", "5000", "--duration", "2s", "--faults", faults});

  EXPECT_NEAR(summary["packets"]["offered"], 10'000, 10);
  EXPECT_GT(summary["failovers"], 0);
  EXPECT_EQ(summary["links_encrypted"], true);
  EXPECT_LT(summary["latency_us"]["max"], 60e6)
      << "latency counts from the due time, not the stamp";
}

TEST_F(BenchTest, VerifiesMobileTrafficThroughNat64AndAFailover) {
  const std::string faults =
      write_file("faults.toml", R"(fault = [{at = 0.5, action = "kill", target = "nat:0"}])");

  const Json summary = run_bench({"--workload", "mobile", "--nat64-percent", "50", "--rate", "5000",
                                  "--duration", "2s", "--faults", faults});

  EXPECT_EQ(summary["nat64_percent"], 50);
  EXPECT_EQ(summary["faults_injected"], 1);
}

TEST_F(BenchTest, VerifiesMobileTrafficThroughAnOverloadAndAReload) {
  const Json summary =
      run_bench({"--workload", "mobile", "--rate", "5000", "--duration", "1s", "--reloads", "1",
                 "--overload", "text", "--overload-rate", "1e6", "--overload-duration", "200ms"});

  const Json& added = summary["overload"]["added"];
  EXPECT_GT(added["offered"], added["lost_before_stamp"]);
  EXPECT_NEAR(summary["overload"]["others"]["during"]["offered"], 1000, 10);
}

TEST_F(BenchTest, VerifiesReturningSubscribersThroughTheLossOfAHost) {
  const std::string faults =
      write_file("faults.toml", R"(fault = [{at = 0.15, action = "kill", target = "host:1"}])");

  // The short lifetime also expires idle UDP flows of the other subscribers.
  const Json summary = run_verified_bench(
      {"--workload", "reattach", "--rate", "2000", "--duration", "100ms", "--reattach-subscribers",
       "40", "--reattach-duration", "1s", "--reattach-lifetime", "1s", "--faults", faults});

  const Json& reattach = summary["reattach"];
  EXPECT_EQ(summary["faults_injected"], 1);
  EXPECT_EQ(reattach["radius_starts"]["offered"], 40);
  EXPECT_EQ(summary["whole_run"]["events"]["session"], 40);
  EXPECT_EQ(reattach["established_flows"], 40 * 30);
  EXPECT_GT(reattach["added"]["offered"], 40 * 30 * 5);
  EXPECT_EQ(reattach["added"]["dropped"], 0);
  EXPECT_EQ(reattach["others"]["all"]["offered"], summary["packets"]["offered"]);
  EXPECT_GT(reattach["others"]["expiry"]["offered"], 0);
  EXPECT_EQ(reattach["others"]["all"]["lost_before_stamp"], 0);
  // An expired flow adds only drops for `no_mapping` to the intended ones.
  const Json& drops = summary["drops"];
  const auto count_drops = [&](const char* path) {
    return drops.value(Json::json_pointer(path), 0);
  };
  EXPECT_EQ(reattach["others"]["all"]["dropped"],
            count_drops("/nat/no_mapping") + count_drops("/rate_limiter/over_subscriber_rate") +
                count_drops("/scan_detector/source_blocked"))
      << drops;
}

TEST_F(BenchTest, VerifiesSessionsOfIdleAndActiveSubscribers) {
  const Json summary = run_verified_bench({"--workload", "sessions", "--rate", "2000", "--duration",
                                           "100ms", "--session-plan", "throttled"});

  EXPECT_EQ(summary["workload"], "sessions");
  EXPECT_EQ(summary["reattach"]["radius_starts"]["offered"], 200);
  EXPECT_EQ(summary["whole_run"]["events"]["session"], 200);
  EXPECT_EQ(summary["reattach"]["flows"], 30 * 30);
}

TEST_F(BenchTest, SoakInjectsRandomFaultsAndSamplesTheMemory) {
  const Json summary =
      run_bench({"--soak", "--rate", "2000", "--duration", "12s", "--seed", "101"});

  EXPECT_GE(summary["faults_injected"], 1);
  EXPECT_EQ(summary["soak"]["faults"].size(), summary["faults_injected"]);
  EXPECT_EQ(summary["soak"]["kinds"]["restart store"]["count"], 1);
  EXPECT_GT(summary["leader_failovers"], 0);
  EXPECT_TRUE(summary["memory"]["flat"].is_null());
  const Json& bytes = summary["memory"]["samples"].at(0)["bytes"];
  EXPECT_GT(bytes["tables"], 0);
  EXPECT_GT(bytes["resident/store"], bytes["tables"]);
}

TEST_F(BenchTest, DoesNotCountAMoveThatNoControllerAccepted) {
  const std::string faults = write_file("faults.toml", R"(
      fault = [{at = 0.1, action = "kill", target = "controller"},
               {at = 0.9, action = "move", target = "nat", fraction = 0.5}])");

  const Json summary = run_bench({"--rate", "1000", "--duration", "1s", "--faults", faults});

  EXPECT_EQ(summary["faults_injected"], 1);
}

TEST_F(BenchTest, EndsAnOverloadedRunAndCountsItsLostPackets) {
  const Json summary = run_bench({"--workload", "shared", "--rate", "1e9", "--duration", "1s"});

  EXPECT_NEAR(summary["packets"]["offered"], 1e9, 10);
  EXPECT_GT(summary["packets"]["stamped"], 0);
  EXPECT_GT(summary["packets"]["lost_before_stamp"], 0);
  EXPECT_EQ(summary["meets_limit"], false);
}

TEST_F(BenchTest, VerifiesEveryTrialOfASearch) {
  const Json summary = run_bench({"--duration", "100ms"});

  EXPECT_EQ(summary["meets_limit"], summary.contains("highest_packets_per_second"));
  EXPECT_GT(summary["packets"]["stamped"], 0);
}

TEST_F(BenchTest, GenerateReplacesNoFileOfTheUser) {
  const std::string rule = R"(alert tcp any any -> any any (content:"own"; sid:5;))";
  const std::string rules_path = get_path("chain.rules");
  std::ofstream(rules_path) << rule;
  const auto generate = [&](const std::string& output_path) {
    return run_program({"generate", "--packets=100", "--rules", rules_path, "--output", output_path,
                        "--write-config", get_path("chain.toml")})
        .exit_status;
  };
  EXPECT_EQ(generate(get_path("input.pcap")), 0);
  EXPECT_EQ(generate(get_path("input.pcap")), 0);
  EXPECT_EQ(generate(rules_path), 2);
  EXPECT_TRUE(read_file(rules_path) == rule);
  EXPECT_TRUE(std::filesystem::exists(get_path("chain-2.rules")));
  EXPECT_FALSE(std::filesystem::exists(get_path("chain-3.rules")));
  const std::string config = read_file(get_path("chain.toml"));
  EXPECT_NE(config.find("chain-2.rules"), std::string::npos);
  EXPECT_NE(config.find(rules_path), std::string::npos);
  EXPECT_EQ(run_program({"check", "--config", get_path("chain.toml")}).exit_status, 0);
}

TEST_F(BenchTest, GeneratedCaptureHasAlertsScansAndRateLimiting) {
  const ProgramResult generation =
      run_program({"generate", "--output", get_path("input.pcap"), "--write-config",
                   get_path("chain.toml"), "--json"});
  ASSERT_EQ(generation.exit_status, 0) << generation.standard_error;
  const Json totals = Json::parse(generation.standard_output);

  const RunResult result{run_program({"run", "--config", get_path("chain.toml"), "--input",
                                      get_path("input.pcap"), "--output-dir", get_path("output")}),
                         get_path("output")};

  ASSERT_TRUE(is_verified(result));
  Json drops = result.read_summary()["drops"];
  EXPECT_GT(totals["signatures_planted"], 10);
  EXPECT_EQ(result.read_events("alert").size(), totals["signatures_planted"]);
  EXPECT_EQ(result.read_events("scan").size(), 2);  // A subscriber and a remote host.
  EXPECT_GT(drops["scan_detector"]["source_blocked"], 0);
  EXPECT_EQ(drops["rate_limiter"]["over_subscriber_rate"], totals["over_limit_packets"]);
}

}  // namespace
}  // namespace chainkeeper
