// The buffers and the framing of HTTP.
#include <gmock/gmock.h>

#include "functions/ids/application/uri.h"
#include "protocol_expectations.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kGetRequest = "GET / HTTP/1.1\r\n\r\n";
const std::string kOkLine = "HTTP/1.1 200 OK\r\n";
const std::string kPostLine = "POST /form HTTP/1.1\r\n";
const std::string kEvilFileRule = make_rule("http", R"(file.data; content:"evil";)");

// Returns the options that require `keyword`'s buffer to be exactly `content`.
std::string require_buffer(std::string_view keyword, std::string_view content) {
  return fmt::format(R"({}; content:"{}"; startswith; endswith;)", keyword, content);
}

TEST(IdsHttpTest, RequestBuffersHaveSuricatasContent) {
  expect_alert_counts(
      "http",
      {"PURGE /a/../%62?q=%41+ HTTP/1.1\r\nHost:  WWW.Example:81\nCookie: c\r\nAccept: a\r\n b\r\n"
       "accept: c\r\n\r\n"},
      {{require_buffer("http.method", "PURGE"), 1},
       {require_buffer("http.uri", "/b?q=A+"), 1},
       {require_buffer("http.uri.raw", "/a/../%62?q=%41+"), 1},
       {require_buffer("http.protocol", "HTTP/1.1"), 1},
       {require_buffer("http.request_line", "PURGE /a/../%62?q=%41+ HTTP/1.1"), 1},
       {require_buffer("http.host", "www.example"), 1},
       {require_buffer("http.host.raw", "WWW.Example:81"), 1},
       {require_buffer("http.cookie", "c"), 1},
       {require_buffer("http.accept", "a b, c"), 1},
       {require_buffer("http.header", "Host: WWW.Example:81|0d 0a|Accept: a b, c|0d 0a|"), 1},
       {require_buffer("http.header_names", "|0d 0a|Host|0d 0a|Cookie|0d 0a|Accept|0d 0a 0d 0a|"),
        1},
       {require_buffer("http.request_header", "Cookie: c"), 1},
       {R"(http.header.raw; content:"Host:  WWW.Example:81|0a|Cookie"; startswith;)", 1},
       {R"(http.start; content:"1.1|0d 0a|Host: W"; content:", c|0d 0a 0d 0a|"; endswith;)", 1},
       {"urilen:7;", 1},
       {"urilen:7,raw;", 0},
       {"urilen:15<>17,raw;", 1},
       {R"(http.referer; content:!"x";)", 0},
       {"http.referer; absent;", 1},
       {R"(content:"Cookie"; http.method; content:"PURGE";)", 1},
       {R"(content:"other"; http.method; content:"PURGE";)", 0}});
}

TEST(IdsHttpTest, EachHeaderKeywordSelectsItsHeader) {
  expect_alert_counts(
      "http",
      {make_http_message(kPostLine + "User-Agent: u\r\nReferer: r\r\nAccept-Encoding: e\r\n"
                                     "Accept-Language: l\r\nConnection: c\r\nContent-Type: t\r\n",
                         "b"),
       make_http_message("HTTP/1.0 302 Not Here\r\nServer: s\r\nLocation: o\r\nSet-Cookie: k\r\n"
                         "Content-Type: t\r\n",
                         "B")},
      {{require_buffer("http.user_agent", "u"), 1},
       {require_buffer("http.referer", "r"), 1},
       {require_buffer("http.accept_enc", "e"), 1},
       {require_buffer("http_accept_lang", "l"), 1},
       {require_buffer("http.connection", "c"), 1},
       {require_buffer("http.content_type", "t"), 2},
       {require_buffer("flow:to_client; http.content_len", "1"), 1},
       {require_buffer("http.request_body", "b"), 1},
       {require_buffer("http.response_line", "HTTP/1.0 302 Not Here"), 1},
       {require_buffer("http.stat_code", "302"), 1},
       {require_buffer("http.stat_msg", "Not Here"), 1},
       {require_buffer("http.server", "s"), 1},
       {require_buffer("http.location", "o"), 1},
       {require_buffer("http.cookie", "k"), 1},
       {require_buffer("http.response_body", "B"), 1},
       {require_buffer("file.name", "/form"), 2},
       {R"(file_data; content:"b"; nocase;)", 2},
       {"app-layer-event:http.missing_host_header;", 1}});
}

TEST(IdsHttpTest, ContentModifiersAndPcreFlagsSelectBuffers) {
  expect_alert_counts(
      "tcp", {make_http_message(kPostLine + "Cookie: id=7\r\n", "user=root")},
      {{R"(content:"POST"; http_method; content:"/FO"; http_uri; nocase; content:"rm"; within:2; http_uri;)",
        1},
       {R"(content:"POST"; http_uri;)", 0},
       {R"(uricontent:"/fo"; isdataat:2,relative; content:"Cookie";)", 1},
       {R"(uricontent:"/fo"; isdataat:3,relative;)", 0},
       {R"(content:"id="; http_cookie; pcre:"/^\d$/RC"; pcre:"/^user=root$/P";)", 1},
       {R"(pcre:"/user/U";)", 0},
       {R"(http.uri; content:"form"; pkt_data; content:"root";)", 1}});
}

TEST(IdsHttpTest, ARuleThatNoMessageCanMatchIsSkipped) {
  for (const char* options : {R"(http.uri; content:"a"; http.stat_code; content:"2";)",
                              R"(flow:to_client; http.host; content:"a";)",
                              R"(http.uri; content:"a"; tls.sni; content:"a";)", "http_uri;",
                              "urilen:1,other;", "app-layer-event:http.other;"}) {
    EXPECT_THAT(Detector(make_rule("tcp", options, 2) + make_evil_rule()).get_warnings(),
                testing::Contains(testing::HasSubstr("rule skipped")))
        << options;
  }
}

TEST(IdsHttpTest, NormalizesUris) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"/a/./b//c/../d", "/a/b/d"},           {"/../../etc/%2e%2e/x/..", "/"},
      {"/a\\..%5cb%2fc/", "/b/c/"},           {"/%2541%zz%4", "/%41%zz%4"},
      {"/%u0041%uff42?%u0041", "/Ab?%u0041"}, {"/a?b=/../%2e+c#%41", "/a?b=/../.+c#A"},
      {"http://user@host:80/a?b", "/a?b"},    {"*", "*"}};
  for (const auto& [target, expected] : cases) {
    std::string actual;
    ids::normalize_resource(ids::split_request_target(target).resource, actual);
    EXPECT_EQ(actual, expected) << target;
  }
}

TEST(IdsHttpTest, FramesPipelinedResponsesByTheirRequestsAndStatus) {
  const std::string length = "Content-Length: 40\r\n\r\n";
  expect_alert_counts(
      "http",
      {"\r\n" + make_http_message(kPostLine, kGetRequest, 5) + "HEAD / HTTP/1.1\r\n\r\n" +
           kGetRequest + kGetRequest,
       "HTTP/1.1 100 Continue\r\n\r\n" + make_http_message(kOkLine, kOkLine) + kOkLine + length +
           "HTTP/1.1 304 Same\r\n" + length + make_http_message(kOkLine, "evil evil", 2)},
      {{R"(http.method; content:"GET";)", 2},
       {R"(http.stat_code; content:"200";)", 3},
       {R"(http.stat_code; content:"100";)", 1},
       {R"(http.response_body; content:"HTTP";)", 1},
       {R"(file.data; content:"evil";)", 1}});
}

TEST(IdsHttpTest, ATunnelOrAnUpgradeEndsHttp) {
  expect_alert_counts("tcp",
                      {"CONNECT a.example:443 HTTP/1.1\r\n\r\n", kOkLine + "\r\n",
                       make_client_hello("b.example"), make_tls_records(make_server_handshake())},
                      {{require_buffer("http.host", "a.example"), 1},
                       {require_buffer("tls.sni", "b.example"), 1},
                       {R"(tls.cert_subject; content:"Evil";)", 1},
                       {R"(file.data; content:"Evil";)", 0}});
  expect_alert_counts("http",
                      {kGetRequest, "HTTP/1.1 101 Switching\r\n\r\n\x81\4evil\n\n", "\x81\n\n"},
                      {{R"(file.data; content:"evil";)", 0}, {R"(content:"evil";)", 1}});
}

TEST(IdsHttpTest, DecompressesBodies) {
  const std::string text = "start" + std::string(20000, '.') + "evil";
  for (const std::string coding : {"gzip", "deflate", "raw deflate", "br", "zstd", "false gzip"}) {
    SCOPED_TRACE(coding);
    const std::string header =
        fmt::format("Content-Encoding: {}\r\n", coding.substr(coding.find(' ') + 1));
    const std::string body =
        compress_content(coding, coding.size() > 2 && coding[0] != 'f' ? text : "start.evil");
    expect_alert_counts(
        "http",
        {make_http_message(kPostLine + header, body), make_http_message(kOkLine + header, body, 9)},
        {{R"(file.data; content:"start"; depth:5; content:".evil"; endswith;)", 2}});
  }
}

TEST(IdsHttpTest, FindsTheFilesOfAnUpload) {
  const std::string body =
      "--b\r\nContent-Disposition: form-data; name=\"x\"\r\n\r\nfield\r\n"
      "--b\r\nContent-Disposition: form-data; name=\"f;\"; filename=\"shell.PHP\"\r\n\r\n"
      "<?php\r\n--bx\r\n--b--\r\n";
  expect_alert_counts(
      "http",
      {make_http_message(kPostLine + "Content-Type: multipart/form-data; boundary=b\r\n", body)},
      {{require_buffer("file.data", "<?php|0d 0a|--bx"), 1},
       {R"(file.data; content:"field";)", 0},
       {R"(http.request_body; content:"field";)", 1},
       {require_buffer("file.name", "shell.PHP"), 1},
       {R"(filename:"SHELL"; fileext:"php";)", 1},
       {R"(fileext:"hp";)", 0},
       {R"(filesize:11; filestore; filemagic:"php script";)", 1},
       {R"(file.magic; content:"PDF";)", 0}});
}

TEST(IdsHttpTest, DropStopsThePacketThatCompletesTheRule) {
  const std::vector<std::string> segments{
      "POST /fo", "rm HTTP/1.1\r\nHost: h", "\r\nContent-Length: 12\r\n\r\nab", "cd", "efgh",
      "ijkl"};
  const std::vector<std::string> options{
      R"(http.uri; content:"/form";)", R"(http.uri; content:"/form"; http.host; content:"h";)",
      R"(http.request_body; content:"a"; content:"d"; distance:0;)",
      R"(http.request_body; content:"bc"; content:!"x"; within:3;)",
      R"(http.request_body; content:"a"; content:!"x";)"};
  for (std::size_t index = 0; index < options.size(); ++index) {
    Detector detector(fmt::format("drop http any any -> any any ({} sid:1;)", options[index]));
    Connection connection = open_connection(detector);
    for (std::size_t count = 0; const std::string& segment : segments) {
      EXPECT_EQ(detector.send(connection.make_next_segment(kOut, segment)).is_forwarded,
                count++ <= index)
          << options[index];
    }
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
  }
}

TEST(IdsHttpTest, ACloseOrATimeoutEndsAMessage) {
  Detector detector(make_numbered_rules(
      "http", {require_buffer("file.data", "evil"), require_buffer("http.host", "h")}));
  Connection connection = play_conversation(detector, {kGetRequest, kOkLine + "\r\nevil"});
  play_conversation(detector, {kPostLine + "Host: h"});
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
  detector.send(connection.make_next_segment(kIn, "", kTcpFin | kTcpAck));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, 1}}));
}

TEST(IdsHttpTest, BodyDepthBoundsTheInspectedAndTheStoredBytes) {
  Detector detector(kEvilFileRule, {.settings = "body_depth = 2000"});
  for (const std::string coding : {"identity", "gzip"}) {
    const auto make_response = [&](std::size_t offset) {
      return make_http_message(
          fmt::format("{}Content-Encoding: {}\r\n", kOkLine, coding),
          compress_content(coding, std::string(500'000, '.').insert(offset, "evil")));
    };
    play_conversation(detector,
                      {kGetRequest, make_response(1997), kGetRequest, make_response(1996)});
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << coding;
  }
  EXPECT_EQ(detector.count_buffer_rows(), 0);
  EXPECT_LT(detector.count_delta_bytes(), 60'000);
}

TEST(IdsHttpTest, AFileBeyondBodyDepthHasItsDeclaredSizeOrNone) {
  const std::string body(200'000, '.');
  Detector detector(make_numbered_rules("http", {"filesize:200000;", "filesize:<200000;"}));
  play_conversation(detector, {kGetRequest, make_http_message(kOkLine, body), kGetRequest,
                               make_http_message(kOkLine, body, 1000)});
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsHttpTest, ManyUndecidedRulesHideNoMatch) {
  std::vector<std::string> options;
  std::string body;
  for (int index = 0; index < 300; ++index) {
    options.push_back(
        fmt::format(R"(file.data; content:"<word{}>"; content:"end"; distance:0;)", index));
    body += fmt::format("<word{}>", index);
  }
  Detector detector(make_numbered_rules("http", options));
  play_conversation(detector, {kGetRequest, make_http_message(kOkLine, body + "end" + body)}, 100);
  EXPECT_THAT(detector.take_alerts(),
              testing::AllOf(testing::SizeIs(300), testing::Each(testing::Pair(testing::_, 1))));
}

TEST(IdsHttpTest, DecompressionIsChargedToItsSubscriber) {
  Detector detector(kEvilFileRule, {.settings = "stream_depth = 0"});
  const std::string response =
      make_http_message(kOkLine + "Content-Encoding: gzip\r\n",
                        compress_content("gzip", "evil" + std::string(200'000, '.')));
  Connection connection = open_connection(detector);
  for (int count = 0; count < 1000; ++count) connection.write(detector, kIn, response);
  EXPECT_LT(detector.take_alerts()[1], 1000);
  EXPECT_GT(detector.sum_counter("step_limit_hits"), 0);
  open_connection(detector, kClientV6, kServerV6).write(detector, kIn, response);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsHttpTest, OnlyCostlyMessagesUseTheBudgetOfTheirSubscriber) {
  const auto repeat_text = [](const std::string& text, std::size_t count) {
    return fmt::to_string(fmt::join(std::vector(count, text), ""));
  };
  const std::string gzip_start = kOkLine + "Content-Encoding: gzip\r\n\r\n" +
                                 compress_content("gzip", std::string(100'000, '.'));
  const std::string http2_start = make_http2_frame(4, 0, 0, "") + make_http2_frame(1, 4, 1, "\x88");
  // Each case is the start of a response stream, its next segment, and whether that is charged.
  const std::vector<std::tuple<std::string, std::string, bool>> cases{
      {"", make_http_message(kOkLine + repeat_text("Name: value\r\n", 20), std::string(1000, '.')),
       false},
      {"", kOkLine + repeat_text("a\n", 650) + "\n", true},
      {"", repeat_text("HTTP/1.1 204\n\n", 100), true},
      {gzip_start, "\x1f", true},
      {kOkLine + "Content-Encoding: br\r\n\r\n", std::string(9, '\xff'), true},
      {http2_start, repeat_text(make_http2_frame(0, 0, 1, "."), 140), true}};
  for (const auto& [start, segment, is_charged] : cases) {
    Detector detector(kEvilFileRule);
    Connection connection = play_conversation(detector, {"", start});
    detector.advance_time(std::chrono::seconds(20));
    connection.write(detector, kIn, segment);
    // An inbound packet has the budgets of its remote host and of all the subscriber's remote
    // hosts.
    EXPECT_EQ(detector.count_rows("ids", "inbound_step_budgets"), is_charged ? 2 : 0)
        << start << segment;
    EXPECT_EQ(detector.count_rows("ids", "step_budgets"), 0) << start << segment;
  }
}

// Two uncompressed meta-blocks precede an invalid one (RFC 7932 section 9.2).
TEST(IdsHttpTest, ABrotliErrorHidesNoEarlierByte) {
  const std::string blocks =
      "\x10\x00\x10"
      "ev"
      "\x08\x00\x08"
      "il"
      "\x0e\xff"s;
  for (const std::size_t segment_size : {1, 7, 1000}) {
    Detector detector(kEvilFileRule);
    play_conversation(
        detector, {kGetRequest, make_http_message(kOkLine + "Content-Encoding: br\r\n", blocks)},
        segment_size);
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << segment_size;
  }
}

TEST(IdsHttpTest, RemovingTheLastDnsRuleLeaksNoPage) {
  const std::string http_rule = make_rule("http", R"(http.uri; content:"evil";)");
  Detector detector(http_rule + make_rule("dns", R"(dns.query; content:"evil";)", 2));
  Connection connection = open_connection(detector, kClient, {kServer.address, 53});
  connection.write(detector, kOut, kGetRequest);
  detector.reload_rules(http_rule);
  for (const std::string& bytes : {"malformed\r\n\r\n"s, kGetRequest})
    connection.write(detector, kOut, bytes);
  detector.release_subscriber(kClient.address);
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsHttpTest, MalformedDataIsCountedAndInspectedRaw) {
  for (const std::string& response :
       {kOkLine + "Transfer-Encoding: chunked\r\n\r\nzz evil\r\n",
        kOkLine + "Transfer-Encoding: chunked\r\n\r\nfffffffffffffffff\r\nevil",
        make_http_message(kOkLine + "Content-Encoding: gzip\r\n", "\x78\x9c\0\1\0\xfe\xff.\7evil"s),
        make_http_message(kOkLine, "") + "evil\r\n"}) {
    Detector detector(kEvilFileRule + make_rule("http", R"(content:"evil";)", 2));
    Connection connection = play_conversation(detector, {kGetRequest, response});
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{2, 1}})) << response;
    EXPECT_EQ(detector.sum_counter("malformed_messages", "protocol_counters"), 1) << response;
    connection.write(detector, kIn, make_http_message(kOkLine, "evil"));
    EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 1}})) << response;
  }
}

TEST(IdsHttpTest, AnOversizedHeadIsInspectedUpToItsLimit) {
  Detector detector(make_rule("http", require_buffer("http.host", "h")));
  play_conversation(detector, {kPostLine + "Host: h\r\nX: " + std::string(70'000, 'x')});
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  EXPECT_EQ(detector.sum_counter("message_limit_hits", "protocol_counters"), 1);
  EXPECT_EQ(detector.count_buffer_rows(), 0);
}

TEST(IdsHttpTest, AReloadKeepsTheUndecidedRulesOfABody) {
  const std::string kept =
      make_rule("http", R"(file.data; content:"first"; content:"end"; distance:0;)");
  Detector detector(make_rule("http", R"(file.data; content:"first"; content:"e";)", 2) + kept);
  Connection connection =
      play_conversation(detector, {kGetRequest, kOkLine + "\r\nfirst" + std::string(99, '.')});
  detector.reload_rules(kept);
  connection.write(detector, kIn, "end");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsHttpTest, InspectsInterleavedHttp2Streams) {
  const std::string settings = make_http2_frame(4, 0, 0, "");
  const std::string block =
      "\x83" + make_hpack_field(":path", "/%61") + make_hpack_field(":authority", "H:80");
  const std::string client =
      kHttp2ClientPreface + settings + make_http2_frame(1, 0, 1, block.substr(0, 5)) +
      make_http2_frame(9, 4, 1, block.substr(5)) + make_http2_frame(1, 4, 3, "\x83\xbf\xbe") +
      make_http2_frame(0, 8, 1, "\2ev..") + make_http2_frame(0, 1, 3, "other") +
      make_http2_frame(0, 1, 1, "il");
  const std::string server =
      settings + make_http2_frame(1, 4, 3, "\x88" + make_hpack_field("content-encoding", "gzip")) +
      make_http2_frame(0, 0, 3, compress_content("gzip", "evil")) +
      make_http2_frame(1, 5, 3, make_hpack_field("t", "1"));
  const std::vector<std::pair<std::string, int>> cases{
      {require_buffer("http.uri", "/a") + require_buffer("http.host", "h") +
           require_buffer("http.method", "POST"),
       2},
      {require_buffer("file.data", "evil"), 2},
      {R"(http.stat_code; content:!"404";)", 1},
      {require_buffer("http.response_header", "t: 1"), 1}};
  expect_alert_counts("http", {client, server}, cases);
  expect_alert_counts("http2", {kGetRequest, "HTTP/1.1 101 Switching\r\n\r\n", client, server},
                      cases);
  expect_alert_counts("http2",
                      {"GET / HTTP/1.1\r\nUpgrade: h2c\r\n\r\n",
                       "HTTP/1.1 101 Switching\r\nUpgrade: h2c\r\n\r\n", client},
                      {{require_buffer("http.method", "GET"), 1}});
  expect_alert_counts("http1", {client, server}, {{cases[0].first, 0}});
}

}  // namespace
}  // namespace chainkeeper::ids_testing
