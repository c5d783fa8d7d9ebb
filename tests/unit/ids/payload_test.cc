// The payload keywords, in a datagram and in a stream that is cut in every way.
#include <gtest/gtest.h>

#include <random>

#include "ids_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

using namespace std::string_view_literals;

struct PayloadCase {
  std::string_view options;
  std::vector<std::string_view> matching_payloads;
  std::vector<std::string_view> other_payloads;
  // The rule is anchored, and matches from the start of a segment of some of `other_payloads`.
  bool depends_on_segment_start = false;
};

void check_payload(Detector& detector, std::string_view payload, bool should_match,
                   bool cuts_stream, bool has_absence_condition, Endpoint& client) {
  SCOPED_TRACE(testing::PrintToString(payload));
  const AlertCounts expected = should_match ? AlertCounts{{1, 1}} : AlertCounts{};
  detector.send_udp(payload);
  EXPECT_EQ(detector.take_alerts(), expected) << "UDP";
  for (std::size_t segment_size = cuts_stream ? 1 : payload.size(); segment_size <= payload.size();
       ++segment_size) {
    ++client.port;
    Connection connection = open_connection(detector, client);
    connection.write(detector, kOut, payload, segment_size);
    if (has_absence_condition) detector.send(connection.make_next_segment(kOut, "", kTcpFin));
    EXPECT_EQ(detector.take_alerts(), expected) << "segments of " << segment_size;
  }
}

void check_cases(const std::vector<PayloadCase>& cases) {
  for (const PayloadCase& test : cases) {
    SCOPED_TRACE(test.options);
    Detector detector(make_rule("ip", test.options));
    ASSERT_EQ(detector.get_warnings().size(), 1) << detector.get_warnings().front();
    Endpoint client = kClient;
    // Any other rule must alert before its message ends.
    const bool has_absence_condition = test.options.find(":!") != std::string_view::npos ||
                                       test.options.ends_with("endswith;") ||
                                       test.options.find("from_end") != std::string_view::npos;
    for (const std::string_view payload : test.matching_payloads)
      check_payload(detector, payload, true, true, has_absence_condition, client);
    for (const std::string_view payload : test.other_payloads) {
      // Each segment is also a buffer of its own for an anchored rule.
      const bool cuts_stream = !test.depends_on_segment_start &&
                               test.options.find("depth") == std::string_view::npos &&
                               test.options.find("offset:") == std::string_view::npos;
      check_payload(detector, payload, false, cuts_stream, has_absence_condition, client);
    }
  }
}

TEST(IdsPayloadTest, I1MatchesContent) {
  check_cases({
      {R"(content:"evil";)", {"evil", "an evil one", "evevil"}, {"EVIL", "evi", "ev il"}},
      {R"(content:"a literal longer than the tail"; nocase;)",
       {"A Literal LONGER than the tail", "a literal long a literal longer than the tail."},
       {"a literal longer than the tai!"}},
      {R"(content:"a|00 FF0d|b";)", {"xa\0\xff\rbx"sv}, {"a|00 FF0d|b"}},
      {R"(content:"q\"\;\\\:\|z";)", {R"(q";\:|z)"}, {R"(q\"\;\\\:\|z)"}},
      {R"(content:"|00 00 00 01|";)", {"x\0\0\0\0\1"sv}, {"x\0\0\1"sv}},
      {R"(content:"x";)", {"aaaaaaaaaaaaaxaaa"}, {"aaaaaaaaaaaaaaa"}},
      {R"(content:"one"; content:"two";)", {"one ........ two", "two ........ one"}, {"one one"}},
      {R"(content:"abc"; offset:2;)", {"..abc", "..........abc"}, {".abc"}},
      {R"(content:"abc"; depth:5;)", {"abc", "..abc"}, {"...abc"}},
      {R"(content:"abc"; offset:10; depth:4;)",
       {"..........abc", "...........abc"},
       {".........abc", "............abc"}},
      {R"(content:"ab"; content:"cd"; distance:2;)",
       {"ab..cd", "ab...............cd"},
       {"ab.cd", "cd..ab"}},
      {R"(content:"ab"; content:"cd"; within:12;)",
       {"abcd", "ab..........cd"},
       {"ab...........cd"}},
      {R"(content:"ab"; content:"cd"; distance:1; within:3;)",
       {"ab.cd", "ab..cd"},
       {"abcd", "ab...cd"}},
      {R"(content:"def"; content:"abc"; distance:-6; within:3;)",
       {"..........abcdef"},
       {"abc.def"}},
      {R"(content:"def"; content:"abc"; distance:-16; within:3;)",
       {".....abc..........def"},
       {".....abc...........def"}},
  });
}

TEST(IdsPayloadTest, I1MatchesNegatedContent) {
  check_cases({
      {R"(content:"evil"; content:!"safe";)", {"evil"}, {"safe ............ evil", "evil safe"}},
      {R"(content:"ab"; content:!"x"; within:3; content:"end"; distance:0;)",
       {"ab...x end"},
       {"ab..x ......... end"}},
      {R"(content:"ab"; content:!"x"; distance:0; content:"end"; distance:0;)",
       {"x ab end"},
       {"ab ......... x ......... end"}},
  });
}

TEST(IdsPayloadTest, I1MatchesRegularExpressions) {
  check_cases({
      {R"(pcre:"/id=[0-9]{12}x/";)",
       {"..id=123456789012x", "id=1id=123456789012x"},
       {"id=12345678901x"}},
      {R"(pcre:"/[a-c]{10}z/i";)", {"..ABCabcABCaZ"}, {"abcabcabcz"}},
      {R"(pcre:"/start.end/s";)", {"start\nend"}, {"startend"}},
      {R"(content:"id"; pcre:"/^.{12}x/Rs";)", {"id............x"}, {"id...........x."}},
      {R"(pcre:"/start.end/";)", {"start-end"}, {"start\nend"}},
      {R"(pcre:"/^Host: e/m";)", {"GET / HTTP\nHost: e"}, {}},
      {R"(pcre:"/a b  c # comment/x";)", {"..abc"}, {"a b  c"}},
      {R"(pcre:"/(?:red|green)+(blue|\x41)/";)", {"..........redgreenblue", "greenA"}, {"blue"}},
      {R"(content:"user "; pcre:"/^\s*root\x3b/R";)", {"user            root;"}, {"user x root;"}},
      {R"(content:"user "; pcre:"/ro+t/R";)", {"user ................ rooot"}, {"root user "}},
      {R"(content:"=key"; pcre:"/[a-z]{12}=k/";)", {"abcdefghijkl=key"}, {"abc=key"}},
      {R"(content:"evil"; pcre:!"/sa+fe/";)", {"evil"}, {"saaaaaaaaaaafe .......... evil"}},
  });
}

TEST(IdsPayloadTest, I2MatchesBufferEnds) {
  check_cases({
      {R"(content:"GET "; startswith;)", {"GET /"}, {" GET /"}, true},
      {R"(content:".exe"; endswith;)", {"a.exe"}, {"a.exe."}},
      {R"(content:"ab"; isdataat:12,relative;)", {"ab123456789012"}, {"ab12345678901"}},
      {R"(content:"ab"; isdataat:!1,relative;)", {"..ab"}, {"ab."}},
      {R"(content:"ab"; isdataat:12;)", {"ab34567890123"}, {"ab3456789012"}},
      {R"(content:"ab"; isdataat:!12;)", {"..........ab"}, {"...........ab"}},
  });
}

TEST(IdsPayloadTest, I2MatchesNumbers) {
  check_cases({
      {R"(content:"L"; byte_test:2,>,258,10,relative;)",
       {"L..........\x01\x03"},
       {"L..........\x01\x02", "L..........\x01"}},
      {R"(content:"L"; byte_test:2,=,0x0102,0,relative,little;)", {"L\x02\x01"}, {"L\x01\x02"}},
      {R"(content:"L"; byte_test:1,!&,0x80,0,relative;)", {"L\x7f"}, {"L\x81"}},
      {R"(content:"L"; byte_test:1,=,3,0,relative,bitmask 0x30;)", {"L\xf1"}, {"L\x21"}},
      {R"(content:"L"; byte_test:3,>=,255,0,relative,string,hex;)", {"L0fF"}, {"L0fe", "Lxyz"}},
      {R"(content:"L"; byte_test:4,=,255,0,relative,string,hex;)", {"L0XFF", "L+0ff"}, {"L0XFE"}},
      {R"(byte_test:1,=,65,9; content:"end";)",
       {".........A.........end"},
       {".........B.........end"},
       true},
      {R"(content:"J"; byte_jump:1,0,relative; content:"x"; within:1;)",
       {"J\x0a..........x"},
       {"J\x0a.........x."}},
      {R"(content:"J"; byte_jump:1,0,relative,multiplier 3,align,post_offset -1; content:"x"; within:1;)",
       {"J\x02.......x"},
       {"J\x02......x."}},
      {R"(content:"J"; byte_jump:2,0,relative,string,dec,from_beginning; content:"x"; within:1;)",
       {".J12........x"},
       {".J12.........x"},
       true},
      {R"(content:"E"; byte_extract:1,0,size,relative; content:"x"; distance:size; within:1;)",
       {"..........E\x0a..........x"},
       {"E\x0a.x.........."}},
      {R"(byte_extract:1,0,first; byte_test:1,>,first,10;)", {"a.........b"}, {"b.........a"}},
  });
}

TEST(IdsPayloadTest, ReadsTextNumbersAsSuricataDoes) {
  check_cases({
      {R"(content:"L"; byte_test:4,=,8,0,relative,string;)",
       {"L010 ", "L0x8.", "L\n 8."},
       {"L08  "}},
      {R"(content:"L"; byte_test:3,=,10,0,relative,string,DEC;)", {"L010"}, {"L0xa"}},
      {R"(content:"L"; byte_test:1,=,010,0,relative;)", {"L\x08"}, {"L\x0a"}},
      {R"(content:"L"; byte_test:2,>,1000,0,relative,string,dec;)", {"L-1"}, {"L+1"}},
      {R"(content:"L"; byte_test:20,<,9,0,relative,string,dec;)",
       {"L00000000000000000001"},
       {"L18446744073709551617"}},
      {R"(content:"J"; byte_jump:4,0,relative,string,dec; content:"x"; within:1;)",
       {"J2..x...."},
       {"J2.....x."}},
      {R"(content:"E"; byte_extract:4,0,n,relative,string; content:"x"; distance:n; within:1;)",
       {"E010..........x"},
       {"E010........x...."}},
  });
}

TEST(IdsPayloadTest, MatchesNumbersOfVariableSize) {
  check_cases({
      {R"(content:"L:"; byte_test:0,>,100,0,relative,string,dec;)",
       {"L: 101\r", "L:1000000000000 "},
       {"L: 100\r", "L:x101 "}},
      {R"(content:"L:"; byte_test:0,=,1,0,relative,string;)", {"L:1 "}, {"L:12 "}},
      {R"(content:"V"; byte_extract:1,0,n,relative; byte_test:n,=,0x0102,0,relative;)",
       {"V\x02\x01\x02"},
       {"V\x01\x01\x02", "V\x09........."}},
      {R"(content:"V"; byte_extract:1,0,n,relative; byte_jump:n,0,relative; content:"x"; within:1;)",
       {"V\x02\0\x01.x"sv},
       {"V\x01\0\x01.x"sv}},
      {R"(content:"V"; byte_test:8,=,0xffffffffffffffff,0,relative;)",
       {"V\xff\xff\xff\xff\xff\xff\xff\xff"},
       {"V........"}},
  });
}

TEST(IdsPayloadTest, MatchesJumpsAndSizesAtTheBufferStart) {
  check_cases({
      {R"(content:"cd"; byte_jump:0,0,relative,post_offset -9; content:"ab"; within:2;)",
       {"abcd"},
       {".abcd"}},
      {"isdataat:4,relative;", {"abcd"}, {"abc"}},
      {R"(content:"www"; content:!".org"; isdataat:!1,relative;)",
       {"www.org.net"},
       {"www.net.org"}},
      {R"(content:"J"; byte_jump:0,0,relative,from_end,post_offset -3; content:"x"; within:1;)",
       {"J.........x.."},
       {"J.........x..."}},
  });
}

TEST(IdsPayloadTest, MatchesAVariableOfAnUnrelatedContentAnywhereInAStream) {
  const std::string padding(70, '.');
  check_cases(
      {{R"(content:"size"; byte_extract:1,0,n,relative; content:"copy"; byte_test:1,>,n,0,relative;)",
        {padding + "size1............copy2"},
        {padding + "size2............copy1"}}});
}

TEST(IdsPayloadTest, MatchesArithmeticAndBase64) {
  check_cases({
      {R"(content:"M"; byte_math:bytes 1, offset 0, oper *, rvalue 3, result n, relative, string dec; content:"x"; distance:n; within:1;)",
       {"M2......x"},
       {"M2..x...."}},
      {R"(content:"M"; byte_extract:1,0,d,relative; byte_math:result n, oper /, rvalue d, offset 0, bytes 2, relative, endian little, bitmask 0xf0; byte_test:1,=,n,0,relative;)",
       {"M\x02\x40\0\x02"sv},
       {"M\0\x40\0\0"sv}},
      {R"(content:"v="; rawbytes; base64_decode:relative; base64_data; content:"an"; content:"evil"; distance:1;)",
       {"v=AAAA v=YW4gZXZpbCBvbmU="},
       {"v=YW4g ZXZpbCBvbmU=", "v=an evil"}},
      {R"(content:"v="; base64_decode:bytes 8, offset 1, relative; base64_data; pcre:/evil/B;)",
       {"v=.ZXZpbA"},
       {"v=.YW4gZXZpbCBvbmU="}},
  });
}

TEST(IdsPayloadTest, NegatedContentHidesOnlyTheOccurrencesNearIt) {
  Detector detector(make_rule("tcp", R"(content:"evil"; content:!"safe";)"));
  const std::string stream =
      "safe" + std::string(4000, '.') + "evil" + std::string(9000, '.') + "evil";
  Endpoint client = kClient;
  for (const std::size_t segment_size : {3, 700, 20'000}) {
    ++client.port;
    Connection connection = open_connection(detector, client);
    connection.write(detector, kOut, stream, segment_size);
    detector.send(connection.make_next_segment(kOut, "", kTcpFin));
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << "segments of " << segment_size;
  }
}

TEST(IdsPayloadTest, I6RetriesAtLaterOccurrences) {
  check_cases({
      {R"(content:"a"; content:"b"; within:1; content:"c"; within:1;)",
       {"a.ab.ab.abc"},
       {"a.ab.ac.bc"}},
      {R"(content:"key"; pcre:"/^=\d!/R";)", {"key=a key= key=1!"}, {"key=a =1!"}},
      {R"(pcre:"/k\d/"; content:"!"; within:1;)", {"k1 k2 k3!"}, {"k1 k2 !"}},
      {R"(content:"n"; byte_test:1,=,49,0,relative;)", {"n0n2n1"}, {"n0n2 1"}},
  });
}

TEST(IdsPayloadTest, I6MatchesLookAroundAndBackReferences) {
  check_cases({
      {R"(pcre:"/<(\w+)>x<\/\1>/";)", {"<script>x</script>"}, {"<script>x</scripts>"}},
      {R"(pcre:"/(?<=long context )evil/";)", {"a long context evil"}, {"a wrong context evil"}},
      {R"(pcre:"/(?<=(?<=some long )context )evil/";)",
       {"........some long context evil"},
       {"........some more context evil"}},
      {R"(pcre:"/(?<=\bcontext )evil/";)", {"........ context evil"}, {"........xcontext evil"}},
      {R"(pcre:"/(?<!not )evil/";)", {"evil", "......... evil"}, {"......not evil........"}},
      {R"(pcre:"/\bevil/";)", {"evil", "......... evil"}, {"......medievil........"}},
      {R"(pcre:"/evil(?=\.{10}x)/";)", {"evil..........x"}, {"evil..........y"}},
  });
}

TEST(IdsPayloadTest, FindsEachOfManyLiteralsAtEveryAlignment) {
  std::mt19937 random(1);
  std::vector<std::string> literals(300);
  std::string rules;
  for (int sid = 1; std::string & literal : literals) {
    literal.resize(6 + random() % 30);
    std::ranges::generate(literal, [&] { return static_cast<char>('a' + random() % 26); });
    rules += make_rule("udp", fmt::format("content:\"{}\";", literal), sid++);
  }
  Detector detector(rules);
  for (std::size_t index = 0; index < literals.size(); ++index) {
    // The prefixes of other literals pass the filter, and match no rule.
    std::string payload(random() % 90, '.');
    for (std::size_t count = index % 16; count > 0; --count) {
      const std::string& other = literals[random() % literals.size()];
      payload += other.substr(0, other.size() - 1) + ".";
    }
    detector.send_udp(payload + literals[index] + std::string(index % 3, '.'));
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{index + 1, 1}}));
  }
}

TEST(IdsPayloadTest, FindsTheShortLiteralsOfBothPortsAndOfAllPorts) {
  Detector detector(
      "alert udp any any -> any 80 (content:\"ab\"; sid:1;)\n"
      "alert udp any 40000 -> any any (content:\"cd\"; sid:2;)\n"
      "alert udp any any <> any 81 (content:\"ef\"; sid:3;)\n" +
      make_rule("udp", R"(content:"gh";)", 4));
  const auto collect_alerts = [&](std::uint16_t source_port, std::uint16_t destination_port) {
    detector.send_udp("abcdefgh", {kClient.address, source_port},
                      {kServer.address, destination_port});
    return detector.take_alerts();
  };
  EXPECT_EQ(collect_alerts(40000, 80), (AlertCounts{{1, 1}, {2, 1}, {4, 1}}));
  EXPECT_EQ(collect_alerts(81, 80), (AlertCounts{{1, 1}, {3, 1}, {4, 1}}));
  EXPECT_EQ(collect_alerts(80, 40000), (AlertCounts{{4, 1}}));
}

TEST(IdsPayloadTest, I6BoundsTheWorkOfBacktracking) {
  Detector detector(
      make_rule("udp", R"(pcre:"/(a+)+[bc]/";)") +
      make_rule(
          "udp",
          R"(content:"a"; content:"a"; within:900; content:"a"; within:900; content:"!"; within:9;)",
          3) +
      make_rule("udp", R"(content:"aaaa";)", 2));
  detector.send_udp("!" + std::string(1400, 'a'));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, 1}}));
  EXPECT_EQ(detector.sum_counter("step_limit_hits"), 2);
}

}  // namespace
}  // namespace chainkeeper::ids_testing
