// The fields of alerts that describe the rule and the application message.
#include <gtest/gtest.h>

#include "protocol_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

Json take_only_alert(Detector& detector) {
  const std::vector<Json> alerts = detector.take_events_of("alert");
  EXPECT_EQ(alerts.size(), 1);
  return alerts.empty() ? Json() : alerts[0];
}

TEST(IdsAlertFieldTest, ReportsTheMetadataAndTheTargetOfTheRule) {
  Detector detector(
      make_rule("udp", "metadata:tag a b, cve 1, bare; metadata: tag c; target:src_ip;"));
  detector.send_udp("any");
  Json event = take_only_alert(detector);
  EXPECT_EQ(event["alert"]["metadata"], R"({"tag": ["a b", "c"], "cve": ["1"]})"_json);
  EXPECT_EQ(event["alert"]["target"], R"({"ip": "100.64.0.7", "port": 40000})"_json);
  EXPECT_EQ(event["alert"]["source"], R"({"ip": "203.0.113.9", "port": 80})"_json);
  EXPECT_FALSE(event.contains("app_proto"));
}

TEST(IdsAlertFieldTest, ReportsARequestWithEscapedAndBoundedText) {
  for (const std::string threshold :
       {"", "threshold:type limit, track by_src, count 1, seconds 9;"}) {
    Detector detector(make_rule("http", R"(http.method; content:"GET";)" + threshold));
    play_conversation(
        detector,
        {"GET /\xff\"\1 HTTP/1.1\r\nHost: h\r\nUser-Agent: " + std::string(2000, 'u') + "\r\n\r\n"},
        9000);
    Json event = take_only_alert(detector);
    EXPECT_EQ(event["app_proto"], "http");
    EXPECT_EQ(event["http"], (Json{{"http_method", "GET"},
                                   {"url", R"(/\xff"\x01)"},
                                   {"hostname", "h"},
                                   {"protocol", "HTTP/1.1"},
                                   {"http_user_agent", std::string(1024, 'u')}}));
  }
}

TEST(IdsAlertFieldTest, AResponseNamesItsPipelinedRequest) {
  Detector detector(make_rule("http", R"(file.data; content:"evil";)"));
  play_conversation(
      detector,
      {"GET /a HTTP/1.1\r\n\r\nGET /b HTTP/1.1\r\nHost: h\r\n\r\n",
       make_http_message("HTTP/1.1 200 OK\r\n", "good") +
           make_http_message("HTTP/1.1 404 No\r\nContent-Type: t/x; a=b\r\n", "evil")},
      3);
  EXPECT_EQ(take_only_alert(detector)["http"], (Json{{"http_method", "GET"},
                                                     {"url", "/b"},
                                                     {"hostname", "h"},
                                                     {"protocol", "HTTP/1.1"},
                                                     {"status", 404},
                                                     {"http_content_type", "t/x"}}));
}

TEST(IdsAlertFieldTest, ReportsNamesAndCertificates) {
  Detector detector(
      make_numbered_rules("ip", {R"(dns.query; content:"evil";)", R"(tls.sni; content:"evil";)",
                                 R"(quic.sni; content:"evil";)", R"(tls.certs; content:"evil";)"}));
  const auto expect_field = [&](const std::string& protocol, const std::string& path,
                                const char* expected) {
    Json event = take_only_alert(detector);
    EXPECT_EQ(event["app_proto"], protocol);
    EXPECT_EQ(event[protocol][Json::json_pointer(path)], expected);
  };
  detector.send_udp("id\1\0\0\1\0\0\0\0\0\0\4evil\1a\0\0\1\0\1"s, kClient, {kServer.address, 53});
  expect_field("dns", "/query/0/rrname", "evil.a");
  play_conversation(detector, {make_client_hello("evil.b")});
  expect_field("tls", "/sni", "evil.b");
  detector.send_udp(make_quic_initial(kQuicKeys[0], 0,
                                      make_crypto_frame(make_client_handshake("evil.c"), 0, 9000)));
  expect_field("quic", "/sni", "evil.c");
  play_conversation(detector,
                    {make_client_hello("good"), make_tls_records(make_server_handshake())});
  expect_field("tls", "/notafter", "2054-05-26T12:21:15");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
