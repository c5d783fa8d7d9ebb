// The keywords that test a protocol, its version or a digest.
#include "flow_fixture.h"
#include "protocol_expectations.h"

namespace chainkeeper::ids_testing {
namespace {

Conversation make_tls_conversation() {
  return {make_client_hello("a.example"), make_tls_records(make_server_handshake())};
}

TEST(IdsProtocolKeywordTest, HexadecimalBuffersIgnoreCase) {
  expect_alert_counts("tls", make_tls_conversation(),
                      {{R"(tls.fingerprint:"23:BE:AA:22:8C";)", 1},
                       {R"(tls.fingerprint:!"23:BE:AA:22:8C";)", 0},
                       {R"(tls.cert_fingerprint; content:"23:BE:aa:22:8C";)", 1},
                       {R"(tls.cert_fingerprint; content:!"23:BE:aa:22:8C";)", 0},
                       {R"(tls.cert_serial; content:"00:9a:bc";)", 1},
                       {R"(ja3.hash; content:"38FA47ACBC75F0024081100428C70BF3";)", 1},
                       {R"(ja3s.hash; content:"5CBDF35D43FAF9CFC331165209343F05";)", 1},
                       {R"(tls.cert_subject; content:"evil corp";)", 0}});
}

// The client prefers TLS 1.3, and the server selects TLS 1.2.
TEST(IdsProtocolKeywordTest, ANegationAppliesToTheWholeVersionList) {
  expect_alert_counts("tls", make_tls_conversation(),
                      {{"ssl_version:!tls1.2;", 1},
                       {"ssl_version:!tls1.2,tls1.3;", 0},
                       {"ssl_version:!tls1.2,!tls1.3;", 0},
                       {"ssl_version:!tls1.0,tls1.2;", 1},
                       {"ssl_version:tls1.0,!tls1.2;", 0},
                       {"ssl_version:!sslv2,sslv3;", 2}});
}

TEST(IdsProtocolKeywordTest, AnUndefinedTlsVersionMatchesNoList) {
  for (const auto& [version, count] : {std::pair("\x7f\x1c", 1), {"\4\1", 0}, {"\1\1", 0}}) {
    expect_alert_counts("tls",
                        {"", make_tls_records(make_server_handshake().replace(4, 2, version))},
                        {{"ssl_version:tls1.3;", count}, {"ssl_version:!tls1.2;", count}});
  }
}

TEST(IdsProtocolKeywordTest, ReadsTheVersionOfSsl2Hellos) {
  const auto make_hello = [](const std::string& version) {
    return "\x80\x1c\1" + version + "\0\3\0\0\0\x10\1\0\x80"s + std::string(16, 'c');
  };
  const std::string server_hello = "\x81\x0b\4\0\1\0\2\0\xed\0\3\0\x10"s + std::string(256, 's');
  expect_alert_counts("tls", {make_hello("\0\2"s), server_hello},
                      {{"ssl_version:sslv2;", 2}, {"ssl_version:!sslv2;", 0}});
  expect_alert_counts("tls", {make_hello("\3\1"), make_tls_records(make_server_handshake())},
                      {{"ssl_version:sslv2;", 0},
                       {"ssl_version:tls1.0;", 1},
                       {"ssl_version:tls1.2;", 1},
                       {R"(ja3.string; content:"769";)", 0}});
}

TEST(IdsProtocolKeywordTest, QuicVersionMatchesTheHellosOfBothDirections) {
  Detector detector(make_numbered_rules(
      "quic", {R"(quic.version; content:"|00 00 00 01|";)",
               R"(quic.version; content:"|00 00 00 01|"; quic.sni; content:"a.example";)",
               "quic.sni; absent;"}));
  const std::string hello = make_client_handshake("a.example");
  const std::string acknowledgement = make_quic_initial(kQuicKeys[0], 2, "\2\0\0\0\0"s, "0102");
  const std::string handshake = "\xe0\0\0\0\1\0\0\x20"s + std::string(32, 'h');
  detector.send_udp(make_quic_initial(kQuicKeys[0], 0, make_crypto_frame(hello, 0, 900)));
  detector.send_udp(make_quic_initial(kQuicKeys[0], 1, make_crypto_frame(hello, 900, 900)));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}, {2, 1}}));
  detector.send(make_datagram(acknowledgement + handshake, kIn));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  detector.send(make_datagram(handshake, kIn));
  detector.send_udp(acknowledgement + handshake);
  detector.send_udp("\x40\0\0\0\1 short header"s);
  EXPECT_EQ(detector.take_alerts(), AlertCounts{});
}

TEST(IdsProtocolKeywordTest, QuicVersionMatchesTheLongHeadersOfOtherVersions) {
  const std::string rules = make_numbered_rules(
      "quic", {R"(quic.version; content:!"|00 00 00 01|"; content:!"|00 00 00 00|";)",
               R"(quic.version; content:"|00 00 00 00|";)"});
  const std::string undefined_version = "\x1a\x2a\x3a\x4a";
  for (const std::string& version : {"Q046"s, "\xff\0\0\x1d"s, undefined_version}) {
    for (const std::uint16_t port : {443, 8123}) {
      Detector detector(rules);
      const Endpoint server{kServer.address, port};
      const std::string header = "\xc3" + version + std::string(40, '\0');
      detector.send(make_datagram(header + std::string(1200, 'p'), kOut, kClient, server));
      detector.send(make_datagram(header, kIn, kClient, server));
      detector.send(make_datagram("\x80" + std::string(10, '\0'), kIn, kClient, server));
      detector.send(make_datagram("\x43" + header.substr(1), kOut, kClient, server));
      const bool is_detected = port == 443 || version != undefined_version;
      EXPECT_EQ(detector.take_alerts(), (is_detected ? AlertCounts{{1, 2}, {2, 1}} : AlertCounts{}))
          << version << " on port " << port;
    }
  }
}

TEST(IdsProtocolKeywordTest, ARuleOnTheProtocolAloneAlertsOncePerDirection) {
  const std::string request = "GET / HTTP/1.1\r\n\r\n";
  const std::string response = "HTTP/1.1 204 No Content\r\n\r\n";
  std::vector<std::pair<std::string, int>> cases{{"app-layer-protocol:http;", 2},
                                                 {"app-layer-protocol:http,final;", 2},
                                                 {"flow:to_server; app-layer-protocol:!tls;", 1},
                                                 {"app-layer-protocol:!http;", 0},
                                                 {"app-layer-protocol:failed;", 0},
                                                 {R"(app-layer-protocol:http; content:"GET";)", 2}};
  expect_alert_counts("tcp", {request, response, request, response}, cases);
  // This rule starts the HTTP parser.
  cases.emplace_back(R"(http.stat_code; content:"204";)", 2);
  expect_alert_counts("tcp", {request, response, request, response}, cases);
  expect_alert_counts("tcp", {"\1a", "\1b", "\1c", "\1d"}, {{"app-layer-protocol:failed;", 2}});
  // The server's greeting precedes the detection.
  expect_alert_counts("tcp",
                      {"", "220 mail\r\n", "EHLO a\r\n", "250 ok\r\n", "STARTTLS\r\n", "220 go\r\n",
                       make_client_hello("a"), make_tls_records(make_server_handshake())},
                      {{"app-layer-protocol:smtp;", 2}, {"app-layer-protocol:tls;", 2}});
}

TEST(IdsProtocolKeywordTest, ASignatureThatEndsBeforeTheDetectionMatchesOnce) {
  const Conversation conversation{"OPTIONS /a HTTP/1.1\r\n\r\n"};
  expect_alert_counts("http", conversation,
                      {{R"(content:"OPTIONS"; depth:7;)", 1},
                       {R"(content:"PTI"; content:"ON"; distance:0;)", 1},
                       {R"(content:"OPT"; content:"/a"; distance:0;)", 1},
                       {R"(content:"OPT"; content:"/a";)", 1},
                       {R"(pcre:"/^OP[A-Z]+/";)", 1},
                       {R"(content:"OPT"; content:!"IONS"; within:4;)", 0},
                       {R"(content:"PTI"; depth:3;)", 0}});
  expect_alert_counts("tcp", conversation,
                      {{R"(content:"OPT";)", 1},
                       {R"(app-layer-protocol:!tls; content:"OPT";)", 1},
                       {R"(app-layer-protocol:tls; content:"OPT";)", 0}});
}

// The server's port does not tell SMTP from FTP.
TEST(IdsProtocolKeywordTest, ASignatureInAGreetingMatchesOnceTheClientHasIdentifiedTheProtocol) {
  const std::string greeting = "220-first line\r\n220 evil server\r\n";
  for (const auto& [command, protocol] : {std::pair("EHLO a\r\n", "smtp"), {"USER a\r\n", "ftp"}}) {
    for (const std::string rule_protocol : {"smtp", "ftp", "tcp"}) {
      const int count = rule_protocol == protocol || rule_protocol == "tcp" ? 1 : 0;
      expect_alert_counts(rule_protocol,
                          {"", greeting, command, "250 ok\r\n", command, "250 ok\r\n"},
                          {{R"(content:"evil server";)", count},
                           {R"(content:"220-"; depth:4;)", count},
                           {R"(content:"first"; content:"evil"; distance:0;)", count},
                           {R"(content:"evil"; content:"250"; distance:0;)", count}});
    }
  }
  expect_alert_counts("ssh", {"", "220 text\r\nSSH-2.0-evil\r\n"},
                      {{R"(ssh.software; content:"evil";)", 1}});
}

TEST(IdsProtocolKeywordTest, ASignatureInAGreetingNeedsNoAnswerToTheCommand) {
  for (const auto& [command, protocol] : {std::pair("EHLO a\r\n", "smtp"), {"USER a\r\n", "ftp"}}) {
    expect_alert_counts(protocol, {"", "220 evil server\r\n", command},
                        {{R"(flow:to_client; content:"evil server";)", 1}});
  }
}

// No other protocol's rule is wrong to miss the hello, which is a message of TLS.
TEST(IdsProtocolKeywordTest, AHelloBelongsToTlsAndItsAnswerToItsOwnProtocol) {
  const Conversation conversation{make_client_hello("name.test"), "HTTP/1.1 400 Bad\r\n\r\n"};
  for (const std::string protocol : {"tls", "http", "tcp"}) {
    expect_alert_counts(protocol, conversation,
                        {{R"(content:"name.test";)", protocol == "http" ? 0 : 1},
                         {R"(content:"400 Bad";)", protocol == "tls" ? 0 : 1}});
  }
}

TEST(IdsProtocolKeywordTest, AnUnidentifiedUdpFlowHasFailedDetection) {
  Detector detector(make_numbered_rules(
      "udp", {"app-layer-protocol:failed;", "app-layer-protocol:!quic;", "app-layer-protocol:quic;",
              R"(app-layer-protocol:!dns; content:"other";)"}));
  const Endpoint server{kServer.address, 443};
  for (const Direction direction : {kOut, kIn, kOut, kIn}) {
    detector.send(make_datagram("other", direction, kClient, server));
  }
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}, {2, 2}, {4, 4}}));
  for (const char number : {'\0', '\1'}) {
    detector.send_udp(make_quic_initial(kQuicKeys[0], number, "\1"), kClient, server);
  }
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{3, 1}}));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
