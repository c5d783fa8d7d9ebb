// Loading and reloading rule files.
#include <gmock/gmock.h>

#include "ids_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string get_load_error(const std::string& rules, const std::string& settings = "") {
  try {
    const Detector detector(rules, {.settings = settings});
  } catch (const InputError& error) {
    return error.what();
  }
  return "no error";
}

TEST(IdsRuleFileTest, I5SkipsAndReportsUnsupportedRules) {
  Detector detector(
      "# A comment.\n" + make_rule("udp", R"(content:"evil"; http.uri;)", 1) +
      make_rule("http", R"(content:"evil";)", 2) + make_rule("udp", R"(content:"evil";)", 3) +
      make_rule("udp", R"(pcre:"/evil/U";)", 4) + make_rule("udp", R"(content:"vil";)", 3) +
      make_rule("tcp", R"(content:"e"; content:"l"; within:9000;)", 5) +
      make_rule("udp", R"(content:"evil"; depth:3;)", 6) +
      make_rule("udp", R"(content:"evil"; bsize:4;)", 7) +
      "reject udp any any -> any any (content:\"evil\"; sid:8;)");
  EXPECT_THAT(
      detector.get_warnings(),
      ElementsAre(HasSubstr("test.rules:2: rule skipped: 'http.uri'"),
                  HasSubstr("test.rules:3: rule skipped: 'http'"),
                  HasSubstr("test.rules:5: rule skipped: 'pcre': the flag 'U'"),
                  HasSubstr("test.rules:6: rule skipped: 'sid': 3 is already used at test.rules:4"),
                  HasSubstr("test.rules:7: rule skipped: 'content': a match needs 9001"),
                  HasSubstr("test.rules:8: rule skipped: 'depth'"),
                  HasSubstr("test.rules:9: rule skipped: 'bsize'"),
                  HasSubstr("test.rules:10: rule skipped: 'reject'"),
                  HasSubstr("1 rules loaded, 8 skipped")));
  detector.send_udp("evil");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{3, 1}}));
}

TEST(IdsRuleFileTest, I5SkipsATextNumberWithoutAByteCount) {
  const Detector detector(make_rule("udp", "byte_test:0,>,100,0,string,dec;", 1) +
                          make_rule("udp", "byte_jump:0,0,string,hex;", 2) +
                          make_rule("udp", "byte_jump:0,0;", 3));
  EXPECT_THAT(detector.get_warnings(), ElementsAre(HasSubstr("'byte_test': a byte count of 0"),
                                                   HasSubstr("'byte_jump': a byte count of 0"),
                                                   HasSubstr("1 rules loaded, 2 skipped")));
}

TEST(IdsRuleFileTest, I5RejectsBrokenSyntaxWithLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"<html>404 Not Found</html>", "expected a rule with options in parentheses"},
      {"alert tcp any any -> any any (sid:1;", "does not end with ')'"},
      {"alert tcp any any <- any any (sid:1;)", "expected 'action protocol"},
      {"alert tcp any -> any any (sid:1;)", "expected 'action protocol"},
      {"alrt tcp any any -> any any (sid:1;)", "expected the action alert, drop or pass"},
      {"alert tcp 10.0.0.256 any -> any any (sid:1;)", "expected an address"},
      {"alert tcp any 65536 -> any any (sid:1;)", "expected an integer from 0 to 65535"},
      {"alert tcp any [1,2 -> any any (sid:1;)", "balanced square brackets"},
      {"alert tcp $OFFICE any -> any any (sid:1;)", "variable '$OFFICE' is not defined"},
      {"alert tcp any any -> any any (msg:\"x\";)", "the rule has no 'sid'"},
      {make_rule("tcp", R"(content:"abc;)"), "content: expected a value in double quotes"},
      {make_rule("tcp", R"(content:"|4g|";)"), "content: expected pairs of hexadecimal digits"},
      {make_rule("tcp", R"(content:"|41";)"), "content: expected a closing '|'"},
      {make_rule("tcp", R"(content:"";)"), "content: expected at least one byte"},
      {make_rule("tcp", R"(msg:"a" content:"b";)"), "msg: expected a semicolon"},
      {make_rule("tcp", R"(content:"b"; nocase)"), "expected 'keyword;' or 'keyword:value;'"},
      {make_rule("tcp", "nocase;"), "nocase: expected an earlier 'content'"},
      {make_rule("tcp", R"(content:"b"; depth:x;)"), "depth: expected an integer"},
      {make_rule("tcp", R"(pcre:"/(a/";)"), "pcre: missing closing parenthesis"},
      {make_rule("tcp", "flow:to_server,to_client;"), "flow: expected arguments that do not"},
      {make_rule("tcp", "threshold:type limit, count 1;"), "threshold: expected type, track"},
      {std::string("\x7f"
                   "ELF\xff\0\1",
                   7),
       R"(found '\x7fELF\xff\x00\x01')"},
  };
  for (const auto& [text, cause] : cases) {
    const std::string error = get_load_error(make_rule("tcp", "", 99) + text);
    EXPECT_THAT(error, HasSubstr("test.rules:2: ")) << text;
    EXPECT_THAT(error, HasSubstr(cause));
  }
}

TEST(IdsRuleFileTest, RejectsBadSettings) {
  EXPECT_THAT(get_load_error("", "match_span = 3"), HasSubstr("match_span"));
  EXPECT_THAT(get_load_error("", "tcp_timeout = '0s'"), HasSubstr("tcp_timeout"));
  EXPECT_THAT(get_load_error("", "limit_action = 'reset'"), HasSubstr("limit_action"));
  EXPECT_THAT(get_load_error("alert ip $A any -> any any (sid:1;)", "variables = {A = '[$A,$A]'}"),
              HasSubstr("at most 32 nested lists and variables"));
}

TEST(IdsRuleFileTest, ReadsCarriageReturnsCommentsAndContinuedLines) {
  Detector detector(
      "# comment \\\r\n"
      "alert udp any any -> any [ 79 , 80 ] ( \\\r\n  msg:\"a \\; (b) \xff\"; \\ \r\n"
      "\tcontent: \"evil\" ; sid: 1 )\r\n\r\n"
      "  #alert udp any any -> any any (sid:2;)\r\n"
      "alert udp any any -> any any (unknown; sid:3;)\r\n");
  EXPECT_THAT(detector.get_warnings(),
              ElementsAre(HasSubstr("test.rules:7:"), HasSubstr("1 rules loaded, 1 skipped")));
  detector.send_udp("evil");
  const std::vector<Json> alerts = detector.take_events();
  ASSERT_EQ(alerts.size(), 1);
  EXPECT_THAT(alerts[0]["alert"]["signature"].get<std::string>(), testing::StartsWith("a ; (b) "));
}

TEST(IdsRuleFileTest, I5ReloadKeepsFlowsAndPartialMatches) {
  const std::string kept =
      make_rule("tcp", R"(content:"first part"; content:"a long second part"; distance:0;)", 1) +
      make_rule("tcp", R"(content:"login"; flowbits:set,user; noalert;)", 2);
  Detector detector(
      make_rule("tcp", R"(content:"old"; content:"rule"; distance:0; flowbits:set,other;)", 3) +
      kept);
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "login, old, first part ........ a long second");

  detector.reload_rules(
      kept + make_rule("tcp", R"(flow:established; content:"new"; flowbits:isset,user;)", 4));
  connection.write(detector, kOut, " part, rule, new ........");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {4, 1}}));
  EXPECT_EQ(detector.count_rows("ids", "blobs"), 1) << "only the flowbits remain";
}

TEST(IdsRuleFileTest, I5FailedReloadKeepsTheOldRules) {
  Detector detector(make_rule("udp", R"(content:"evil";)"));
  EXPECT_THROW(detector.reload_rules(make_rule("udp", "", 2) + "alert udp"), InputError);
  detector.send_udp("evil");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}}));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
