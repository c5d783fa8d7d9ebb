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

TEST_F(PayloadBypassTest, RepeatsARunInWhichTheNatReassignsAWaivedPort) {
  write_file("bypass.rules", R"(pass udp any 2002 -> any any (sid:1;)
                                alert udp any any -> any any (content:"evil"; sid:2;))");
  const std::string payload = "evil" + std::string(96, '.');
  const Endpoint server = make_endpoint("203.0.113.1", 5000);
  const auto make_client = [](std::uint16_t port) { return make_endpoint("100.64.0.1", port); };
  // Port 2000 keeps the block, whose other public port passes from port 2002 to port 2004.
  std::vector<TimedPacket> packets{{0s, build_packet({make_client(2000), server})},
                                   {0s, build_packet({make_client(2002), server})}};
  packets.resize(60, {0s, build_packet({server, make_client(2002), kUdp, payload})});
  packets.push_back({800ms, build_packet({make_client(2000), server})});
  packets.push_back({1500ms, build_packet({make_client(2004), server})});
  packets.push_back({1500ms, build_packet({server, make_client(2004), kUdp, payload})});

  const RunResult result = run_chain(R"(
      cluster = {partitions = 1}
      network = {subscriber_prefixes = ["100.64.0.0/10"]}
      [[function]]
      type = "nat"
      public_prefixes = ["198.18.0.0/28"]
      port_block_size = 2
      udp_timeout = "1s"
      [[function]]
      type = "ids"
      rules = ["bypass.rules"])",
                                     write_capture("input.pcap", packets), "", {"--rate", "30"});

  ASSERT_TRUE(is_verified(result));
  EXPECT_THAT(result.standard_error, testing::HasSubstr("the run is repeated"));
  EXPECT_EQ(result.read_egress().size(), packets.size());
  EXPECT_EQ(result.read_events("alert").size(), 1);
}

}  // namespace
}  // namespace chainkeeper
