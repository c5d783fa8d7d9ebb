#include <algorithm>

#include "cluster/support/run_fixture.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kBypassConfig = R"(
    cluster = {partitions = 2}
    network = {subscriber_prefixes = ["100.64.0.0/10"]}
    function = [{type = "nat", public_prefixes = ["198.18.0.0/28"]},
                {type = "ids", rules = ["bypass.rules"], stream_depth = 1000, tcp_timeout = "30s"}])";

constexpr int kBypassRoundCount = 6;
constexpr int kBypassClientCount = 10;

// Each client reuses one port in every round, with sequence numbers that its last waiver covers.
// In every second round its connection is idle for longer than tcp_timeout.
std::vector<TimedPacket> make_reused_connections() {
  const std::string payload = "evil" + std::string(496, '.');
  const Endpoint server = make_endpoint("203.0.113.1", 443);
  std::vector<TimedPacket> packets;
  Duration offset{};
  const auto add_exchange = [&](std::string_view bytes, std::uint8_t flags,
                                std::uint32_t sequence) {
    const std::uint32_t end = sequence + std::max<std::size_t>(bytes.size(), 1);
    const std::uint8_t reply_flags = flags | kTcpAck;
    for (int index = 0; index < kBypassClientCount; ++index) {
      const Endpoint client{IpAddress::from_ipv4(0x64400001 + index), 2000};
      packets.push_back(
          {offset += 1us, build_packet({client, server, kTcp, bytes, flags, sequence, sequence})});
      packets.push_back(
          {offset += 1us, build_packet({server, client, kTcp, bytes, reply_flags, sequence, end})});
    }
  };
  for (int round = 0; round < kBypassRoundCount; ++round) {
    std::uint32_t sequence = round * 1'000'000;
    add_exchange("", kTcpSyn, sequence++);
    for (int count = 0; count < 100; ++count, sequence += payload.size()) {
      if (count == 50 && round % 2 == 1) offset += 60s;
      add_exchange(payload, kTcpAck, sequence);
    }
  }
  return packets;
}

using PayloadBypassTest = RunFixture;

TEST_F(PayloadBypassTest, ChangesNoResultAtAnyRateOrThroughFailovers) {
  write_file("bypass.rules", R"(alert tcp any any -> any any (content:"evil"; sid:1;))");
  const std::string input = write_capture("input.pcap", make_reused_connections());
  const auto read_results = [](const RunResult& result) {
    std::tuple results(result.read_events("alert"), result.read_egress(),
                       result.read_state("ids", "counters"));
    std::ranges::sort(std::get<std::vector<PacketBytes>>(results));
    return results;
  };

  const RunResult reference = run_chain(kBypassConfig, input, "", {"--no-payload-bypass"});
  ASSERT_TRUE(is_verified(reference));
  EXPECT_EQ(reference.read_summary()["payload_bypass"]["packets"], 0);
  EXPECT_GT(reference.read_events("alert").size(), 4 * kBypassRoundCount * kBypassClientCount);

  const RunResult fast = run_chain(kBypassConfig, input);
  const RunResult paced = run_chain(kBypassConfig, input, R"(
      fault = [{at = 0.3, action = "kill", target = "ids:0"},
               {at = 0.6, action = "kill", target = "store:0"}])",
                                    {"--rate", "4000", "--record"});
  for (const RunResult* result : {&fast, &paced}) {
    ASSERT_TRUE(is_verified(*result));
    EXPECT_EQ(result->read_summary()["drops"], Json::object());
    EXPECT_TRUE(read_results(*result) == read_results(reference));
  }
  EXPECT_GT(paced.read_summary()["payload_bypass"]["packets"], 0);
  const ProgramResult verification = run_program({"verify", paced.directory});
  EXPECT_EQ(verification.exit_status, 0) << verification.standard_error;
}

}  // namespace
}  // namespace chainkeeper
