// Rule headers, actions, alerts, and the keywords that test packets and flows.
#include <gtest/gtest.h>

#include "ids_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

using std::chrono::seconds;

PacketBytes build_echo_request(const Endpoint& source, const Endpoint& destination,
                               std::string_view payload) {
  const bool is_ipv4 = source.address.is_ipv4();
  return build_packet({.source = source,
                       .destination = destination,
                       .protocol = is_ipv4 ? kIcmp : kIcmpV6,
                       .payload = payload,
                       .icmp_type = static_cast<std::uint8_t>(is_ipv4 ? 8 : 128),
                       .icmp_rest = 7U << 16U});
}

TEST(IdsConditionTest, I1MatchesAddressesAndPorts) {
  const std::vector<std::pair<std::string_view, bool>> cases{
      {"$HOME_NET any -> $EXTERNAL_NET $HTTP_PORTS", true},
      {"$EXTERNAL_NET any -> $HOME_NET any", false},
      {"$EXTERNAL_NET 80 <> $HOME_NET any", true},
      {"$EXTERNAL_NET 81 <> $HOME_NET any", false},
      {"100.64.0.7 40000 -> 203.0.113.0/24 80", true},
      {"[10.0.0.0/8,100.64.0.0/24] any -> any any", true},
      {"[100.64.0.0/24,![100.64.0.6,100.64.0.7]] any -> any any", false},
      {"100.64.0.1-100.64.0.7 any -> !203.0.113.10 any", true},
      {"::/0 any -> any any", false},
      {"any 1024: -> any :80", true},
      {"any any -> any [1:79,81:]", false},
      {"any any -> any [1:100,!80]", false},
      {"any any -> any [!79,!81]", true},
      {"any any -> any ![79,80]", false},
      {"any any -> any [1:50,[!22,!23]]", false},
      {"any any -> any [1:100,[!22,!23]]", true},
      {"any any -> any [1:100,[!22,[!80]]]", false},
      {"any any -> any [[!22],[!80]]", false},
      {"any any -> any [[!22],[!23]]", true},
      {"any any -> any [1:50,[70:90,!81]]", true},
      {"[$HOME_NET,$EXTERNAL_NET] any -> [$HOME_NET,$EXTERNAL_NET] any", true},
      {"any any -> $PARTNERS $PARTNER_PORTS", true},
  };
  for (const auto& [header, should_match] : cases) {
    Detector detector(
        fmt::format("alert udp {0} (sid:1;)\nalert udp {0} (content:\"e\"; sid:2;)\n"
                    "alert udp {0} (content:\"evil\"; sid:3;)",
                    header),
        {.settings =
             "variables = {PARTNERS = '[203.0.113.9,3fff::/20]', PARTNER_PORTS = '[80,443]'}"});
    detector.send_udp("evil");
    EXPECT_EQ(detector.take_alerts().size(), should_match ? 3 : 0) << header;
  }
}

TEST(IdsConditionTest, I1MatchesProtocols) {
  Detector detector(
      make_rule("tcp", R"(content:"evil";)", 1) + make_rule("udp", R"(content:"evil";)", 2) +
      make_rule("icmp", R"(content:"evil";)", 3) + make_rule("ip", R"(content:"evil";)", 4) +
      make_rule("icmp", "itype:8; icode:0;", 5) + make_rule("ip", "itype:<8;", 6) +
      make_rule("icmp", "icode:>0;", 7));
  open_connection(detector).write(detector, kOut, "evil");
  detector.send_udp("evil", kClientV6, kServerV6);
  detector.send_packet(kOut, build_echo_request(kClient, kServer, "evil"));
  detector.send_packet(kOut, build_echo_request(kClientV6, kServerV6, "evil"));
  detector.send_packet(
      kOut,
      build_packet({.source = kClient, .destination = kServer, .protocol = 47, .payload = "evil"}));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}, {3, 2}, {4, 5}, {5, 1}}));
}

TEST(IdsConditionTest, I1TestsEveryIcmpTypeAndCodeKeyword) {
  Detector detector(make_rule("icmp", "itype:>5; itype:<20; icode:<5; icode:0;", 1) +
                    make_rule("icmp", "itype:>10; itype:<20;", 2) +
                    make_rule("icmp", "icode:>1; icode:<5;", 3));
  detector.send_packet(kOut, build_echo_request(kClient, kServer, ""));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsConditionTest, I1MatchesFlowDirectionAndState) {
  Detector detector(make_rule("ip", R"(flow:to_server; content:"evil";)", 1) +
                    make_rule("ip", R"(flow:from_server; content:"evil";)", 2) +
                    make_rule("ip", R"(flow:established; content:"evil";)", 3) +
                    make_rule("ip", "flow:not_established;", 4));
  Connection inbound;
  inbound.open(detector, kIn);
  inbound.write(detector, kOut, "evil");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, 1}, {3, 1}, {4, 3}}));
  detector.send_udp("evil");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {4, 1}}));
  detector.send_udp("evil", kServer, kClient, kIn);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, 1}, {3, 1}}));
}

TEST(IdsConditionTest, I1MatchesFlags) {
  Detector detector(make_rule("tcp", "flags:S;", 1) + make_rule("tcp", "flags:S+;", 2) +
                    make_rule("tcp", "flags:*FP;", 3) + make_rule("tcp", "flags:!A;", 4) +
                    make_rule("tcp", "flags:S,12;", 5) + make_rule("tcp", "flags:0;", 6));
  const auto send_flags = [&](std::uint8_t flags) {
    detector.send(Connection().make_segment(kOut, -1, "", flags));
    return detector.take_alerts();
  };
  EXPECT_EQ(send_flags(kTcpSyn), (AlertCounts{{1, 1}, {2, 1}, {4, 1}, {5, 1}}));
  EXPECT_EQ(send_flags(kTcpSyn | 0xc0), (AlertCounts{{2, 1}, {4, 1}, {5, 1}}));
  EXPECT_EQ(send_flags(kTcpAck | kTcpPsh), (AlertCounts{{3, 1}}));
  EXPECT_EQ(send_flags(0), (AlertCounts{{4, 1}, {6, 1}}));
}

TEST(IdsConditionTest, I7PacketRulesSeeSinglePackets) {
  Detector detector(make_rule("tcp", R"(dsize:2<>6; content:"evil";)", 1) +
                    make_rule("tcp", R"(flags:A+; content:"evil";)", 2) +
                    make_rule("tcp-pkt", R"(content:"evil";)", 3) +
                    make_rule("tcp-stream", R"(content:"evil";)", 4) +
                    make_rule("tcp", "dsize:4;", 5));
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "evil..", 3);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{4, 1}}));
  const HarnessInput segment = connection.make_next_segment(kOut, "evil");
  detector.send(segment);
  detector.send(segment);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 1}}));
}

TEST(IdsConditionTest, I7AnchorsApplyToEachPayloadAndToTheStream) {
  Detector detector(make_rule("tcp", R"(content:"GET "; depth:12;)", 1) +
                    make_rule("tcp-stream", R"(content:"GET "; depth:12;)", 2));
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "....GET ", 4);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
  connection.write(detector, kOut, "............GET ");
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  // The second segment arrives first, and the retransmission includes it.
  detector.send(connection.make_segment(kOut, 28, "GET /"));
  detector.send(connection.make_segment(kOut, 24, "....GET /"));
  detector.send(connection.make_segment(kOut, 28, "GET /index"));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}}));
}

TEST(IdsConditionTest, I2MatchesStreamSize) {
  Detector detector(make_rule("tcp", R"(content:"evil"; stream_size:server,=,1;)", 1) +
                    make_rule("tcp", R"(content:"evil"; stream_size:client,>,5;)", 2) +
                    make_rule("tcp", R"(content:"evil"; stream_size:both,>,2;)", 3) +
                    make_rule("tcp", R"(content:"evil"; stream_size:either,=,5;)", 4));
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "evil");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {4, 1}}));
  connection.write(detector, kIn, "ok");
  connection.write(detector, kOut, "evil");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, 1}, {3, 1}}));
}

TEST(IdsConditionTest, I2FlowbitsFollowStreamOrder) {
  Detector detector(
      make_rule("tcp", R"(content:"read"; flowbits:isset,user|admin;)", 1) +
      make_rule("tcp", R"(content:"read"; flowbits:isnotset,user;)", 2) +
      make_rule("tcp", R"(content:"exit"; flowbits:unset,user; noalert;)", 3) +
      make_rule("tcp", R"(content:"login"; flowbits:set,user; flowbits:noalert;)", 4) +
      make_rule("tcp", R"(content:"flip"; flowbits:toggle,user; noalert;)", 5));
  for (const std::uint16_t segment_size : {1, 7, 100}) {
    Connection connection = open_connection(detector, {kClient.address, segment_size});
    connection.write(detector, kOut, "read login read read exit read flip", segment_size);
    detector.fail_over();
    connection.write(detector, kIn, "read flip read", segment_size);
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 3}, {2, 3}}));
  }
}

std::string make_session_rules(std::string_view anchor = "") {
  return make_rule("tcp", fmt::format(R"(content:"read"; {} flowbits:isset,user;)", anchor), 1) +
         make_rule("tcp", R"(content:"exit"; flowbits:unset,user; noalert;)", 2) +
         make_rule("tcp", R"(content:"login"; flowbits:set,user; noalert;)", 3);
}

TEST(IdsConditionTest, I2FlowbitsFollowStreamOrderWhenSegmentsAreReordered) {
  Detector detector(make_session_rules() +
                    make_rule("tcp", R"(content:"read"; flowbits:isnotset,user;)", 4));
  constexpr std::array kPayloads{"read ", "login", "read ", "exit ", "read "};
  std::array<std::int64_t, 5> order{0, 1, 2, 3, 4};
  std::uint16_t port = 0;
  do {
    const Connection connection = open_connection(detector, {kClient.address, ++port});
    for (const std::int64_t index : order)
      detector.send(connection.make_segment(kOut, 5 * index, kPayloads[index]));
    ASSERT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {4, 2}}))
        << testing::PrintToString(order);
  } while (std::ranges::next_permutation(order).found);
}

TEST(IdsConditionTest, I2AnAnchoredFlowbitRuleInAHeldSegmentAlertsOnce) {
  Detector detector(make_session_rules("depth:20;"));
  for (const bool is_set_first : {false, true}) {
    const Connection connection = open_connection(detector, {kClient.address, is_set_first});
    if (is_set_first) detector.send(connection.make_segment(kOut, 0, "login"));
    detector.send(connection.make_segment(kOut, 6, "read"));
    detector.send(connection.make_segment(kOut, 0, "login "));
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << is_set_first;
  }
}

TEST(IdsConditionTest, I2FlowbitRulesAreNotDeferredInAFlowThatWasJoinedMidway) {
  Detector detector(make_session_rules());
  Connection().write(detector, kOut, "login read", 3);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsConditionTest, I2FlowbitRulesMatchBehindAGapThatIsNeverFilled) {
  for (const bool has_reply : {false, true}) {
    Detector detector(make_session_rules());
    Connection connection = open_connection(detector);
    connection.make_next_segment(kOut, "login lost");
    connection.write(detector, kOut, "read");
    detector.send(connection.make_segment(kOut, 0, "login"));
    detector.fail_over();
    if (has_reply) {
      connection.write(detector, kIn, "OK");
    } else {
      detector.advance_time(std::chrono::hours(3));
    }
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << has_reply;
  }
}

TEST(IdsConditionTest, I2UdpFlowKeepsItsRolesAndFlowbitsUntilItExpires) {
  Detector detector(
      make_rule("udp", R"(flow:to_server; content:"login"; flowbits:set,user; noalert;)", 2) +
      make_rule("udp", R"(flow:established,to_client; content:"read"; flowbits:isset,user;)", 1));
  for (const auto& [local, remote] :
       {std::pair(kClient, kServer), std::pair(kClientV6, kServerV6)}) {
    detector.send_udp("login", remote, local, kIn);
    detector.fail_over();
    detector.send_udp("read", local, remote, kOut);
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
    detector.advance_time(seconds(400));
    EXPECT_EQ(detector.count_expiring_rows(), 0);
  }
}

// Returns the 1-based numbers of the alerts among 7 packets to subscribers in several partitions.
std::vector<int> find_alerting_packets(Detector& detector) {
  std::vector<int> numbers;
  for (int number = 1; number <= 7; ++number) {
    detector.send_udp("evil", kServer, make_endpoint(fmt::format("100.64.1.{}", number), 9), kIn);
    if (!detector.take_alerts().empty()) numbers.push_back(number);
    detector.fail_over();
  }
  return numbers;
}

TEST(IdsConditionTest, I2ThresholdsAreExactAcrossPartitions) {
  const std::vector<std::pair<std::string_view, std::vector<int>>> cases{
      {"threshold:type limit, track by_src, count 2, seconds 60;", {1, 2}},
      {"threshold:type threshold, track by_src, count 3, seconds 60;", {3, 6}},
      {"threshold:type both, track by_rule, count 3, seconds 60;", {3}},
      {"detection_filter:track by_src, count 5, seconds 60;", {6, 7}},
      {"threshold:type limit, track by_dst, count 1, seconds 60;", {1, 2, 3, 4, 5, 6, 7}},
      {"threshold:type both, track by_both, count 2, seconds 60;", {}},
  };
  for (const auto& [options, expected_numbers] : cases) {
    Detector detector(make_rule("udp", fmt::format("dsize:>0; {}", options)));
    EXPECT_EQ(find_alerting_packets(detector), expected_numbers) << options;
    detector.advance_time(seconds(60) + Duration(1));
    EXPECT_EQ(find_alerting_packets(detector), expected_numbers) << options;
    detector.advance_time(seconds(600));
    EXPECT_EQ(detector.count_rows("ids", "thresholds"), 0);
  }
}

TEST(IdsConditionTest, I2DetectionFilterDelaysADrop) {
  Detector detector(
      "drop ip any any -> any 80 (content:\"evil\"; detection_filter:track by_flow, count 2, "
      "seconds 9; sid:1;)");
  Connection connection = open_connection(detector);
  for (const bool is_tcp : {true, false}) {
    std::vector<HarnessInput> batch;
    for (const std::string_view payload : {"evil", "evil", "good", "evil", "good", "evil"}) {
      const PacketSpec datagram{.source = kClient, .destination = kServer, .payload = payload};
      batch.push_back(is_tcp ? connection.make_next_segment(kOut, payload)
                             : HarnessInput{kOut, build_packet(datagram)});
    }
    std::vector<bool> verdicts;
    for (const HarnessResult& result : detector.send_batch(batch))
      verdicts.push_back(result.is_forwarded);
    EXPECT_EQ(verdicts, (std::vector<bool>{true, true, true, false, !is_tcp, false}));
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, is_tcp ? 1 : 2}}));
  }
}

TEST(IdsConditionTest, I2AFlowThatADetectionFilterBlockedSpendsNoAlertOfAThreshold) {
  Detector detector(
      make_rule("tcp",
                R"(content:"other"; threshold:type limit, track by_src, count 1, seconds 9;)") +
      "drop tcp any any -> any any (content:\"evil\"; detection_filter:track by_src, count 1, "
      "seconds 9; sid:2;)");
  Connection blocked = open_connection(detector);
  blocked.write(detector, kOut, "evilevil", 4);
  EXPECT_EQ(detector.send(blocked.make_next_segment(kOut, "other")).drop_reason, "drop_rule");
  Connection other = open_connection(detector, {kClient.address, 1});
  EXPECT_TRUE(detector.send(other.make_next_segment(kOut, "other")).is_forwarded);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
}

TEST(IdsConditionTest, AResetAndANewSynDoNotLiftTheBlockOfADetectionFilter) {
  Detector detector(
      "drop tcp any any -> any any (content:\"evil\"; detection_filter:track by_src, count 1, "
      "seconds 9; sid:1;)");
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "evil");
  ASSERT_FALSE(detector.send(connection.make_next_segment(kOut, "evil")).is_forwarded);
  detector.send(connection.make_next_segment(kOut, "", kTcpRst));
  detector.send(connection.make_segment(kOut, 50'000, "", kTcpSyn));
  EXPECT_FALSE(detector.send(connection.make_next_segment(kOut, "good")).is_forwarded);
}

TEST(IdsConditionTest, ANewConnectionOnTheSamePortsHasItsOwnThreshold) {
  Detector detector(make_rule(
      "tcp", R"(content:"evil"; threshold:type limit, track by_flow, count 1, seconds 9;)"));
  for (const std::uint32_t initial_sequence : {1000, 50'000}) {
    Connection connection{.initial_sequences = {initial_sequence, initial_sequence}};
    connection.open(detector);
    connection.write(detector, kOut, "evilevil", 4);
    detector.send(connection.make_next_segment(kOut, "", kTcpRst));
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
  }
}

TEST(IdsConditionTest, I1PassOverridesOtherRules) {
  Detector detector(
      "drop ip any any -> any any (content:\"evil\"; sid:1;)\n"
      "pass ip any any -> any any (content:\"trusted\"; sid:2;)");
  EXPECT_TRUE(detector.send_udp("evil trusted").is_forwarded);
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "trusted", 1);
  EXPECT_TRUE(detector.send(connection.make_next_segment(kIn, "evil")).is_forwarded);
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  EXPECT_FALSE(detector.send_udp("evil").is_forwarded);
}

TEST(IdsConditionTest, I10DropStopsTheCompletingPacketAndTheRestOfItsFlow) {
  Detector detector("drop tcp any any -> any any (content:\"evil\"; sid:1;)");
  Connection connection = open_connection(detector);
  EXPECT_TRUE(detector.send(connection.make_next_segment(kOut, "ev")).is_forwarded);
  EXPECT_EQ(detector.send(connection.make_next_segment(kOut, "il")).drop_reason, "drop_rule");
  detector.fail_over();
  EXPECT_FALSE(detector.send(connection.make_next_segment(kOut, "", kTcpRst)).is_forwarded);
  detector.advance_time(seconds(3600));
  EXPECT_FALSE(detector.send(connection.make_next_segment(kIn, "evil")).is_forwarded);
  const std::vector<Json> alerts = detector.take_events();
  ASSERT_EQ(alerts.size(), 1);
  EXPECT_EQ(alerts[0]["alert"]["action"], "blocked");

  Connection other = open_connection(detector, {kClient.address, 40001});
  EXPECT_TRUE(detector.send(other.make_next_segment(kOut, "good")).is_forwarded);
}

TEST(IdsConditionTest, Failure18SilentAddressOnlyDropStopsEveryPacket) {
  Detector detector("drop ip 100.64.0.7 any -> any any (noalert; sid:1;)");
  Connection connection;
  EXPECT_FALSE(detector.send(connection.make_segment(kOut, -1, "", kTcpSyn)).is_forwarded);
  for (int index = 1; index < 10; ++index) {
    EXPECT_FALSE(detector.send(connection.make_next_segment(index % 2 == 0 ? kOut : kIn, "data"))
                     .is_forwarded);
  }
  EXPECT_TRUE(detector.take_events().empty());
}

TEST(IdsConditionTest, I11AlertsAreEveRecordsWithBothSidesOfTheTranslation) {
  Detector detector(
      make_rule(
          "udp",
          R"(msg:"Test"; content:"evil"; fast_pattern; gid:4; rev:3; classtype:trojan-activity;)"
          "reference:url,example.com; metadata:a b, c d; target:src_ip;",
          77) +
          make_rule("icmp", "itype:8; priority:2; classtype:trojan-activity;", 78),
      {.earlier_functions = kNatFunction});
  const PacketBytes sent = detector.send_udp("evil").bytes;
  const Endpoint mapped{IpAddress::from_ipv4(load_big_endian32(&sent[12])),
                        load_big_endian16(&sent[20])};
  detector.send_udp("evil", kServer, mapped, kIn);
  detector.send_packet(kOut, build_echo_request(kClient, kServer, ""));
  std::vector<Json> alerts = detector.take_events_of("alert");
  ASSERT_EQ(alerts.size(), 3);

  Json& reply = alerts[1];
  EXPECT_EQ(reply["flow_id"], alerts[0]["flow_id"]);
  EXPECT_NE(reply["flow_id"], alerts[2]["flow_id"]);
  for (const char* key : {"flow_id", "community_id", "partition", "sequence"}) reply.erase(key);
  const Json expected{{"event_type", "alert"},
                      {"timestamp", format_time(detector.get_time())},
                      {"src_ip", "203.0.113.9"},
                      {"src_port", 80},
                      {"dest_ip", "100.64.0.7"},
                      {"dest_port", 40000},
                      {"proto", "UDP"},
                      {"public_ip", to_string(mapped.address)},
                      {"public_port", mapped.port},
                      {"alert",
                       {{"action", "allowed"},
                        {"gid", 4},
                        {"signature_id", 77},
                        {"rev", 3},
                        {"signature", "Test"},
                        {"category", "A Network Trojan was detected"},
                        {"severity", 1},
                        {"metadata", {{"a", {"b"}}, {"c", {"d"}}}},
                        {"source", {{"ip", "100.64.0.7"}, {"port", 40000}}},
                        {"target", {{"ip", "203.0.113.9"}, {"port", 80}}}}}};
  EXPECT_EQ(reply, expected);
  EXPECT_EQ(alerts[2]["proto"], "ICMP");
  EXPECT_EQ(alerts[2]["icmp_type"], 8);
  EXPECT_EQ(alerts[2]["icmp_code"], 0);
  EXPECT_EQ(alerts[2]["alert"]["severity"], 2);
}

TEST(IdsConditionTest, Failure17FragmentedPingMatchesOnce) {
  Detector detector(make_rule("icmp", "itype:8; dsize:4000;"));
  const std::vector<PacketBytes> fragments =
      fragment_packet(build_echo_request(kClient, kServer, std::string(4000, 'x')), 1480, 1);
  ASSERT_EQ(fragments.size(), 3);
  for (const PacketBytes& fragment : fragments)
    EXPECT_TRUE(detector.send_packet(kOut, fragment).is_forwarded);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}}));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
