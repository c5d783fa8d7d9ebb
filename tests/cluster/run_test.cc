// The life cycle of `chainkeeper run` and `verify`, on captures that the tests write.
#include <xxhash.h>

#include <csignal>

#include <fmt/format.h>

#include "cluster/support/run_fixture.h"

namespace chainkeeper {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr std::string_view kConfig = R"(
    cluster = {partitions = 4}
    network = {subscriber_prefixes = ["100.64.0.0/10"]}
    function = [{type = "nat", public_prefixes = ["198.18.0.0/24"]}, {type = "scan_detector"}])";

TimedPacket make_syn(Duration offset, std::uint32_t subscriber_index, std::uint16_t port) {
  return {offset,
          build_packet({.source = {IpAddress::from_ipv4(0x64400001 + subscriber_index), port},
                        .destination = make_endpoint("203.0.113.1", port),
                        .protocol = kTcp,
                        .tcp_flags = kTcpSyn})};
}

// Returns `flow_count` UDP exchanges of 20 subscribers.
std::vector<TimedPacket> make_exchanges(int flow_count) {
  std::vector<TimedPacket> packets;
  for (int index = 0; index < flow_count; ++index) {
    const Endpoint client{IpAddress::from_ipv4(0x64400001 + index % 20),
                          static_cast<std::uint16_t>(2000 + index)};
    const Endpoint server = make_endpoint("203.0.113.1", 443);
    packets.push_back({index * 2ms, build_packet({client, server, kUdp, "request"})});
    packets.push_back({index * 2ms + 1ms, build_packet({server, client, kUdp, "reply"})});
  }
  return packets;
}

class RunTest : public RunFixture {
 protected:
  // Starts a run that would take minutes, and sends it `signal` once the cluster is up.
  RunResult run_until_signal(int signal) {
    RunResult result;
    RunningProgram program(prepare_run(kConfig, input_path_, "", {"--rate", "5"}, result));
    EXPECT_TRUE(wait_until([&] { return result.read_pids().size() == 9; }));
    // The first packet follows processes.json closely.
    wait_until([] { return false; }, 1s);
    program.send_signal(signal);
    static_cast<ProgramResult&>(result) = program.wait_for_exit();
    return result;
  }

  static void expect_no_process_left(const RunResult& result) {
    ASSERT_FALSE(result.read_pids().empty());
    EXPECT_TRUE(wait_until(
        [&] { return std::ranges::none_of(result.read_pids(), is_process_running); }, 10s));
  }

  std::vector<TimedPacket> packets_ = make_exchanges(500);
  std::string input_path_ = write_capture("input.pcap", packets_);
};

TEST_F(RunTest, WritesFilesThatAgreeWithEachOther) {
  const RunResult result = run_chain(kConfig, input_path_);
  ASSERT_TRUE(is_verified(result));
  expect_no_process_left(result);
  const Json summary = result.read_summary();
  EXPECT_EQ(summary["packets"]["stamped"], 1000);
  EXPECT_EQ(summary["packets"]["forwarded"], 1000);
  EXPECT_EQ(summary["concurrent_flows"], 500);
  EXPECT_EQ(result.read_events("nat_block").size(), 20);
  EXPECT_EQ(result.read_state("scan_detector", "sources").size(), 20);
  EXPECT_FALSE(std::filesystem::exists(result.directory / "record"));

  const std::vector<PacketBytes> egress = result.read_egress();
  std::map<std::string, int> next_sequences;
  for (const CsvRow& row : result.read_packet_rows()) {
    EXPECT_EQ(std::stoi(row.at("sequence")), next_sequences[row.at("partition")]++);
    const int index = std::stoi(row.at("input_index"));
    const bool is_reply = index % 2 == 1;
    EXPECT_EQ(egress.at(std::stoi(row.at("egress_index"))) == packets_[index].bytes, is_reply);
  }
}

TEST_F(RunTest, KeepsTheWindowOfOnePartitionWhileOthersAreBusy) {
  // Subscriber 0 fails about 92 targets in every window of 60 s, and subscriber 1 fails 100 in one.
  std::vector<TimedPacket> packets;
  for (int index = 0; index < 400; ++index) {
    packets.push_back(make_syn(index * 650ms, 0, 1000 + index));
    if (index >= 300 && index < 350) {
      packets.push_back(make_syn(index * 650ms, 1, 1000 + index));
      packets.push_back(make_syn(index * 650ms, 1, 2000 + index));
    }
    packets.push_back(make_syn(index * 650ms, 2 + index % 30, 80));
  }
  const RunResult result =
      run_chain(kConfig, write_capture("scans.pcap", packets),
                R"(fault = [{at = 0.3, action = "pause", target = "nat:0", duration = "200ms"}])");
  ASSERT_TRUE(is_verified(result));
  const std::vector<Json> scans = result.read_events("scan");
  ASSERT_EQ(scans.size(), 1);
  EXPECT_EQ(scans[0]["src_ip"], "100.64.0.2");
}

TEST_F(RunTest, KeepsSendingWhileCommitsAreWithheld) {
  // Far longer in capture time than the skew that outcomes would have to allow.
  std::vector<TimedPacket> packets;
  packets.reserve(2000);
  for (int index = 0; index < 2000; ++index)
    packets.push_back(make_syn(index * 100ms, index % 20, 80));
  const RunResult result = run_chain(kConfig, write_capture("outbound.pcap", packets), R"(fault = [
      {at = 0, action = "withhold_commits", target = "store", duration = "5s"},
      {at = 1, action = "kill", target = "nat:0"}])",
                                     {"--max-skew", "5s"});
  ASSERT_TRUE(is_verified(result));
  EXPECT_GT(result.read_summary()["replayed_packets"], 300);
}

TEST_F(RunTest, VerifiesACaptureWithoutPackets) {
  const RunResult result = run_chain(kConfig, write_capture("empty.pcap", {}));
  EXPECT_TRUE(is_verified(result));
  EXPECT_THAT(result.standard_error, HasSubstr("no IP packets"));
}

TEST_F(RunTest, NamesTheReasonOfAMalformedPacket) {
  packets_[0].bytes.resize(24);
  const RunResult result = run_chain(kConfig, write_capture("malformed.pcap", packets_));
  ASSERT_TRUE(is_verified(result));
  const std::vector<CsvRow> rows = result.read_packet_rows();
  EXPECT_EQ(rows[0].at("reason"), "bad_ip_length");
  EXPECT_EQ(rows[1].at("verdict"), "unsent");
  EXPECT_EQ(result.read_summary()["packets"]["unsent"], 1);
}

TEST_F(RunTest, StatesTheCauseAndWritesFilesIfAMajorityIsLost) {
  const RunResult result = run_chain(kConfig, input_path_,
                                     R"(fault = [{at = 0.5, action = "kill", target = "store:0"},
                                                 {at = 0.5, action = "kill", target = "store:1"}])",
                                     {"--timeout", "3s"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, AllOf(HasSubstr("did not finish"), HasSubstr("majority")));
  EXPECT_EQ(result.read_summary()["verified"], false);
  EXPECT_EQ(result.read_packet_rows().size(), 1000);
  EXPECT_EQ(result.read_summary()["packets"]["forwarded"], result.read_egress().size());
  expect_no_process_left(result);
}

TEST_F(RunTest, WritesFilesAndLeavesNoProcessAfterAnInterrupt) {
  const RunResult result = run_until_signal(SIGINT);
  EXPECT_EQ(result.exit_status, 128 + SIGINT);
  EXPECT_THAT(result.read_summary()["error"].get<std::string>(), HasSubstr("interrupted"));
  EXPECT_EQ(result.read_packet_rows().size(), 1000);
  expect_no_process_left(result);
}

TEST_F(RunTest, LeavesNoProcessAfterItIsKilled) {
  expect_no_process_left(run_until_signal(SIGKILL));
}

TEST_F(RunTest, LeavesARecordThatVerifyChecks) {
  const RunResult result = run_chain(kConfig, input_path_, "", {"--record"});
  ASSERT_TRUE(is_verified(result));
  const ProgramResult intact = run_program({"verify", result.directory, "--json"});
  EXPECT_EQ(intact.exit_status, 0) << intact.standard_error;
  EXPECT_EQ(Json::parse(intact.standard_output)["packets"], 1000);

  const std::string path = result.directory / "record" / "packets.bin";
  const std::string original = read_file(path);
  const auto verify_content = [&](const std::string& content) {
    write_file(path, content);
    return run_program({"verify", result.directory});
  };
  std::string altered = original;
  altered[altered.find("request")] = 'R';
  const ProgramResult damaged = verify_content(altered);
  EXPECT_EQ(damaged.exit_status, 2);
  EXPECT_THAT(damaged.standard_error, HasSubstr("packets.bin: the file is damaged"));

  // With a matching checksum, the record says that the cluster has altered the packet.
  altered.resize(altered.size() - sizeof(std::uint64_t));
  const std::uint64_t checksum = XXH3_64bits(altered.data(), altered.size());
  const ProgramResult violated = verify_content(altered.append(get_text(get_bytes(checksum))));
  EXPECT_EQ(violated.exit_status, 1);
  EXPECT_THAT(violated.standard_error, HasSubstr("sequence 0: the forwarded packet"));

  altered = original;
  ++altered[altered.find('\n') + 1];
  EXPECT_THAT(verify_content(altered).standard_error, HasSubstr("format version"));
  EXPECT_EQ(verify_content(original.substr(0, original.size() - 9)).exit_status, 2);
}

// The parameter selects the capture clock.
class ReplayTest : public RunTest, public testing::WithParamInterface<bool> {};

TEST_P(ReplayTest, RecordsAVerifiableReplayOnAClusterThatHasState) {
  const std::string cluster_directory = get_path("cluster");
  std::vector<std::string> arguments{"up",
                                     "--foreground",
                                     "--config",
                                     write_file("chain.toml", kConfig),
                                     "--cluster-dir",
                                     cluster_directory};
  if (GetParam()) arguments.emplace_back("--capture-time");
  const RunningProgram cluster(arguments);
  ASSERT_TRUE(wait_until([&] {
    return run_program({"status", "--cluster-dir", cluster_directory}).exit_status == 0;
  }));

  for (const std::size_t expected_block_count : {20, 0}) {
    RunResult result{run_program({"replay", "--cluster-dir", cluster_directory, "--input",
                                  input_path_, "--output-dir", get_path("output")}),
                     get_path("output")};
    ASSERT_EQ(result.exit_status, 0) << result.standard_error;
    EXPECT_EQ(result.read_egress().size(), 1000);
    EXPECT_EQ(result.read_events("nat_block").size(), expected_block_count);
    const ProgramResult verification = run_program({"verify", result.directory});
    EXPECT_EQ(verification.exit_status, 0) << verification.standard_error;
  }
}

INSTANTIATE_TEST_SUITE_P(Clocks, ReplayTest, testing::Bool());

class BadInputTest : public RunTest {
 protected:
  static void expect_rejection(const RunResult& result, const std::vector<std::string>& parts) {
    EXPECT_EQ(result.exit_status, 2);
    for (const std::string& part : parts) EXPECT_THAT(result.standard_error, HasSubstr(part));
    EXPECT_FALSE(std::filesystem::exists(result.directory));
  }
};

TEST_F(BadInputTest, RejectsABadConfiguration) {
  expect_rejection(run_chain("colour = 1\n" + std::string(kConfig), input_path_),
                   {"chain.toml", "colour"});
  expect_rejection(run_chain("[network", input_path_), {"chain.toml"});
}

TEST_F(BadInputTest, RejectsABadCapture) {
  const std::string content = read_file(input_path_);
  expect_rejection(run_chain(kConfig, write_file("cut.pcap", content.substr(0, 20))),
                   {"cut.pcap", "cut off"});
  expect_rejection(run_chain(kConfig, write_file("empty.pcap", "")), {"empty.pcap", "empty"});
  expect_rejection(run_chain(kConfig, get_path("absent.pcap")), {"absent.pcap"});
}

TEST_F(BadInputTest, RejectsABadFaultSchedule) {
  expect_rejection(
      run_chain(kConfig, input_path_, R"(fault = [{at = 0.5, action = "kill", target = "ids:0"}])"),
      {"faults.toml", "target"});
  expect_rejection(
      run_chain(kConfig, input_path_, R"(fault = [{at = 2, action = "kill", target = "nat:0"}])"),
      {"faults.toml", "at"});
}

TEST_F(BadInputTest, RejectsAControlCharacterInAName) {
  for (const auto& [command, option] : {std::pair{"store", "--name"},
                                        {"instance", "--failure-domain"},
                                        {"instance", "--function"},
                                        {"host", "--name"},
                                        {"host", "--failure-domain"},
                                        {"gateway", "--name"}}) {
    for (const char* name : {"a\x1b[2J", "a\xc2\x9b"}) {
      const ProgramResult result =
          run_program({command, option, name, "--cluster-dir", get_path("absent")});
      EXPECT_EQ(result.exit_status, 2);
      EXPECT_THAT(result.standard_error, HasSubstr("control character"));
    }
  }
}

TEST_F(BadInputTest, RejectsABadRate) {
  expect_rejection(run_chain(kConfig, input_path_, "", {"--rate", "0"}), {"--rate"});
}

TEST_F(BadInputTest, RefusesToReplaceItsInput) {
  const std::string path = write_capture("egress.pcap", packets_);
  const ProgramResult result = run_program({"run", "--config", write_file("chain.toml", kConfig),
                                            "--input", path, "--output-dir", get_path("")});
  EXPECT_EQ(result.exit_status, 2);
  EXPECT_EQ(read_packets(path).size(), 1000);
}

TEST_F(BadInputTest, RejectsADirectoryWithoutARecord) {
  EXPECT_EQ(run_program({"verify", get_path("")}).exit_status, 2);
}

}  // namespace
}  // namespace chainkeeper
