// A Fast Open response that overtakes its SYN-ACK, among late segments of earlier connections.
#include <algorithm>
#include <regex>
#include <string>
#include <vector>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "drop_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

using Segments = std::vector<HarnessInput>;

struct Exchange {
  HarnessInput syn;
  HarnessInput syn_ack;
  HarnessInput head;  // Ends within the signature.
  HarnessInput tail;
  HarnessInput server_fin;
  HarnessInput server_reset;
  HarnessInput client_ack;
  HarnessInput client_reset;
};

Exchange make_exchange(std::uint32_t client_sequence, std::uint32_t server_sequence,
                       const std::string& tail = "....") {
  Connection connection{.initial_sequences = {client_sequence, server_sequence}};
  const HarnessInput syn = connection.make_segment(kOut, -1, kGoodRequest, kTcpSyn);
  connection.sent_byte_counts[0] = std::ssize(kGoodRequest);
  return {syn,
          connection.make_segment(kIn, -1, "", kTcpSyn | kTcpAck),
          connection.make_next_segment(kIn, kResponseHead + "MAL"),
          connection.make_next_segment(kIn, tail),
          connection.make_next_segment(kIn, "", kTcpFin | kTcpAck),
          connection.make_next_segment(kIn, "", kTcpRst | kTcpAck),
          connection.make_next_segment(kOut, ""),
          connection.make_next_segment(kOut, "", kTcpRst | kTcpAck)};
}

Segments make_open_connection(const Exchange& exchange) {
  return {exchange.syn, exchange.syn_ack, exchange.head, exchange.tail, exchange.client_ack};
}

// The parameter tells whether the rules drop.
class IdsEarlyResponseTest : public testing::TestWithParam<bool> {
 protected:
  // Expects one alert. With drop rules, also expects that the client lacks a segment that it needs
  // for the signature.
  void expect_detection(const std::vector<Segments>& parts) {
    bool is_stopped = false;
    for (const Segments& segments : parts) {
      for (const HarnessInput& segment : segments) {
        const bool is_required = segment.bytes == attack_.syn_ack.bytes ||
                                 segment.bytes == attack_.head.bytes ||
                                 segment.bytes == attack_.tail.bytes;
        is_stopped |= !detector_.send(segment).is_forwarded && is_required;
      }
    }
    detector_.advance_time(std::chrono::hours(3));
    const AlertCounts alerts = detector_.take_alerts();
    EXPECT_TRUE(is_stopped == GetParam() && alerts == (AlertCounts{{2, 1}}))
        << "is_stopped " << is_stopped << ", alerts " << testing::PrintToString(alerts);
    EXPECT_EQ(detector_.count_expiring_rows() + detector_.count_rows("ids", "displaced_flows"), 0);
  }

  // The first segment looks like the start of a TLS record, so it is delivered instead of held.
  void expect_detection_with_message_start() {
    const Connection connection{.initial_sequences = {110'100'000, 210'100'000},
                                .sent_byte_counts = {std::ssize(kGoodRequest), 0}};
    const HarnessInput record =
        connection.make_segment(kIn, std::ssize(kResponseHead) + 7, "\x16...");
    expect_detection(
        {{attack_.syn, record, attack_.head, attack_.tail, attack_.syn_ack, attack_.client_ack}});
  }

  const Exchange first_ = make_exchange(100'000'000, 200'000'000);
  const Exchange second_ = make_exchange(110'000'000, 210'000'000);
  const Exchange attack_ = make_exchange(110'100'000, 210'100'000, "WARE");
  const Segments response_{attack_.tail, attack_.syn_ack, attack_.head, attack_.client_ack};

 private:
  Detector detector_{
      std::regex_replace(kDropRules, std::regex("drop"), GetParam() ? "drop" : "alert"),
      {.partition_count = 1}};
};

INSTANTIATE_TEST_SUITE_P(Actions, IdsEarlyResponseTest, testing::Bool());

TEST_P(IdsEarlyResponseTest, EveryOrderOfTheResponseAndItsCloseIsDetected) {
  for (const HarnessInput& close : {attack_.server_fin, attack_.server_reset}) {
    const Segments burst{attack_.syn_ack, attack_.head, attack_.tail, close};
    std::vector<int> order{0, 1, 2, 3};
    do {
      SCOPED_TRACE(testing::PrintToString(order));
      Segments segments;
      for (const int index : order) segments.push_back(burst[index]);
      expect_detection({{attack_.syn}, segments, {attack_.client_ack}});
    } while (std::ranges::next_permutation(order).found);
  }
}

TEST_P(IdsEarlyResponseTest, ALongTailBeforeTheHeadAndTheSynAckIsDetected) {
  const Exchange exchange =
      make_exchange(110'100'000, 210'100'000, "WARE" + std::string(5000, '.'));
  expect_detection(
      {{attack_.syn, exchange.tail, attack_.head, attack_.syn_ack, exchange.client_ack}});
}

TEST_P(IdsEarlyResponseTest, AnUnacknowledgedEarlierHandshakeHidesNothing) {
  expect_detection({{second_.syn, second_.syn_ack, second_.head, attack_.syn}, response_});
}

TEST_P(IdsEarlyResponseTest, ALateSynOrSynAckOfTheOpenConnectionHidesNothing) {
  for (const HarnessInput& late : {second_.syn, second_.syn_ack}) {
    expect_detection({make_open_connection(second_), {attack_.syn, late}, response_});
  }
}

TEST_P(IdsEarlyResponseTest, ALateSegmentOfTheDisplacedConnectionHidesNothing) {
  for (const Segments& segments :
       {Segments{first_.client_ack, attack_.syn}, Segments{attack_.syn, first_.client_ack}}) {
    expect_detection(
        {make_open_connection(first_), make_open_connection(second_), segments, response_});
  }
}

TEST_P(IdsEarlyResponseTest, ALateSegmentOfAForgottenConnectionHidesNothing) {
  for (const HarnessInput& late : {first_.head, first_.server_fin}) {
    expect_detection({{attack_.syn, late}, response_});
    expect_detection(
        {make_open_connection(second_), {second_.client_reset, attack_.syn, late}, response_});
  }
}

TEST_P(IdsEarlyResponseTest, ALaterSegmentThatStartsAMessageHidesNothing) {
  expect_detection_with_message_start();
}

// The late SYN restarts the flow.
TEST_P(IdsEarlyResponseTest, ALateHandshakeBetweenTheDataAndTheSynAckHidesNothing) {
  expect_detection({{attack_.syn, attack_.tail, first_.syn, first_.syn_ack, attack_.syn_ack,
                     attack_.head, attack_.client_ack}});
}

// After the timeout, the rows are those of a saved state without the table early_segments.
TEST(IdsEarlyCopyTest, UnacknowledgedBytesAreRestoredWithoutAnEarlySegment) {
  Detector detector(kDropRules);
  const Exchange attack = make_exchange(1000, 200'000'000, "WARE");
  EXPECT_EQ(trace_packets(detector, {attack.syn, attack.tail}), "..");
  detector.advance_time(std::chrono::seconds(20));
  ASSERT_EQ(detector.count_rows("ids", "early_segments"), 0);
  EXPECT_EQ(trace_packets(detector, {attack.syn_ack, attack.head}), ".D");
}

// The first reply is lost behind the detector, and the server has forgotten that connection.
TEST(IdsSecondSynAckTest, TheAnswerToARepeatedSynIsForwardedAndInspected) {
  for (const std::string tail : {"....", "WARE"}) {
    Detector detector(kDropRules);
    const Exchange lost = make_exchange(1000, 200'000'000);
    const Exchange repeated = make_exchange(1000, 216'000'000, tail);
    Connection connection{.initial_sequences = {1000, 216'000'000},
                          .sent_byte_counts = {std::ssize(kGoodRequest), 0}};
    EXPECT_EQ(trace_packets(detector,
                            {lost.syn, lost.syn_ack, lost.head, repeated.syn, repeated.syn_ack,
                             connection.make_next_segment(kOut, ""), repeated.head, repeated.tail}),
              tail == "WARE" ? ".......D" : "........");
  }
}

TEST(IdsSecondSynAckTest, NeitherOriginHidesASignatureBeforeTheClientChooses) {
  const Exchange first = make_exchange(1000, 200'000'000, "WARE");
  const Exchange second = make_exchange(1000, 216'000'000, "WARE");
  for (const Segments& segments :
       {Segments{first.syn, first.syn_ack, second.syn_ack, first.head, first.tail},
        Segments{first.syn, first.syn_ack, first.head, second.syn_ack, first.tail},
        Segments{first.syn, first.syn_ack, first.head, second.syn_ack, second.head, second.tail}}) {
    Detector detector(kDropRules);
    EXPECT_NE(trace_packets(detector, segments).back(), '.');
  }
}

TEST(IdsSecondSynAckTest, DataThatOvertakesTheSecondOneHidesNoSignature) {
  const Exchange lost = make_exchange(1000, 200'000'000);
  const Exchange repeated = make_exchange(1000, 216'000'000, "WARE");
  const Connection connection{.initial_sequences = {1000, 216'000'000}};
  const HarnessInput client_ack = connection.make_segment(kOut, std::ssize(kGoodRequest), "");
  const std::vector<std::pair<Segments, std::string>> cases{
      {{repeated.tail, repeated.syn_ack, repeated.head, client_ack, repeated.head}, "..d.D"},
      {{repeated.tail, repeated.head, repeated.syn_ack}, "..d"}};
  for (const auto& [segments, expected_trace] : cases) {
    Detector detector(kDropRules);
    EXPECT_EQ(trace_packets(detector, {lost.syn, lost.syn_ack, lost.head, repeated.syn}), "....");
    EXPECT_EQ(trace_packets(detector, segments), expected_trace);
  }
}

TEST(IdsSecondSynAckTest, DataOfTheFirstOneAlertsIfTheClientChoosesIt) {
  Detector detector(R"(alert http any any -> any any (file.data; content:"MALWARE"; sid:1;))");
  const Exchange first = make_exchange(1000, 200'000'000, "WARE");
  Connection connection{.initial_sequences = {1000, 200'000'000},
                        .sent_byte_counts = {std::ssize(kGoodRequest), 0}};
  EXPECT_EQ(
      trace_packets(detector,
                    {first.syn, first.syn_ack, make_exchange(1000, 216'000'000).syn_ack, first.head,
                     first.tail, connection.make_next_segment(kOut, ""), first.client_ack}),
      "......a");
}

TEST(IdsSecondSynAckTest, ReorderedDataAfterItsSynAckJoinsNoLaterConnection) {
  Detector detector(kDropRules);
  const Exchange first = make_exchange(1000, 200'000'000, "AAAA");
  const Exchange second = make_exchange(9'000'000, 200'000'000, "BBBB");
  EXPECT_EQ(trace_packets(detector, {first.syn, first.syn_ack, first.tail, first.head,
                                     first.client_ack, first.client_reset, second.syn,
                                     second.syn_ack, second.head, second.tail}),
            "..........");
}

// The server acknowledges the first SYN's data, and has forgotten it when the second SYN arrives.
TEST(IdsSecondSynAckTest, ARepeatedClientSequenceNumberHidesNoRequest) {
  for (const bool is_reset : {false, true}) {
    Detector detector(kDropRules);
    const Exchange first = make_exchange(1000, 200'000'000);
    EXPECT_EQ(trace_packets(detector, {first.syn, first.syn_ack, first.head, first.tail}), "....");
    if (is_reset) detector.send(first.client_reset);
    Connection connection{.initial_sequences = {1000, 216'000'000}};
    connection.open(detector);
    const HarnessInput request = connection.make_next_segment(kOut, kEvilRequest);
    EXPECT_FALSE(detector.send(request).is_forwarded);
  }
}

TEST(IdsSecondSynAckTest, ALateCopyOfTheFirstOneHidesNoRequest) {
  for (const bool follows_ack : {false, true}) {
    Detector detector(kDropRules);
    const Exchange first = make_exchange(1000, 200'000'000);
    Connection connection{.initial_sequences = {1000, 216'000'000}};
    Segments segments{first.syn,
                      first.syn_ack,
                      first.client_reset,
                      connection.make_segment(kOut, -1, "", kTcpSyn),
                      connection.make_segment(kIn, -1, "", kTcpSyn | kTcpAck),
                      connection.make_next_segment(kOut, "")};
    segments.insert(segments.end() - (follows_ack ? 0 : 1), first.syn_ack);
    segments.push_back(connection.make_next_segment(kOut, kEvilRequest));
    EXPECT_NE(trace_packets(detector, segments).back(), '.') << follows_ack;
  }
}

TEST(IdsSecondSynAckTest, ALateResponseAfterTheFirstOneHidesNoRequest) {
  Detector detector(kDropRules);
  const Exchange first = make_exchange(1000, 200'000'000);
  trace_packets(detector, {first.syn, first.syn_ack, first.client_reset});
  Connection connection{.initial_sequences = {1000, 216'000'000}};
  connection.open(detector);
  detector.send(first.head);
  EXPECT_FALSE(detector.send(connection.make_next_segment(kOut, kEvilRequest)).is_forwarded);
}

TEST(IdsSecondSynAckKnownIssueTest, ALateResponseWithAHigherSequenceNumberHidesNoRequest) {
  Detector detector(kDropRules);
  const Exchange first = make_exchange(1000, 216'000'000);
  trace_packets(detector, {first.syn, first.syn_ack, first.client_reset});
  Connection connection{.initial_sequences = {1000, 200'000'000}};
  connection.open(detector);
  detector.send(first.head);
  const HarnessInput request = connection.make_next_segment(kOut, kEvilRequest);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(detector.send(request).is_forwarded), "is_forwarded");
}

// The client has the tail, and its first ACKs are lost before the detector.
TEST(IdsSecondSynAckTest, DataThatOvertakesAForwardedOneOutlastsTheClosedTimeout) {
  Detector detector(kDropRules);
  const Exchange lost = make_exchange(1000, 200'000'000);
  const Exchange repeated = make_exchange(1000, 216'000'000, "WARE");
  const Connection connection{.initial_sequences = {1000, 216'000'000}};
  EXPECT_EQ(trace_packets(detector, {lost.syn, lost.syn_ack, lost.head, repeated.syn, repeated.tail,
                                     repeated.syn_ack, repeated.tail}),
            "......d");
  detector.advance_time(std::chrono::seconds(60));
  EXPECT_EQ(trace_packets(detector, {connection.make_segment(kOut, std::ssize(kGoodRequest), ""),
                                     repeated.head}),
            ".D");
}

TEST(IdsSecondSynAckTest, ASynWithARepeatedSequenceNumberHidesNoRequest) {
  Detector detector(kDropRules);
  const Exchange first = make_exchange(1000, 200'000'000);
  const HarnessInput syn = Connection{}.make_segment(kOut, -1, kEvilRequest, kTcpSyn);
  trace_packets(detector, {first.syn, first.syn_ack, first.head, first.client_reset});
  EXPECT_FALSE(detector.send(syn).is_forwarded);
}

// RFC 9293 section 3.8.4. The server sends nothing between the client's ACK and the keepalive.
TEST(IdsSecondSynAckTest, AKeepaliveAfterAcknowledgedSynDataIsForwarded) {
  Detector detector(kDropRules);
  const Exchange exchange = make_exchange(1000, 200'000'000);
  const Connection connection{.initial_sequences = {1000, 200'000'000}};
  EXPECT_EQ(
      trace_packets(detector, {exchange.syn, exchange.syn_ack, exchange.syn, exchange.syn_ack,
                               connection.make_segment(kOut, std::ssize(kGoodRequest), ""),
                               connection.make_segment(kOut, std::ssize(kGoodRequest) - 1, "?")}),
      "......");
}

// The first reply is lost behind the detector, and Linux repeats its SYN without the data.
TEST(IdsSecondSynAckTest, ARequestThatIsRepeatedAfterItsSynIsForwarded) {
  Detector detector(kDropRules);
  const Exchange lost = make_exchange(1000, 200'000'000);
  EXPECT_EQ(trace_packets(detector, {lost.syn, lost.syn_ack, lost.head}), "...");
  Connection connection{.initial_sequences = {1000, 216'000'000}};
  connection.open(detector);
  EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kOut, kGoodRequest),
                                     connection.make_next_segment(kIn, kResponseHead + "MAL"),
                                     connection.make_next_segment(kIn, "WARE")}),
            "..D");
}

TEST(IdsSecondSynAckTest, ASynAckThatHarmlessDataHasOvertakenIsForwarded) {
  Detector detector(kDropRules);
  const Exchange lost = make_exchange(1000, 200'000'000);
  const Exchange repeated = make_exchange(1000, 216'000'000);
  const std::string trace = trace_packets(
      detector, {lost.syn, lost.syn_ack, lost.head, repeated.syn, repeated.tail, repeated.syn_ack});
  EXPECT_EQ(trace, "......");
}

TEST(IdsSecondSynAckKnownIssueTest, ASynAckThatAHarmlessMessageStartHasOvertakenIsForwarded) {
  Detector detector(kDropRules);
  const Exchange lost = make_exchange(1000, 200'000'000);
  const Exchange repeated = make_exchange(1000, 216'000'000);
  const std::string trace = trace_packets(
      detector, {lost.syn, lost.syn_ack, lost.head, repeated.syn, repeated.head, repeated.syn_ack});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trace, "......"), ".....d");
}

TEST(IdsSecondSynAckTest, ADecoyAfterAnotherSynAckReplacesNoEarlyData) {
  Detector detector(kDropRules);
  const Exchange attack = make_exchange(1000, 200'000'000, "WARE");
  const std::string trace =
      trace_packets(detector, {attack.syn, attack.tail, make_exchange(1000, 216'000'000).syn_ack,
                               make_exchange(1000, 200'000'000).tail, attack.syn_ack, attack.head});
  EXPECT_EQ(trace, "...d.D");
}

TEST(IdsSecondSynAckKnownIssueTest, DataOfAnUnusedSynAckHidesNoAlert) {
  Detector detector(R"(alert http any any -> any any (file.data; content:"MALWARE"; sid:1;))");
  const Exchange lost = make_exchange(1000, 216'000'000);
  const Exchange attack = make_exchange(1000, 200'000'000, "WARE");
  const std::string trace =
      trace_packets(detector, {lost.syn, lost.syn_ack, lost.head, attack.syn_ack, attack.head,
                               attack.tail, attack.client_ack});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(trace, "......."), "trace");
}

TEST(IdsSecondSynAckKnownIssueTest, ASynAckWithANearbySequenceNumberIsForwarded) {
  Detector detector(kDropRules);
  const Exchange lost = make_exchange(1000, 200'000'000);
  const Exchange repeated = make_exchange(1000, 200'001'000);
  const std::string trace =
      trace_packets(detector, {lost.syn, lost.syn_ack, lost.head, repeated.syn, repeated.syn_ack});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(trace, "....."), "....d");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
