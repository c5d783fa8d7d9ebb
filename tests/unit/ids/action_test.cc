// What an action covers and when it applies, as in Suricata 7 inline.
#include <gmock/gmock.h>

#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "flow_fixture.h"
#include "packet/parser.h"

namespace chainkeeper::ids_testing {
namespace {

using namespace std::string_literals;
using TraceCases = std::vector<std::pair<std::string, std::string>>;  // Rules, and the trace.

void expect_traces(const std::vector<HarnessInput>& packets, const TraceCases& cases) {
  for (const auto& [rules, expected_trace] : cases) {
    Detector detector(rules);
    EXPECT_EQ(trace_packets(detector, packets), expected_trace) << rules;
  }
}

// The handshake, "evil", its retransmission, a reply, and more data.
std::vector<HarnessInput> make_session() {
  Connection connection;
  return {connection.make_segment(kOut, -1, "", kTcpSyn),
          connection.make_segment(kIn, -1, "", kTcpSyn | kTcpAck),
          connection.make_segment(kOut, 0, ""),
          connection.make_next_segment(kOut, "evil"),
          connection.make_segment(kOut, 0, "evil"),
          connection.make_next_segment(kIn, "reply"),
          connection.make_next_segment(kOut, "other")};
}

TEST(IdsActionTest, TheRuleTypeDecidesWhatAnActionCoversInTcp) {
  const std::string drop_rest = "\ndrop ip any any -> any any (flow:stateless; noalert; sid:9;)";
  expect_traces(
      make_session(),
      {{"alert tcp any any -> any any (flow:established; sid:1;)", "...aaaa"},
       {"alert tcp any any -> any any (flow:not_established; sid:1;)", "aaa...."},
       {"alert ip any any -> any any (sid:1;)", "aa....."},
       {"alert ipv4 any any -> any 80 (flowbits:set,a; tag:session,5,packets; sid:1;)", "a......"},
       {"alert ip any any -> $EXTERNAL_NET any (sid:1;)", "a.aaa.a"},
       {"alert ip any any -> any any (flow:to_client; sid:1;)", ".a...a."},
       {"drop ip any 80 -> any any (sid:1;)", ".Dddddd"},
       {R"(drop tcp any any -> any any (content:"evil"; sid:1;))", "...Dddd"},
       {R"(drop tcp-pkt any any -> any any (content:"evil"; sid:1;))", "...Dd.."},
       {"drop tcp any any -> any any (dsize:4; sid:1;)", "...Dd.."},
       {"pass tcp any any -> any 80 (sid:1;)" + drop_rest, "......."},
       {"pass tcp any any -> any 80 (flow:to_server; sid:1;)" + drop_rest, ".d...d."},
       {R"(pass tcp-pkt any any -> any any (content:"evil"; sid:1;))" + drop_rest, "ddd..dd"},
       {"pass tcp any any -> any any (flow:not_established; sid:1;)\n"
        "drop ip any any -> any any (sid:2;)",
        "......."}});
}

TEST(IdsActionTest, TheRuleTypeDecidesWhatAnActionCoversInUdp) {
  const Endpoint resolver{kServer.address, 53};
  const auto make_query = [&](const std::string& name) {
    return make_datagram("\0\1\1\0\0\1\0\0\0\0\0\0\4"s + name + "\0\0\1\0\1"s, kOut, kClient,
                         resolver);
  };
  const std::string drop_good = "\ndrop udp any any -> any any (content:\"good\"; sid:9;)";
  expect_traces(
      {make_query("evil"), make_query("good"), make_query("evil")},
      {{R"(drop udp any any -> any any (content:"evil"; sid:1;))", "D.D"},
       {R"(drop dns any any -> any any (content:"evil"; sid:1;))", "D.D"},
       {R"(drop dns any any -> any any (dns.query; content:"evil"; sid:1;))", "Ddd"},
       {"drop dns any any -> any any (sid:1;)", "Ddd"},
       {R"(pass udp any any -> any any (content:"evil"; sid:1;))" + drop_good, ".D."},
       {R"(pass dns any any -> any any (dns.query; content:"evil"; sid:1;))" + drop_good, "..."},
       // A passed packet still sets flowbits, and a drop rule precedes an alert rule that sets one.
       {"pass udp any any -> any any (content:\"evil\"; sid:1;)\n"
        "alert udp any any -> any any (content:\"evil\"; flowbits:set,a; sid:2;)\n"
        "alert udp any any -> any any (flowbits:isset,a; sid:3;)",
        ".a."},
       {"alert udp any any -> any any (content:\"evil\"; flowbits:set,a; sid:1;)\n"
        "drop udp any any -> any any (flowbits:isset,a; sid:2;)",
        "aDD"}});
}

TEST(IdsActionTest, AThresholdDecidesWhichMatchesDrop) {
  const auto make_drop_rule = [](std::string_view threshold) {
    return fmt::format("drop udp any any -> any any (dsize:>0; threshold:{}; sid:1;)", threshold);
  };
  expect_traces(
      std::vector(7, make_datagram("x")),
      {{make_drop_rule("type limit, track by_src, count 3, seconds 9"), "DDDdddd"},
       {make_drop_rule("type threshold, track by_src, count 3, seconds 9"), "..D..D."},
       {make_drop_rule("type both, track by_src, count 3, seconds 9"), "..Ddddd"},
       {make_drop_rule("type backoff, track by_flow, count 1, multiplier 2"), "DDdDddd"}});
}

TEST(IdsActionTest, AThresholdBlocksOnlyTheConnectionThatReachesIt) {
  Detector detector(
      "drop tcp any any -> any any (content:\"evil\"; threshold:type threshold, track by_src, "
      "count 2, seconds 9; sid:1;)");
  for (std::uint16_t port = 1; port <= 4; ++port) {
    Connection connection = open_connection(detector, {kClient.address, port});
    const bool is_blocked = port % 2 == 0;
    EXPECT_EQ(
        trace_packets(detector, {connection.make_next_segment(kOut, "evil"),
                                 connection.make_next_segment(kOut, is_blocked ? "evil" : "")}),
        is_blocked ? "Dd" : "..");
  }
}

TEST(IdsActionTest, EveryMatchOfTheBlockingPacketCounts) {
  const std::string filter = "content:\"evil\"; detection_filter:track by_src, count 1, seconds 9;";
  Detector detector(fmt::format("drop tcp any any -> any any ({} sid:2;)\n", filter) +
                    make_rule("tcp", filter));
  open_connection(detector).write(detector, kOut, "evilevilevil", 4);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
}

TEST(IdsActionTest, AReloadedBlocklistStopsOpenFlows) {
  Detector detector(make_evil_rule());
  Connection connection = open_connection(detector);
  detector.reload_rules("drop ip 203.0.113.9 any -> any any (sid:1;)");
  EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kIn, "a"),
                                     connection.make_next_segment(kOut, "b")}),
            "Dd");
}

TEST(IdsActionTest, ADroppedSegmentHidesNoOtherBytesAtItsPosition) {
  Detector detector(
      "drop tcp-pkt any any -> any any (content:\"junk\"; sid:1;)\n"
      "drop tcp any any -> any any (content:\"evil\"; sid:2;)");
  const Connection connection = open_connection(detector);
  EXPECT_EQ(trace_packets(detector, {connection.make_segment(kOut, 0, "junk"),
                                     connection.make_segment(kOut, 0, "evil")}),
            "DD");
}

// Passes a packet between two subscribers through both of its partitions.
HarnessResult send_hairpinned(Detector& detector, const PacketBytes& bytes) {
  const HarnessResult result = detector.send_packet(kOut, bytes);
  return result.is_forwarded ? detector.send_batch({{kIn, result.bytes, true}})[0] : result;
}

const Endpoint kNeighbor = make_endpoint("100.64.9.9", 80);

TEST(IdsActionTest, TrafficBetweenSubscribersCountsOnce) {
  Detector detector(
      make_rule("tcp", R"(content:"login"; flowbits:set,user;)", 1) +
      make_rule("tcp", R"(content:"login"; endswith;)", 2) +
      make_rule("tcp", R"(content:"welcome"; flowbits:isset,user;)", 3) + make_rule("tcp", "", 4) +
      "drop udp any any -> any any (dsize:1; detection_filter:track by_src, count 3, seconds 9; "
      "sid:5;)");
  Connection connection{kClient, kNeighbor};
  for (const HarnessInput& segment : {connection.make_segment(kOut, -1, "", kTcpSyn),
                                      connection.make_segment(kIn, -1, "", kTcpSyn | kTcpAck),
                                      connection.make_next_segment(kOut, "login"),
                                      connection.make_next_segment(kIn, "welcome")}) {
    EXPECT_TRUE(send_hairpinned(detector, segment.bytes).is_forwarded);
  }
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}, {3, 1}, {4, 2}}));
  for (int number = 1; number <= 4; ++number) {
    const PacketBytes datagram = make_datagram("x", kOut, kClient, kNeighbor).bytes;
    EXPECT_EQ(send_hairpinned(detector, datagram).is_forwarded, number <= 3);
  }
}

TEST(IdsActionTest, TrafficBetweenSubscribersBehindANatMatchesTheRulesOfBothSidesOnce) {
  Detector detector(
      "alert udp any any -> any any (content:\"evil\"; sid:1;)\n"
      "alert udp $HOME_NET any -> $EXTERNAL_NET any (content:\"evil\"; sid:2;)\n"
      "alert udp $EXTERNAL_NET any -> $HOME_NET any (content:\"evil\"; sid:3;)\n"
      "alert udp any any -> any 80 (content:\"evil\"; sid:4;)\n"
      "alert udp $EXTERNAL_NET any <> $HOME_NET any (content:\"evil\"; sid:5;)",
      {.earlier_functions = kNatFunction});
  const Endpoint mapped = read_source(detector.send_udp("open", kNeighbor).bytes);
  EXPECT_TRUE(
      send_hairpinned(detector, make_datagram("evil", kOut, kClient, mapped).bytes).is_forwarded);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 1}}));
}

TEST(IdsActionTest, RulesThatMatchOnOneOrBothSidesOfANatAlertOnce) {
  Detector detector(R"(
alert udp $HOME_NET any -> $EXTERNAL_NET any (content:"get"; flowbits:set,a; noalert; sid:1;)
alert udp any any -> any any (content:"get"; flowbits:set,b; noalert; sid:2;)
alert udp any any -> any any (content:"reply"; flowbits:isset,a; sid:3;)
alert udp any any -> any any (content:"reply"; flowbits:isset,b; sid:4;)
alert udp any 1024: -> any any (content:"reply"; sid:5;)
alert udp any 1024: -> any any (content:"get"; sid:6;))",
                    {.earlier_functions = kNatFunction});
  const Endpoint server = read_source(detector.send_udp("open", kNeighbor).bytes);
  const Endpoint client = read_source(detector.send_udp("open").bytes);
  for (int round = 0; round < 2; ++round) {
    send_hairpinned(detector, make_datagram("get", kOut, kClient, server).bytes);
    detector.fail_over();
    send_hairpinned(detector, make_datagram("reply", kOut, kNeighbor, client).bytes);
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{3, 1}, {4, 1}, {5, 1}, {6, 1}}));
  }
}

std::vector<std::string> describe_generated_packets(const HarnessResult& result) {
  std::vector<std::string> descriptions;
  for (const auto& [direction, bytes] : result.generated_packets) {
    Packet packet;
    EXPECT_EQ(parse_packet(bytes, direction, packet), ParseError::kNone);
    EXPECT_TRUE(has_valid_checksum(packet));
    descriptions.push_back(
        fmt::format("{} {}:{} {}", direction == kOut ? "from" : "to",
                    to_string(packet.flow.local_address), packet.flow.local_port,
                    (packet.tcp_flags & kTcpRst) != 0
                        ? fmt::format("RST {} {}", packet.tcp_sequence, packet.tcp_acknowledgement)
                        : fmt::format("ICMP {} {}", packet.icmp_type, packet.icmp_code)));
  }
  return descriptions;
}

TEST(IdsActionTest, RejectDropsAndNotifiesTheChosenEnds) {
  const Connection connection;
  const HarnessInput segment = connection.make_segment(kOut, 0, "evil");
  const std::string to_client = "to 100.64.0.7:40000 RST 900001 1005";
  const std::string to_server = "from 100.64.0.7:40000 RST 1001 900001";
  const std::vector<std::tuple<std::string, HarnessInput, std::vector<std::string>>> cases{
      {"reject", segment, {to_client}},
      {"rejectdst", segment, {to_server}},
      {"rejectboth", segment, {to_client, to_server}},
      {"rejectsrc",
       connection.make_segment(kOut, -1, "", kTcpSyn),
       {"to 100.64.0.7:40000 RST 0 1001"}},
      {"rejectboth", connection.make_segment(kOut, 0, "", kTcpRst), {}},
      {"rejectboth", make_datagram("x"), {"to 100.64.0.7:40000 ICMP 3 10"}},
      {"reject",
       make_datagram("x", kIn, kClientV6, kServerV6),
       {"from 2001:db8:0:1::7:40000 ICMP 1 1"}},
      {"drop", segment, {}}};
  for (const auto& [action, packet, expected_packets] : cases) {
    Detector detector(action + " ip any any -> any any (sid:1;)");
    const HarnessResult result = detector.send(packet);
    EXPECT_EQ(result.drop_reason, "drop_rule");
    EXPECT_EQ(describe_generated_packets(result), expected_packets) << action;
    EXPECT_EQ(detector.take_events().at(0)["alert"]["action"], "blocked");
    EXPECT_TRUE(detector.send(packet).generated_packets.empty());
  }
}

TEST(IdsActionTest, RejectBehindANatShowsOnlyThePublicEndpointOutside) {
  Detector detector(R"(reject ip any any -> any any (content:"evil"; sid:1;))",
                    {.earlier_functions = kNatFunction});
  const Endpoint tcp =
      read_source(detector.send(Connection().make_segment(kOut, -1, "", kTcpSyn)).bytes);
  const Endpoint udp = read_source(detector.send_udp("x").bytes);
  EXPECT_THAT(
      describe_generated_packets(detector.send(Connection{tcp}.make_segment(kIn, 0, "evil"))),
      testing::ElementsAre(
          fmt::format("from {}:{} RST 1001 900005", to_string(tcp.address), tcp.port)));
  EXPECT_THAT(
      describe_generated_packets(detector.send(make_datagram("evil", kIn, udp))),
      testing::ElementsAre(fmt::format("from {}:{} ICMP 3 10", to_string(udp.address), udp.port)));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
