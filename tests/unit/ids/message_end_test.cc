// Conditions on absent bytes, which only later bytes or the end of a message decide.
#include <gmock/gmock.h>

#include <random>

#include "flow_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

constexpr std::string_view kSuffixOptions = R"(content:".exe"; endswith;)";

// Returns the alerts for `message` in segments of `segment_size` bytes, followed by a reply.
AlertCounts collect_message_alerts(Detector& detector, std::uint16_t port, std::string_view message,
                                   std::size_t segment_size) {
  Connection connection = open_connection(detector, {kClient.address, port});
  for (std::size_t offset = 0; offset < message.size(); offset += segment_size) {
    connection.write(detector, kOut, message.substr(offset, segment_size), segment_size);
    detector.send(connection.make_next_segment(kIn, ""));
  }
  connection.write(detector, kIn, "-");
  return detector.take_alerts();
}

TEST(IdsMessageEndTest, I7CutsChangeNoResult) {
  struct MessageCase {
    std::string_view options;
    std::string_view matching_message;
    std::string_view other_message;
  };
  for (const MessageCase& test : std::vector<MessageCase>{
           {kSuffixOptions, "a.exe.exe", "a.exe.txt"},
           {R"(content:"GET "; content:!"ok"; within:8;)", "GET /no", "GET /ok"},
           {R"(content:"GET "; content:!"ok"; distance:0;)", "ok GET /no", "GET /long/path/ok"},
           {R"(content:"GET "; content:!"/ok"; endswith; distance:0;)", "GET /ok/", "GET /ok"},
           {R"(content:"GET "; pcre:!"/^\/o+k/R";)", "GET /ooo", "GET /oook"},
           {R"(content:"evil"; pcre:!"/sa+fe/";)", "evil saaa", "evil saaafe"},
           {R"(content:"evil"; isdataat:!3,relative;)", "an evil..", "an evil..."},
           {R"(content:"evil"; isdataat:!9;)", "an evil..", "an evil..."},
           {R"(pcre:"/id=\d+$/";)", "..id=12345", "..id=12345x"},
           {R"(pcre:"/evil\b/";)", "an evil", "an evildoer"},
           {R"(pcre:"/evil(?!doer)/";)", "an evildoe", "an evildoer"},
           {R"(content:"t3 "; startswith; content:"|0a 0a|"; endswith;)", "t3 a\n\n",
            "t3 a\n\nb"}}) {
    SCOPED_TRACE(test.options);
    Detector detector(make_rule("tcp", test.options));
    std::uint16_t port = 0;
    for (std::size_t size = 1; size <= 20; ++size) {
      EXPECT_EQ(collect_message_alerts(detector, ++port, test.matching_message, size), kOneAlert)
          << size;
      EXPECT_EQ(collect_message_alerts(detector, ++port, test.other_message, size), AlertCounts{})
          << size;
    }
  }
}

TEST(IdsMessageEndTest, I7RandomMessagesAlertEquallyInAnyCutAndOrder) {
  constexpr std::array kLeads{R"(content:"ab";)", R"(content:"abca";)", R"(pcre:"/a[bc]a/";)"};
  constexpr std::array kConditions{
      R"(content:!"cc"; within:6;)", R"(content:!"ccc"; distance:1;)",
      R"(content:!"bbbb";)",         R"(content:"c"; within:4; endswith;)",
      R"(isdataat:!9,relative;)",    R"(pcre:!"/^b+c/R";)",
      R"(pcre:"/^[ab]{0,3}$/R";)",   R"(content:!"a"; within:2; content:"cb"; distance:0;)"};
  std::string rules;
  for (int sid = 0; const char* lead : kLeads) {
    for (const char* condition : kConditions)
      rules += make_rule("tcp", std::string(lead) + condition, ++sid);
  }
  // The messages are longer than match_span, which bounds the negated searches.
  Detector detector(rules, {.settings = kUnlimitedAlerts + "match_span = 64"});
  std::mt19937 random(1);
  std::size_t alerting_rule_count = 0;
  for (std::uint16_t port = 1; port < 900; port += 3) {
    std::string message(1 + random() % 150, ' ');
    std::ranges::generate(message, [&] { return "abc"[random() % 3]; });
    SCOPED_TRACE(message);
    const AlertCounts expected = collect_message_alerts(detector, port, message, message.size());
    alerting_rule_count += expected.size();
    const std::size_t size = 1 + random() % 12;
    ASSERT_EQ(collect_message_alerts(detector, port + 1, message, size), expected) << size;

    Connection connection = open_connection(detector, {kClient.address, std::uint16_t(port + 2)});
    std::vector<HarnessInput> segments;
    for (std::size_t offset = 0; offset < message.size(); offset += size) {
      segments.push_back(connection.make_next_segment(kOut, message.substr(offset, size)));
    }
    std::ranges::shuffle(segments, random);
    detector.send_batch(segments);
    detector.fail_over();
    connection.write(detector, kIn, "-");
    ASSERT_EQ(detector.take_alerts(), expected) << "reordered segments of " << size;
  }
  EXPECT_GT(alerting_rule_count, 1000);
}

TEST(IdsMessageEndTest, ABoundedNegationAlertsOnceItsBytesHaveArrived) {
  Detector detector(make_rule("tcp", R"(content:"GET "; content:!"ok"; within:8;)"));
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "GET /indexo");
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  connection.write(detector, kOut, "x");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsMessageEndTest, ADropRuleStopsTheSegmentThatCouldEndItsMessage) {
  for (const std::string options :
       {R"(content:"a.exe"; endswith;)", R"(content:"run"; pcre:"/\.exe$/";)",
        R"(content:"a.exe"; content:!"signed";)", R"(content:"a.exe"; isdataat:!1,relative;)"}) {
    Detector detector("drop tcp any any -> any 80 (" + options + " sid:1;)");
    Connection connection = open_connection(detector);
    EXPECT_TRUE(detector.send(connection.make_next_segment(kOut, "run a.e")).is_forwarded);
    EXPECT_EQ(detector.send(connection.make_next_segment(kOut, "xe")).drop_reason, "drop_rule")
        << options;
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
    Connection other = open_connection(detector, {kClient.address, 1});
    EXPECT_TRUE(detector.send(other.make_next_segment(kOut, "run a.exe signed")).is_forwarded);
  }
}

TEST(IdsMessageEndTest, APassRuleOnTheSameMessageEndCancelsTheDrop) {
  Detector detector(R"(drop tcp any any -> any 80 (content:".exe"; endswith; sid:1;)
                       pass tcp any any -> any 80 (content:"good.exe"; endswith; sid:2;))");
  Connection connection = open_connection(detector);
  EXPECT_TRUE(detector.send(connection.make_next_segment(kOut, "run good.exe")).is_forwarded);
}

TEST(IdsMessageEndTest, ADropOfBytesThatHaveBeenForwardedIsReportedAsAllowed) {
  for (const bool is_closed : {true, false}) {
    Detector detector(
        R"(drop http any any -> any 80 (http.request_body; content:"x"; endswith; sid:1;))");
    Connection connection = open_connection(detector);
    connection.write(detector, kOut, "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\nx");
    if (is_closed) {
      EXPECT_FALSE(
          detector.send(connection.make_next_segment(kOut, "", kTcpFin | kTcpAck)).is_forwarded);
    }
    detector.advance_time(std::chrono::hours(3));
    const std::vector<Json> alerts = detector.take_events_of("alert");
    ASSERT_EQ(alerts.size(), 1);
    EXPECT_EQ(alerts[0]["alert"]["action"], "allowed");
  }
}

TEST(IdsMessageEndTest, ANegatedContentHidesNoLaterMessage) {
  Detector detector(make_rule("tcp", R"(content:"SHUTDOWN"; content:!"token=";)"));
  Connection connection = open_connection(detector);
  for (const std::string message : {"STATUS token=1", "SHUTDOWN now", "token=2 SHUTDOWN",
                                    "SHUTDOWN token=3", "PING", "SHUTDOWN now"}) {
    connection.write(detector, kOut, message, 5);
    connection.write(detector, kIn, "ok");
    EXPECT_EQ(detector.take_alerts().size(), message == "SHUTDOWN now" ? 1 : 0) << message;
  }
}

TEST(IdsMessageEndTest, TheAlertAtAReplyNamesTheSender) {
  Detector detector(make_rule("tcp", R"(content:".exe"; endswith;)"));
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "a.exe");
  connection.write(detector, kIn, "MZ");
  const std::vector<Json> alerts = detector.take_events_of("alert");
  ASSERT_EQ(alerts.size(), 1);
  EXPECT_EQ(alerts[0]["src_port"], kClient.port);
}

TEST(IdsMessageEndTest, AResetOrTheFlowTimeoutEndsAMessage) {
  for (const std::string action : {"alert", "drop"}) {
    SCOPED_TRACE(action);
    Detector detector(action +
                      R"( tcp any any -> any any (content:".exe"; endswith; sid:1;))"
                      "\n" +
                      make_rule("tcp",
                                std::string(kSuffixOptions) +
                                    "threshold:type limit, track by_flow, count 1, seconds 9;",
                                2));
    Connection reset = open_connection(detector, {kClient.address, 1});
    reset.write(detector, kOut, "a.exe");
    detector.send(reset.make_next_segment(kOut, "", kTcpRst));
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
    open_connection(detector).write(detector, kOut, "a.exe");
    detector.advance_time(std::chrono::hours(3));
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
    EXPECT_EQ(detector.count_expiring_rows(), 0);
  }
}

TEST(IdsMessageEndTest, I11AnAlertAtFlowExpiryHasThePublicEndpoint) {
  Detector detector(make_rule("tcp", kSuffixOptions), {.earlier_functions = kNatFunction});
  Connection connection;
  const PacketBytes syn = detector.send(connection.make_segment(kOut, -1, "", kTcpSyn)).bytes;
  connection.write(detector, kOut, "a.exe");
  detector.fail_over();
  detector.advance_time(std::chrono::hours(3));
  const std::vector<Json> alerts = detector.take_events_of("alert");
  ASSERT_EQ(alerts.size(), 1);
  EXPECT_EQ(alerts[0].at("public_ip"),
            to_string(IpAddress::from_ipv4(load_big_endian32(&syn[12]))));
  EXPECT_EQ(alerts[0].at("public_port"), load_big_endian16(&syn[20]));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsMessageEndTest, AFinThatOvertakesDataEndsTheMessageOnceItIsAcknowledged) {
  Detector detector(make_rule("tcp", kSuffixOptions));
  Connection connection = open_connection(detector);
  detector.send(connection.make_segment(kOut, 10, "", kTcpFin | kTcpAck));
  connection.write(detector, kOut, "a.exeb.exe", 5);
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  ++connection.sent_byte_counts[0];
  detector.send(connection.make_next_segment(kIn, ""));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsMessageEndTest, EachMessageOfAConversationIsDecidedByItsReply) {
  Detector detector(make_rule("tcp", kSuffixOptions) +
                    make_rule("tcp", R"(content:"RUN"; startswith; content:"exe"; endswith;)", 2));
  for (const bool has_handshake : {true, false}) {
    Connection connection{{kClient.address, has_handshake}};
    if (has_handshake) connection.open(detector);
    for (const std::string_view message : {"a.exe", "RUN b.txt", "RUN the file c.exe"}) {
      connection.write(detector, kOut, message);
      connection.write(detector, kIn, "OK");
    }
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}, {2, 1}}));
  }
}

TEST(IdsMessageEndTest, I5SkipsANegationThatNeedsMoreThanMatchSpan) {
  const Detector detector(make_rule("tcp", R"(content:"a"; content:!"b"; within:9000;)"));
  EXPECT_THAT(detector.get_warnings().front(), testing::HasSubstr("match_span is 8192"));
}

TEST(IdsMessageEndTest, TheEndOfACaptureEndsEachMessageOnce) {
  Detector detector(make_rule("tcp", kSuffixOptions));
  open_connection(detector).write(detector, kOut, "a.exe");
  open_connection(detector, kClientV6, kServerV6).write(detector, kIn, "a.exe");
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  detector.finish_capture();
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}}));
  detector.fail_over();
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
}

}  // namespace
}  // namespace chainkeeper::ids_testing
