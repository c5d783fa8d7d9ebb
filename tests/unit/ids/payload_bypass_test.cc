#include <map>
#include <random>

#include <gtest/gtest.h>

#include "flow_fixture.h"
#include "protocol_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

const std::string kWaivablePayload = "evil signature" + std::string(86, '.');
const ChainOptions kShallowChain{.settings = "stream_depth = 200"};

// Returns one character for each packet: 'h' if only its headers reached the chain, or else 'W'.
std::string trace_omissions(Detector& detector, const std::vector<HarnessInput>& packets) {
  std::string trace;
  for (const HarnessInput& packet : packets) {
    const HarnessResult result = detector.send(packet);
    EXPECT_NE(result.drop_reason, "payload_omitted");
    trace += result.was_payload_omitted ? 'h' : 'W';
  }
  return trace;
}

std::vector<HarnessInput> make_waivable_segments(Connection& connection, Direction direction,
                                                 int count) {
  std::vector<HarnessInput> segments(count);
  for (HarnessInput& segment : segments) {
    segment = connection.make_next_segment(direction, kWaivablePayload);
  }
  return segments;
}

class IdsBypassTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(send_segments(kOut, 5), "WWWhh"); }

  std::string send_segments(Direction direction, int count) {
    return trace_omissions(detector_, make_waivable_segments(connection_, direction, count));
  }

  Detector detector_{make_evil_rule(), kShallowChain};
  Connection connection_ = open_connection(detector_);
};

TEST_F(IdsBypassTest, EachDirectionHasItsOwnWaiver) {
  EXPECT_EQ(send_segments(kIn, 5), "WWWhh");
  EXPECT_EQ(detector_.sum_counter("beyond_depth_bytes"), 600);
}

TEST_F(IdsBypassTest, SegmentsThatMayBeInspectedTravelWhole) {
  const auto make_segment = [&](std::int64_t offset, std::uint8_t flags) {
    return connection_.make_segment(kOut, offset, kWaivablePayload, flags);
  };
  EXPECT_EQ(
      trace_omissions(detector_,
                      {make_segment(150, kTcpAck), corrupt_tcp_checksum(make_segment(500, kTcpAck)),
                       make_segment(900, kTcpAck | kTcpRst), make_segment(500, kTcpAck)}),
      "WWWh");
}

TEST_F(IdsBypassTest, WaiverExpiresAndIsRenewed) {
  detector_.advance_time(std::chrono::seconds(5));
  EXPECT_EQ(send_segments(kOut, 2), "Wh");
}

TEST_F(IdsBypassTest, ReloadWithdrawsTheWaiver) {
  detector_.take_alerts();
  detector_.reload_rules(make_evil_rule());
  EXPECT_EQ(send_segments(kOut, 2), "WW");
  EXPECT_EQ(detector_.take_alerts(), (AlertCounts{{1, 2}}));
}

TEST_F(IdsBypassTest, NewConnectionOnTheSamePortsVoidsTheWaiversInFlight) {
  detector_.advance_time(std::chrono::seconds(5));
  std::vector<HarnessInput> batch = make_waivable_segments(connection_, kOut, 1);
  connection_ = {.initial_sequences = {5000, 950000}};
  batch.push_back(connection_.make_segment(kOut, -1, "", kTcpSyn));
  batch.push_back(connection_.make_segment(kIn, -1, "", kTcpSyn | kTcpAck));
  detector_.send_batch(batch);
  detector_.take_alerts();
  EXPECT_EQ(send_segments(kOut, 5), "WWWhh");
  EXPECT_EQ(detector_.take_alerts(), (AlertCounts{{1, 2}}));
}

TEST(IdsWaiverTest, CoversPassedAndBlockedFlows) {
  for (const std::string action : {"pass", "drop"}) {
    Detector detector(action + R"( tcp any any -> any any (content:"evil"; sid:1;))");
    Connection connection = open_connection(detector);
    EXPECT_EQ(trace_omissions(detector, make_waivable_segments(connection, kOut, 3)), "Whh");
    EXPECT_EQ(detector.send(connection.make_next_segment(kOut, kWaivablePayload)).is_forwarded,
              action == "pass");
  }
}

TEST(IdsWaiverTest, CoversQuicBeyondTheDepthExceptInitialPackets) {
  const HarnessInput initial =
      make_datagram(make_quic_initial(kQuicKeys[0], 0, std::string(1200, '\0')));
  const HarnessInput data = make_datagram(kWaivablePayload);
  Detector detector(make_evil_rule(), kShallowChain);
  EXPECT_EQ(trace_omissions(detector, {data, data, data, data}), "WWWW");
  EXPECT_EQ(trace_omissions(detector, {initial, data, data, initial, data, data}), "WWhWWh");
}

// Few tuples behind a NAT, which are reused with nearby sequence numbers.
class ReusedPortTraffic {
 public:
  explicit ReusedPortTraffic(int seed) : random_(seed) {}

  int draw_below(int count) { return static_cast<int>(random_() % count); }

  void append_packets(std::vector<HarnessInput>& batch) {
    Connection& connection = connections_[draw_below(connections_.size())];
    const Direction direction = draw_below(2) == 0 ? kOut : kIn;
    const int choice = draw_below(100);
    std::string payload = kWaivablePayload + std::string(draw_below(50), '-');
    if (draw_below(400) == 0) payload += draw_below(2) == 0 ? "trusted" : "forbidden";
    if (choice < 25) {
      if (choice == 0) payload = make_quic_initial(kQuicKeys[0], 0, std::string(100, '\0'));
      batch.push_back(make_datagram(payload, direction, get_local(connection, direction, kUdp),
                                    connection.remote));
      return;
    }
    const auto append_segment = [&](Direction sender, std::int64_t offset, std::string_view bytes,
                                    std::uint8_t flags) {
      Connection arriving = connection;
      arriving.local = get_local(connection, sender, kTcp);
      batch.push_back(arriving.make_segment(sender, offset, bytes, flags));
    };
    std::int64_t& offset = connection.sent_byte_counts[static_cast<int>(direction)];
    if (choice < 27) {
      for (std::uint32_t& sequence : connection.initial_sequences) sequence += draw_below(5000);
      connection.sent_byte_counts = {};
      append_segment(kOut, -1, "", kTcpSyn);
      if (draw_below(4) != 0) append_segment(kIn, -1, "", kTcpSyn | kTcpAck);
    } else if (choice < 29) {
      append_segment(direction, offset, "", kTcpAck | (choice == 27 ? kTcpFin : kTcpRst));
    } else if (choice < 35) {
      append_segment(direction, draw_below(offset + 300), payload, kTcpAck);
    } else {
      append_segment(direction, offset, payload, kTcpAck);
      offset += std::ssize(payload);
      if (choice == 35) batch.back().bytes.back() ^= 1U;
    }
    if (draw_below(50) != 0) return;
    const HarnessInput whole = batch.back();
    batch.pop_back();
    for (const PacketBytes& fragment : fragment_packet(whole.bytes, 64, draw_below(60000))) {
      batch.push_back({whole.direction, fragment});
    }
  }

  void record_translation(const HarnessInput& input, const HarnessResult& result) {
    const PacketBytes& bytes = result.bytes;
    if (input.direction != kOut || !result.is_forwarded || bytes[0] != 0x45 || bytes[7] != 0)
      return;
    public_endpoints_[{read_source(input.bytes).port, bytes[9]}] = read_source(bytes);
  }

 private:
  Endpoint get_local(const Connection& connection, Direction direction, std::uint8_t protocol) {
    const auto found = public_endpoints_.find({connection.local.port, protocol});
    return direction == kIn && found != public_endpoints_.end() ? found->second : connection.local;
  }

  std::mt19937 random_;
  std::array<Connection, 3> connections_{
      {{kClient, kServer},
       {{kClient.address, 40001}, make_endpoint("192.0.2.1", 443)},
       {{kClientV6.address, 40002}, kServerV6}}};
  std::map<std::pair<std::uint16_t, std::uint8_t>, Endpoint> public_endpoints_;
};

TEST(IdsWaiverTest, ChangesNoResultThroughFailoversReloadsExpiryAndReusedPorts) {
  const std::string rules = make_evil_rule() + make_rule("ip", "dsize:120;", 2) +
                            "pass ip any any -> any any (content:\"trusted\"; sid:3;)\n"
                            "drop ip any any -> any any (content:\"forbidden\"; sid:4;)\n";
  const auto make_options = [](int depth) {
    return ChainOptions{fmt::format("{}stream_depth = {}", kUnlimitedAlerts, depth), kNatFunction};
  };
  int packet_count = 0;
  int omitted_count = 0;
  std::size_t event_count = 0;
  for (int seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    ReusedPortTraffic traffic(seed);
    Detector bypassing(rules, make_options(300));
    Detector reference(rules, make_options(300));
    reference.set_payload_bypass(false);
    for (int step = 0; step < 400; ++step) {
      std::vector<HarnessInput> batch;
      for (int count = traffic.draw_below(10); count >= 0; --count) traffic.append_packets(batch);
      const std::vector<HarnessResult> results = bypassing.send_batch(batch);
      const std::vector<HarnessResult> expected = reference.send_batch(batch);
      for (std::size_t index = 0; index < batch.size(); ++index) {
        ASSERT_EQ(results[index].drop_reason, expected[index].drop_reason) << "step " << step;
        ASSERT_EQ(results[index].bytes, expected[index].bytes);
        ASSERT_FALSE(expected[index].was_payload_omitted);
        traffic.record_translation(batch[index], results[index]);
        ++packet_count;
        omitted_count += results[index].was_payload_omitted ? 1 : 0;
      }
      const int choice = traffic.draw_below(100);
      const int value = traffic.draw_below(1000);
      for (Detector* detector : {&bypassing, &reference}) {
        if (choice < 3) detector->fail_over();
        if (choice == 3)
          detector->reload(make_config(make_options(100 + value)), {{"test.rules", rules}});
        if (choice == 4) detector->release_subscriber(kClient.address);
        if (choice == 5) detector->advance_time(std::chrono::seconds(20 * value));
        if (choice >= 90) detector->advance_time(std::chrono::milliseconds(12 * value));
      }
      const std::vector<Json> events = bypassing.take_events();
      ASSERT_EQ(events, reference.take_events());
      ASSERT_EQ(bypassing.compute_state_digest(), reference.compute_state_digest());
      event_count += events.size();
    }
  }
  fmt::print("{} packets, {} without payload, {} events\n", packet_count, omitted_count,
             event_count);
  EXPECT_GT(omitted_count, packet_count / 10);
  EXPECT_GT(event_count, 1000);
}

}  // namespace
}  // namespace chainkeeper::ids_testing
