// Each rule of the TCP normalizer, and each way out of its invariant.
#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

#include "drop_fixture.h"
#include "protocol_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

constexpr std::uint8_t kAnswerFlags = kTcpSyn | kTcpAck;

Names take_anomalies(Detector& detector) {
  Names names;
  for (const Json& event : detector.take_events_of("anomaly"))
    names.push_back(event["anomaly"]["event"]);
  return names;
}

std::string make_normalizing_config(const std::string& settings = "") {
  return make_config({kNormalizing.settings + settings});
}

class IdsNormalizerTest : public testing::Test {
 protected:
  std::string trace(const std::vector<HarnessInput>& segments) {
    return trace_packets(detector, segments);
  }

  // The detector has no drop rule.
  Detector detector{make_evil_rule(), kNormalizing};
  Connection connection;
};

TEST(IdsNormalizeSettingTest, ItIsOnWithALiveClockUnlessDisabled) {
  for (const bool has_live_clock : {false, true}) {
    for (const std::string setting : {"", "normalize = false"}) {
      Detector detector(make_evil_rule(), {setting});
      if (has_live_clock) detector.use_live_clock();
      const Connection connection = open_connection(detector);
      detector.send(connection.make_segment(kOut, 0, "harmless bytes"));
      EXPECT_EQ(detector.send(connection.make_segment(kOut, 0, "evil signature")).drop_reason,
                has_live_clock && setting.empty() ? "stream_overlap" : "");
      EXPECT_EQ(take_anomalies(detector), Names{"stream.overlap_different_data"});
    }
  }
  EXPECT_THROW(Detector(make_evil_rule(), {"normalize = false\nmidstream = 'drop'"}), InputError);
}

TEST(IdsNormalizeSettingTest, AReplayedCaptureIsPassiveBesideLiveTraffic) {
  Detector detector(make_evil_rule());
  detector.use_live_clock();
  const auto replay_segment = [&](HarnessInput segment) {
    segment.is_replayed = true;
    EXPECT_EQ(detector.send_batch({segment}).at(0).bytes, segment.bytes);
  };
  const Connection live = open_connection(detector);
  const Connection captured{make_endpoint("100.64.0.7", 40001)};
  replay_segment(captured.make_segment(kOut, -1, "data", kTcpSyn));
  replay_segment(captured.make_segment(kOut, 4, "evil signature"));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  EXPECT_TRUE(detector.send(live.make_segment(kOut, 0, "harmless bytes")).is_forwarded);
  EXPECT_EQ(detector.send(live.make_segment(kOut, 0, "evil signature")).drop_reason,
            "stream_overlap");
  EXPECT_EQ(take_anomalies(detector), Names{"stream.overlap_different_data"});

  // A capture of the live connection takes positions in its stream.
  replay_segment(live.make_segment(kOut, 14, "harmless bytes"));
  detector.send(live.make_segment(kOut, 28, "later"));
  EXPECT_EQ(take_anomalies(detector), Names{"stream.midstream"});
}

TEST_F(IdsNormalizerTest, ASynLosesItsDataFinAndFastOpenOptionAlsoBehindANat) {
  Detector translating(make_evil_rule() + make_rule("tcp", "flags:S+; dsize:>0;", 2),
                       {kNormalizing.settings, kNatFunction});
  const HarnessResult result = translating.send(make_option_segment(
      connection, kOut, -1, "\x01\x01\x22\x06wxyz", "evil signature", kTcpSyn | kTcpFin));
  Connection translated{read_source(result.bytes)};
  EXPECT_EQ(result.bytes,
            make_option_segment(translated, kOut, -1, std::string(8, 1), "", kTcpSyn).bytes);
  EXPECT_EQ(translating.take_alerts(), (AlertCounts{{2, 1}}));
  EXPECT_EQ(trace_packets(translating, {translated.make_segment(kIn, -1, "", kAnswerFlags),
                                        connection.make_segment(kOut, 0, "evil signature")}),
            ".a");
}

TEST_F(IdsNormalizerTest, UrgentBytesArriveInline) {
  connection.open(detector);
  EXPECT_EQ(detector.send(make_urgent_segment(connection, 0, "evil sig", 3)).bytes,
            connection.make_segment(kOut, 0, "evil sig").bytes);
  EXPECT_EQ(trace({connection.make_segment(kOut, 8, "nature")}), "a");
}

TEST_F(IdsNormalizerTest, NoPayloadPassesBeforeTheClientAcknowledgesASynAck) {
  const HarnessInput response = connection.make_segment(kIn, 0, "evil signature");
  EXPECT_EQ(trace({connection.make_segment(kOut, -1, "", kTcpSyn), response,
                   connection.make_segment(kIn, -1, "", kAnswerFlags), response,
                   connection.make_segment(kOut, 5, "later"), connection.make_segment(kOut, 0, ""),
                   response}),
            ".d.dd.a");
}

// The first SYN-ACKs are lost behind the detector, and the server has forgotten them.
TEST_F(IdsNormalizerTest, TheClientChoosesAmongTheLastFourSynAcks) {
  for (const std::uint32_t distance : {1, 1000, 16'000'000, -1000}) {
    for (std::uint32_t chosen = 0; chosen < 5; ++chosen) {
      const auto make_answered = [&](std::uint32_t index) {
        return Connection{.initial_sequences = {1000, 900'000 + index * distance}};
      };
      detector.send(connection.make_segment(kOut, -1, "", kTcpSyn));
      for (std::uint32_t index = 0; index < 5; ++index) {
        const Connection answered = make_answered(index);
        EXPECT_EQ(trace({answered.make_segment(kIn, 0, "harmless bytes"),
                         answered.make_segment(kIn, -1, "", kAnswerFlags),
                         answered.make_segment(kIn, 0, "harmless bytes")}),
                  "d.d");
      }
      EXPECT_EQ(trace({make_answered(chosen).make_segment(kOut, 0, ""),
                       make_answered(chosen).make_segment(kIn, 0, "evil signature")}),
                chosen == 0 ? "dd" : ".a");
      detector.release_subscriber(kClient.address);
      EXPECT_EQ(detector.count_expiring_rows(), 0);
    }
  }
}

TEST_F(IdsNormalizerTest, OnlyACopyOfTheSynAckPassesWithoutASyn) {
  connection.open(detector);
  EXPECT_EQ(trace({connection.make_segment(kIn, -1, "", kAnswerFlags),
                   connection.make_segment(kIn, 7, "", kAnswerFlags)}),
            ".d");
}

// A late copy of the SYN lets the server answer again. The client, which keeps its connection,
// replies with an ACK that would move the origin into the signature.
TEST_F(IdsNormalizerTest, AnAckOfTheReplacedConnectionEndsNoHandshake) {
  connection.open(detector);
  connection.write(detector, kIn, "evil ");
  EXPECT_EQ(trace({Connection{}.make_segment(kOut, -1, "", kTcpSyn),
                   connection.make_segment(kIn, 4, "", kAnswerFlags),
                   connection.make_next_segment(kOut, ""),
                   connection.make_next_segment(kIn, "signature")}),
            "..dd");
}

TEST_F(IdsNormalizerTest, ALateResponseHidesNoRequestOfAClientThatRepeatsItsSequenceNumber) {
  for (const std::uint32_t server_sequence : {800'000, 1'000'000}) {
    Connection earlier = open_connection(detector);
    earlier.write(detector, kOut, "harmless bytes");
    const HarnessInput late = earlier.make_next_segment(kIn, "response");
    detector.send(earlier.make_next_segment(kOut, "", kTcpRst));
    Connection later{.initial_sequences = {1000, server_sequence}};
    later.open(detector);
    EXPECT_EQ(trace({late, later.make_next_segment(kOut, "evil signature")}), "da");
    detector.release_subscriber(kClient.address);
  }
}

TEST_F(IdsNormalizerTest, SimultaneousAndSplitHandshakesCompleteWithTheFirstSenderAsClient) {
  for (const std::uint8_t last_flags : {kAnswerFlags, kTcpAck}) {
    Detector directed(make_rule("tcp", R"(flow:to_server; content:"evil";)"), kNormalizing);
    EXPECT_EQ(trace_packets(directed, {connection.make_segment(kOut, -1, "", kTcpSyn),
                                       connection.make_segment(kIn, -1, "", kTcpSyn),
                                       connection.make_segment(kOut, -1, "", kAnswerFlags),
                                       connection.make_segment(kIn, last_flags == kTcpAck ? 0 : -1,
                                                               "", last_flags),
                                       connection.make_segment(kOut, 0, "evil"),
                                       connection.make_segment(kIn, 0, "evil")}),
              "....a.");
    EXPECT_EQ(directed.sum_counter("midstream_flows"), 0);
  }
}

// Each prelude is lost behind the detector, except for the subscriber's SYN.
TEST_F(IdsNormalizerTest, NoDecoyMakesTheServerTheClientOfASplitHandshake) {
  for (const std::uint16_t server_port : {80, 8080}) {
    const Connection split{.remote = {kServer.address, server_port}};
    const Connection earlier{.remote = split.remote, .initial_sequences = {7'000'000, 80'000'000}};
    const HarnessInput syn = split.make_segment(kOut, -1, "", kTcpSyn);
    const HarnessInput reset = split.make_segment(kIn, 0, "", kTcpRst | kTcpAck);
    std::vector<std::vector<HarnessInput>> preludes{
        {syn, reset},
        {syn, split.make_segment(kIn, -1, "", kAnswerFlags), reset},
        {earlier.make_segment(kIn, 0, ""), syn},
        {earlier.make_segment(kOut, -1, "", kTcpSyn),
         earlier.make_segment(kIn, -1, "", kAnswerFlags), earlier.make_segment(kOut, 0, ""), syn}};
    if (server_port == 80) preludes.push_back({split.make_segment(kIn, -1, "", kTcpSyn), syn});
    for (std::size_t index = 0; index < preludes.size(); ++index) {
      Detector directed(make_rule("tcp", R"(flow:to_client; content:"evil";)"), kNormalizing);
      directed.send_batch(preludes[index]);
      directed.advance_time(64s);  // The longest interval between the SYNs of a client.
      EXPECT_EQ(trace_packets(directed, {split.make_segment(kIn, -1, "", kTcpSyn),
                                         split.make_segment(kOut, -1, "", kAnswerFlags),
                                         split.make_segment(kIn, 0, "evil")}),
                "..a")
          << "port " << server_port << ", prelude " << index;
    }
  }
}

// The server completes the handshake that the client has given up, and then splits the next one.
TEST_F(IdsNormalizerTest, AnEarlierHandshakeDoesNotEraseTheClientsNextSyn) {
  Detector directed(make_rule("tcp", R"(flow:to_client; content:"evil";)"), kNormalizing);
  const Connection next{.initial_sequences = {7'000'000, 80'000'000}};
  directed.send_batch({connection.make_segment(kOut, -1, "", kTcpSyn),
                       connection.make_segment(kIn, -1, "", kTcpSyn),
                       connection.make_segment(kOut, -1, "", kAnswerFlags),
                       next.make_segment(kOut, -1, "", kTcpSyn),
                       connection.make_segment(kIn, 0, "")});
  next.open(directed, kIn);
  EXPECT_EQ(trace_packets(directed, {next.make_segment(kIn, 0, "evil")}), "a");
}

// The roles are ambiguous, and `stream_size` follows the assumed ones.
TEST_F(IdsNormalizerTest, ADecoyResetLeavesTheFirstSenderTheAssumedClient) {
  Detector sized(make_rule("tcp", "stream_size:server,>,8; dsize:>0;"), kNormalizing);
  Connection split{.remote = {kServer.address, 8080}};
  sized.send_batch({split.make_segment(kOut, -1, "", kTcpSyn),
                    split.make_segment(kIn, 0, "", kTcpRst | kTcpAck)});
  split.open(sized, kIn);
  split.write(sized, kIn, "a long response");
  EXPECT_EQ(trace_packets(sized, {split.make_next_segment(kIn, ".")}), "a");
}

// The packets equal those of a split handshake in the other direction.
TEST_F(IdsNormalizerTest, ADecoySynBetweenHighPortsHidesNoRuleAndEarnsNoPass) {
  const std::string rules =
      make_rule("tcp", R"(flow:to_client; content:"evil";)") +
      make_rule("http", R"(flow:to_client; file.data; content:"malware";)", 2) +
      R"(pass tcp any any -> any any (flow:to_server; content:"exempt"; sid:3;))";
  for (const Direction client : {kOut, kIn}) {
    const Direction server = client == kOut ? kIn : kOut;
    for (const std::string body : {"evil...", "malware"}) {
      Detector directed(rules, kNormalizing);
      Connection split{.remote = {kServer.address, 8080}};
      directed.send(split.make_segment(server, -1, "", kTcpSyn));
      split.open(directed, client);
      const bool is_http = body == "malware";
      split.write(directed, client, is_http ? "GET / HTTP/1.1\r\n\r\n" : "request");
      split.write(directed, server,
                  is_http ? "HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\n" : "exempt");
      EXPECT_EQ(trace_packets(directed, {split.make_next_segment(server, body)}), "a") << body;
    }
  }
}

// Returns a connection with ambiguous roles, whose server has sent `greeting`.
Connection open_ambiguous_connection(Detector& detector, const std::string& greeting) {
  Connection split{.remote = {kServer.address, 8080}};
  detector.send(split.make_segment(kOut, -1, "", kTcpSyn));
  split.open(detector, kIn);
  split.write(detector, kIn, greeting);
  return split;
}

TEST_F(IdsNormalizerTest, AServerThatSendsARequestFirstHidesNoRequestOfTheClient) {
  for (const std::string start : {"GET /evil HTTP/1.1\r\n\r\n", "PROPFIND /evil HTTP/1.1\r\n\r\n",
                                  "G", "HTTP/1.1 200 OK\r\n\r\n"}) {
    Detector directed(make_rule("http", R"(flow:to_server; http.uri; content:"/evil";)"),
                      kNormalizing);
    Connection split = open_ambiguous_connection(directed, "GET / HTTP/1.1\r\n\r\n");
    const HarnessInput segment = split.make_next_segment(kOut, start);
    EXPECT_EQ(trace_packets(directed, {segment, segment}), start.starts_with("HTTP/") ? ".." : "dd")
        << start;
  }
}

// The server's decoy SYN has made it the assumed client, and its window cuts the first message.
TEST_F(IdsNormalizerTest, NoCutOfTheClientsFirstMessageHidesItBetweenAmbiguousRoles) {
  const std::string rules = R"(
drop http any any -> any any (flow:to_server; http.uri; content:"/evil"; sid:1;)
drop tls any any -> any any (flow:to_server; tls.sni; content:"evil"; sid:2;))";
  for (const std::string& message :
       {kEvilRequest, "HEAD /evil HTTP/1.1\r\n\r\n"s, "PROPFIND /evil HTTP/1.1\r\n\r\n"s,
        make_client_hello("evil")}) {
    for (const std::string greeting : {"", "GET / HTTP/1.1\r\n\r\n"}) {
      for (std::size_t cut = 1; cut < 10; ++cut) {
        Detector directed(rules, kNormalizing);
        Connection split{.remote = {kServer.address, 8080}};
        directed.send(split.make_segment(kIn, -1, "", kTcpSyn));
        split.open(directed);
        split.write(directed, kOut, message.substr(0, cut));
        directed.fail_over();
        directed.send(split.make_next_segment(kIn, greeting));
        const std::string reason =
            directed.send(split.make_next_segment(kOut, message.substr(cut))).drop_reason;
        EXPECT_TRUE(reason == "drop_rule" || (!greeting.empty() && reason == "invalid_segment"))
            << message.substr(0, 4) << ", cut " << cut << ", greeting " << greeting;
      }
    }
  }
}

TEST_F(IdsNormalizerTest, AnAmbiguousRoleEarnsNoExemption) {
  const auto make_tcp_rule = [](const std::string& action, const std::string& options, int id) {
    return fmt::format("{} tcp any any -> any any ({} sid:{};)\n", action, options, id);
  };
  const auto make_writer = [&](const std::string& change) {
    return make_tcp_rule("alert", R"(flow:to_server; content:"trusted"; noalert; )" + change, 1);
  };
  const auto make_drop = [&](const std::string& test) {
    return make_tcp_rule("drop", R"(flow:to_client; content:"evil"; )" + test, 2);
  };
  for (const std::string& rules :
       {make_tcp_rule("pass", R"(flow:to_server; http.host; content:"trusted";)", 1) +
            make_drop(""),
        make_tcp_rule("pass", R"(http.host; content:"trusted";)", 1) + make_drop(""),
        make_writer("flowbits:set,a;") + make_drop("flowbits:isnotset,a;"),
        make_writer("xbits:set,a,track ip_src;") + make_drop("xbits:isnotset,a,track ip_src;"),
        make_writer("xbits:set,a,track ip_src;") + make_drop("xbits:isset,a,track ip_src;"),
        make_writer("flowint:a,=,1;") + make_drop("flowint:a,notset;"),
        make_writer("flowbits:set,a;") + make_drop("") +
            make_tcp_rule("pass", R"(content:"evil"; flowbits:isset,a;)", 3),
        make_writer("flowbits:set,a;") + make_drop("flowbits:isnotset,b;") +
            make_tcp_rule("alert", R"(content:"end"; flowbits:isset,a; flowbits:set,b;)", 3)}) {
    Detector directed(rules, kNormalizing);
    Connection split =
        open_ambiguous_connection(directed, "GET / HTTP/1.1\r\nHost: trusted\r\nA: end\r\n\r\n");
    directed.fail_over();
    EXPECT_EQ(directed.send(split.make_next_segment(kIn, "evil")).drop_reason, "drop_rule")
        << rules;
  }
}

TEST_F(IdsNormalizerTest, AServerThatRefusedAConnectionCanBeTheNextClient) {
  Detector directed(make_rule("tcp", R"(flow:to_server; content:"evil";)"), kNormalizing);
  directed.send(connection.make_segment(kOut, -1, "", kTcpSyn));
  directed.send(connection.make_segment(kIn, 0, "", kTcpRst | kTcpAck));
  const Connection next{.initial_sequences = {7'000'000, 80'000'000}};
  next.open(directed, kIn);
  EXPECT_EQ(trace_packets(directed,
                          {next.make_segment(kOut, 0, "evil"), next.make_segment(kIn, 0, "evil")}),
            ".a");
}

// A filter against SYN floods admits the client that answers the first SYN-ACK with a RST.
TEST_F(IdsNormalizerTest, ASynAckWithAWrongAcknowledgementPassesButOpensNoStream) {
  const Connection challenge{.initial_sequences = {7'000'000, 80'000'000}};
  EXPECT_EQ(trace({connection.make_segment(kOut, -1, "", kTcpSyn),
                   challenge.make_segment(kIn, -1, "", kAnswerFlags),
                   challenge.make_segment(kIn, 0, "evil signature"),
                   challenge.make_segment(kOut, 0, "", kTcpRst)}),
            "..d.");
  connection.open(detector);
  EXPECT_EQ(trace({connection.make_segment(kIn, 0, "evil signature")}), "a");
}

TEST_F(IdsNormalizerTest, RemovingTheLastPayloadRuleKeepsFlowsNormalized) {
  connection.open(detector);
  connection.write(detector, kOut, "before");
  detector.reload(make_normalizing_config("midstream = 'drop'"),
                  {{"test.rules", make_rule("tcp", "flags:R;")}});
  EXPECT_EQ(trace({connection.make_next_segment(kOut, "after"),
                   connection.make_next_segment(kIn, "reply")}),
            "..");
}

TEST_F(IdsNormalizerTest, ASegmentLosesOnlyItsAcknowledgedBytes) {
  connection.open(detector);
  connection.write(detector, kOut, "evil sign");
  detector.send(connection.make_next_segment(kIn, ""));
  EXPECT_EQ(detector.send(connection.make_segment(kOut, 6, "ignature", kTcpAck | kTcpFin)).bytes,
            connection.make_segment(kOut, 9, "ature", kTcpAck | kTcpFin).bytes);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  EXPECT_EQ(detector.sum_counter("shortened_segments", "edit_counters"), 1);
}

TEST_F(IdsNormalizerTest, TheNewBytesOfAFragmentedSegmentPassOnlyIfNoRuleDropsThem) {
  for (const std::string rest : {"ATTACH", "ATTACK"}) {
    Detector dropping(kDropRules, kNormalizing);
    Connection stream = open_connection(dropping);
    stream.write(dropping, kOut, ".");
    dropping.send(stream.make_next_segment(kIn, ""));
    const auto fragments = fragment_packet(stream.make_segment(kOut, 0, "." + rest).bytes, 24, 1);
    dropping.send_packet(kOut, fragments[0]);
    const HarnessResult result = dropping.send_packet(kOut, fragments[1]);
    EXPECT_FALSE(result.is_forwarded);
    ASSERT_EQ(result.generated_packets.size(), rest == "ATTACK" ? 0 : 1);
    for (const GeneratedPacket& packet : result.generated_packets) {
      const PacketBytes expected = stream.make_segment(kOut, 1, rest).bytes;
      EXPECT_EQ(packet.bytes, expected);
    }
  }
}

TEST_F(IdsNormalizerTest, ASegmentMustFitBothStreamsButAResetAlwaysPasses) {
  connection.open(detector);
  EXPECT_EQ(trace({Connection{.sent_byte_counts = {0, 1}}.make_segment(kOut, 0, "evil"),
                   Connection{.sent_byte_counts = {0, -1}}.make_segment(kOut, 0, "evil"),
                   connection.make_segment(kOut, -2, "evil"),
                   connection.make_segment(kOut, 17 << 20, "evil"),
                   connection.make_segment(kOut, 0, "evil", kTcpPsh),
                   corrupt_tcp_checksum(connection.make_segment(kOut, 0, "evil")),
                   connection.make_segment(kOut, 1 << 30, "", kTcpRst),
                   connection.make_segment(kOut, 0, "evil signature")}),
            "dddddd.a");
}

TEST_F(IdsNormalizerTest, PacketRulesSeeADroppedSegment) {
  Detector scanning(make_rule("tcp", "flags:FPU;"), kNormalizing);
  EXPECT_EQ(
      trace_packets(scanning, {connection.make_segment(kOut, 0, "", kTcpFin | kTcpPsh | kTcpUrg)}),
      "D");
}

// A server with SYN cookies would take the second segment for the start of a new connection.
TEST_F(IdsNormalizerTest, AcknowledgedBytesPassOnlyAsAnEmptySegment) {
  connection.open(detector);
  connection.write(detector, kOut, "harmless bytes");
  const HarnessInput retransmission = connection.make_segment(kOut, 0, "harmless bytes");
  EXPECT_EQ(detector.send(retransmission).bytes, retransmission.bytes);
  detector.send(connection.make_next_segment(kIn, ""));
  EXPECT_EQ(detector.count_buffer_rows(), 0);
  const HarnessInput replacement = connection.make_segment(kOut, 0, "other bytes...");
  const PacketBytes empty_segment = connection.make_segment(kOut, 0, "").bytes;
  EXPECT_EQ(detector.send(replacement).bytes, empty_segment);
  const std::vector<PacketBytes> fragments = fragment_packet(replacement.bytes, 24, 1);
  detector.send_packet(kOut, fragments[0]);
  const HarnessResult result = detector.send_packet(kOut, fragments[1]);
  EXPECT_FALSE(result.is_forwarded);
  ASSERT_EQ(result.generated_packets.size(), 1);
  EXPECT_EQ(result.generated_packets[0].bytes, empty_segment);
}

// Every segment is lost behind the detector.
TEST_F(IdsNormalizerTest, SequenceNumbersCannotWrapAroundToUnacknowledgedBytes) {
  Detector shallow(make_evil_rule(), {kNormalizing.settings + "stream_depth = 14"});
  connection.open(shallow);
  connection.write(shallow, kOut, "harmless bytes");
  for (std::int64_t step = 1; step < 512; ++step)
    shallow.send(connection.make_segment(kOut, step << 23U, "."));
  EXPECT_FALSE(shallow.send(connection.make_segment(kOut, 0, "evil signature")).is_forwarded);
}

TEST_F(IdsNormalizerTest, ALongConnectionPassesThroughASequenceWrapAndLossAtTheDepth) {
  Detector shallow(make_evil_rule(), {kNormalizing.settings + "stream_depth = 10"});
  connection.open(shallow);
  const HarnessInput lost = connection.make_next_segment(kOut, "0123456789");
  EXPECT_EQ(trace_packets(shallow, {connection.make_next_segment(kOut, "beyond"), lost,
                                    connection.make_next_segment(kIn, "")}),
            "...");
  for (int step = 0; step < 600; ++step) {
    connection.sent_byte_counts[0] += 1 << 23;
    const HarnessInput segment = connection.make_next_segment(kOut, "beyond");
    ASSERT_EQ(shallow.send(segment).bytes, segment.bytes) << step;
    ASSERT_TRUE(shallow.send(connection.make_next_segment(kIn, "")).is_forwarded) << step;
  }
}

TEST_F(IdsNormalizerTest, NoBytesAreCopiedWithoutARuleOnTcpPayload) {
  Detector header_only(make_rule("tcp", "flags:R;"), kNormalizing);
  connection.open(header_only);
  const HarnessInput segment = connection.make_next_segment(kOut, "some bytes");
  for (int count = 0; count < 2; ++count) EXPECT_EQ(header_only.send(segment).bytes, segment.bytes);
  EXPECT_EQ(header_only.count_buffer_rows(), 0);
}

TEST_F(IdsNormalizerTest, AFlowThatAForgedResetHasExpiredContinuesMidstream) {
  for (const std::string action : {"forward", "drop"}) {
    Detector configured(make_evil_rule(), {kNormalizing.settings + "midstream = '" + action + "'"});
    Connection resumed = open_connection(configured);
    configured.send(resumed.make_next_segment(kOut, "", kTcpRst));
    configured.advance_time(20s);
    for (int count = 0; count < 2; ++count) {
      EXPECT_EQ(configured.send(resumed.make_next_segment(kOut, "bytes")).drop_reason,
                action == "drop" ? "midstream" : "");
    }
    EXPECT_EQ(take_anomalies(configured), action == "drop" ? Names{} : Names{"stream.midstream"});
    EXPECT_EQ(configured.sum_counter("midstream_flows"), action == "drop" ? 0 : 1);
  }
}

// The recovery loses bytes that both endpoints have exchanged.
TEST_F(IdsNormalizerTest, ARecoveryMakesOnlyEarlierFlowsMidstream) {
  connection.open(detector);
  connection.sent_byte_counts = {100, 100};
  detector.recover_from_survivor();
  EXPECT_EQ(trace({connection.make_next_segment(kOut, "evil signature"),
                   connection.make_next_segment(kIn, "reply")}),
            "a.");
  open_connection(detector, {kClient.address, 1}).write(detector, kOut, "bytes");
  EXPECT_EQ(detector.sum_counter("midstream_flows"), 1);
}

TEST_F(IdsNormalizerTest, OnlyAReloadThatChangesTheCopiedBytesMakesFlowsMidstream) {
  for (const std::string settings : {"stream_depth = 4", "stream_depth = 400"}) {
    Detector reloaded(make_evil_rule(), {kNormalizing.settings + "stream_depth = 4"});
    const HarnessInput segment = open_connection(reloaded).make_segment(kOut, 4, "beyond");
    reloaded.send_batch({connection.make_segment(kOut, 0, "0123"), segment});
    reloaded.reload(make_normalizing_config(settings), {{"test.rules", kDropRules}});
    EXPECT_EQ(reloaded.send(segment).bytes, segment.bytes);
    EXPECT_EQ(reloaded.sum_counter("midstream_flows"), settings.ends_with("400") ? 1 : 0);
  }
}

// The retransmissions and the acknowledgement must pass, also if the detector has lost the bytes.
TEST_F(IdsNormalizerTest, EachLimitKeepsTheInvariantOrRaisesAnAnomalyAndStallsNoConnection) {
  for (const auto& [limit, drop_reason, has_anomaly] :
       {std::tuple("max_buffer_bytes_per_host = 0", "inspection_limit", true),
        {"max_out_of_order_bytes = 0", "inspection_limit", false},
        {"max_flows_per_host = 1", "", true}}) {
    SCOPED_TRACE(limit);
    Detector limited(make_evil_rule(), {kNormalizing.settings + limit});
    open_connection(limited, {kClient.address, 1});
    Connection stream = open_connection(limited);
    const HarnessInput first = stream.make_next_segment(kOut, "first");
    const HarnessInput second = stream.make_next_segment(kOut, "second");
    EXPECT_EQ(limited.send(second).drop_reason, drop_reason);
    for (const HarnessInput& segment : {first, first, second, stream.make_next_segment(kIn, "")})
      EXPECT_EQ(limited.send(segment).bytes, segment.bytes);
    EXPECT_EQ(std::ranges::count(take_anomalies(limited), "stream.limit") != 0, has_anomaly);
  }
}

TEST_F(IdsNormalizerTest, TheSecondPassOfAPacketBetweenSubscribersReportsItsOwnLimit) {
  Detector limited(make_evil_rule(), {kNormalizing.settings + "max_flows_per_host = 1"});
  Connection{{kClient.address, 1}}.open(limited, kIn);
  HarnessInput segment =
      Connection{.remote = make_endpoint("100.64.9.9", 80)}.make_segment(kIn, -1, "", kTcpSyn);
  segment.is_hairpin = true;
  limited.send_batch({segment});
  EXPECT_EQ(take_anomalies(limited), Names{"stream.limit"});
}

// A server with SYN cookies needs only the option of the ACK.
TEST_F(IdsNormalizerTest, NoSegmentThatCanCompleteAHandshakeOffersMultipath) {
  for (const std::string option : {"\x1e\x04\x01\x01", "\x1e\x04\x10\x01"}) {
    for (const auto& [direction, flags] :
         {std::pair(kOut, kTcpSyn), {kIn, kAnswerFlags}, {kOut, kTcpAck}, {kOut, kTcpAck}}) {
      const int offset = flags == kTcpAck ? 0 : -1;
      EXPECT_EQ(
          detector.send(make_option_segment(connection, direction, offset, option, "", flags))
              .bytes,
          make_option_segment(connection, direction, offset, std::string(4, 1), "", flags).bytes);
    }
    const auto fragments = fragment_packet(
        make_option_segment(connection, kOut, 0, option, "fragmented bytes", kTcpAck).bytes, 32, 1);
    detector.send_packet(kOut, fragments[0]);
    EXPECT_FALSE(detector.send_packet(kOut, fragments[1]).is_forwarded);
    detector.release_subscriber(kClient.address);
  }
}

TEST_F(IdsNormalizerTest, MultipathStaysWithoutARuleOnTcpPayload) {
  const HarnessInput syn =
      make_option_segment(connection, kOut, -1, "\x1e\x04\x01\x01", "", kTcpSyn);
  EXPECT_EQ(Detector(make_rule("tcp", "flags:R;"), kNormalizing).send(syn).bytes, syn.bytes);
  detector.send(syn);
  EXPECT_EQ(detector.sum_counter("removed_multipath_options", "edit_counters"), 1);
}

TEST_F(IdsNormalizerTest, ASignatureOptionKeepsAcknowledgedBytesOnlyFromAReceiverThatIgnoresThem) {
  const std::string option = "\x01\x01\x13\x12" + std::string(16, 's');
  for (const bool is_server_signing : {false, true}) {
    detector.send(make_option_segment(connection, kOut, -1, option, "", kTcpSyn));
    detector.send(make_option_segment(connection, kIn, -1, is_server_signing ? option : "", "",
                                      kAnswerFlags));
    const HarnessInput segment = make_option_segment(connection, kOut, 0, option, "bytes", kTcpAck);
    detector.send_batch({segment, Connection{.sent_byte_counts = {5, 0}}.make_segment(kIn, 0, "")});
    EXPECT_EQ(detector.send(segment).bytes == segment.bytes, is_server_signing);
    detector.send(connection.make_segment(kOut, 5, "", kTcpRst));
    EXPECT_NE(detector.send(segment).bytes, segment.bytes);
    detector.release_subscriber(kClient.address);
  }
}

TEST_F(IdsNormalizerTest, AnIdleFlowThatLosesItsCopiesRaisesAnAnomalyAtItsRetransmission) {
  Detector limited(make_evil_rule(), {kNormalizing.settings + "max_buffer_bytes_per_host = 20000"});
  const std::string payload(17'000, '.');
  const HarnessInput unacknowledged = open_connection(limited).make_segment(kOut, 0, payload);
  limited.send(unacknowledged);
  limited.advance_time(2s);
  open_connection(limited, {kClient.address, 1}).write(limited, kOut, payload);
  EXPECT_EQ(take_anomalies(limited), Names{});
  // The segment has no DF flag, so its IP header gets another identification.
  const PacketBytes forwarded = limited.send(unacknowledged).bytes;
  ASSERT_EQ(forwarded.size(), unacknowledged.bytes.size());
  PacketBytes expected = unacknowledged.bytes;
  // The bytes of the identification and of the header checksum.
  for (const std::size_t offset : {4, 5, 10, 11}) expected[offset] = forwarded[offset];
  EXPECT_EQ(forwarded, expected);
  EXPECT_EQ(take_anomalies(limited), Names{"stream.limit"});
}

TEST_F(IdsNormalizerTest, WithLimitActionDropAFullQuotaKeepsTheInvariant) {
  Detector limited(make_evil_rule(), {kNormalizing.settings +
                                      "limit_action = 'drop'\nmax_buffer_bytes_per_host = 1400"});
  connection.open(limited);
  connection.write(limited, kOut, std::string(700, '.'));
  const HarnessInput refused = connection.make_segment(kOut, 700, std::string(700, '.'));
  EXPECT_EQ(limited.send(refused).drop_reason, "inspection_limit");
  limited.send(connection.make_next_segment(kIn, ""));
  EXPECT_TRUE(limited.send(refused).is_forwarded);
  EXPECT_EQ(take_anomalies(limited), Names{});
}

TEST_F(IdsNormalizerTest, WithLimitActionDropAnEvictedFlowIsBlockedEvenIfItsSegmentHasNoRoom) {
  Detector limited(make_evil_rule(), {kNormalizing.settings +
                                      "limit_action = 'drop'\nmax_buffer_bytes_per_host = 20000"});
  connection.open(limited);
  connection.write(limited, kOut, "evil");
  limited.send(connection.make_next_segment(kIn, ""));
  limited.send(connection.make_segment(kOut, 10'000, std::string(1400, '.')));
  limited.advance_time(2s);

  // Data behind a gap evicts the idle flow, and fills the quota of unacknowledged data.
  Connection other = open_connection(limited, {kClient.address, 1});
  other.sent_byte_counts = {1, 0};
  other.write(limited, kOut, std::string(17'000, '.'));
  limited.send(other.make_segment(kOut, 0, "."));
  ASSERT_GT(limited.sum_counter("buffer_limit_hits"), 0);
  limited.send(connection.make_next_segment(kIn, ""));
  const HarnessInput rest = connection.make_segment(kOut, 4, " signature" + std::string(9000, '.'));
  EXPECT_EQ(limited.send(rest).drop_reason, "inspection_limit");

  limited.send(other.make_next_segment(kIn, ""));
  EXPECT_FALSE(limited.send(rest).is_forwarded);
  EXPECT_EQ(take_anomalies(limited), Names{});
}

TEST_F(IdsNormalizerTest, OneDirectionalTrafficIsReportedUnlessItIsPassed) {
  const std::vector segments{connection.make_segment(kOut, -1, "", kTcpSyn),
                             connection.make_segment(kOut, 0, ""),
                             connection.make_segment(kOut, 0, "request")};
  detector.send_batch(segments);
  EXPECT_EQ(detector.send(segments.back()).drop_reason, "one_directional");
  EXPECT_EQ(take_anomalies(detector), Names{"stream.one_directional"});

  const Connection inbound{{kClient.address, 1}};
  EXPECT_EQ(trace({inbound.make_segment(kIn, -1, "", kAnswerFlags),
                   inbound.make_segment(kIn, 0, "evil signature")}),
            ".a");
  EXPECT_EQ(detector.sum_counter("one_directional_flows"), 2);

  Detector passing(make_evil_rule() + "pass tcp any any -> any 80 (sid:2;)", kNormalizing);
  EXPECT_EQ(trace_packets(passing, segments), "...");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
