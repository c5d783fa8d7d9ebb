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
      "# A comment.\n" + make_rule("udp", R"(content:"evil"; lua:a.lua;)", 1) +
      make_rule("modbus", R"(content:"evil";)", 2) + make_rule("udp", R"(content:"evil";)", 3) +
      make_rule("udp", R"(pcre:"/evil/z";)", 4) + make_rule("udp", R"(content:"vil";)", 3) +
      make_rule("udp", "lua:b.lua;", 5) + make_rule("udp", R"(content:"evil"; depth:3;)", 6) +
      make_rule("udp", R"(content:"evil"; bsize:4;)", 7) +
      "config udp any any -> any any (content:\"evil\"; sid:8;)");
  EXPECT_THAT(
      detector.get_warnings(),
      ElementsAre(HasSubstr("test.rules:2: rule skipped: 'lua'"),
                  HasSubstr("test.rules:3: rule skipped: 'modbus'"),
                  HasSubstr("test.rules:5: rule skipped: 'pcre': the flag 'z'"),
                  HasSubstr("test.rules:6: rule skipped: 'sid': 3 is already used at test.rules:4"),
                  HasSubstr("test.rules:7: rule skipped: 'lua'"),
                  HasSubstr("test.rules:8: rule skipped: 'depth'"),
                  HasSubstr("test.rules:9: rule skipped: 'bsize'"),
                  HasSubstr("test.rules:10: rule skipped: 'config'"),
                  HasSubstr("skipped by cause: 2 'lua', 1 'bsize', 1 'config', 1 'depth', "
                            "1 'modbus', 1 'pcre', 1 duplicate sid"),
                  HasSubstr("1 rules loaded, 8 skipped")));
  detector.send_udp("evil");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{3, 1}}));
}

TEST(IdsRuleFileTest, ReadsTheSpellingsThatSuricataReads) {
  for (
      const std::string rule : {
          R"(ALERT UDP ANY Any -> any any (CONTENT:"EVIL"; NoCase; SID:1;))",
          R"(alert udp any any => any any (content:"evil"; sid:1;))",
          R"(alert udp 100.64.0.1/255.255.0.0 any -> !100.0.0.0/255.0.0.0 any (sid:1;))",
          R"(alert udp $MODBUS_CLIENT any -> any !$SIP_PORTS (content:"evil"; sid:1;))",
          R"(alert udp any any -> any any (msg:"a) # b"; content:"evil"; sid:1;) # (c); d)",
          R"(alert udp any any -> any any (content:"evil"; sid:1)#comment)",
          R"(alert udp any any -> any any (msg:"a "quoted" word"; content:"evil"; sid:1;))",
          R"(alert udp any any -> any any (pcre:/ev.l/i; sid:1;))",
          R"(alert udp any any -> any any (requires:version >= 9 | >= 7.0.3 < 8; sid:1;))",
          R"(alert udp any any -> any any (pcre:"/(e)(v)il/i, flow:a/b, pkt:c"; sid:1;))",
          R"(alert udp any any -> any any(content:"|65,7 6|"; offset:+0; depth:0X2; prefilter; sid:1;))",
          R"(alert udp any any -> any any (content:"ev"; isdataat:2,relative,rawbytes; sid:1;))",
      }) {
    SCOPED_TRACE(rule);
    const std::string error = get_load_error(rule);
    EXPECT_EQ(error, "no error");
    if (error != "no error") continue;
    Detector detector(rule);
    detector.send_udp("evil");
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
  }
}

TEST(IdsRuleFileTest, SkipsATransactionalRuleThatTestsBuffers) {
  for (const std::string options : {R"(tls.sni; content:"a"; tls.cert_subject; content:"b";)",
                                    R"(http.stat_code; content:"200";)"}) {
    const std::string rule = "alert tcp any any => any 443 (" + options + " sid:2;)\n";
    EXPECT_THAT(Detector(rule + make_evil_rule()).get_warnings(),
                testing::Contains(HasSubstr("both a request and its response")));
  }
}

TEST(IdsRuleFileTest, KeepsTheHighestRevisionOfASignature) {
  Detector detector(make_rule("udp", R"(content:"old"; rev:1;)") +
                    make_rule("udp", R"(content:"new"; rev:3;)") +
                    make_rule("udp", R"(content:"old"; rev:2;)") +
                    make_rule("udp", R"(requires:version >= 8; content:"old"; rev:4;)"));
  EXPECT_THAT(detector.get_warnings()[0], HasSubstr("test.rules:1: rule skipped"));
  detector.send_udp("old");
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  detector.send_udp("new");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsRuleFileTest, NamesARuleThatCanNeverMatch) {
  for (const std::string rule : {
           "alert tcp $EXTERNAL_NET any -> $HOME_NET any (sid:1;)",
           "alert tcp any [80,!80] -> any any (sid:1;)",
           "alert tcp 192.0.2.1 any -> 2001:db8::1 any (sid:1;)",
           "alert icmp any any -> any 80 (sid:1;)",
           R"(alert udp any any -> any any (content:"evil"; offset:2; dsize:<6; sid:1;))",
           R"(alert dns any any -> any any (dns.query; content:"evil"; bsize:3; sid:1;))",
           "alert tcp any any -> any any (flowbits:isset,unknown; sid:1;)",
       }) {
    const Detector detector(rule, {.settings = "variables = {HOME_NET = 'any'}"});
    EXPECT_THAT(detector.get_warnings()[0], testing::ContainsRegex("test.rules:1: .*the rule can"))
        << rule;
  }
}

TEST(IdsRuleFileTest, LoadsARuleThatExceedsTheMatchSpan) {
  Detector detector(make_rule("tcp", R"(content:"one"; content:"two"; within:9000;)"));
  EXPECT_THAT(detector.get_warnings()[0], HasSubstr("test.rules:1: the rule reads up to 9003"));
  open_connection(detector).write(detector, kOut, "one" + std::string(8000, '.') + "two");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsRuleFileTest, RejectsAFileWithoutUsableRules) {
  EXPECT_THAT(get_load_error("\n<html>404 Not Found</html>"),
              HasSubstr("test.rules:2: expected a"));
  EXPECT_THAT(get_load_error(make_rule("tcp", "nocase;")), HasSubstr("test.rules:1: nocase"));
}

TEST(IdsRuleFileTest, I5SkipsBrokenSyntaxWithLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"<html>404 Not Found</html>", "expected a rule with options in parentheses"},
      {"alert tcp any any -> any any (sid:1;", "does not end with ')'"},
      {"alert tcp any any <- any any (sid:1;)", "expected 'action protocol"},
      {"alert tcp any -> any any (sid:1;)", "expected 'action protocol"},
      {"alrt tcp any any -> any any (sid:1;)", "expected the action alert, drop, reject or pass"},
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
    const Detector detector(make_rule("tcp", "", 99) + text);
    EXPECT_THAT(detector.get_warnings(),
                ElementsAre(testing::AllOf(HasSubstr("test.rules:2: "), HasSubstr(cause)),
                            HasSubstr("1 malformed"), HasSubstr("1 rules loaded, 1 skipped")));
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
              ElementsAre(HasSubstr("test.rules:7:"), HasSubstr("by cause"),
                          HasSubstr("1 rules loaded, 1 skipped")));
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
  EXPECT_EQ(detector.count_blob_rows(), 1) << "only the flowbits remain";
}

TEST(IdsRuleFileTest, I5FailedReloadKeepsTheOldRules) {
  Detector detector(make_rule("udp", R"(content:"evil";)"));
  EXPECT_THROW(detector.reload_rules("alert udp"), InputError);
  detector.send_udp("evil");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}}));
}

TEST(IdsRuleCommentTest, ABackslashAfterATrailingCommentHidesNoRule) {
  Detector detector("alert udp any any -> any any (sid:1;) # see C:\\\n" + make_rule("udp", "", 2));
  detector.send_udp("x");
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}}));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
