// What a drop rule has stopped stays stopped, for as long as the rule exists.
#include <gtest/gtest.h>

#include <random>

#include "drop_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

using namespace std::chrono_literals;

TEST(IdsDropTest, OnlyTheFirstBytesForAPositionPass) {
  Detector detector(kDropRules);
  const Connection connection = open_connection(detector);
  const auto make_part = [&](const std::string& request, std::size_t begin, std::size_t end) {
    return connection.make_segment(kOut, static_cast<std::int64_t>(begin),
                                   request.substr(begin, end - begin));
  };
  // The first two are lost behind the detector. The sender may cut their bytes anew.
  EXPECT_EQ(
      trace_packets(detector, {make_part(kGoodRequest, 0, 12), make_part(kGoodRequest, 12, 99),
                               make_part(kEvilRequest, 0, 5), make_part(kEvilRequest, 5, 6),
                               make_part(kEvilRequest, 3, 20), make_part(kGoodRequest, 3, 20)}),
      "...dd.");
  EXPECT_EQ(detector.sum_counter("overlap_conflicts"), 2);
}

TEST(IdsDropTest, HonestRetransmissionsPassAndAcknowledgementsFreeTheCopies) {
  for (unsigned seed = 0; seed < 30; ++seed) {
    std::mt19937 random(seed);
    Detector detector(kDropRules);
    Connection connection{.initial_sequences = {1000, 0xffffff00U - 1000 * seed}};
    connection.open(detector);
    std::string bytes(30000, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    std::int64_t& acknowledged = connection.sent_byte_counts[static_cast<int>(kIn)];
    std::vector<bool> has_arrived(bytes.size() + 1);
    while (acknowledged < std::ssize(bytes)) {
      const std::int64_t begin = std::clamp<std::int64_t>(
          acknowledged + static_cast<int>(random() % 3000) - 1500, 0, std::ssize(bytes) - 1);
      const std::string payload = bytes.substr(begin, 1 + random() % 1400);
      ASSERT_TRUE(detector.send(connection.make_segment(kIn, begin, payload)).is_forwarded) << seed;
      if (random() % 4 != 0) std::fill_n(has_arrived.begin() + begin, payload.size(), true);
      while (has_arrived[acknowledged]) ++acknowledged;
      detector.send(connection.make_segment(kOut, 0, ""));
    }
    // A keepalive with a garbage byte.
    EXPECT_TRUE(detector.send(connection.make_segment(kIn, acknowledged - 1, "?")).is_forwarded);
    EXPECT_EQ(detector.count_rows("ids", "pages"), 0) << seed;
    EXPECT_EQ(detector.sum_counter("overlap_conflicts"), 0) << seed;
  }
}

// The RST or FIN is lost behind the detector.
TEST(IdsDropTest, ACloseWithinAMessageHidesNoSignature) {
  for (const std::uint8_t flags : std::array<std::uint8_t, 2>{kTcpRst, kTcpFin | kTcpAck}) {
    Detector detector(kDropRules);
    Connection connection = open_connection(detector);
    const HarnessInput start = connection.make_next_segment(kOut, kEvilRequest.substr(0, 7));
    EXPECT_EQ(trace_packets(detector, {start, connection.make_next_segment(kOut, "", flags), start,
                                       connection.make_next_segment(kIn, ""),
                                       connection.make_next_segment(kOut, kEvilRequest.substr(7))}),
              flags == kTcpRst ? "....D" : "....d");
  }
}

// The segment before the server's last one is lost before the detector.
TEST(IdsDropTest, AReplyToAFinBehindAGapEndsNoMessage) {
  for (const std::string lost_bytes : {"WARE", "...."}) {
    for (const std::string last_bytes : {"", "last"}) {
      for (const auto& [reply, flags] : std::vector<std::pair<std::string, std::uint8_t>>{
               {kGoodRequest, kTcpAck}, {"", kTcpFin | kTcpAck}, {"", kTcpRst | kTcpAck}}) {
        Detector detector(kDropRules);
        Connection connection = open_connection(detector);
        connection.write(detector, kOut, kGoodRequest);
        connection.write(detector, kIn, kResponseHead + "MAL");
        const std::int64_t offset = std::ssize(kResponseHead) + 3;
        EXPECT_EQ(trace_packets(detector, {connection.make_segment(kIn, offset + 4, last_bytes,
                                                                   kTcpFin | kTcpAck),
                                           connection.make_next_segment(kOut, reply, flags),
                                           connection.make_next_segment(kIn, lost_bytes)}),
                  lost_bytes == "WARE" ? "..D" : "...")
            << "last_bytes " << last_bytes << ", flags " << +flags;
      }
    }
  }
}

// The server's FIN is lost behind the detector.
TEST(IdsDropTest, ARequestAfterACloseWithinAResponseHidesNoSignature) {
  Detector detector(kDropRules);
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, kGoodRequest);
  EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kIn, kResponseHead + "MAL"),
                                     connection.make_next_segment(kIn, "", kTcpFin | kTcpAck),
                                     connection.make_next_segment(kOut, kGoodRequest),
                                     connection.make_next_segment(kIn, "WARE")}),
            "...d");
}

// The server's RST is lost behind the detector.
TEST(IdsDropTest, WithoutADropRuleTheRequestAfterACloseNamesItsResponse) {
  Detector detector(make_rule("http", R"(flow:to_client; file.name; content:"evil";)"));
  Connection connection = open_connection(detector);
  const std::string head = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n";
  connection.write(detector, kOut, kGoodRequest);
  connection.write(detector, kIn, head + "a");
  detector.send(connection.make_next_segment(kIn, "", kTcpRst));
  connection.write(detector, kIn, "b");
  connection.write(detector, kOut, kEvilRequest);
  connection.write(detector, kIn, head + "MZ");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsDropTest, DataThatAResetHasOvertakenPassesAndTheMessageEndsAtExpiry) {
  Detector detector(kDropRules + make_rule("http", R"(http.host; content:"cut"; endswith;)", 4));
  Connection connection = open_connection(detector);
  EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kOut, "GET / HTTP/1.1\r\nHo"),
                                     connection.make_next_segment(kOut, "", kTcpRst),
                                     connection.make_next_segment(kOut, "st: cut\r\n"),
                                     connection.make_next_segment(kOut, "", kTcpRst)}),
            "....");
  detector.advance_time(12s);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{4, 1}}));
}

TEST(IdsDropTest, AKeepaliveFollowsAnAcknowledgedFinThatEndedAMessage) {
  Detector detector(kDropRules);
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, kGoodRequest.substr(0, 7));
  detector.send(connection.make_next_segment(kOut, "", kTcpFin | kTcpAck));
  const HarnessInput keepalive = connection.make_next_segment(kOut, "?");
  EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kIn, ""), keepalive}), "..");
}

TEST(IdsDropTest, BlockedFlowsKeepNoBuffers) {
  Detector detector(kDropRules);
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, std::string(90000, '\1'));
  ASSERT_GT(detector.count_buffer_rows(), 0);
  EXPECT_EQ(send_divided(detector, connection, kOut, "ATTACK"), "drop_rule");
  EXPECT_EQ(detector.count_rows("ids", "flows"), 1);
  EXPECT_EQ(detector.count_buffer_rows(), 0);
}

TEST(IdsDropTest, BlockedDownloadsKeepOnlyTheMarkOfTheirFile) {
  Detector detector(kDropRules);
  Connection connection = open_connection(detector);
  EXPECT_EQ(download_malware(detector, connection, 90000), "drop_rule");
  EXPECT_EQ(detector.count_rows("ids", "partial_files"), 1);
  EXPECT_EQ(detector.count_rows("ids", "pages"), 0);
  EXPECT_EQ(detector.count_blob_rows(), 0);
  detector.advance_time(21min);
  EXPECT_EQ(detector.count_rows("ids", "flows"), 1);
  EXPECT_EQ(detector.count_buffer_rows(), 0);
}

TEST(IdsDropTest, TheNextFlowIsInspectedAfterAnyMixOfDeadOnes) {
  for (const bool has_one_subscriber : {true, false}) {
    std::mt19937 random(1);
    Detector detector(kDropRules, {.settings = "max_buffer_bytes_per_host = '1MiB'\n"
                                               "max_buffer_bytes = '4MiB'",
                                   .partition_count = 1});
    for (std::uint16_t index = 1; index <= 60; ++index) {
      const Endpoint client =
          make_endpoint(fmt::format("100.64.0.{}", has_one_subscriber ? 1 : index), index);
      Connection connection = open_connection(detector, client);
      connection.write(detector, kOut, kGoodRequest);
      connection.write(detector, kIn, kResponseHead + std::string(90000, 'x'));
      const unsigned ending = random() % 4;  // 3 abandons the connection.
      if (ending == 0) connection.write(detector, kIn, "MALWARE");
      if (ending == 1) detector.send(connection.make_segment(kOut, 5000, "", kTcpRst));
      if (ending == 2) {
        detector.send(connection.make_next_segment(kOut, "", kTcpRst));
        connection.write(detector, kIn, "in flight");
      }
      if (index % 20 != 0) continue;
      detector.advance_time(6s);
      Connection next =
          open_connection(detector, {client.address, static_cast<std::uint16_t>(1000 + index)});
      EXPECT_EQ(download_malware(detector, next, 90000), "drop_rule") << index;
    }
    detector.advance_time(3h);
    EXPECT_EQ(detector.count_expiring_rows(), 0);
  }
}

// Each round's flows exceed the subscriber's ports and its buffer quota.
TEST(IdsDropTest, BehindANatTheNextFlowGetsAPortAndIsInspectedAfterAnyMixOfDeadOnes) {
  const std::string nat =
      std::string(kNatFunction) + "port_block_size = 32\nmax_blocks_per_subscriber = 1\n";
  for (unsigned seed = 0; seed < 8; ++seed) {
    std::mt19937 random(seed);
    Detector detector(kDropRules + R"(reject tcp any any -> any any (content:"REFUSED"; sid:4;))",
                      {"max_buffer_bytes_per_host = '256KiB'", nat});
    std::uint16_t port = 0;
    // Returns the drop reason of the last packet.
    const auto run_download = [&](std::string_view last_bytes, std::uint8_t client_flags) {
      Connection inside{{kClient.address, ++port}};
      const HarnessResult syn = detector.send(inside.make_segment(kOut, -1, "", kTcpSyn));
      if (!syn.is_forwarded) return syn.drop_reason;
      Connection outside{read_source(syn.bytes)};
      detector.send(outside.make_segment(kIn, -1, "", kTcpSyn | kTcpAck));
      inside.write(detector, kOut, kGoodRequest);
      outside.sent_byte_counts = inside.sent_byte_counts;
      outside.write(detector, kIn, kResponseHead + std::string(20000, 'x') + "MAL");
      const HarnessResult last = detector.send(outside.make_next_segment(kIn, last_bytes));
      if (client_flags != 0) detector.send(inside.make_next_segment(kOut, "", client_flags));
      return last.drop_reason;
    };
    for (int round = 0; round < 3; ++round) {
      for (int index = 0; index < 40; ++index) {
        // Blocked, rejected, reset or abandoned. The first seeds have one kind each.
        const unsigned ending = seed < 4 ? seed : random() % 4;
        run_download(std::array{"WARE", "REFUSED", "-", "-"}[ending], ending == 2 ? kTcpRst : 0);
      }
      detector.advance_time(32s);
      detector.fail_over();
      EXPECT_EQ(run_download("WARE", 0), "drop_rule") << "seed " << seed << ", round " << round;
    }
  }
}

TEST(IdsDropTest, AFlowThatHasLostItsBuffersIsAtALimit) {
  Detector detector(kDropRules, {"max_buffer_bytes_per_host = '256KiB'\nlimit_action = 'drop'"});
  std::vector<Connection> connections;
  for (std::uint16_t port = 1; port <= 3; ++port) {
    Connection& connection =
        connections.emplace_back(open_connection(detector, {kClient.address, port}));
    connection.write(detector, kOut, kGoodRequest);
    connection.write(detector, kIn, kResponseHead + std::string(90000, 'x') + "MALW");
    detector.send(connection.make_next_segment(kOut, ""));
    detector.advance_time(2s);
  }
  EXPECT_EQ(trace_packets(detector, {connections[0].make_next_segment(kIn, "ARE"),
                                     connections[2].make_next_segment(kIn, "ARE")}),
            "dD");
}

TEST(IdsDropTest, ACopyOfTheDroppedFragmentIsDroppedToo) {
  const std::string payload = std::string(1500, 'x') + "ATTACK";
  Detector detector(R"(drop ip any any -> any any (content:"ATTACK"; sid:1;))");
  std::uint32_t ip_id = 0;
  for (const HarnessInput& datagram :
       {make_datagram(payload), make_datagram(payload, kIn, kClientV6, kServerV6),
        open_connection(detector).make_segment(kOut, 0, payload)}) {
    for (const std::size_t last : {1, 0}) {
      const std::vector<PacketBytes> fragments = fragment_packet(datagram.bytes, 1200, ++ip_id);
      // A blocked flow loses its first fragment, and then needs no further drop.
      if (!detector.send_packet(datagram.direction, fragments[1 - last]).is_forwarded) continue;
      for (const Duration delay : {0s, 0s, 10s}) {
        detector.advance_time(delay);
        EXPECT_FALSE(detector.send_packet(datagram.direction, fragments[last]).is_forwarded)
            << ip_id;
      }
    }
  }
  detector.advance_time(3h);
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsDropTest, ABlockEndsWithItsRule) {
  const std::string address_rule = "drop ip any any -> 203.0.113.9 any (sid:1;)\n";
  const std::string other_rule = "drop ip any any -> 203.0.113.1 any (sid:2;)\n";
  const std::vector<std::pair<std::string, bool>> cases{
      {other_rule, true},
      {address_rule + "pass ip any any -> 203.0.113.9 any (sid:3;)", true},
      {address_rule + other_rule, false},
      {"drop ip any any -> 203.0.113.0/24 any (sid:1; rev:2;)", false}};
  for (const auto& [new_rules, is_forwarded] : cases) {
    Detector detector(address_rule);
    const Connection connection;
    EXPECT_EQ(trace_packets(detector, {make_datagram("x"), make_datagram("x"),
                                       connection.make_segment(kOut, -1, "", kTcpSyn)}),
              "DdD");
    detector.reload_rules(new_rules);
    EXPECT_EQ(trace_packets(detector, {make_datagram("x", kIn), make_datagram("x"),
                                       connection.make_segment(kOut, -1, "", kTcpSyn)}),
              is_forwarded ? "..." : "ddd")
        << new_rules;
    detector.advance_time(3h);
    EXPECT_EQ(detector.count_rows("ids", "blocking_rules"), 0);
  }
}

TEST(IdsDropTest, OnlyAConnectionlessFlowOutlivesTheBlockOfItsPayload) {
  const std::string dns_rule = R"(drop udp any any -> any any (dns.query; content:"evil"; sid:9;))";
  Detector detector(kDropRules + dns_rule);
  const Endpoint resolver{kServer.address, 53};
  const std::string query("\0\1\1\0\0\1\0\0\0\0\0\0\4evil\0\0\1\0\1", 22);
  const Connection connection = open_connection(detector);
  const std::vector packets{make_datagram(query, kOut, kClient, resolver),
                            connection.make_segment(kOut, 0, "ATTACK")};
  EXPECT_EQ(trace_packets(detector, packets), "DD");
  detector.reload_rules(dns_rule);
  EXPECT_EQ(trace_packets(detector, packets), "dd");
  detector.reload_rules("");
  EXPECT_EQ(trace_packets(detector, packets), ".d");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
