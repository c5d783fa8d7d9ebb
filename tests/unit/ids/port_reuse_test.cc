// A connection on reused ports, among late segments of the earlier connection.
#include <algorithm>
#include <array>
#include <regex>
#include <set>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "drop_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

constexpr std::uint8_t kSynAndAck = kTcpSyn | kTcpAck;
constexpr std::uint8_t kFinAndAck = kTcpFin | kTcpAck;

constexpr std::size_t kSynIndex = 0;
constexpr std::size_t kSynAckIndex = 1;
constexpr std::size_t kOpenSegmentCount = 7;
constexpr std::size_t kClientResetIndex = 9;
constexpr std::size_t kEarlierSegmentCount = 11;
constexpr std::size_t kNewSegmentCount = 6;

enum class Ending : std::uint8_t { kOpen, kFin, kReset, kExpired };

struct NamedSegment {
  std::string name;
  HarnessInput segment;
};

struct ReuseCase {
  Ending ending = Ending::kOpen;
  std::array<std::uint32_t, 2> sequence_distances{};  // From the earlier connection's.
  std::size_t syn_byte_count = 0;
  std::string request;
  std::string response;
  int alert_count = 0;
};

// The earlier connection's first segments, up to kOpenSegmentCount, leave it open.
std::vector<NamedSegment> make_earlier_segments(Connection connection) {
  std::vector<NamedSegment> segments{
      {"SYN", connection.make_segment(kOut, -1, kGoodRequest.substr(0, 9), kTcpSyn)}};
  segments.push_back({"SYN-ACK", connection.make_segment(kIn, -1, "", kSynAndAck)});
  segments.push_back({"handshake's ACK", connection.make_next_segment(kOut, "")});
  segments.push_back({"request", connection.make_next_segment(kOut, kGoodRequest)});
  segments.push_back({"server's ACK", connection.make_next_segment(kIn, "")});
  segments.push_back({"response", connection.make_next_segment(kIn, kResponseHead)});
  segments.push_back({"client's ACK", connection.make_next_segment(kOut, "")});
  segments.push_back({"client's FIN", connection.make_next_segment(kOut, "", kFinAndAck)});
  segments.push_back({"server's FIN", connection.make_next_segment(kIn, "", kFinAndAck)});
  segments.push_back({"client's RST", connection.make_next_segment(kOut, "", kTcpRst)});
  segments.push_back({"server's RST", connection.make_next_segment(kIn, "", kTcpRst | kTcpAck)});
  return segments;
}

std::vector<HarnessInput> make_new_segments(Connection connection, const ReuseCase& reuse) {
  for (const int side : {0, 1})
    connection.initial_sequences[side] += reuse.sequence_distances[side];
  std::vector<HarnessInput> segments{
      connection.make_segment(kOut, -1, reuse.request.substr(0, reuse.syn_byte_count), kTcpSyn)};
  segments.push_back(connection.make_segment(kIn, -1, "", kSynAndAck));
  segments.push_back(connection.make_next_segment(kOut, reuse.request.substr(0, 8)));
  segments.push_back(connection.make_next_segment(kOut, reuse.request.substr(8)));
  const std::size_t cut = reuse.response.size() - 3;
  segments.push_back(connection.make_next_segment(kIn, reuse.response.substr(0, cut)));
  segments.push_back(connection.make_next_segment(kIn, reuse.response.substr(cut)));
  return segments;
}

std::vector<ReuseCase> make_reuse_cases(std::array<std::uint32_t, 2> distances) {
  const std::string good_response = kResponseHead + "harmless";
  std::vector<ReuseCase> cases;
  for (const Ending ending : {Ending::kOpen, Ending::kFin, Ending::kReset, Ending::kExpired}) {
    cases.push_back({ending, distances, 7, kGoodRequest, good_response, 0});
    cases.push_back({ending, distances, 7, kGoodRequest, kResponseHead + "MALWARE", 1});
    for (const std::size_t size : {std::size_t{0}, std::size_t{7}, kEvilRequest.size()})
      cases.push_back({ending, distances, size, kEvilRequest, good_response, 1});
  }
  return cases;
}

struct LateSegment {
  std::size_t earlier_index = 0;  // kEarlierSegmentCount is a copy of the new SYN.
  std::size_t new_index = 0;      // It precedes this segment of the new connection.
};

// The parameter tells whether the rules drop. The detector normalizes.
class IdsPortReuseTest : public testing::TestWithParam<bool> {
 protected:
  // The new connection must complete with exactly its alerts, unless a rule drops it. A late SYN
  // with its SYN-ACK looks like a third connection, and may stall it instead.
  void expect_exact_result(const ReuseCase& reuse, const std::vector<LateSegment>& late_segments) {
    const std::vector<HarnessInput> segments = make_new_segments({}, reuse);
    earlier_.resize(kEarlierSegmentCount);
    earlier_.push_back({"own SYN", segments[0]});
    send_earlier_connection(reuse.ending);
    std::string description;
    std::string drop_reason;
    std::set<std::size_t> late_indexes;
    for (std::size_t index = 0; index < segments.size() && drop_reason.empty(); ++index) {
      for (const LateSegment& late : late_segments) {
        if (late.new_index != index) continue;
        send_earlier(late.earlier_index);
        late_indexes.insert(late.earlier_index);
        description += fmt::format(", {} before {}", earlier_[late.earlier_index].name, index);
      }
      drop_reason = detector_.send(segments[index]).drop_reason;
      // A client without a SYN-ACK repeats its SYN.
      if (index == 1 && !drop_reason.empty() && detector_.send(segments[0]).is_forwarded)
        drop_reason = detector_.send(segments[1]).drop_reason;
    }
    const auto alert_count = std::ssize(detector_.take_events_of("alert"));
    detector_.release_subscriber(kClient.address);
    const bool is_stalled = drop_reason == "invalid_segment" && late_indexes.contains(kSynIndex) &&
                            late_indexes.contains(kSynAckIndex);
    const bool is_exact = alert_count == reuse.alert_count &&
                          drop_reason == (GetParam() && alert_count > 0 ? "drop_rule" : "");
    EXPECT_TRUE((is_exact || is_stalled) && detector_.take_alerts().empty()) << fmt::format(
        "ending {}, distance {}, {} bytes in the SYN{}: {} of {} alerts, drop '{}'",
        static_cast<int>(reuse.ending), reuse.sequence_distances[0], reuse.syn_byte_count,
        description, alert_count, reuse.alert_count, drop_reason);
  }

 private:
  void send_earlier(std::size_t index) { detector_.send(earlier_[index].segment); }

  void send_earlier_connection(Ending ending) {
    if (ending == Ending::kExpired) return;
    for (std::size_t index = 0; index < kOpenSegmentCount + (ending == Ending::kFin ? 2 : 0);
         ++index)
      send_earlier(index);
    if (ending == Ending::kReset) send_earlier(kClientResetIndex);
  }

  Detector detector_{
      std::regex_replace(kDropRules, std::regex("drop"), GetParam() ? "drop" : "alert"),
      {.settings = kNormalizing.settings, .partition_count = 1}};
  std::vector<NamedSegment> earlier_ = make_earlier_segments({});
};

INSTANTIATE_TEST_SUITE_P(Actions, IdsPortReuseTest, testing::Bool());

constexpr std::array<std::uint32_t, 2> kFarDistances{0x40000000, 0x90000000};

TEST_P(IdsPortReuseTest, NoLateSegmentChangesTheResult) {
  for (const auto& distances : {kFarDistances, {200'000, 300'000}, {20'000, 30'000}}) {
    for (const ReuseCase& reuse : make_reuse_cases(distances)) {
      expect_exact_result(reuse, {});
      for (std::size_t earlier = 0; earlier < kEarlierSegmentCount; ++earlier) {
        for (std::size_t index = 0; index < kNewSegmentCount && !HasFailure(); ++index) {
          expect_exact_result(reuse, {{earlier, index}});
        }
      }
    }
  }
}

TEST_P(IdsPortReuseTest, NoTwoLateSegmentsChangeTheResult) {
  std::vector<LateSegment> late_segments;
  for (std::size_t index = 0; index < kNewSegmentCount; ++index) {
    for (std::size_t earlier = 0; earlier <= kEarlierSegmentCount; ++earlier)
      late_segments.push_back({earlier, index});
  }
  for (const ReuseCase& reuse : make_reuse_cases({200'000, 300'000})) {
    for (const LateSegment& first : late_segments) {
      for (const LateSegment& second : late_segments) {
        if (first.new_index <= second.new_index && !HasFailure())
          expect_exact_result(reuse, {first, second});
      }
    }
  }
}

// A Linux client answers a late segment with a RST, and repeats its SYN.
TEST_P(IdsPortReuseTest, NoCopyOfTheSynAfterALateSegmentAndAResetChangesTheResult) {
  for (const ReuseCase& reuse : make_reuse_cases(kFarDistances)) {
    for (std::size_t earlier = 0; earlier < kEarlierSegmentCount && !HasFailure(); ++earlier)
      expect_exact_result(reuse, {{earlier, 1}, {kClientResetIndex, 1}, {kEarlierSegmentCount, 1}});
  }
}

TEST_P(IdsPortReuseTest, ACopyOfTheSynAfterALateAckAndALateSynRaisesNoSecondAlert) {
  for (const ReuseCase& reuse : make_reuse_cases({200'000, 300'000}))
    expect_exact_result(reuse, {{4, 3}, {kSynIndex, 3}, {kEarlierSegmentCount, 4}});
}

TEST(IdsReplacedConnectionTest, ALateRetransmissionAfterTheNextSynRaisesNoSecondAlert) {
  Detector detector(make_evil_rule());
  const Connection earlier = open_connection(detector);
  const HarnessInput response = earlier.make_segment(kIn, 0, "evil signature");
  const Connection next{.initial_sequences = kFarDistances};
  EXPECT_EQ(trace_packets(detector, {response, earlier.make_segment(kOut, 0, "", kTcpRst),
                                     next.make_segment(kOut, -1, "", kTcpSyn), response}),
            "a...");
}

// The client's RST and SYN are lost behind the detector.
TEST(IdsReplacedConnectionTest, AResetAndASynWithinASignatureHideNothing) {
  for (const std::int64_t syn_offset : {-1, 6, 5000, 0x40000000}) {
    Detector detector(kDropRules);
    Connection connection = open_connection(detector);
    EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kOut, "ATT"),
                                       connection.make_next_segment(kOut, "", kTcpRst),
                                       connection.make_segment(kOut, syn_offset, "", kTcpSyn),
                                       connection.make_next_segment(kOut, "ACK")}),
              "...D")
        << syn_offset;
    detector.advance_time(std::chrono::hours(3));
    EXPECT_EQ(detector.count_expiring_rows(), 0);
  }
}

TEST(IdsReplacedConnectionTest, BytesOfAConnectionWithoutStateAreDropped) {
  for (const std::uint32_t sequence : {0x40000000U, 0xc0000000U}) {
    Detector detector(kDropRules, kNormalizing);
    Connection connection = open_connection(detector);
    connection.write(detector, kOut, "ATT");
    Connection{.initial_sequences = {sequence, sequence}}.open(detector);
    Connection latest{.initial_sequences = {sequence + 0x10000000, sequence + 0x10000000}};
    latest.open(detector);
    EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kOut, "ACK"),
                                       latest.make_next_segment(kOut, "ACK")}),
              "d.");
    detector.release_subscriber(kClient.address);
    EXPECT_EQ(detector.count_expiring_rows(), 0);
  }
}

TEST(IdsReplacedConnectionTest, LateBytesOfAResetAndSupersededConnectionPass) {
  Detector detector(kDropRules);
  for (const std::uint32_t sequence : {0x10000000U, 0x20000000U, 0x30000000U}) {
    const Connection connection{.initial_sequences = {sequence, sequence}};
    connection.open(detector);
    detector.send(connection.make_segment(kOut, 0, "", kTcpRst));
  }
  const Connection first{.initial_sequences = {0x10000000, 0x10000000}};
  EXPECT_EQ(trace_packets(detector, {first.make_segment(kOut, 0, "late")}), ".");
}

TEST(IdsReplacedConnectionTest, ALateSegmentBeyondTheDepthErasesNoNewerConnection) {
  Detector detector(kDropRules, {"stream_depth = 100"});
  Connection earlier = open_connection(detector);
  earlier.write(detector, kOut, std::string(200, '.'));
  Connection connection{.initial_sequences = kFarDistances};
  connection.open(detector);
  EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kOut, "ATT"),
                                     earlier.make_next_segment(kOut, std::string(200, '.')),
                                     connection.make_next_segment(kOut, "ACK")}),
            "..D");
}

// The second SYN-ACK is lost behind the detector.
TEST(IdsReplacedConnectionTest, ASynAckWithANearbySequenceNumberHidesNoResponse) {
  for (const std::int64_t offset : {-1000, -2, 0, 1000}) {
    Detector detector(kDropRules);
    Connection connection;
    detector.send(connection.make_segment(kOut, -1, "", kTcpSyn));
    detector.send(connection.make_segment(kIn, -1, "", kSynAndAck));
    detector.send(connection.make_segment(kIn, offset, "", kSynAndAck));
    detector.send(connection.make_segment(kOut, 0, ""));
    EXPECT_EQ(download_malware(detector, connection), "drop_rule") << offset;
  }
}

TEST(IdsReplacedConnectionTest, ALateAckOfAResetConnectionDoesNotExpireTheOpenOne) {
  Detector detector(kDropRules);
  const Connection earlier = open_connection(detector);
  detector.send(earlier.make_segment(kOut, 0, "", kTcpRst));
  Connection connection{.initial_sequences = kFarDistances};
  connection.open(detector);
  connection.write(detector, kOut, "ATT");
  detector.send(earlier.make_segment(kIn, 0, ""));
  detector.advance_time(std::chrono::seconds(15));
  EXPECT_EQ(trace_packets(detector, {connection.make_next_segment(kOut, "ACK")}), "D");
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.count_expiring_rows() + detector.count_buffer_rows(), 0);
}

TEST(IdsReplacedConnectionTest, AResetMessageAlertsOnceAndDropsNoLaterConnection) {
  for (const std::string action : {"alert", "drop"}) {
    for (const std::string filter :
         {"", "threshold:type both, track by_src, count 1, seconds 9;"}) {
      Detector detector(
          fmt::format("{}{} http any any -> any any (http.request_body; url_decode; "
                      "content:\"a b\"; endswith; {} sid:4;)\n",
                      kDropRules, action, filter));
      Connection first = open_connection(detector);
      first.write(detector, kOut, "POST / HTTP/1.1\r\nContent-Length: 99\r\n\r\na%20b");
      detector.send(first.make_next_segment(kOut, "", kTcpRst));
      for (const std::uint32_t sequence : {0x10000000U, 0x20000000U}) {
        Connection connection{.initial_sequences = {sequence, sequence}};
        EXPECT_EQ(trace_packets(detector, {connection.make_segment(kOut, -1, "", kTcpSyn),
                                           connection.make_segment(kIn, -1, "", kSynAndAck),
                                           connection.make_next_segment(kOut, kGoodRequest),
                                           connection.make_next_segment(kIn, kResponseHead),
                                           connection.make_next_segment(kOut, "", kTcpRst)})
                      .find_first_of("dD"),
                  std::string::npos);
      }
      EXPECT_EQ(detector.sum_counter("matches"), 1) << action << " " << filter;
    }
  }
}

TEST(IdsReplacedConnectionTest, ALateSegmentAfterAProposedSynHidesNoRequest) {
  Detector detector(kDropRules);
  Connection first = open_connection(detector);
  const HarnessInput late = first.make_next_segment(kOut, kGoodRequest);
  detector.send(late);
  detector.send(first.make_next_segment(kOut, "", kTcpRst));
  Connection second{.initial_sequences = {2'000'000, 3'000'000}};
  second.open(detector);
  second.write(detector, kOut, kGoodRequest);
  Connection third{.initial_sequences = {4'000'000, 6'000'000}};
  EXPECT_EQ(trace_packets(detector, {third.make_segment(kOut, -1, "", kTcpSyn), late,
                                     third.make_segment(kIn, -1, "", kSynAndAck),
                                     third.make_next_segment(kOut, ""),
                                     third.make_next_segment(kOut, kEvilRequest)}),
            "....D");
}

// The first SYN-ACK is lost behind the detector, and the second has another sequence number.
TEST(IdsReplacedConnectionTest, ALateSegmentBeforeASecondSynAckHidesNoResponse) {
  Detector detector(R"(drop http any any -> any any (file.data; content:"MALWARE"; sid:1;))");
  Connection earlier = open_connection(detector);
  const HarnessInput late = earlier.make_next_segment(kOut, kGoodRequest);
  detector.send(late);
  earlier.write(detector, kIn, kResponseHead);
  detector.send(earlier.make_next_segment(kIn, "", kTcpRst | kTcpAck));
  Connection lost{.initial_sequences = {2'000'000, 3'000'000}};
  Connection connection{.initial_sequences = {2'000'000, 3'100'000}};
  EXPECT_EQ(trace_packets(detector, {lost.make_segment(kOut, -1, "", kTcpSyn),
                                     lost.make_segment(kIn, -1, "", kSynAndAck),
                                     connection.make_segment(kOut, -1, "", kTcpSyn), late,
                                     connection.make_segment(kIn, -1, "", kSynAndAck),
                                     connection.make_next_segment(kOut, ""),
                                     connection.make_next_segment(kOut, kGoodRequest),
                                     connection.make_next_segment(kIn, kResponseHead),
                                     connection.make_next_segment(kIn, "MALWARE")}),
            "........D");
}

// Returns the trace of a request on reused ports, whose SYN-ACK the detector does not see.
std::string trace_unanswered_reuse(std::uint32_t server_sequence, bool is_reset,
                                   const ChainOptions& options = {}) {
  Detector detector(kDropRules, options);
  Connection earlier{.initial_sequences = {1'000'000, 5'000'000}};
  earlier.open(detector);
  if (is_reset) detector.send(earlier.make_next_segment(kOut, "", kTcpRst));
  Connection connection{.initial_sequences = {1'020'000, server_sequence}};
  return trace_packets(detector, {connection.make_segment(kOut, -1, "", kTcpSyn),
                                  connection.make_next_segment(kOut, kEvilRequest.substr(0, 7)),
                                  connection.make_next_segment(kOut, kEvilRequest.substr(7))});
}

TEST(IdsReplacedConnectionTest, TheClientsDataAcceptsItsSynWithoutASynAck) {
  for (const bool is_reset : {false, true}) {
    EXPECT_EQ(trace_unanswered_reuse(5'020'000, is_reset), "..D") << is_reset;
  }
}

TEST(IdsReplacedConnectionTest, AnIgnoredSynHidesNoOutOfOrderData) {
  Detector detector(make_evil_rule(), kNormalizing);
  Connection connection{.initial_sequences = {1'000'000, 5'000'000}};
  connection.open(detector);
  const Connection forged{.initial_sequences = {1'020'000, 5'000'000}};
  detector.send(forged.make_segment(kOut, -1, "", kTcpSyn));
  detector.send(forged.make_segment(kOut, 0, " signature"));
  connection.write(detector, kOut, std::string(19'996, '.') + "evil");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

// The earlier connection's server would accept these segments too.
TEST(IdsReplacedConnectionTest, ALowerServerSequenceNumberWithoutASynAckHidesNoRequest) {
  const std::string trace = trace_unanswered_reuse(4'980'000, /*is_reset=*/false, kNormalizing);
  EXPECT_EQ(trace, ".dd");
}

TEST(IdsReplacedConnectionTest, ACopyOfAFastOpenSynAfterTheCloseRaisesNoSecondAlert) {
  Detector detector(make_rule("http", R"(http.uri; content:"/evil";)", 1));
  Connection connection;
  const HarnessInput syn = connection.make_segment(kOut, -1, kEvilRequest, kTcpSyn);
  connection.sent_byte_counts[0] = std::ssize(kEvilRequest);
  detector.send_batch({syn, connection.make_segment(kIn, -1, "", kSynAndAck),
                       connection.make_next_segment(kOut, ""),
                       connection.make_next_segment(kOut, "", kTcpRst), syn});
  const AlertCounts alerts = detector.take_alerts();
  EXPECT_EQ(alerts, (AlertCounts{{1, 1}}));
}

// The handshake ends the earlier connection, whose incomplete body then matches.
TEST(IdsReplacedConnectionTest,
     ADropMatchOfTheReplacedConnectionKeepsNoBlockAfterItsRuleIsRemoved) {
  const std::string body_rule =
      "drop http any any -> any any (file.data; content:\"MAL\"; endswith; sid:1;)\n";
  Detector detector(body_rule);
  Connection earlier = open_connection(detector);
  earlier.write(detector, kOut, kGoodRequest);
  earlier.write(detector, kIn, kResponseHead + "MAL");
  Connection later{.initial_sequences = {300'000'000, 400'000'000}};
  later.open(detector);
  detector.reload_rules(body_rule + "drop tcp any any -> any 80 (sid:2;)");
  EXPECT_FALSE(detector.send(later.make_segment(kOut, 0, kGoodRequest)).is_forwarded);
  detector.advance_time(std::chrono::seconds(1));
  ASSERT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
  detector.reload_rules(body_rule);
  EXPECT_TRUE(detector.send(later.make_segment(kOut, 0, kGoodRequest)).is_forwarded);
}

// Both endpoints send a FIN, the server's after lost bytes. Returns the trace of a copy of the SYN
// and of the retransmission.
std::string trace_syn_copy_after_fins(const std::string& rules, const std::string& head,
                                      const std::string& lost_bytes) {
  Detector detector(rules);
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, kGoodRequest);
  detector.send(connection.make_next_segment(kOut, "", kTcpFin | kTcpAck));
  connection.write(detector, kIn, head);
  const HarnessInput retransmission = connection.make_next_segment(kIn, lost_bytes);
  detector.send(connection.make_next_segment(kIn, "", kTcpFin | kTcpAck));
  return trace_packets(detector,
                       {Connection{}.make_segment(kOut, -1, "", kTcpSyn), retransmission});
}

TEST(IdsReplacedConnectionTest, ASynCopyAfterAFinBehindAGapHidesNoMessage) {
  EXPECT_EQ(trace_syn_copy_after_fins(kDropRules, kResponseHead + "MAL", "WARE"), ".D");
  EXPECT_EQ(trace_syn_copy_after_fins(kDropRules, kResponseHead + "MAL", "...."), "..");
}

TEST(IdsReplacedConnectionTest, ASynCopyAfterAFinBehindAGapHidesNoRawSignature) {
  const std::string trace = trace_syn_copy_after_fins(make_evil_rule(), "evil sig", "nature");
  EXPECT_EQ(trace, ".a");
}

TEST(IdsReplacedConnectionTest, ALateHandshakeEvictsNoConnectionThatOpenedLater) {
  Detector detector(kDropRules);
  const Connection late{.initial_sequences = {100'000'000, 200'000'000}};
  Connection earlier{.initial_sequences = {300'000'000, 400'000'000}};
  Connection latest{.initial_sequences = {500'000'000, 600'000'000}};
  earlier.open(detector);
  latest.open(detector);
  EXPECT_EQ(trace_packets(detector, {latest.make_next_segment(kOut, "ATT"),
                                     earlier.make_next_segment(kOut, ""),
                                     earlier.make_segment(kOut, -1, "", kTcpSyn),
                                     late.make_segment(kIn, -1, "", kSynAndAck),
                                     latest.make_next_segment(kOut, "ACK")}),
            "....D");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
