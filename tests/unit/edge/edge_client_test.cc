#include <gmock/gmock.h>

#include "edge/cluster_client.h"
#include "net/socket_transport.h"
#include "net/sockets.h"
#include "support/loopback_address.h"
#include "support/reported_wait.h"

namespace chainkeeper {
namespace {

// Only partition 0 can get a leader.
class EdgeClientTest : public testing::Test {
 protected:
  EdgeClientTest() { edge.poll(start); }

  void submit_packet(std::uint32_t partition, const PacketOrigin& origin) {
    const std::array<std::uint8_t, 20> packet{};
    ASSERT_TRUE(edge.submit_record(partition, {RecordKind::kHairpinPacket, {}, packet}, origin));
    edge.flush();
    edge.poll(start);
  }

  // Forwards the first `record_count` records of partition 0.
  void deliver_outcomes(std::uint16_t record_count,
                        MonotonicTime lease_end = MonotonicTime::max()) {
    const ByteWriter datagram = build_outcome_datagram(transport.get_id(), record_count, lease_end);
    edge.handle_datagram(get_local_address(leader), datagram.get_view(), start + 1s);
  }

  Duration get_reported_wait(Duration cut_duration) {
    announce_leader(edge, leader, start + cut_duration);
    transport.flush();
    return receive_reported_wait(leader);
  }

  FileDescriptor leader = open_shared_datagram_socket({get_process_loopback_ip(), 0});
  SocketTransport transport{{get_process_loopback_ip(), 0}};
  ClusterClient client{transport,
                       {{.cluster_id = 1, .partition_count = 2}, {get_local_address(leader)}},
                       {.role = EdgeRole::kGateway}};
  EdgeClient& edge = client.get_edge();
  MonotonicTime start = get_monotonic_time() + 100s;
};

TEST_F(EdgeClientTest, ReportedWaitIncludesAPauseAndALaterCut) {
  edge.record_input_delay(70s, start);
  submit_packet(0, {start});
  EXPECT_EQ(get_reported_wait(3s), 73s);
}

TEST_F(EdgeClientTest, InputDelayEndsWithTheNextPoll) {
  edge.record_input_delay(12s, start);
  edge.poll(start);
  submit_packet(0, {start});
  EXPECT_EQ(get_reported_wait(0s), 0s);
}

TEST_F(EdgeClientTest, ReportedWaitIncludesAFirstPass) {
  submit_packet(0, {start - 9ms});
  EXPECT_EQ(get_reported_wait(200ms), 209ms);
}

TEST_F(EdgeClientTest, PassBetweenSubscribersHoldsBothPartitionsUntilItsOutcome) {
  std::vector<MonotonicTime> arrival_times;
  edge.set_outcome_handler(
      [&](std::uint32_t, const Outcome&) { arrival_times.push_back(edge.get_arrival_time()); });
  announce_leader(edge, leader, start);
  submit_packet(0, {start - 1s});
  submit_packet(0, {start - 3s, /*other_partition=*/1});
  EXPECT_EQ(edge.collect_progress().get_progress(0).own.complete_until, start - 3s);
  const PartitionProgress other = edge.collect_progress().get_progress(1);
  EXPECT_EQ(other.hairpin.complete_until, start - 3s);
  EXPECT_EQ(other.own.complete_until, MonotonicTime::max());

  deliver_outcomes(2);
  EXPECT_THAT(arrival_times, testing::ElementsAre(start - 1s, start - 3s));
  EXPECT_THAT(edge.collect_progress().partitions, testing::IsEmpty());
}

TEST_F(EdgeClientTest, GatewayTakesNoOutcomeAfterItsLease) {
  announce_leader(edge, leader, start);
  submit_packet(0, {start});
  deliver_outcomes(1, /*lease_end=*/start + 1s);
  EXPECT_EQ(edge.get_pending_count(0), 1);
  deliver_outcomes(1, /*lease_end=*/start + 2s);
  EXPECT_EQ(edge.get_pending_count(0), 0);
}

TEST_F(EdgeClientTest, PacketForAnUnknownLeaderWaitsInItsStreamSoThatTheLeaderIsSought) {
  ClusterClient shedding_client(
      transport,
      {{.cluster_id = 1, .clock_mode = ClockMode::kLive, .partition_count = 1},
       {get_local_address(leader)}},
      {.sheds_load = true});
  EdgeClient& shedding = shedding_client.get_edge();
  const std::array<std::uint8_t, 20> packet{};
  shedding.advance_time(start);
  for (int count = 0; count < 2000; ++count)
    shedding.offer_packet(0, {RecordKind::kOutboundPacket, packet, {start}});
  shedding.flush();
  shedding.poll(start + 400ms);

  EXPECT_GT(shedding.get_in_flight_count(0), 0);
  EXPECT_EQ(shedding.get_longest_queue_wait(), 400ms);
}

TEST_F(EdgeClientTest, StaleReportOfAFullWindowDoesNotStopAnIdleStream) {
  ClusterClient shedding_client(
      transport,
      {{.cluster_id = 1, .clock_mode = ClockMode::kLive, .partition_count = 1},
       {get_local_address(leader)}},
      {.sheds_load = true});
  EdgeClient& shedding = shedding_client.get_edge();
  announce_leader(shedding, leader, start);
  const auto report_window = [&](bool is_full) {
    ByteWriter report;
    set_datagram_header(report, EgressHeader{.edge_incarnation = transport.get_id().incarnation,
                                             .term = 1,
                                             .is_window_full = is_full});
    encode(report, StreamHeader{});
    shedding.handle_datagram(get_local_address(leader), report.get_view(), start);
  };
  report_window(true);
  const std::array<std::uint8_t, 20> packet{};
  for (int count = 0; count < 3; ++count)
    shedding.offer_packet(0, {RecordKind::kOutboundPacket, packet, {start}});
  shedding.flush();
  shedding.poll(start);
  // A record in flight causes the probes whose reply corrects the report.
  EXPECT_EQ(shedding.get_in_flight_count(0), 1);

  report_window(false);
  shedding.poll(start + 1ms);
  EXPECT_EQ(shedding.get_in_flight_count(0), 3);
}

TEST_F(EdgeClientTest, StampedRecordsCountAgainstTheRetainedBytesUntilTheirOutcomes) {
  constexpr std::size_t kMaxByteCount = 200'000;
  ClusterClient bounded_client(
      transport, {{.cluster_id = 1, .partition_count = 2}, {get_local_address(leader)}},
      {.max_retained_byte_count = kMaxByteCount});
  EdgeClient& bounded = bounded_client.get_edge();
  announce_leader(bounded, leader, start);
  const std::array<std::uint8_t, 1000 - kRecordHeaderBytes> packet{};
  const auto submit_until_full = [&](std::uint32_t partition) {
    std::uint16_t count = 0;
    while (count < 1000 &&
           bounded.submit_record(partition, {RecordKind::kOutboundPacket, {}, packet}, {start}))
      ++count;
    bounded.flush();
    return count;
  };
  const std::uint16_t sent_count = submit_until_full(0);
  ASSERT_EQ(sent_count, 100);
  ByteWriter stamps;
  set_datagram_header(stamps, EgressHeader{.edge_incarnation = transport.get_id().incarnation,
                                           .term = 1,
                                           .stamped = sent_count,
                                           .accepted = sent_count,
                                           .withheld_end = sent_count});
  encode(stamps, StreamHeader{});
  bounded.handle_datagram(get_local_address(leader), stamps.get_view(), start);
  EXPECT_EQ(submit_until_full(0), 0);
  EXPECT_EQ(submit_until_full(1), 50);

  const ByteWriter outcomes = build_outcome_datagram(transport.get_id(), sent_count);
  bounded.handle_datagram(get_local_address(leader), outcomes.get_view(), start);
  EXPECT_EQ(submit_until_full(0), 50);
}

TEST_F(EdgeClientTest, FullFramesWaitForTheFlushUpToOneBatch) {
  ClusterClient holding_client(
      transport, {{.cluster_id = 1, .partition_count = 1}, {get_local_address(leader)}},
      {.holds_full_frames = true});
  EdgeClient& holding = holding_client.get_edge();
  announce_leader(holding, leader, start);
  const auto submit_kilobytes = [&](int count) {
    const std::array<std::uint8_t, 1000> packet{};
    for (int index = 0; index < count; ++index)
      ASSERT_TRUE(holding.submit_record(0, {RecordKind::kOutboundPacket, {}, packet}, {start}));
    holding.poll(start);
  };
  submit_kilobytes(300);
  EXPECT_EQ(holding.get_in_flight_count(0), 0);
  const ByteWriter outcomes = build_outcome_datagram(transport.get_id(), 1);
  EXPECT_THROW(holding.handle_datagram(get_local_address(leader), outcomes.get_view(), start),
               DecodeError);
  holding.flush();
  EXPECT_EQ(holding.get_in_flight_count(0), 300);
  holding.handle_datagram(get_local_address(leader), outcomes.get_view(), start);
  EXPECT_EQ(holding.get_in_flight_count(0), 299);
  submit_kilobytes(500);
  EXPECT_GT(holding.get_in_flight_count(0), 299 + 350);
}

}  // namespace
}  // namespace chainkeeper
