// Data in a SYN, and packets that precede a handshake.
#include <gtest/gtest.h>

#include "drop_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

constexpr std::uint8_t kSynAck = kTcpSyn | kTcpAck;

TEST(IdsConnectionStartTest, DataInASynCountsAsEstablished) {
  for (const std::string& request : {kEvilRequest, std::string("an ATTACK")}) {
    for (const bool reuses_open_tuple : {false, true}) {
      Detector detector(kDropRules);
      if (reuses_open_tuple) open_connection(detector).write(detector, kOut, kGoodRequest);
      const Connection connection{.initial_sequences = {0x40000000, 0x50000000}};
      EXPECT_EQ(trace_packets(detector, {connection.make_segment(kOut, -1, request, kTcpSyn)}),
                "D");
    }
  }
}

TEST(IdsConnectionStartTest, RefusedSynDataAlertsOnceAndStillCountsAsNotEstablished) {
  Detector detector(make_rule("tcp", R"(flow:established; content:"ATTACK";)") +
                    make_rule("tcp", R"(flow:not_established; content:"ATTACK";)", 2));
  Connection connection;
  detector.send(connection.make_segment(kOut, -1, "ATTACK", kTcpSyn));
  detector.send(connection.make_segment(kIn, -1, "", kSynAck));
  connection.write(detector, kOut, "ATTACK");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
}

// Each stray packet comes from either side, with the sequence numbers of this or another
// connection, and before or after the client's SYN.
TEST(IdsConnectionStartTest, AStrayPacketBeforeTheHandshakeHidesNothing) {
  const std::vector<std::pair<std::uint8_t, std::string>> strays{
      {kTcpAck, ""}, {kTcpAck, "x"},          {kTcpAck, "HTTP/1.1 200 OK\r\n"},
      {kTcpRst, ""}, {kTcpFin | kTcpAck, ""}, {kSynAck, ""}};
  Detector detector(kDropRules, kNormalizing);
  std::uint16_t port = 2000;
  for (const auto& [flags, payload] : strays) {
    for (int variant = 0; variant < 16; ++variant) {
      const Direction direction = (variant & 1) != 0 ? kIn : kOut;
      const bool has_same_sequences = (variant & 2) != 0;
      const bool follows_syn = (variant & 4) != 0;
      // Those bytes would be the stream's first.
      if (has_same_sequences && !payload.empty()) continue;
      SCOPED_TRACE(fmt::format("flags {}, payload '{}', variant {}", flags, payload, variant));
      Connection connection{{kClient.address, ++port}, {kServer.address, 8080}};
      Connection stray = connection;
      if (!has_same_sequences) stray.initial_sequences = {0x30000000, 0x90000000};
      if (follows_syn) detector.send(connection.make_segment(kOut, -1, "", kTcpSyn));
      detector.send(stray.make_segment(direction, flags == kSynAck ? -1 : 0, payload, flags));
      if (!follows_syn) detector.send(connection.make_segment(kOut, -1, "", kTcpSyn));
      detector.send(connection.make_segment(kIn, -1, "", kSynAck));
      detector.send(connection.make_segment(kOut, 0, ""));
      EXPECT_EQ((variant & 8) != 0 ? download_malware(detector, connection)
                                   : send_divided(detector, connection, kOut, kEvilRequest),
                "drop_rule");
    }
  }
}

TEST(IdsConnectionStartTest, ARefusedSynAckFromTheClientReversesNoRoles) {
  Detector detector(kDropRules);
  Connection connection;
  const Connection stray{.initial_sequences = {1000, 76}};
  detector.send(stray.make_segment(kOut, -1, "", kSynAck));
  detector.send(stray.make_segment(kIn, 0, "", kTcpRst));
  connection.open(detector);
  EXPECT_EQ(send_divided(detector, connection, kOut, "ATTACK"), "drop_rule");
}

TEST(IdsConnectionStartTest, ASecondSynAckErasesNoDataOfTheFirst) {
  Detector detector(
      R"(drop tcp any any -> any any (flow:to_client; content:"EVIL BANNER"; sid:1;))");
  Connection connection;
  const Connection decoy{.initial_sequences = {1000, 0x70000000}};
  EXPECT_EQ(trace_packets(detector, {connection.make_segment(kOut, -1, "", kTcpSyn),
                                     connection.make_segment(kIn, -1, "", kSynAck),
                                     connection.make_next_segment(kIn, "EVIL "),
                                     decoy.make_segment(kIn, -1, "", kSynAck),
                                     connection.make_segment(kOut, 0, ""),
                                     connection.make_next_segment(kIn, "BANNER")}),
            ".....D");
}

TEST(IdsConnectionStartTest, AReusedPortInheritsNoTimestamp) {
  Detector detector(kDropRules);
  Connection connection;
  for (const std::uint32_t timestamp : {500'000, 100}) {
    connection.initial_sequences = {timestamp * 1000, timestamp * 2000};
    detector.send(make_timestamped_segment(connection, kOut, -1, timestamp, "", kTcpSyn));
    detector.send(make_timestamped_segment(connection, kIn, -1, timestamp, "", kSynAck));
    detector.send(make_timestamped_segment(connection, kOut, 0, timestamp, "ATT"));
  }
  EXPECT_EQ(trace_packets(detector, {make_timestamped_segment(connection, kOut, 3, 100, "ACK")}),
            "D");
}

TEST(IdsConnectionStartTest, ASegmentOutsideTheWindowBlocksNoFlow) {
  for (const std::string settings : {"", "stream_depth = 0"}) {
    Detector detector(kDropRules, {settings});
    Connection connection = open_connection(detector);
    for (const std::uint32_t distance : {0x40000000U, 0x80100000U, 0xc0000000U}) {
      const Connection forged{.initial_sequences = {distance, distance}};
      detector.send(forged.make_segment(kOut, 0, "ATTACK"));
      EXPECT_TRUE(detector.send(connection.make_next_segment(kOut, "good")).is_forwarded);
    }
  }
}

TEST(IdsConnectionStartTest, AKeepaliveAsTheFirstPacketHidesNoRequest) {
  Detector detector(kDropRules);
  const Connection connection;
  EXPECT_EQ(trace_packets(detector, {connection.make_segment(kOut, -1, "G"),
                                     connection.make_segment(kIn, 0, ""),
                                     connection.make_segment(kOut, 0, kEvilRequest)}),
            "..D");
}

TEST(IdsConnectionStartTest, ALateDnsReplyDoesNotMakeTheResolverTheClient) {
  Detector detector(
      R"(drop dns any any -> any any (flow:to_server; dns.query; content:"evil"; sid:1;))");
  const Endpoint resolver{kServer.address, 53};
  const std::string query("\0\1\1\0\0\1\0\0\0\0\0\0\4evil\0\0\1\0\1", 22);
  EXPECT_EQ(trace_packets(detector, {make_datagram(std::string(query).replace(2, 1, "\x81"), kIn,
                                                   kClient, resolver),
                                     make_datagram(query, kOut, kClient, resolver)}),
            ".D");
}

TEST(IdsConnectionStartTest, ARetransmissionOfAClosedConnectionRaisesNoSecondAlert) {
  for (const bool is_reused : {false, true}) {
    Detector detector(make_evil_rule());
    Connection connection = open_connection(detector);
    const HarnessInput segment = connection.make_next_segment(kOut, "evil signature");
    EXPECT_EQ(
        trace_packets(detector, {segment, connection.make_next_segment(kOut, "", kTcpFin | kTcpAck),
                                 connection.make_next_segment(kIn, "", kTcpFin | kTcpAck)}),
        "a..");
    if (is_reused) Connection{.initial_sequences = {900'000, 700'000}}.open(detector);
    detector.advance_time(std::chrono::seconds(60));
    EXPECT_EQ(trace_packets(detector, {segment}), ".");
  }
}

TEST(IdsConnectionStartTest, StartingToVerifyChecksumsRestartsNoFlow) {
  const std::string rules = make_rule("tcp", R"(content:"FIRST"; content:"SECOND"; distance:0;)");
  Detector detector(rules, {"verify_checksums = false"});
  Connection connection;
  connection.write(detector, kOut, "GET /FIRST");
  detector.reload_rules(rules);
  connection.write(detector, kOut, "SECOND");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

}  // namespace
}  // namespace chainkeeper::ids_testing
