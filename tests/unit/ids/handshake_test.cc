// The handshakes of TLS, QUIC and SSH.
#include "protocol_expectations.h"

namespace chainkeeper::ids_testing {
namespace {

// From md5sum.
const std::string kJa3Options = R"(ja3.hash; content:"38fa47acbc75f0024081100428c70bf3";)";

// The expected values of the certificate are those of `openssl x509`.
TEST(IdsHandshakeTest, MatchesHellosAndCertificates) {
  for (const std::size_t record_size : {16384, 50}) {
    expect_alert_counts(
        "tls",
        {make_client_hello("a.example", record_size),
         make_tls_records(make_server_handshake(), record_size)},
        {{R"(ja3.string; content:"771,4865-49195,51-10-11-16-43-0,29-23,0"; bsize:39;)", 1},
         {kJa3Options + R"(tls.sni; content:"a.example";)", 1},
         {kJa3Options + R"(tls.sni; content:"b.example";)", 0},
         {R"(ja3s.hash; content:"5cbdf35d43faf9cfc331165209343f05";)", 1},
         {R"(tls.alpn; content:"h2"; bsize:2;)", 1},
         {"flow:to_server; tls.version:1.3;", 1},
         {"flow:to_client; tls.version:1.3;", 0},
         {"ssl_version:sslv3,tls1.2;", 1},
         {R"(tls.cert_subject; content:"C=US, O=Evil Corp, CN=evil.example, Email=a@b"; bsize:45;)",
          1},
         {R"(tls.issuerdn:"O=Evil"; tls.subject:!"O=Good";)", 1},
         {R"(tls.cert_serial; content:"00:9A:BC"; bsize:8;)", 1},
         {R"(tls.cert_fingerprint; content:"23:be:aa:22:8c:2a:18:50:fd:49:81:90:34:26:a8:df:a0:ba:95:99";)",
          1},
         {R"(tls.certs; content:"e";)", 1},
         {R"(tls.certs; content:"second"; bsize:6;)", 1},
         {"tls_cert_notbefore:2027-01-08<>2027-01-09; tls_cert_notafter:>2054-05;", 1},
         {"tls_cert_notafter:<2054;", 0},
         {"tls_cert_valid;", 1},
         {"tls_cert_expired;", 0}});
  }
}

TEST(IdsHandshakeTest, FindsTlsAfterStartTls) {
  for (Conversation conversation :
       {Conversation{"", "220 mail\r\n", "EHLO a\r\n", "250 ok\r\n", "STARTTLS\r\n", "220 go\r\n"},
        Conversation{"", "* OK imap\r\n", "1 STARTTLS\r\n", "1 OK\r\n"},
        Conversation{"", "220 (ftp)\r\n", "AUTH TLS\r\n", "234 go\r\n"}}) {
    conversation.insert(conversation.end(), {make_client_hello("a.example"),
                                             make_tls_records(make_server_handshake())});
    expect_alert_counts("tcp", conversation,
                        {{R"(tls.sni; content:"a.example";)", 1},
                         {R"(tls.cert_issuer; content:"Evil";)", 1},
                         {R"(file.data; content:"Evil";)", 0}});
  }
}

TEST(IdsHandshakeTest, AFinishedOrMalformedHandshakeKeepsNoState) {
  Detector detector(
      make_numbered_rules("tls", {R"(flow:to_client; tls.certs; content:"second";)", kJa3Options}));
  for (const std::string& certificate : {kEvilCertificate, kEvilCertificate.substr(0, 99)}) {
    play_conversation(
        detector, {make_client_hello("a"), make_tls_records(make_server_handshake(certificate))},
        100);
  }
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}, {2, 2}}));
  EXPECT_EQ(detector.sum_counter("malformed_messages", "protocol_counters"), 1);
  EXPECT_EQ(detector.count_buffer_rows(), 0);
}

TEST(IdsHandshakeTest, DropsTheQuicPacketThatCompletesAClientHello) {
  const std::string hello = make_client_handshake("bad.example");
  for (const QuicKeys& keys : kQuicKeys) {
    // Frames are out of order and overlap, and one packet has the connection ID of the server.
    std::vector<std::string> packets{
        make_quic_initial(
            keys, 0,
            make_crypto_frame(hello, 300, 400) + "\0\0\1"s + make_crypto_frame(hello, 0, 300)),
        make_quic_initial(keys, 1, make_crypto_frame(hello, 1200, 1000)),
        make_quic_initial(keys, 2, "\2\0\0\0\0"s + make_crypto_frame(hello, 600, 600), "0102")};
    Detector detector(R"(drop quic any any -> any any (quic.sni; content:"bad.example"; )" +
                      kJa3Options + " sid:1;)");
    for (const Endpoint& client : {kClient, Endpoint{kClient.address, 1}}) {
      for (const std::string& packet : packets) {
        EXPECT_EQ(detector.send_udp(packet, client).is_forwarded, packet != packets.back());
        detector.fail_over();
      }
      EXPECT_FALSE(detector.send_udp("later packet", client).is_forwarded);
      EXPECT_EQ(detector.take_alerts(), kOneAlert);
      std::swap(packets[0], packets[1]);
    }
    EXPECT_EQ(detector.count_buffer_rows(), 0);
  }
}

TEST(IdsHandshakeTest, AForgedQuicPacketIsCountedAndHidesNoName) {
  Detector detector(make_rule("quic", R"(quic.sni; content:"bad.example";)"));
  const std::string hello = make_client_handshake("bad.example");
  std::string forged = make_quic_initial(
      kQuicKeys[0], 1, make_crypto_frame(make_client_handshake("not.example"), 900, 900));
  ++forged.back();
  detector.send_udp(make_quic_initial(kQuicKeys[0], 0, make_crypto_frame(hello, 0, 900)));
  detector.send_udp(forged +
                    make_quic_initial(kQuicKeys[0], 1, make_crypto_frame(hello, 900, 900)));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  EXPECT_EQ(detector.sum_counter("malformed_messages", "protocol_counters"), 1);
}

TEST(IdsHandshakeTest, TheFirstBytesOfOverlappingQuicFramesWin) {
  Detector detector(make_rule("quic", R"(quic.sni; content:"bad.example";)"));
  const std::string hello = make_client_handshake("bad.example");
  detector.send_udp(make_quic_initial(kQuicKeys[0], 0, make_crypto_frame(hello, 900, 900)));
  detector.send_udp(make_quic_initial(
      kQuicKeys[0], 1, make_crypto_frame(make_client_handshake("not.example"), 0, 9000)));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsHandshakeTest, MatchesSshBanners) {
  expect_alert_counts("ssh", {"SSH-2.0-PUTTY 1\r\nbinary", "SSH-1.99-other\n"},
                      {{R"(ssh.software; content:"PUTTY 1"; bsize:7;)", 1},
                       {R"(ssh.proto; content:"1.99"; bsize:4;)", 1},
                       {R"(content:"binary";)", 1}});
}

}  // namespace
}  // namespace chainkeeper::ids_testing
