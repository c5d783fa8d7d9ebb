#include <gtest/gtest.h>

#include "edge/cluster_client.h"
#include "net/socket_transport.h"
#include "net/sockets.h"
#include "support/loopback_address.h"
#include "support/reported_wait.h"

namespace chainkeeper {
namespace {

// Returns the wait that an edge reports for a record that it reads after a pause of `pause`, and
// can send only after a further `cut`. The pause ended `time_since_pause` before it reads the
// record.
Duration get_reported_wait(Duration pause, Duration cut, Duration time_since_pause = 0s) {
  constexpr std::uint32_t kLoopbackIp = 0x7f000001;
  const FileDescriptor leader = open_shared_datagram_socket({get_process_loopback_ip(), 0});
  const SocketAddress address = get_local_address(leader);
  SocketTransport transport({kLoopbackIp, 0});
  ClusterClient client(transport, {{.cluster_id = 1, .partition_count = 1}, {address}});
  EdgeClient& edge = client.get_edge();
  const MonotonicTime now = get_monotonic_time();
  edge.record_input_delay(pause, now - time_since_pause);
  edge.poll(now);
  edge.submit_record(0, {RecordKind::kTick});
  edge.flush();
  edge.poll(now);

  announce_leader(edge, leader, now + cut);
  transport.flush();
  return receive_reported_wait(leader);
}

TEST(EdgeClientTest, ReportedWaitIncludesAPauseAfterALongerCut) {
  EXPECT_EQ(get_reported_wait(/*pause=*/2s, /*cut=*/3s), 5s);
}

TEST(EdgeClientTest, ReportedWaitCanExceedAMinute) {
  EXPECT_EQ(get_reported_wait(/*pause=*/70s, /*cut=*/0s), 70s);
}

TEST(EdgeClientTest, PauseCountsOnlyWhileItsBacklogCanBeInTheKernel) {
  EXPECT_EQ(get_reported_wait(/*pause=*/12s, /*cut=*/0s, /*time_since_pause=*/900ms), 12s);
  EXPECT_EQ(get_reported_wait(/*pause=*/12s, /*cut=*/0s, /*time_since_pause=*/1100ms), 0s);
}

// Only partition 0 has a leader.
class EdgeHairpinTest : public testing::Test {
 protected:
  void submit_second_pass(std::uint32_t partition, Duration first_pass_wait) {
    const std::array<std::uint8_t, 20> packet{};
    ASSERT_TRUE(edge.submit_hairpin_record(partition, {RecordKind::kHairpinPacket, {}, packet},
                                           {1 - partition, start - first_pass_wait}, start));
    edge.flush();
    edge.poll(start);
  }

  // Returns the loss flag of a record that the edge sends to partition 0 at `elapsed`.
  bool probe_loss_flag(Duration elapsed) {
    edge.poll(start + elapsed);
    edge.submit_record(0, {RecordKind::kTick});
    edge.flush();
    announce_leader(edge, leader, start + elapsed);
    transport.flush();
    return receive_ingress_header(leader).value().recent_loss != EdgeLoss::kNone;
  }

  // Forwards the first `record_count` records of partition 0.
  void deliver_outcomes(std::uint16_t record_count, std::uint64_t reload_end_sequence = 0,
                        Duration elapsed = 0s) {
    ByteWriter datagram;
    set_datagram_header(datagram, EgressHeader{.edge_incarnation = transport.get_id().incarnation,
                                               .term = 1,
                                               .stamped = record_count,
                                               .accepted = record_count,
                                               .reload_end_sequence = reload_end_sequence});
    encode(datagram, StreamHeader{});
    datagram.write(FrameSize{kEgressFrameHeaderBytes});
    encode(datagram, EgressFrameHeader{.record_count = record_count});
    edge.handle_datagram(get_local_address(leader), datagram.get_view(), start + elapsed);
  }

  FileDescriptor leader = open_shared_datagram_socket({get_process_loopback_ip(), 0});
  SocketTransport transport{{get_process_loopback_ip(), 0}};
  MonotonicTime plan_expiry = MonotonicTime::max();
  ClusterClient client{transport,
                       {{.cluster_id = 1, .partition_count = 2}, {get_local_address(leader)}},
                       {.get_plan_expiry = [this] { return plan_expiry; }}};
  EdgeClient& edge = client.get_edge();
  MonotonicTime start = get_monotonic_time();
};

TEST_F(EdgeHairpinTest, ReportedWaitIncludesTheLongestFirstPass) {
  for (const Duration wait : {0ms, 200ms, 100ms}) submit_second_pass(0, wait);
  announce_leader(edge, leader, start + 200ms);
  transport.flush();
  EXPECT_EQ(receive_reported_wait(leader), 400ms);
}

TEST_F(EdgeHairpinTest, OverdueSecondPassIsALossForAnIdleFirstPartition) {
  submit_second_pass(1, 0s);
  announce_leader(edge, leader, start);
  edge.poll(start + 1s);
  edge.poll(start + 1010ms);
  transport.flush();
  const IngressHeader header = receive_ingress_header(leader).value();
  EXPECT_EQ(header.recent_loss, EdgeLoss::kHairpinPackets);
  EXPECT_EQ(header.wait_milliseconds, 0);  // A wait would lift the partition's rate limits.
}

TEST_F(EdgeHairpinTest, SecondPassThatWaitsForAFailoverIsNoLoss) {
  submit_second_pass(1, 0s);
  EXPECT_FALSE(probe_loss_flag(500ms));
}

TEST_F(EdgeHairpinTest, OverdueSecondPassIsReportedForOnlyOneSecond) {
  submit_second_pass(1, 0s);
  edge.poll(start + 1s);
  EXPECT_FALSE(probe_loss_flag(2100ms));
}

TEST_F(EdgeHairpinTest, ReportedWaitIncludesAFirstPassUnder10Milliseconds) {
  submit_second_pass(0, 8500us);
  announce_leader(edge, leader, start + 200ms);
  transport.flush();
  EXPECT_EQ(receive_reported_wait(leader), 209ms);
}

// A refused packet between two subscribers has a third pass, which must report both earlier ones.
TEST_F(EdgeHairpinTest, ArrivalTimeOfAnOutcomeIncludesAShortEarlierPass) {
  std::vector<Duration> waits;
  edge.set_outcome_handler([&](std::uint32_t partition, const Outcome&) {
    waits.push_back(start - edge.get_arrival_time(partition));
    EXPECT_EQ(edge.get_first_pass_wait(partition), waits.back());
  });
  announce_leader(edge, leader, start);
  edge.submit_record(0, {RecordKind::kTick});
  submit_second_pass(0, 40ms);
  deliver_outcomes(2);
  EXPECT_EQ(waits, (std::vector<Duration>{0ms, 40ms}));
}

// An expired plan may not show that a packet is for a subscriber.
class EdgeExpiredPlanTest : public EdgeHairpinTest {
 protected:
  EdgeExpiredPlanTest() {
    plan_expiry = start;
    announce_leader(edge, leader, start);
    edge.submit_record(0, {RecordKind::kTick});
    edge.flush();
  }
};

TEST_F(EdgeExpiredPlanTest, OutcomesAfterAReloadWaitForACurrentPlan) {
  deliver_outcomes(1, /*reload_end_sequence=*/5);
  EXPECT_EQ(edge.get_pending_count(0), 1);
  plan_expiry = start + 1s;
  deliver_outcomes(1, /*reload_end_sequence=*/5);
  EXPECT_EQ(edge.get_pending_count(0), 0);
}

TEST_F(EdgeExpiredPlanTest, WaitForAPlanHasATimeout) {
  deliver_outcomes(1, /*reload_end_sequence=*/5);
  deliver_outcomes(1, /*reload_end_sequence=*/5, /*elapsed=*/1900ms);
  EXPECT_EQ(edge.get_pending_count(0), 1);
  deliver_outcomes(1, /*reload_end_sequence=*/5, /*elapsed=*/2s);
  EXPECT_EQ(edge.get_pending_count(0), 0);
}

TEST_F(EdgeExpiredPlanTest, OutcomesWithoutAReloadDoNotWait) {
  deliver_outcomes(1);
  EXPECT_EQ(edge.get_pending_count(0), 0);
}

TEST(HairpinTrackerTest, WaitEndsWithTheStampOfItsRecord) {
  const MonotonicTime now = get_monotonic_time();
  HairpinTracker tracker;
  tracker.add_record(0, {0, now - 3s}, now);
  tracker.add_record(1, {0, now - 1s}, now);
  tracker.remove_stamped_records(1);
  EXPECT_EQ(tracker.get_wait(now), 1s);
  tracker.remove_stamped_records(2);
  EXPECT_EQ(tracker.get_wait(now), 0s);
}

}  // namespace
}  // namespace chainkeeper
