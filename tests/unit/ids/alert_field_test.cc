// The fields of alerts that describe the rule and the application message.
#include <gtest/gtest.h>

#include "functions/ids/community_id.h"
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

TEST(IdsAlertFieldTest, PayloadRuleReportsTheMessageThatStartsItsPacket) {
  Detector detector(make_rule("ip", R"(content:"worm";)"));
  play_conversation(detector, {"GET /worm HTTP/1.1\r\nHost: h\r\nUser-Agent: cut"}, 9000);
  EXPECT_EQ(
      take_only_alert(detector)["http"],
      R"({"http_method": "GET", "url": "/worm", "hostname": "h", "protocol": "HTTP/1.1"})"_json);
  play_conversation(detector, {make_client_hello("worm.b")}, 9000);
  EXPECT_EQ(take_only_alert(detector)["tls"]["sni"], "worm.b");
  detector.send_udp("id\1\0\0\1\0\0\0\0\0\0\4worm\1a\0\0\1\0\1"s, kClient, {kServer.address, 53});
  EXPECT_EQ(take_only_alert(detector)["dns"]["query"][0]["rrname"], "worm.a");
  play_conversation(detector, {"GET /good HTTP/1.1\r\n\r\nGET /worm HTTP/1.1\r\n\r\n"}, 9000);
  EXPECT_FALSE(take_only_alert(detector).contains("http"));
}

TEST(IdsAlertFieldTest, ReportsTheOwnerThatTheNatHasAtItsStamp) {
  Detector detector(make_rule("udp", R"(content:"evil";)"), {.earlier_functions = kNatFunction});
  const auto report = [&](SessionStatus status, std::uint64_t id, const std::string& identity) {
    detector.report_session({.subscriber = kClient.address,
                             .status = status,
                             .session_id = id,
                             .identity = identity,
                             .session_name = std::to_string(id)});
  };
  const auto take_identity = [&] {
    detector.fail_over();
    detector.send_udp("evil");
    return take_only_alert(detector).value("reported_identity", Json());
  };
  EXPECT_EQ(take_identity(), Json());
  report(SessionStatus::kStart, 1, R"({"imsi": "1", "user_name": "zoë"})");
  report(SessionStatus::kInterim, 1, R"({"imsi": "1"})");
  EXPECT_EQ(take_identity(), R"({"imsi": "1", "user_name": "zoë"})"_json);
  report(SessionStatus::kInterim, 2, R"({"imsi": "2"})");
  report(SessionStatus::kStop, 1, R"({"imsi": "1"})");
  EXPECT_EQ(take_identity(), R"({"imsi": "2"})"_json);
  report(SessionStatus::kStop, 2, R"({"imsi": "2"})");
  EXPECT_EQ(take_identity(), Json());
}

// The IDs are those of `tshark --enable-protocol communityid` 4.0.
TEST(IdsAlertFieldTest, CommunityIdIsThatOfWireshark) {
  const auto compute_id = [](std::uint8_t protocol, Endpoint source, Endpoint destination,
                             std::uint8_t icmp_type = 0, std::uint8_t icmp_code = 0) {
    return ids::compute_community_id({.source_address = source.address,
                                      .destination_address = destination.address,
                                      .public_address = kClient.address.to_ipv4(),
                                      .public_port = kClient.port,
                                      .source_port = source.port,
                                      .destination_port = destination.port,
                                      .protocol = protocol,
                                      .icmp_type = icmp_type,
                                      .icmp_code = icmp_code});
  };
  const Endpoint server = make_endpoint("8.8.8.8", 80);
  const Endpoint client_v6 = make_endpoint("2001:db8::7", 40000);
  const Endpoint server_v6 = make_endpoint("2001:db8:1::1", 53);
  EXPECT_EQ(compute_id(kTcp, kClient, server), "1:5exCV2IX3zjajiI6EbkjJ9pDwUY=");
  EXPECT_EQ(compute_id(kTcp, server, client_v6), "1:5exCV2IX3zjajiI6EbkjJ9pDwUY=");  // NAT64.
  EXPECT_EQ(compute_id(kUdp, client_v6, server_v6), "1:I6mihCvNeASZ/LE6wdAlbg7iX8o=");
  EXPECT_EQ(compute_id(kIcmp, kClient, server, 8), "1:QI2mdB1UuSJNNO9+pGNCBHFpQ3o=");
  EXPECT_EQ(compute_id(kIcmpV6, server_v6, client_v6, 129), "1:MDgmJYln0YYUFlGgUg+69nCYNxI=");
  EXPECT_EQ(compute_id(kIcmp, kClient, server, 3, 3), "1:ZOE0QRwvstBy++O6hxXcPha/Z+8=");
  EXPECT_EQ(compute_id(/*GRE*/ 47, kClient, server), "1:wozTLz25jYJPahHrS4n5N0oHnhA=");

  Detector detector(make_rule("udp", ""));
  detector.send_udp("any", make_endpoint("203.0.113.1", 53), kClient, kIn);
  EXPECT_EQ(take_only_alert(detector)["community_id"], "1:NArhDS1EjFESI8hq6l4plV7551w=");
}

}  // namespace
}  // namespace chainkeeper::ids_testing
