// Compares the fast path with the general one, which a header rule for all ports enforces.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "flow_fixture.h"
#include "protocol_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kFastPathRules = R"(
alert tcp any any -> any any (content:"start"; content:"end"; distance:0; sid:1;)
alert tcp any any -> any any (content:"final"; endswith; sid:2;)
alert http any any -> any any (http.uri; content:"/evil"; sid:3;)
alert http any any -> any any (http.stat_code; content:"200"; sid:4;)
pass ip any any -> any any (content:"trusted"; sid:5;)
drop ip any any -> any any (content:"forbidden"; sid:6;)
drop ip any any -> any any (content:"repeated"; detection_filter:track by_src, count 2, seconds 99; sid:7;)
pass quic any any -> any 444 (quic.version; content:"|00 00 00 01|"; sid:8;)
drop quic any any -> any 445 (quic.version; content:"|00 00 00 01|"; sid:9;)
drop quic any any -> any 446 (quic.version; content:"|00 00 00 01|"; detection_filter:track by_src, count 1, seconds 99; sid:10;)
)";

// Mostly valid connections behind a NAT, with every kind of packet that can disturb them.
class AcknowledgedTraffic {
 public:
  explicit AcknowledgedTraffic(int seed) : random_(seed) {}

  int draw_below(std::int64_t count) { return static_cast<int>(random_() % count); }

  void append_packets(std::vector<HarnessInput>& batch) {
    const std::size_t index = draw_below(connections_.size());
    Connection& connection = connections_[index];
    const Direction direction = draw_below(2) == 0 ? kOut : kIn;
    std::int64_t& offset = connection.sent_byte_counts[static_cast<int>(direction)];
    const auto append_segment = [&](Direction sender, std::int64_t begin, const std::string& bytes,
                                    std::uint8_t flags = kTcpAck) {
      Connection arriving = connection;
      if (sender == kIn && index == 0) arriving.local = public_endpoint;
      if (draw_below(30) == 0) arriving.sent_byte_counts[draw_below(2)] += draw_below(400) - 200;
      batch.push_back(arriving.make_segment(sender, begin, bytes, flags));
      if (draw_below(100) == 0) batch.back().bytes[batch.back().bytes.size() - 3] ^= 1U;
      batch.back().is_hairpin = sender == kIn && draw_below(200) == 0;
      batch.back().is_replayed = draw_below(1000) == 0;
    };
    const int choice = draw_below(200);
    if (choice < 4 || !has_opened_[index]) {
      has_opened_[index] = true;
      for (std::uint32_t& sequence : connection.initial_sequences) sequence += draw_below(500'000);
      connection.sent_byte_counts = {};
      append_segment(kOut, -1, "", kTcpSyn);
      if (draw_below(8) != 0) append_segment(kIn, -1, "", kTcpSyn | kTcpAck);
      if (draw_below(8) != 0) append_segment(kOut, 0, "");
    } else if (choice < 10) {
      constexpr std::array kFlags{kTcpFin, kTcpFin, kTcpRst, kTcpSyn, kTcpUrg};
      append_segment(direction, offset, "",
                     kFlags[draw_below(kFlags.size())] | (choice == 4 ? 0 : kTcpAck));
    } else if (choice < 16) {
      append_segment(direction, draw_below(offset + 300), draw_payload(direction));
    } else if (choice < 50) {
      const std::array payloads{make_quic_initial(kQuicKeys[0], 0, std::string(100, '\0')),
                                draw_verdict_payload(), draw_payload(direction)};
      if (draw_below(60) == 0) udp_port_ = 443 + draw_below(6);
      batch.push_back(make_datagram(payloads[std::min(choice - 16, 2)], direction, kClientV6,
                                    {kServerV6.address, udp_port_}));
    } else if (choice < 120) {
      append_segment(direction, offset, "");
    } else {
      const std::string payload = draw_payload(direction);
      append_segment(direction, offset, payload);
      offset += std::ssize(payload);
    }
  }

  Endpoint public_endpoint = kClient;  // Of the first connection.

 private:
  std::string draw_verdict_payload() {
    return std::array{"trusted", "forbidden", "repeated", "repeated"}[draw_below(4)];
  }

  std::string draw_payload(Direction direction) {
    const std::string padding(20 + draw_below(80), 'x');
    const int choice = draw_below(1000);
    if (choice < 4) return draw_verdict_payload();
    if (choice < 300) return padding + std::array{"start", "end", "final"}[choice % 3];
    if (choice >= 500) return padding + ".";
    if (direction == kIn) return "HTTP/1.1 200 OK\r\nContent-Length: 900\r\n\r\nstart";
    return choice % 2 == 0 ? "GET /evil HTTP/1.1\r\n\r\n" : "GET /evil HTTP/1.1\r\nHost: ";
  }

  std::mt19937 random_;
  std::array<Connection, 3> connections_{
      {{kClient, kServer}, {kClientV6, kServerV6}, {{kClientV6.address, 40002}, kServerV6}}};
  std::array<bool, 3> has_opened_{};
  std::uint16_t udp_port_ = 443;
};

TEST(IdsFastPathTest, EqualsTheGeneralPathInVerdictsEventsAndState) {
  const std::array<std::string, 2> rules{kFastPathRules,
                                         kFastPathRules + make_rule("ip", "ttl:0;", 11)};
  int omitted_count = 0;
  std::size_t event_count = 0;
  for (int seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const auto make_options = [&](int depth) {
      constexpr std::array kSettings{"",
                                     "",
                                     "",
                                     "normalize = false",
                                     "depth_action = 'drop'",
                                     "max_buffer_bytes_per_host = 1200"};
      return ChainOptions{
          fmt::format("stream_depth = {}\n{}", depth, kSettings[seed % kSettings.size()]),
          kNatFunction, ChainOptions().subscriber_prefixes, /*partition_count=*/1};
    };
    AcknowledgedTraffic traffic(seed);
    std::array detectors{Detector(rules[0], make_options(400)),
                         Detector(rules[1], make_options(400))};
    for (Detector& detector : detectors) detector.use_live_clock();
    for (int step = 0; step < 500; ++step) {
      SCOPED_TRACE(step);
      std::vector<HarnessInput> batch;
      for (int count = traffic.draw_below(4); count >= 0; --count) traffic.append_packets(batch);
      const std::vector<HarnessResult> results = detectors[0].send_batch(batch);
      const std::vector<HarnessResult> expected = detectors[1].send_batch(batch);
      for (std::size_t index = 0; index < batch.size(); ++index) {
        const HarnessResult& result = results[index];
        ASSERT_EQ(result.drop_reason, expected[index].drop_reason);
        ASSERT_EQ(result.bytes, expected[index].bytes);
        omitted_count += result.was_payload_omitted ? 1 : 0;
        if (batch[index].direction == kOut && result.is_forwarded && result.bytes[0] == 0x45)
          traffic.public_endpoint = read_source(result.bytes);
      }
      const int choice = traffic.draw_below(200);
      const int value = traffic.draw_below(1000);
      for (std::size_t index = 0; index < detectors.size(); ++index) {
        Detector& detector = detectors[index];
        if (choice == 0)
          detector.reload(make_config(make_options(100 + value)), {{"test.rules", rules[index]}});
        if (choice == 1) detector.recover_from_survivor();
        if (choice == 2) detector.advance_time(std::chrono::seconds(10 * value));
        if (choice >= 180) detector.advance_time(std::chrono::milliseconds(3 * value));
      }
      const std::vector<Json> events = detectors[0].take_events();
      ASSERT_EQ(events, detectors[1].take_events());
      ASSERT_EQ(detectors[0].compute_state_digest(), detectors[1].compute_state_digest());
      event_count += events.size();
    }
  }
  EXPECT_GT(omitted_count, 2000);
  EXPECT_GT(event_count, 1000);
}

}  // namespace
}  // namespace chainkeeper::ids_testing
