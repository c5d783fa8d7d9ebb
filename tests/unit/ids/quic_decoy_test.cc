// Initial packets that are lost behind the detector must not hide a QUIC ClientHello.
#include <gtest/gtest.h>

#include <random>

#include "flow_fixture.h"
#include "protocol_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kQuicNameRule =
    R"(drop quic any any -> any any (quic.sni; content:"evil.test"; sid:1;))";

// The server's keys for the ID of kQuicKeys, from appendix A.1 of RFC 9001.
const QuicKeys kQuicServerKeys{"c000000001", "cf3a5331653c364c88f0f379b6067e37",
                               "0ac1493ca1905853b0bba03e", "c206b8d9b9f0f37644430b490eeaa314"};

HarnessInput make_hello_part(const std::string& name, std::size_t offset, std::size_t size,
                             std::size_t version_index = 0) {
  return make_datagram(make_quic_initial(
      kQuicKeys[version_index], 0, make_crypto_frame(make_client_handshake(name), offset, size)));
}

// The oracle is every server that has received any of the forwarded packets.
TEST(IdsQuicDecoyTest, NoForwardedPacketsCombineToABlockedHello) {
  const std::string blocked = make_client_handshake("evil.test");
  const std::vector<std::size_t> cuts{0, 700, blocked.size() - 7, blocked.size()};
  Detector detector(kQuicNameRule, kNormalizing);
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    std::string available(blocked.size(), '?');
    for (int step = 0; step < 12; ++step) {
      const std::string name = std::array{"evil.test", "good.test", "even.test"}[random() % 3];
      const std::size_t first = random() % 3;
      const std::size_t begin = cuts[first];
      const std::size_t size = cuts[first + 1 + random() % (3 - first)] - begin;
      if (!detector.send(make_hello_part(name, begin, size, round % 2)).is_forwarded) continue;
      // A server that receives a whole hello ignores the other packets.
      if (size < blocked.size() &&
          make_client_handshake(name).compare(begin, size, blocked, begin, size) == 0) {
        available.replace(begin, size, blocked, begin, size);
      }
      ASSERT_NE(available, blocked) << "round " << round << ", step " << step;
    }
    if (round < 5) detector.fail_over();
    detector.advance_time(std::chrono::hours(1));
    ASSERT_EQ(detector.count_expiring_rows(), 0);
  }
}

TEST(IdsQuicDecoyTest, APassedHelloExemptsEverythingButAnotherHello) {
  for (const std::size_t cut : {900, 9000}) {
    Detector detector(kQuicNameRule + "\n" + make_rule("udp", R"(content:"signature";)", 2) +
                          R"(pass quic any any -> any any (quic.sni; content:"good"; sid:3;))",
                      kNormalizing);
    const auto send_hello = [&](const std::string& name) {
      const HarnessInput head = make_hello_part(name, 0, cut);
      return trace_packets(detector, {head, cut == 900 ? make_hello_part(name, cut, 900) : head});
    };
    for (int count = 0; count < 2; ++count) {
      EXPECT_EQ(send_hello("good.test"), "..");
      EXPECT_EQ(trace_packets(detector, {make_datagram("signature")}), ".");
    }
    EXPECT_EQ(send_hello("evil.test"), cut == 900 ? ".d" : "Dd");
    detector.advance_time(std::chrono::hours(1));
    EXPECT_EQ(detector.count_expiring_rows(), 0);
  }
}

TEST(IdsQuicDecoyTest, CopiesPassRetransmissionsAndEndWithTheServersHello) {
  Detector detector(kQuicNameRule, kNormalizing);
  const HarnessInput head = make_hello_part("good.test", 0, 900);
  const HarnessInput tail = make_hello_part("good.test", 900, 900);
  const auto make_answer = [](const std::string& frames) {
    return make_datagram(make_quic_initial(kQuicServerKeys, 0, frames, "01"), kIn);
  };
  EXPECT_EQ(trace_packets(detector, {head, tail, tail, make_answer("\2\0\0\0\0"s),
                                     make_hello_part("evil.test", 900, 900),
                                     make_hello_part("next.test", 900, 900, /*version_index=*/1)}),
            "....d.");
  EXPECT_EQ(detector.sum_counter("overlap_conflicts"), 1);
  detector.send(make_answer(make_crypto_frame("hello", 0, 5)));
  EXPECT_EQ(detector.count_buffer_rows(), 0);
}

// The Retry packets are those of appendix A.4 of RFC 9001 and RFC 9369.
TEST(IdsQuicDecoyTest, CopiesEndWithARetryForTheirConnectionId) {
  const std::array retries{
      "\xff\x00\x00\x00\x01\x00\x08\xf0\x67\xa5\x50\x2a\x42\x62\xb5\x74"
      "\x6f\x6b\x65\x6e\x04\xa2\x65\xba\x2e\xff\x4d\x82\x90\x58\xfb\x3f\x0f\x24\x96\xba"s,
      "\xcf\x6b\x33\x43\xcf\x00\x08\xf0\x67\xa5\x50\x2a\x42\x62\xb5\x74"
      "\x6f\x6b\x65\x6e\xc8\x64\x6c\xe8\xbf\xe3\x39\x52\xd9\x55\x54\x36\x65\xdc\xc7\xb6"s};
  for (std::size_t version_index = 0; version_index < retries.size(); ++version_index) {
    SCOPED_TRACE(version_index);
    Detector detector(kQuicNameRule, kNormalizing);
    const std::string& retry = retries[version_index];
    detector.send(make_hello_part("good.test", 0, 900, version_index));
    detector.send(make_hello_part("good.test", 900, 900, version_index));
    detector.send(make_datagram(retry, kOut));
    for (std::size_t size = 1; size < retry.size(); ++size)
      detector.send(make_datagram(retry.substr(0, size), kIn));
    EXPECT_GT(detector.count_buffer_rows(), 0);
    detector.send(make_datagram(retry, kIn));
    EXPECT_EQ(detector.count_buffer_rows(), 0);
  }
}

}  // namespace
}  // namespace chainkeeper::ids_testing
