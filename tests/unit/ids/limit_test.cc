// The bounds on depth, memory and replicated bytes.
#include <gtest/gtest.h>

#include <random>

#include "flow_fixture.h"
#include "protocol_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

Endpoint make_forged_source(std::uint32_t index) {
  return {IpAddress::from_ipv4(0x0b000000 + index), 1234};
}

std::vector<PacketBytes> make_evil_fragments(const Endpoint& source, const Endpoint& destination,
                                             std::uint32_t ip_id) {
  const std::string payload = std::string(1000, '.') + "evil signature";
  return fragment_packet(
      build_packet({.source = source, .destination = destination, .payload = payload}), 1016,
      ip_id);
}

TEST(IdsLimitTest, I10InspectsOneMebibytePerDirection) {
  Detector detector(make_evil_rule());
  Connection connection = open_connection(detector);
  connection.write(detector, kOut,
                   std::string((1 << 20) - 14, '.') + "evil signatureevil signature");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  EXPECT_TRUE(detector.send(connection.make_next_segment(kOut, "evil signature")).is_forwarded);
  connection.write(detector, kIn, "evil signature");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  EXPECT_EQ(detector.sum_counter("beyond_depth_bytes"), 28);
  EXPECT_EQ(detector.sum_counter("inspected_bytes"), (1 << 20) + 14);

  detector.send(connection.make_next_segment(kOut, "", kTcpRst));
  detector.advance_time(std::chrono::seconds(135));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsLimitTest, ASegmentThatWaitedInAGatewayFindsItsStream) {
  Detector detector(make_evil_rule());
  detector.use_live_clock();
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "evil sig");
  detector.hold_progress(detector.get_time());
  detector.advance_time(std::chrono::hours(3));
  connection.write(detector, kOut, "nature");
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  detector.hold_progress(kNever);
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsLimitTest, AResetFlowWithoutAMatchExpiresAfterTheClosedTimeout) {
  Detector detector(make_evil_rule());
  Connection connection = open_connection(detector);
  connection.write(detector, kOut, "harmless bytes");
  detector.send(connection.make_next_segment(kOut, "", kTcpRst));
  detector.advance_time(std::chrono::seconds(9));
  EXPECT_GT(detector.count_expiring_rows(), 0);
  detector.advance_time(std::chrono::seconds(3));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsLimitTest, I10DepthIsConfigurable) {
  Detector unlimited(make_evil_rule(), {.settings = "stream_depth = 0"});
  open_connection(unlimited).write(unlimited, kOut, std::string(2 << 20, '.') + "evil signature");
  EXPECT_EQ(unlimited.take_alerts(), kOneAlert);

  Detector dropping(make_evil_rule(), {.settings = "stream_depth = 4\ndepth_action = 'drop'"});
  Connection connection = open_connection(dropping);
  EXPECT_TRUE(dropping.send(connection.make_next_segment(kOut, "1234")).is_forwarded);
  EXPECT_EQ(dropping.send(connection.make_next_segment(kOut, "5")).drop_reason, "stream_depth");
}

TEST(IdsLimitTest, I10ForwardsAndCountsBeyondTheOutOfOrderLimit) {
  Detector detector(make_evil_rule());
  Connection connection = open_connection(detector);
  connection.make_next_segment(kOut, "lost");
  connection.write(detector, kOut, std::string((256 << 10) - 4, '.') + "evil");
  EXPECT_EQ(detector.sum_counter("out_of_order_limit_hits"), 0);
  EXPECT_LT(detector.count_state_bytes(), 300 << 10);

  EXPECT_TRUE(detector.send(connection.make_next_segment(kOut, " signature")).is_forwarded);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  EXPECT_EQ(detector.sum_counter("out_of_order_limit_hits"), 1);
  EXPECT_EQ(detector.count_rows("ids", "pages"), 0);
}

TEST(IdsLimitTest, I10CanDropBeyondTheOutOfOrderLimit) {
  Detector detector(make_evil_rule(),
                    {.settings = "max_out_of_order_bytes = 8\nlimit_action = 'drop'"});
  const Connection connection = open_connection(detector);
  EXPECT_TRUE(detector.send(connection.make_segment(kOut, 2, "il sig")).is_forwarded);
  EXPECT_EQ(detector.send(connection.make_segment(kIn, 2, "...")).drop_reason, "inspection_limit");
  EXPECT_EQ(detector.send(connection.make_segment(kOut, 8, "nature")).drop_reason,
            "inspection_limit");
  EXPECT_TRUE(detector.send(connection.make_segment(kOut, 0, "ev")).is_forwarded);
  EXPECT_TRUE(detector.send(connection.make_segment(kOut, 8, "nature")).is_forwarded);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsLimitTest, I10ARetransmissionDoesNotBypassALimitDrop) {
  // The first payload reaches the buffer limit, and the second one the step limit.
  for (const std::string& payload :
       {"start" + std::string(1400, '.'), std::string(8000, 'a') + "!evil"}) {
    Detector detector(make_rule("tcp", R"(pcre:"/start.*end/s";)", 1) +
                          make_rule("tcp", R"(pcre:"/aa[^!]*!x|evil/";)", 2),
                      {.settings = "max_buffer_bytes_per_host = 1000\nlimit_action = 'drop'"});
    const HarnessInput segment = open_connection(detector).make_segment(kOut, 0, payload);
    EXPECT_EQ(detector.send(segment).drop_reason, "inspection_limit");
    EXPECT_GT(detector.sum_counter(payload[0] == 's' ? "buffer_limit_hits" : "step_limit_hits"), 0);
    detector.fail_over();
    EXPECT_EQ(detector.send(segment).drop_reason, "inspection_limit");
    for (const PacketBytes& fragment : fragment_packet(segment.bytes, 256, 1))
      EXPECT_EQ(detector.send_packet(kOut, fragment).drop_reason, "inspection_limit");

    const Connection other = open_connection(detector, {kClient.address, 1});
    EXPECT_TRUE(detector.send(other.make_segment(kOut, 0, "good")).is_forwarded);
  }
}

TEST(IdsLimitTest, ForgedSynsLeaveMemoryBoundedAndOtherFlowsInspected) {
  Detector detector(make_evil_rule(), {.settings = "max_flows = 4000", .partition_count = 1});
  constexpr std::uint32_t kSynCount = 1'000'000;
  std::vector<HarnessInput> batch;
  for (std::uint32_t index = 0; index < kSynCount; ++index) {
    const Connection forged{{IpAddress::from_ipv4(0x64410000 + index % 50000), 80},
                            make_forged_source(index)};
    batch.push_back(forged.make_segment(kIn, -1, "", kTcpSyn));
    if (batch.size() == 1000) detector.send_batch(std::exchange(batch, {}));
  }
  EXPECT_EQ(detector.count_rows("ids", "flows"), 1000);
  EXPECT_EQ(detector.sum_counter("flow_limit_hits"), kSynCount - 1000);
  EXPECT_LT(detector.count_state_bytes(), 250'000);

  for (const Direction client_direction : {kOut, kIn}) {
    Connection connection{{kClient.address, static_cast<std::uint16_t>(client_direction)}};
    connection.open(detector, client_direction);
    connection.write(detector, kIn, "evil signature", 1);
    EXPECT_EQ(detector.take_alerts(), kOneAlert);
  }
}

TEST(IdsLimitTest, ASubscriberAtItsFlowLimitAffectsNoOther) {
  Detector detector(make_evil_rule(),
                    {.settings = "max_flows = 100\nmax_flows_per_host = 10", .partition_count = 1});
  for (std::uint16_t port = 1; port <= 200; ++port) detector.send_udp("x", {kClient.address, port});
  EXPECT_EQ(detector.count_rows("ids", "flows"), 10);
  Connection().write(detector, kOut, "evil signature");
  EXPECT_EQ(detector.take_alerts(), kOneAlert) << "a packet without a row is inspected by itself";
  open_connection(detector, make_endpoint("100.64.0.8", 1))
      .write(detector, kOut, "evil signature", 1);
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
}

TEST(IdsLimitTest, FloodsOfFragmentsAndSegmentsAffectNoOtherSubscriber) {
  Detector detector(make_evil_rule(),
                    {.settings = "max_buffer_bytes = '1MiB'\nmax_buffer_bytes_per_host = '64KiB'",
                     .partition_count = 1});
  const Connection flooded = open_connection(detector);
  for (std::uint32_t index = 0; index < 3000; ++index) {
    const Endpoint victim{IpAddress::from_ipv4(0x64410000 + index), 80};
    detector.send_packet(kIn, make_evil_fragments(make_forged_source(index), kClient, index)[0]);
    detector.send_packet(kIn, make_evil_fragments(make_forged_source(0), victim, index)[0]);
    detector.send_packet(kOut, make_evil_fragments(kClient, make_forged_source(index), index)[0]);
    detector.send(flooded.make_segment(kIn, 1 + index * 300, "."));
  }
  // Each of the three floods of fragments has its own account, and so have the segments.
  EXPECT_LT(detector.count_state_bytes(), 4 * (64 << 10));
  EXPECT_GT(detector.sum_counter("buffer_limit_hits"), 3000);

  const Endpoint neighbor = make_endpoint("100.64.0.8", 40000);
  for (const PacketBytes& fragment : make_evil_fragments(kServer, neighbor, 1))
    detector.send_packet(kIn, fragment);
  const Connection connection = open_connection(detector, neighbor);
  detector.send(connection.make_segment(kIn, 4, " signature"));
  detector.send(connection.make_segment(kIn, 0, "evil"));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}}));

  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

TEST(IdsLimitTest, I10FragmentsOfABlockedFlowAreDroppedAndFreed) {
  Detector detector("drop udp any 80 -> any any (sid:1;)");
  detector.send_udp("block", kServer, kClient, kIn);
  const std::size_t row_count = detector.count_expiring_rows();
  const PacketBytes datagram =
      build_packet({.source = kClient, .destination = kServer, .payload = std::string(4000, '.')});
  for (const PacketBytes& fragment : fragment_packet(datagram, 1400, 1)) {
    EXPECT_EQ(detector.send_packet(kOut, fragment).drop_reason, "drop_rule");
    detector.fail_over();
  }
  EXPECT_EQ(detector.count_expiring_rows(), row_count);
}

TEST(IdsLimitTest, RetainedBytesAndEventsPerPacketAreBounded) {
  Detector detector(make_rule("tcp", R"(pcre:"/start.*end/s";)", 1) +
                    make_rule("tcp", R"(content:"x";)", 2));
  Connection connection = open_connection(detector);
  for (int count = 0; count < 100; ++count)
    connection.write(detector, kOut, "start" + std::string(1000, '.'));
  EXPECT_LT(detector.count_state_bytes(), 12 << 10);
  connection.write(detector, kOut, "end" + std::string(1000, 'x'));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}, {2, 256}}));
  EXPECT_EQ(detector.sum_counter("suppressed_matches"), 744);
}

TEST(IdsLimitTest, BacktrackingUsesOnlyItsSubscribersSteps) {
  Detector detector(make_rule("udp", R"(pcre:"/a[^!]*!x|evil/";)"),
                    {.settings = kUnlimitedAlerts, .partition_count = 1});
  const std::string costly_payload = std::string(600, 'a') + "!evil";
  for (int count = 0; count < 2000; ++count) detector.send_udp(costly_payload);
  const int alert_count = detector.take_alerts()[1];
  EXPECT_GT(alert_count, 100);
  EXPECT_LT(alert_count, 1000);
  EXPECT_EQ(detector.sum_counter("step_limit_hits"), 2000 - alert_count);

  detector.send_udp("evil");
  detector.send_udp(costly_payload, make_endpoint("100.64.0.8", 1));
  detector.advance_time(std::chrono::seconds(1));
  detector.send_udp(costly_payload);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 3}}));
  detector.advance_time(std::chrono::seconds(11));
  EXPECT_EQ(detector.count_rows("ids", "step_budgets"), 0);
}

TEST(IdsLimitTest, StreamDepthAppliesToEachDirectionOfQuicButNotToOtherUdp) {
  const std::string initial = make_quic_initial(kQuicKeys[0], 0, std::string(1200, '\0'));
  const HarnessInput request = make_datagram("evil signature" + std::string(986, '.'));
  const HarnessInput reply = make_datagram("evil signature" + std::string(986, '.'), kIn);
  for (const auto& [action, is_quic, expected_trace] : {std::tuple("forward", true, ".aa.aaa."),
                                                        {"drop", true, ".aDdaaad"},
                                                        {"drop", false, ".aaaaaaa"}}) {
    Detector detector(make_evil_rule(), {.settings = fmt::format(
                                             "stream_depth = 3000\ndepth_action = '{}'", action)});
    EXPECT_EQ(trace_packets(detector, {make_datagram(is_quic ? initial : "other"), request, request,
                                       request, reply, reply, reply, reply}),
              expected_trace);
    EXPECT_EQ(detector.sum_counter("beyond_depth_bytes"), is_quic ? initial.size() + 1000 : 0);
    detector.advance_time(std::chrono::hours(1));
    EXPECT_EQ(detector.count_expiring_rows(), 0);
  }
}

TEST(IdsLimitTest, ManyCheapSearchesOfOnePacketAreChargedTogether) {
  std::string rules;
  for (int id = 2; id < 40; ++id)
    rules += make_rule("udp", R"(content:"a"; content:"b"; within:1;)", id);
  Detector detector(rules + make_rule("udp", R"(content:"evil";)"),
                    {.settings = kUnlimitedAlerts, .partition_count = 1});
  const std::string costly_payload = "b" + std::string(600, 'a') + "evil";
  detector.send_udp(costly_payload);
  EXPECT_EQ(detector.count_rows("ids", "step_budgets"), 1);
  for (int count = 1; count < 400; ++count) detector.send_udp(costly_payload);
  EXPECT_GT(detector.sum_counter("step_limit_hits"), 0);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 400}})) << "a literal is always found";
}

TEST(IdsLimitTest, TinySegmentsPayForTheRetainedBytes) {
  Detector detector(make_rule("tcp", R"(content:"start"; content:"end"; within:8000;)"),
                    {.partition_count = 1});
  Connection connection = open_connection(detector);
  const std::string text = "start" + std::string(7000, '.');
  connection.write(detector, kOut, text.substr(0, 3000) + "end");
  EXPECT_EQ(detector.count_rows("ids", "step_budgets"), 0);
  connection.write(detector, kOut, text + "end", /*segment_size=*/1);
  EXPECT_EQ(detector.count_rows("ids", "step_budgets"), 1);
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 2}}));
}

TEST(IdsLimitTest, RowSizeDependsOnProtocolAndIpVersion) {
  Detector detector(make_evil_rule(), {.partition_count = 1});
  const auto measure_row_bytes = [&](Endpoint source, Endpoint destination, std::uint8_t protocol) {
    std::size_t previous_byte_count = 0;
    // The first flow also creates the rows of its quotas.
    for (int count = 0; count < 2; ++count, ++source.port) {
      previous_byte_count = detector.count_state_bytes();
      detector.send_packet(
          kOut, build_packet({.source = source, .destination = destination, .protocol = protocol}));
    }
    return detector.count_state_bytes() - previous_byte_count;
  };
  EXPECT_EQ(measure_row_bytes(kClient, kServer, kUdp), 40);
  EXPECT_EQ(measure_row_bytes(kClientV6, kServerV6, kUdp), 64);
  EXPECT_EQ(measure_row_bytes(kClient, kServer, kTcp), 88);
  EXPECT_EQ(measure_row_bytes(kClientV6, kServerV6, kTcp), 112);
}

TEST(IdsLimitTest, AFlowWithoutMatchesHasOneRowAndSmallDeltas) {
  Detector detector(make_evil_rule(), {.partition_count = 1});
  constexpr std::uint16_t kFlowCount = 200;
  std::mt19937 random(1);
  std::vector<HarnessInput> batch;
  for (std::uint16_t port = 1; port <= kFlowCount; ++port) {
    std::string payload(800, '\0');
    std::ranges::generate(payload, [&] { return static_cast<char>(random()); });
    batch.push_back(
        open_connection(detector, {kClient.address, port}).make_next_segment(kIn, payload));
  }
  const std::size_t initial_delta_bytes = detector.count_delta_bytes();
  detector.send_batch(batch);
  EXPECT_LE((detector.count_delta_bytes() - initial_delta_bytes) / kFlowCount, 32);
  EXPECT_LE(detector.count_state_bytes() / kFlowCount, 120);
}

TEST(IdsLimitTest, ATranslatedFlowKeepsNoBufferOnceItsMessageIsComplete) {
  Detector detector(make_rule("http", R"(http.user_agent; content:"evil";)"),
                    {.earlier_functions = kNatFunction});
  Connection connection;
  detector.send(connection.make_segment(kOut, -1, "", kTcpSyn));
  connection.write(detector, kOut, "GET / HTTP/1.1\r\nHost: a");
  ASSERT_GT(detector.count_buffer_rows(), 0);
  connection.write(detector, kOut, "\r\n\r\n");
  EXPECT_EQ(detector.count_buffer_rows(), 0);
}

// Fills `max_buffer_bytes` with idle flows. Returns the most buffer rows that one packet frees.
std::int64_t count_max_reclaimed_rows(std::uint32_t max_buffer_bytes) {
  Detector detector(make_evil_rule(),
                    {.settings = fmt::format("max_buffer_bytes = '{}KiB'\n"
                                             "max_buffer_bytes_per_host = '64KiB'",
                                             max_buffer_bytes / 1024),
                     .partition_count = 1});
  const std::string payload(200, '.');
  std::int64_t row_count = 0;
  std::int64_t rows_per_flow = 0;
  std::int64_t max_reclaimed_count = 0;
  for (std::uint32_t index = 0; index < max_buffer_bytes / payload.size(); ++index) {
    const Connection connection = open_connection(
        detector, {IpAddress::from_ipv4(0x64400001 + index), 4000}, make_forged_source(index));
    detector.send(connection.make_segment(kOut, 100, payload));
    const std::int64_t previous_count =
        std::exchange(row_count, static_cast<std::int64_t>(detector.count_buffer_rows()));
    if (index == 0) rows_per_flow = row_count;
    max_reclaimed_count = std::max(max_reclaimed_count, previous_count + rows_per_flow - row_count);
    detector.advance_time(std::chrono::milliseconds(4));
  }
  return max_reclaimed_count;
}

TEST(IdsBufferQuotaTest, TheWorkOfOnePacketDoesNotGrowWithTheQuota) {
  const std::int64_t baseline_count = count_max_reclaimed_rows(512 * 1024);
  ASSERT_GT(baseline_count, 0);
  EXPECT_LT(count_max_reclaimed_rows(2048 * 1024), 2 * baseline_count);
}

// All flows share the account of kServer. The oldest one stays active, at either interval.
TEST(IdsBufferQuotaTest, ASharedAccountEvictsTheLongestIdleFlowsFirst) {
  for (const std::uint32_t activity_interval : {3, 15}) {
    Detector detector(make_evil_rule(),
                      {.settings = "max_buffer_bytes = '64KiB'", .partition_count = 1});
    std::vector<Connection> connections;
    for (std::uint32_t index = 0; index < 200; ++index) {
      connections.push_back(
          open_connection(detector, {IpAddress::from_ipv4(0x64400001 + index), 4000}));
      detector.send(connections.back().make_segment(kOut, 4, " signature"));
      if (index % activity_interval == 0) detector.send(connections[0].make_segment(kOut, 0, ""));
      detector.advance_time(std::chrono::milliseconds(100));
      if (index % 20 == 0) detector.fail_over();
    }
    for (const std::size_t index : {0, 1, 100, 180, 199}) {
      detector.send(connections[index].make_segment(kOut, 0, "evil"));
      EXPECT_EQ(detector.take_alerts().empty(), index == 1 || index == 100) << index;
    }
    detector.advance_time(std::chrono::hours(3));
    EXPECT_EQ(detector.count_expiring_rows(), 0);
  }
}

// The flows with buffers follow many searches' worth of slots without any, and are of both IP
// versions. Each later flow needs room in the partition's account.
TEST(IdsBufferQuotaTest, TheClockHandReachesIdleFlowsAnywhereInTheTable) {
  Detector detector(make_evil_rule(),
                    {.settings = "max_buffer_bytes = '256KiB'", .partition_count = 1});
  std::uint32_t flow_count = 0;
  const auto open_next_connection = [&] {
    const std::string suffix = std::to_string(++flow_count);
    return flow_count % 2 == 0
               ? open_connection(detector, {IpAddress::from_ipv4(0x64400001 + flow_count), 4000},
                                 make_forged_source(flow_count))
               : open_connection(detector, make_endpoint("2001:db8:0:" + suffix + "::1", 4000),
                                 make_endpoint("3fff:" + suffix + "::1", 80));
  };
  while (flow_count < 3000) open_next_connection();
  std::vector<Connection> connections;
  for (std::size_t index = 0; index < 2000; ++index) {
    connections.push_back(open_next_connection());
    detector.send(connections.back().make_segment(kOut, 4, " signature"));
    detector.advance_time(std::chrono::milliseconds(10));
    if (index % 100 == 0) detector.fail_over();
    // The first of each ten flows completes its signature before it has been idle for a second.
    if (index % 10 != 9) continue;
    detector.send(connections[index - 9].make_segment(kOut, 0, "evil"));
    ASSERT_EQ(detector.take_alerts(), kOneAlert) << index;
  }
  EXPECT_GT(detector.sum_counter("buffer_limit_hits"), 1000);
  EXPECT_EQ(detector.sum_counter("out_of_order_limit_hits"), 0);
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.count_expiring_rows() + detector.count_rows("ids", "reclaimed_quotas"), 0);
}

// One search seldom finds a flow with copies, so the hand must start before the pool is full.
TEST(IdsBufferQuotaTest, CopiesOfAFewDeadConnectionsCostNoLiveOneItsNormalization) {
  Detector detector(make_evil_rule(), {.settings = "normalize = true\nmax_buffer_bytes = '128KiB'",
                                       .partition_count = 1});
  for (std::uint32_t index = 0; index < 50; ++index) {
    std::vector<HarnessInput> batch;
    const IpAddress subscriber = IpAddress::from_ipv4(0x64400001 + index);
    for (std::uint16_t port = 1; port <= 600; ++port)
      batch.push_back(Connection{{subscriber, port}}.make_segment(kOut, -1, "", kTcpSyn));
    detector.send_batch(batch);
    open_connection(detector, {subscriber, 4000}, make_forged_source(index))
        .write(detector, kIn, std::string(5600, '.'));
    detector.advance_time(std::chrono::seconds(2));
  }
  EXPECT_GT(detector.sum_counter("buffer_limit_hits"), 25);
  EXPECT_EQ(detector.take_events_of("anomaly").size(), 0);
}

// Streams with equal states share a row. The others have more values than there are indexes.
TEST(IdsLimitTest, FlowsShareEqualPartialMatchesAndFlowbits) {
  const std::string rules =
      make_rule("tcp", R"(content:"start"; content:"the end"; distance:0; flowbits:isset,a;)") +
      make_rule("tcp", R"(content:"start"; flowbits:set,a; noalert;)", 2);
  for (const bool has_equal_offsets : {true, false}) {
    Detector detector(rules, {.partition_count = 1});
    std::vector<Connection> connections;
    for (std::uint16_t port = 1; port <= 600; ++port) {
      connections.push_back(open_connection(detector, {kClient.address, port}));
      const std::string padding(has_equal_offsets ? 0 : port, '.');
      connections.back().write(detector, port % 2 == 0 ? kOut : kIn,
                               padding + "start" + std::string(20, '.'));
    }
    detector.fail_over();
    EXPECT_EQ(detector.count_buffer_rows(), has_equal_offsets ? 2 : 601);
    for (Connection& connection : connections) {
      const Direction direction = connection.local.port % 2 == 0 ? kOut : kIn;
      connection.write(detector, direction == kOut ? kIn : kOut, "the end");
      ASSERT_EQ(detector.take_alerts(), AlertCounts{});
      connection.write(detector, direction, "the end");
      ASSERT_EQ(detector.take_alerts(), kOneAlert);
    }
    detector.advance_time(std::chrono::hours(3));
    EXPECT_EQ(detector.count_expiring_rows(), 0);
  }
}

// Each flow displaces a reset connection, which expires while the flow is idle.
TEST(IdsBufferQuotaTest, ASharedAccountEvictsIdleFlowsOnReusedPorts) {
  Detector detector(make_evil_rule(),
                    {.settings = "max_buffer_bytes = '64KiB'", .partition_count = 1});
  for (std::uint32_t index = 0; index < 100; ++index) {
    Connection earlier =
        open_connection(detector, {IpAddress::from_ipv4(0x64400100 + index), 4000});
    detector.send(earlier.make_next_segment(kOut, "", kTcpRst | kTcpAck));
    const Connection later{earlier.local, kServer, {100'000'000, 200'000'000}};
    later.open(detector);
    detector.send(later.make_segment(kOut, 4, " signature"));
  }
  detector.advance_time(std::chrono::seconds(20));
  const Connection connection = open_connection(detector);
  detector.send(connection.make_segment(kOut, 4, " signature"));
  detector.send(connection.make_segment(kOut, 0, "evil"));
  EXPECT_EQ(detector.take_alerts(), kOneAlert);
  detector.advance_time(std::chrono::hours(3));
  EXPECT_EQ(detector.count_expiring_rows(), 0);
}

// No flow is idle while the account fills, so the inspected flow is then the longest idle.
TEST(IdsBufferQuotaTest, APacketDoesNotEvictItsOwnFlow) {
  Detector detector(make_evil_rule(),
                    {.settings = "max_buffer_bytes = '64KiB'", .partition_count = 1});
  const Connection oldest = open_connection(detector);
  detector.send(oldest.make_segment(kOut, 4, " signature"));
  for (std::uint32_t index = 0; index < 100; ++index) {
    detector.advance_time(std::chrono::milliseconds(1));
    const Connection connection =
        open_connection(detector, {IpAddress::from_ipv4(0x64400100 + index), 4000});
    detector.send(connection.make_segment(kOut, 4, " signature"));
  }
  detector.advance_time(std::chrono::seconds(2));
  detector.send(oldest.make_segment(kOut, 0, "evil"));
  EXPECT_EQ(detector.take_alerts(), (AlertCounts{{1, 1}}));
}

}  // namespace
}  // namespace chainkeeper::ids_testing
