// Rules with negative distances or patterns of variable length, in whole and in cut streams.
#include <gtest/gtest.h>

#include <random>

#include "ids_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

// Sends each message on a new connection, followed by a reply.
class MessageSender {
 public:
  explicit MessageSender(const std::string& rules, const ChainOptions& options = {})
      : detector_(rules, options) {}

  // The first segment has `first_size` bytes, and the others have `segment_size`.
  AlertCounts collect_alerts(std::string_view message, std::size_t first_size,
                             std::size_t segment_size) {
    Connection connection = open_connection(detector_, {kClient.address, ++port_});
    connection.write(detector_, kOut, message.substr(0, first_size));
    connection.write(detector_, kOut, message.substr(first_size), segment_size);
    connection.write(detector_, kIn, "-");
    return detector_.take_alerts();
  }

 private:
  Detector detector_;
  std::uint16_t port_ = 1024;
};

void check_all_cuts(std::string_view options, std::string_view message, int expected_count = 1) {
  SCOPED_TRACE(options);
  MessageSender sender(make_rule("tcp", options));
  for (std::size_t first_size = message.size(); first_size > 0; --first_size) {
    for (const std::size_t segment_size : {1400, 1}) {
      ASSERT_EQ(sender.collect_alerts(message, first_size, segment_size),
                (AlertCounts{{1, expected_count}}))
          << "first_size " << first_size << ", segment_size " << segment_size;
    }
  }
}

constexpr std::string_view kOptionalSuffixOptions =
    R"(pcre:"/powershell(\.exe)?/"; content:" -enc"; distance:0; within:5;)";

TEST(IdsSegmentCutTest, I7ACompleteRegexMatchDoesNotHideAPartialOne) {
  check_all_cuts(kOptionalSuffixOptions, "powershell.exe -enc AAAA");
  check_all_cuts(R"(content:"GET "; pcre:"/^\S+\.php/R"; content:"?cmd="; within:5;)",
                 "GET /a.php/more/b.php?cmd=");
  // The partial match starts before the complete one.
  check_all_cuts(R"(pcre:"/a very long name ends|name/"; content:"!"; within:1;)",
                 "a very long name ends!");
}

TEST(IdsSegmentCutTest, I7APartialRegexMatchContinuesAfterTheEndOfAMessage) {
  // Rule 2 makes the reply search the retained bytes as a closed window.
  Detector detector(make_rule("tcp", kOptionalSuffixOptions) +
                    make_rule("tcp", R"(content:".e"; endswith;)", 2));
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "powershell.e");
  connection.write(detector, kIn, "-");
  connection.write(detector, kOut, "xe -enc");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
}

TEST(IdsSegmentCutTest, ARegexMatchThatLaterBytesLengthenAlertsOnce) {
  const std::string run(60, 'A');
  check_all_cuts(R"(pcre:"/A{20,}/";)", run);
  check_all_cuts(R"(pcre:"/A{20,}/";)", run + "-" + run + "-", 2);
  check_all_cuts(R"(content:"AAAA"; pcre:"/A{20,}/";)", run + "-" + run, 2);
  check_all_cuts(R"(content:"id="; pcre:"/^[^&]+/R";)", "id=1,id=2,id=3&id=4", 2);
  check_all_cuts(R"(content:"GET "; pcre:"/(GET )+/R";)", "GET - GET GET GET GET GET .");
  // The second occurrence is in the bytes that might have lengthened the first.
  check_all_cuts(R"(pcre:"/key(-key-end)?/";)", "key-key-enD", 2);
  check_all_cuts(R"(pcre:"/key(-key-end)?/";)", "key-key-end");
}

TEST(IdsSegmentCutTest, AGrowingMatchEndsWithItsMessageAndSurvivesAFailover) {
  Detector detector(make_rule("tcp", R"(pcre:"/login.*/s";)"));
  Connection connection = open_connection(detector);
  for (int message_index = 0; message_index < 2; ++message_index) {
    connection.write(detector, kOut, "login a");
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
    detector.fail_over();
    connection.write(detector, kOut, "login b");
    connection.write(detector, kIn, "-");
    EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  }
}

TEST(IdsSegmentCutTest, AReplyAtACutEndsTheMessage) {
  Detector detector(make_rule("tcp", R"(content:".exe"; endswith;)") +
                    make_rule("tcp", R"(pcre:"/A{20,}/";)", 2));
  Connection connection = open_connection(detector);
  for (const std::string& part :
       {std::string("a.exe"), std::string(20, 'A'), std::string(20, 'A')}) {
    connection.write(detector, kOut, part);
    connection.write(detector, kIn, "tick");
  }
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 2}}));
}

TEST(IdsSegmentCutTest, ARegexMatchThatIsLengthenedOutOfOrderAlertsOnce) {
  for (const char middle : {'A', '-'}) {
    std::vector offsets{0, 20, 40};
    do {
      Detector detector(make_rule("tcp", R"(pcre:"/A{20,}/";)"));
      const Connection connection = open_connection(detector);
      for (const int offset : offsets) {
        detector.send(
            connection.make_segment(kOut, offset, std::string(20, offset == 20 ? middle : 'A')));
      }
      EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, middle == 'A' ? 1 : 2}}));
    } while (std::ranges::next_permutation(offsets).found);
  }
}

// The receiver cannot read the matching bytes before it has those of the gap.
TEST(IdsSegmentCutTest, ARateRuleDropsTheSegmentThatFillsTheGapBeforeAGrowingMatch) {
  Detector detector(R"(drop tcp any any -> any any (pcre:"/A{20,}/";)"
                    "detection_filter:track by_src, count 2, seconds 60; sid:1;)");
  for (std::uint16_t port = 2000; port < 2004; ++port) {
    const Connection connection = open_connection(detector, {kClient.address, port});
    for (const int offset : {10, 25, 40}) {
      detector.send(connection.make_segment(kOut, offset, std::string(15, 'A')));
    }
    const HarnessInput first = connection.make_segment(kOut, 0, std::string(10, '.'));
    for (int copy_index = 0; copy_index < 2; ++copy_index) {
      EXPECT_EQ(detector.send(first).is_forwarded, port < 2002) << port;
    }
  }
}

TEST(IdsSegmentCutTest, ARegexOfFixedLengthDoesNotWaitForAGap) {
  for (const char* pattern : {R"(a\?b)", "a[?*]b", R"((?:a)\x3fb)"}) {
    Detector detector(make_rule("tcp", fmt::format(R"(pcre:"/{}/";)", pattern)));
    const Connection connection = open_connection(detector);
    detector.send(connection.make_segment(kOut, 10, "a?"));
    detector.send(connection.make_segment(kOut, 12, "b"));
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << pattern;
  }
}

// Sends three messages in parts, with data of the peer at each cut. Unless `acknowledges_part`, the
// peer sends it before it has the preceding part, so it is no reply.
AlertCounts collect_alerts_with_peer_data(bool acknowledges_part) {
  const std::string flow = "flow:established,to_server;";
  Detector detector(make_rule("tcp", flow + R"(pcre:"/A{20,}/";)") +
                    make_rule("tcp", flow + R"(content:".exe"; endswith;)", 2) +
                    make_rule("tcp",
                              flow + R"(content:"LEN"; byte_jump:1,0,relative,from_beginning;)"
                                     R"(content:"EVIL"; within:4;)",
                              3));
  const std::vector<std::vector<std::string>> messages{
      std::vector(3, std::string(20, 'A')),
      {"get a.exe", ".txt"},
      {std::string(100, '.') + "LEN\xc8" + std::string(46, '.'), std::string(50, '.') + "EVIL"}};
  std::uint16_t port = 2000;
  AlertCounts alerts;
  for (const std::vector<std::string>& parts : messages) {
    Connection connection = open_connection(detector, {kClient.address, ++port});
    for (const std::string& part : parts) {
      if (acknowledges_part) {
        connection.write(detector, kOut, part);
        connection.write(detector, kIn, "tick");
        continue;
      }
      const HarnessInput crossing = connection.make_next_segment(kIn, "tick");
      detector.send(connection.make_next_segment(kOut, part));
      detector.send(crossing);
      detector.send(connection.make_next_segment(kIn, ""));
    }
    if (!acknowledges_part) connection.write(detector, kIn, "tick");
    for (const auto& [sid, count] : detector.take_alerts()) alerts[sid] += count;
    for (const Direction direction : {kOut, kIn}) {
      detector.send(connection.make_next_segment(direction, "", kTcpFin | kTcpAck));
    }
    EXPECT_EQ(detector.take_alerts(), AlertCounts{}) << "the reply must have ended the message";
  }
  return alerts;
}

TEST(IdsSegmentCutTest, CrossingDataOfThePeerAtACutChangesNoAlert) {
  EXPECT_EQ(collect_alerts_with_peer_data(/*acknowledges_part=*/false),
            (AlertCounts{{1, 1}, {3, 1}}));
}

TEST(IdsSegmentCutTest, AReplyAtEachCutDecidesEachPartAndHidesNoMatchAcrossParts) {
  EXPECT_EQ(collect_alerts_with_peer_data(/*acknowledges_part=*/true),
            (AlertCounts{{1, 3}, {2, 1}, {3, 1}}));
}

TEST(IdsSegmentCutTest, AJumpFromTheBeginningFollowsAnUnboundedSearch) {
  const std::string options = R"(content:"LEN"; byte_jump:1,0,relative,from_beginning;)"
                              R"(content:"EVIL"; within:4;)";
  const std::string padding(96, '.');
  check_all_cuts(options, padding + "....LEN\xc8" + padding + "EVIL");
  check_all_cuts(options, padding + "EVIL" + padding + "LEN\x60");
  check_all_cuts(R"(content:"END"; byte_jump:1,0,from_beginning; isdataat:!3,relative;)",
                 "\xff" + std::string(253, '.') + "END");
}

TEST(IdsSegmentCutTest, I7ALaterStageReadsBytesBeforeAnEarlierOne) {
  const std::string padding(60, '-');
  const std::string login = R"(content:"USER"; content:"PASS"; distance:0; content:"admin";)";
  check_all_cuts(login + "distance:-40;", padding + "USER bob PASS x admin");
  check_all_cuts(login + "distance:-22; within:5;", padding + "admin....USER bob PASS x");
}

TEST(IdsSegmentCutTest, I7AnOccurrenceReadsBytesBeforeTheEndOfThePreviousOne) {
  const std::string message = std::string(40, '-') + "id..........USER..id......PASSUSER..PASS";
  const std::string options =
      R"(content:"USER"; content:"id"; distance:-16; within:2; content:"PASS";)";
  check_all_cuts(options, message, 2);
  check_all_cuts(options + "distance:0;", message, 2);
}

TEST(IdsSegmentCutTest, I7AnOccurrenceThatEndsBeforeItsFirstContentAlertsOnce) {
  const std::string options =
      R"(content:"CCCC"; content:"AA"; distance:-8; within:2; content:"BB"; distance:0;)";
  check_all_cuts(options, "AABBCCCC");
  check_all_cuts(options + "isdataat:10,relative;", "AABBCCCC........");
}

constexpr std::array kWords{"ab", "cde", "fghi", "jklmnopqr", "S"};

std::string draw_word(std::mt19937& random) { return kWords[random() % kWords.size()]; }

std::string draw_negative_distance_options(std::mt19937& random) {
  std::string options = fmt::format("content:\"{}\";", draw_word(random));
  for (std::size_t count = 1 + random() % 3; count > 0; --count) {
    options += fmt::format("content:\"{}\";", draw_word(random));
    if (random() % 6 == 0) continue;
    options += random() % 2 == 0 ? "distance:0;" : fmt::format("distance:-{};", 1 + random() % 25);
    if (random() % 2 == 0) options += fmt::format("within:{};", 9 + random() % 12);
  }
  return options;
}

std::string draw_variable_length_options(std::mt19937& random) {
  constexpr std::array kPatterns{"{0}({1})?",  "{0}({1})*",     "{0}.{{0,20}}{1}",
                                 "{0}{1}|{0}", "{0}{1}{0}|{1}", "({0}|{1})+"};
  const std::array words{draw_word(random), draw_word(random), draw_word(random)};
  const std::string pattern =
      fmt::format(fmt::runtime(kPatterns[random() % kPatterns.size()]), words[0], words[1]);
  return (random() % 3 == 0 ? fmt::format(R"(content:"S"; pcre:"/^(?:{})/R";)", pattern)
                            : fmt::format(R"(pcre:"/{}/";)", pattern)) +
         fmt::format(R"(content:"{}"; within:{};)", words[2], words[2].size());
}

std::string draw_negation_options(std::mt19937& random) {
  std::string options = fmt::format("content:\"{}\";", draw_word(random));
  if (random() % 2 == 0) options += fmt::format("content:\"{}\"; distance:0;", draw_word(random));
  for (std::size_t count = 1 + random() % 2; count > 0; --count) {
    const std::array words{draw_word(random), draw_word(random)};
    options += fmt::format("content:!\"{}{}\";", words[0], words[1]);
  }
  return options;
}

// Each rule has its own detector, because bytes that another rule retains would hide a defect.
void compare_random_cuts(std::string (*draw_options)(std::mt19937&), bool compares_counts,
                         const ChainOptions& options = {}) {
  std::size_t matching_message_count = 0;
  for (int seed = 1; seed <= 200; ++seed) {
    std::mt19937 random(seed);
    const std::string rule = make_rule("tcp", draw_options(random));
    MessageSender sender(rule, options);
    for (int message_count = 0; message_count < 20; ++message_count) {
      std::string message;
      for (std::size_t count = 3 + random() % 40; count > 0; --count) message += draw_word(random);
      const std::size_t segment_size = 1 + random() % 20;
      SCOPED_TRACE(fmt::format("{}{} in segments of {}", rule, message, segment_size));
      const AlertCounts expected = sender.collect_alerts(message, 0, message.size());
      const AlertCounts actual = sender.collect_alerts(message, 0, segment_size);
      matching_message_count += expected.size();
      if (compares_counts) {
        ASSERT_EQ(actual, expected);
      } else {
        ASSERT_GE(actual.size(), expected.size());
      }
    }
  }
  EXPECT_GT(matching_message_count, 1000);
}

TEST(IdsSegmentCutTest, I7RandomNegativeDistancesAlertEquallyInAnyCut) {
  compare_random_cuts(draw_negative_distance_options, /*compares_counts=*/true);
}

TEST(IdsSegmentCutTest, RandomNegationsExpireEquallyInAnyCut) {
  compare_random_cuts(draw_negation_options, /*compares_counts=*/true,
                      {.settings = "match_span = 64"});
}

// A greedy pattern may also match at the end of a segment, so the counts can differ.
TEST(IdsSegmentCutTest, I7NoCutHidesARandomPatternOfVariableLength) {
  compare_random_cuts(draw_variable_length_options, /*compares_counts=*/false);
}

}  // namespace
}  // namespace chainkeeper::ids_testing
