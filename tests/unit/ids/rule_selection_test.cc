// Compares the alerts of random rules with a search of each rule in the whole message, which uses
// no prefilter, probe or guard.
#include <gtest/gtest.h>

#include <array>
#include <random>
#include <string>

#include "flow_fixture.h"
#include "functions/ids/payload_options.h"
#include "functions/ids/rule_syntax.h"

namespace chainkeeper::ids_testing {
namespace {

constexpr int kSelectedRuleCount = 40;

bool matches_whole_buffer(const std::string& options, std::string_view bytes) {
  ids::VariableList variables;
  ids::PayloadOptions parser(variables);
  for (const ids::RuleOption& option : ids::split_options(options))
    parser.add_option(option.keyword, option.value);
  ids::TransformScratch scratch;
  ids::SearchState state{.step_budget = ids::kUnbounded};
  return parser.take_pattern().matches_buffer(bytes, /*is_open=*/false, scratch, state);
}

class IdsRuleSelectionTest : public testing::Test {
 protected:
  int draw(int minimum, int maximum) {
    return minimum + static_cast<int>(random_() % (maximum - minimum + 1));
  }

  std::string draw_text(int min_size, int max_size) {
    std::string text(draw(min_size, max_size), ' ');
    for (char& character : text) character = "aaabbcA"[draw(0, 6)];
    return text;
  }

  std::string draw_content(bool is_relative) {
    const std::string text = draw_text(1, 4);
    const std::string content =
        fmt::format("content:\"{}\";{}", text, draw(0, 3) == 0 ? "nocase;" : "");
    if (draw(0, 2) == 0) return content + (is_relative ? "distance:0;" : "");
    return content + fmt::format("{}:{};{}:{};", is_relative ? "distance" : "offset", draw(0, 3),
                                 is_relative ? "within" : "depth",
                                 text.size() + draw(0, 1) * draw(0, 9));
  }

  std::string draw_stream_options() {
    std::string options = draw_content(/*is_relative=*/false);
    for (int count = draw(0, 2); count > 0; --count) options += draw_content(/*is_relative=*/true);
    switch (draw(0, 6)) {
      case 0:
        return options + fmt::format("pcre:\"/^.[ab]{}+c/R{}\";", draw_text(1, 3),
                                     draw(0, 1) == 0 ? "i" : "");
      case 1:
        return options + fmt::format("pcre:\"/c[bA]*[aA]{}/\";", draw_text(1, 4));
      case 2:
        return fmt::format("content:!\"{}\";startswith;", draw_text(1, 2)) + options;
      default:
        return options;
    }
  }

  std::string draw_buffer_options() {
    const std::string options = draw_content(/*is_relative=*/false);
    const std::array<std::string, 6> endings{"",
                                             "endswith;",
                                             draw_content(/*is_relative=*/true),
                                             fmt::format("bsize:{};", draw(8, 12)),
                                             fmt::format("bsize:<={};", draw(8, 12)),
                                             fmt::format("bsize:>{};", draw(0, 9))};
    return options + endings[draw(0, endings.size() - 1)];
  }

  // Sends `message` in random segments, and expects alerts of the rules for which `is_match` holds.
  template <typename Predicate>
  void check_message(Detector& detector, Connection connection, std::string_view message,
                     Predicate is_match) {
    connection.open(detector);
    connection.write(detector, kOut, message, draw(0, 1) == 0 ? draw(1, 12) : 1000);
    detector.send(connection.make_next_segment(kIn, "."));
    const AlertCounts alerts = detector.take_alerts();
    for (int index = 0; index < kSelectedRuleCount; ++index) {
      ASSERT_EQ(alerts.contains(index + 1), is_match(index))
          << "sid " << index + 1 << " in " << message;
    }
    match_count_ += alerts.size();
  }

  std::mt19937 random_{1};
  std::size_t match_count_ = 0;
};

TEST_F(IdsRuleSelectionTest, SelectsEachMatchingStreamRuleOfThePort) {
  const std::array<std::pair<std::string, std::vector<int>>, 5> port_sets{
      {{"any", {1000, 1001, 1002}},
       {"1001", {1001}},
       {"[1000,1002]", {1000, 1002}},
       {"1001:", {1001, 1002}},
       {"!1001", {1000, 1002}}}};
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    std::vector<std::string> options;
    std::string rules;
    for (int index = 0; index < kSelectedRuleCount; ++index) {
      rules += fmt::format("alert tcp any any -> any {} (flow:to_server,only_stream;{} sid:{};)\n",
                           port_sets[index % port_sets.size()].first,
                           options.emplace_back(draw_stream_options()), index + 1);
    }
    SCOPED_TRACE(rules);
    Detector detector(rules, {.settings = kUnlimitedAlerts});
    for (std::uint16_t client_port = 2000; client_port < 2030; ++client_port) {
      const std::uint16_t port = draw(1000, 1002);
      const std::string message = draw_text(1, 60);
      check_message(detector, {{kClient.address, client_port}, {kServer.address, port}}, message,
                    [&](int index) {
                      return std::ranges::count(port_sets[index % port_sets.size()].second, port) !=
                                 0 &&
                             matches_whole_buffer(options[index], message);
                    });
    }
  }
  EXPECT_GT(match_count_, 2000);
}

TEST_F(IdsRuleSelectionTest, SelectsEachMatchingBufferRule) {
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    std::vector<std::array<std::string, 2>> options;
    std::string rules;
    for (int index = 0; index < kSelectedRuleCount; ++index) {
      options.push_back({draw_buffer_options(), draw_buffer_options()});
      rules +=
          make_rule("http",
                    fmt::format("http.method;content:\"GET\";http.user_agent;{}http.referer;{}",
                                options[index][0], options[index][1]),
                    index + 1);
    }
    SCOPED_TRACE(rules);
    Detector detector(rules, {.settings = kUnlimitedAlerts});
    for (std::uint16_t client_port = 2000; client_port < 2030; ++client_port) {
      const std::array values{draw_text(1, 12), draw_text(1, 12)};
      check_message(detector, {{kClient.address, client_port}},
                    fmt::format("GET / HTTP/1.1\r\nUser-Agent: {}\r\nReferer: {}\r\n\r\n",
                                values[0], values[1]),
                    [&](int index) {
                      return matches_whole_buffer(options[index][0], values[0]) &&
                             matches_whole_buffer(options[index][1], values[1]);
                    });
    }
  }
  EXPECT_GT(match_count_, 300);
}

TEST_F(IdsRuleSelectionTest, SelectsARuleWithALengthFieldUpToItsLongestMessage) {
  const std::string options = "content:\"a\";byte_jump:1,0,from_beginning;isdataat:!2,relative;";
  Detector detector(make_rule("tcp", options));
  for (std::uint16_t size = 250; size < 262; ++size) {
    const std::string message = '\xff' + std::string(size - 1, 'a');
    check_message(detector, {{kClient.address, size}}, message,
                  [&](int index) { return index == 0 && matches_whole_buffer(options, message); });
  }
  EXPECT_GT(match_count_, 0);
}

TEST_F(IdsRuleSelectionTest, SelectsAPacketRuleByBytesThatContradictHeldOnes) {
  Detector detector(make_rule("tcp-pkt", R"(content:"evil signature";)"));
  const Connection connection = open_connection(detector);
  detector.send(connection.make_segment(kOut, 10, "good"));
  detector.send(connection.make_segment(kOut, 10, "evil signature"));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}}));
}

TEST_F(IdsRuleSelectionTest, SelectsAHeaderRuleByEitherPort) {
  Detector detector(
      "alert udp any 9000 -> any any (dsize:1; sid:1;)\n"
      "alert udp any any -> any 9001:9002 (dsize:1; sid:2;)\n"
      "alert udp any any <> any 9003 (dsize:1; sid:3;)\n");
  for (const int port : {9000, 9002, 9003, 9004, 9000 + 4096}) {
    for (const Direction direction : {kOut, kIn}) {
      detector.send(make_datagram("x", direction, kClient,
                                  {kServer.address, static_cast<std::uint16_t>(port)}));
    }
  }
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}, {3, 2}}));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
