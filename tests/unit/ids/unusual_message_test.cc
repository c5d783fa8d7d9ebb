// Messages that their receivers accept although they are rare or malformed.
#include "protocol_expectations.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kPlainRequest = "GET / HTTP/1.1\r\nHost: a\r\n\r\n";
const std::string kSuccessLine = "HTTP/1.1 200 OK\r\n";

TEST(IdsUnusualMessageTest, APageOfImagesLeavesStepsForTheNextFile) {
  Detector detector(make_rule("http", R"(file.magic; content:"PDF document";)"));
  for (int index = 0; index <= 500; ++index) {
    const std::string body = index < 500 ? "GIF89a\1\0\1\0\0\0\0"s : "%PDF-1.4\n%%%%";
    play_conversation(detector, {kPlainRequest, make_http_message(kSuccessLine, body)});
  }
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

// Returns the alerts of `rules`, which three segment sizes must give.
AlertCounts count_alerts_for_any_cut(const std::string& rules, const Conversation& conversation) {
  Detector detector(rules);
  std::vector<AlertCounts> results;
  for (const std::size_t segment_size : {1400, 7, 1}) {
    play_conversation(detector, conversation, segment_size);
    results.push_back(detector.take_alerts());
    detector.advance_time(std::chrono::seconds(10));  // Refills the step budget.
  }
  EXPECT_THAT(results, testing::Each(results[0]));
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
  return results[0];
}

const std::string kFileRule = make_rule("http", R"(file.data; content:"MALWARE";)");
const std::string kMalwareResponse = make_http_message(kSuccessLine, "a MALWARE body");

TEST(IdsUnusualMessageTest, PayloadKeywordsBesideABufferAlsoSeeTheChunkFraming) {
  std::string rules;
  int signature_id = 0;
  for (const std::string_view content :
       {R"("7|0d 0a|PAYLOAD")", R"("PAYLOADsplit")", R"("PAYLOAD")", R"("split|0d 0a|0|0d 0a|")",
        R"("chunked")", R"("9|0d 0a|")", R"("PAYLOAD"; content:!"ADsp")"}) {
    rules +=
        make_rule("http", fmt::format(R"(content:{}; http.stat_code; content:"200";)", content),
                  ++signature_id);
  }
  const std::string rest =
      "Transfer-Encoding: chunked\r\n\r\n7\r\nPAYLOAD\r\n5\r\nsplit\r\n0\r\n\r\n";
  EXPECT_EQ(count_alerts_for_any_cut(
                rules, {kPlainRequest, kSuccessLine + rest, kPlainRequest,
                        "HTTP/1.1 404 No\r\n" + rest, kPlainRequest, kSuccessLine + rest}),
            (AlertCounts{{1, 2}, {2, 2}, {3, 2}, {4, 2}, {5, 2}}));
}

TEST(IdsUnusualMessageTest, BytesBeforeAStatusLineAreSkipped) {
  const std::string long_response =
      make_http_message(kSuccessLine, "he") + "llo, see http://a\r\n\r\nHT";
  EXPECT_EQ(count_alerts_for_any_cut(
                kFileRule, {kPlainRequest, long_response, kPlainRequest, kMalwareResponse}),
            kOneAlert);
  EXPECT_EQ(count_alerts_for_any_cut(kFileRule, {kPlainRequest, "junk" + kMalwareResponse}),
            kOneAlert);
}

TEST(IdsUnusualMessageTest, ARefusedUploadMayOmitOrSendItsBody) {
  const std::string rules = make_rule("http", R"(http.uri; content:"/evil"; bsize:5;)");
  const std::string head = "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 8\r\n\r\n";
  const std::string refusal = make_http_message("HTTP/1.1 401 No\r\n", "");
  const std::string request = "GET /evil HTTP/1.1\r\n\r\n";
  for (const Conversation& conversation :
       {Conversation{head, refusal, request}, Conversation{head, refusal, R"({"a": 1})" + request},
        Conversation{head, "HTTP/1.1 100 Continue\r\n\r\n", "GET / xx", refusal, request}}) {
    EXPECT_EQ(count_alerts_for_any_cut(rules, conversation), kOneAlert) << conversation[2];
  }
}

TEST(IdsUnusualMessageTest, DetectionRestartsAfterConnectWithoutHttpRules) {
  expect_alert_counts(
      "ssh",
      {"CONNECT a:22 HTTP/1.1\r\n\r\n", kSuccessLine + "\r\nSSH-2.0-a\r\n", "SSH-2.0-libssh\r\n"},
      {{R"(ssh.software; content:"libssh";)", 1}});
}

TEST(IdsUnusualMessageTest, UnusualRequestLinesAreHttp) {
  for (const std::string start :
       {" GET /", "M-SEARCH *", "PROPFIND https://a/", "USER /", "/index.html"}) {
    SCOPED_TRACE(start);
    expect_alert_counts("http", {start + " HTTP/1.1\r\nUser-Agent: BlackSun\r\n\r\n"},
                        {{R"(http.user_agent; content:"BlackSun";)", 1}});
  }
}

TEST(IdsUnusualMessageTest, ADamagedHttp2PrefaceIsOnlyPayload) {
  expect_alert_counts("tcp", {"PRI * HTTP/2.0\r\n\r\nevil"},
                      {{R"(content:"evil";)", 1}, {R"(http.method; content:"PRI";)", 0}});
}

TEST(IdsUnusualMessageTest, ABodyWithAnotherCodingThanDeclaredIsInspected) {
  const std::string text = "<html>MALWARE</html>";
  for (const auto& [coding, body] :
       {std::pair("gzip"s, compress_content("deflate", text)),
        {"gzip", "x " + text},
        {"deflate", text},
        // An empty stored block whose padding looks like the start of a zlib header.
        {"deflate", "\x78\0\0\xff\xff"s + compress_content("raw deflate", text)},
        {"br", text},
        {"zstd", text}}) {
    const std::string response =
        make_http_message(fmt::format("{}Content-Encoding: {}\r\n", kSuccessLine, coding), body);
    EXPECT_EQ(count_alerts_for_any_cut(kFileRule, {kPlainRequest, response}), kOneAlert) << coding;
  }
}

TEST(IdsUnusualMessageTest, ASwitchWithoutAProtocolMayHaveABody) {
  EXPECT_EQ(count_alerts_for_any_cut(
                kFileRule, {kPlainRequest, make_http_message("HTTP/1.1 101 X\r\n", "MALWARE")}),
            kOneAlert);
}

TEST(IdsUnusualMessageTest, ALongPipelineKeepsItsMethodsOrIsAtALimit) {
  Detector detector(make_rule("http", R"(http.stat_code; content:"418";)"));
  for (const int request_count : {300, 1500}) {
    Conversation conversation(2);
    for (int index = 0; index < request_count; ++index) {
      conversation[0] += kPlainRequest;
      conversation[1] += make_http_message(kSuccessLine, "");
    }
    conversation[0] += "HEAD / HTTP/1.1\r\n\r\n" + kPlainRequest;
    conversation[1] += kSuccessLine + "Content-Length: 9000\r\n\r\nHTTP/1.1 418 X\r\n\r\n";
    play_conversation(detector, conversation);
    EXPECT_EQ(detector.sum_counter("message_limit_hits", "protocol_counters") > 0,
              request_count > 300);
    if (request_count == 300) EXPECT_EQ(detector.take_alerts(), kOneAlert);
  }
}

TEST(IdsUnusualMessageTest, TextMayPrecedeAServersSshBanner) {
  expect_alert_counts("ssh",
                      {"", "Welcome\r\n\r\nto SSH-1\r\nSSH-2.0-evil\r\n", "SSH-2.0-client\r\n"},
                      {{R"(flow:to_client; ssh.software; content:"evil";)", 1}});
}

TEST(IdsUnusualMessageTest, ASecondClientHelloIsInspectedAndRepeatsNoAlert) {
  Detector detector(make_rule("tls", R"(tls.sni; content:"evil.example";)"));
  for (const std::string first_name : {"good.example", "evil.example"}) {
    play_conversation(detector,
                      {make_client_hello(first_name), make_tls_records(make_server_handshake()),
                       "\x14\3\3\0\1\1"s + make_client_hello("evil.example")});
    EXPECT_EQ(detector.take_alerts(), kOneAlert) << first_name;
  }
}

TEST(IdsUnusualMessageTest, MailAttachmentsInEveryOrdinaryFormAreDecoded) {
  const auto make_multipart = [](const std::string& boundary, const std::string& part) {
    return fmt::format(
        "Content-Type: multipart/mixed; boundary={0}\r\n\r\n--{0}\r\n{1}\r\n--{0}--\r\n", boundary,
        part);
  };
  const std::string attachment = "Content-Disposition: attachment; ";
  for (const std::string& part :
       {attachment + "filename=\"a b.html\"\r\nContent-Transfer-Encoding: "
                     "quoted-printable\r\n\r\nact= \r\nion=3D1",
        attachment + "filename*=utf-8''a%20b.html\r\n\r\naction=1",
        attachment + "filename*0*=utf-8'en'a%20;\r\n filename*1=\"b.html\"\r\n\r\naction=1",
        "Content-Type: message/rfc822\r\n\r\n" +
            make_multipart("inner", attachment + "filename=\"a b.html\"\r\n\r\naction=1")}) {
    SCOPED_TRACE(part);
    expect_alert_counts("smtp", {"EHLO a\r\nDATA\r\n" + make_multipart("outer", part) + ".\r\n"},
                        {{R"(file.data; content:"action=1"; bsize:8;)", 1},
                         {R"(file.name; content:"a b.html"; bsize:8;)", 1}});
  }
}

TEST(IdsUnusualMessageTest, AForwardedMailIsReadWithAndWithoutItsDeclaredEncoding) {
  const std::string mail = "Content-Type: x/y; name=ab.exe\r\n\r\nMZevil";
  const std::string encoded = "Q29udGVudC1UeXBlOiB4L3k7IG5hbWU9YWIuZXhlDQoNCk1aZXZpbA==";
  for (const std::string& part : {"base64\r\n\r\n" + encoded, "base64\r\n\r\n:" + encoded,
                                  "base64\r\n\r\n" + mail, "quoted-printable\r\n\r\n" + mail}) {
    SCOPED_TRACE(part);
    expect_alert_counts(
        "smtp",
        {"EHLO a\r\nDATA\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n"
         "Content-Type: message/rfc822\r\nContent-Transfer-Encoding: " +
         part + "\r\n--b--\r\n.\r\n"},
        {{R"(file.data; content:"MZevil"; bsize:6;)", 1}, {R"(file.name; content:"ab.exe";)", 1}});
  }
}

TEST(IdsUnusualMessageTest, AWriteInAChainOfSmbCommandsIsInspected) {
  // LOCKING_ANDX names WRITE_ANDX at the offset 40, which has 7 bytes at the offset 70.
  std::string message = "\xffSMB\x24" + std::string(65, '\0') + "MALWARE";
  message[33] = 0x2f;
  message[35] = 40;
  message[41] = '\xff';
  message[61] = 7;
  message[63] = 70;
  expect_alert_counts("smb", {add_length(4, message)}, {{R"(file.data; content:"MALWARE";)", 1}});
}

TEST(IdsUnusualMessageTest, Base64DataFollowsAContentModifier) {
  expect_alert_counts(
      "http", {"GET /?arg=dGhpc2lzYXRlc3QK HTTP/1.1\r\n\r\n"},
      {{R"(content:"arg="; http_uri; base64_decode:relative; base64_data; content:"isatest";)", 1},
       {R"(content:"arg="; http_uri; base64_decode:relative; base64_data; content:"GET";)", 0}});
}

}  // namespace
}  // namespace chainkeeper::ids_testing
