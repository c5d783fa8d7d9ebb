// A thread whose reads and sends take simulated time, between a bounded queue of the kernel and a
// partition that answers at once.
#include <deque>

#include <gtest/gtest.h>

#include "chainkeeper/packet_builder.h"
#include "edge/cluster_client.h"
#include "packet/headers.h"

namespace chainkeeper {
namespace {

// Keeps only the end of the edge's stream.
struct StreamSink final : Transport {
  const NodeId& get_id() const override { return id; }
  void send_encoded_message(const NodeId& /*to*/, const MessageBuffer& /*message*/) override {}
  void disconnect(const NodeId& /*peer*/) override {}
  void send_encoded_datagram(const SocketAddress& /*to*/, ByteView datagram) override {
    ByteReader reader(datagram);
    SegmentHeader segment;
    if (const auto type = reader.read<DatagramType>(); type == IngressHeader::kType) {
      decode<IngressHeader>(reader);
      const auto header = decode<StreamHeader>(reader);
      if (header.feedback.report) return;
      segment = header.segment;
    } else if (type == IngressContinuation::kType) {
      decode<IngressContinuation>(reader);
      segment = decode<SegmentHeader>(reader);
    } else {
      return;
    }
    end_offset = segment.offset + reader.get_remaining().size();
  }

  NodeId id{1, {0x7f00'0001, 1}};
  std::uint64_t end_offset = 0;
};

class TurnBudgetTest : public testing::Test {
 protected:
  static constexpr Duration kReadDuration{200};
  static constexpr Duration kForwardDuration = 3us;
  static constexpr std::size_t kMaxReadCount = 4096;
  static constexpr std::uint32_t kFlooderCount = 200;

  struct Counters {
    std::uint64_t offered_count = 0;
    std::uint64_t forwarded_count = 0;
    Duration max_delay{};
  };

  TurnBudgetTest() {
    edge_.set_outcome_handler([this](std::uint32_t, const Outcome& outcome) {
      now_ += forward_duration;
      const bool is_flood =
          (load_big_endian32(&outcome.packet[ipv4::kSourceOffset]) & 0xffffU) < kFlooderCount;
      Counters& counters = is_flood ? flooders : bystanders;
      ++counters.forwarded_count;
      counters.max_delay = std::max(counters.max_delay, now_ - edge_.get_arrival_time());
      if (edge_.get_arrival_time() < last_arrival_) is_in_order = false;
      last_arrival_ = edge_.get_arrival_time();
    });
    GroupLocation location{.group = GroupId::for_partition(0), .term = 1};
    location.leader.address = leader_;
    edge_.handle_new_leader(location, now_);
  }

  // The turns are those of GatewayWorker::run_once.
  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      const bool is_idle = edge_.get_pending_count() == 0 && kernel_queue_.empty();
      const Duration idle_duration = is_idle ? 125us : 0us;
      now_ += idle_duration;
      edge_.get_turn_budget().start_turn(idle_duration, turn_duration_, unfinished_read_duration_);
      const MonotonicTime start_time = now_;
      edge_.poll(now_);
      deliver_outcomes();
      turn_duration_ = now_ - start_time;
      std::size_t count = 0;
      while (count < kMaxReadCount && read_packet()) ++count;
      unfinished_read_duration_ = count == kMaxReadCount ? now_ - start_time - turn_duration_ : 0s;
      edge_.flush();
      now_ += 10us;
    }
  }

  void pause_for(Duration duration) { now_ += duration; }

  // `bystanders` then has the packets from about 100 ms after `recovery_duration`.
  void run_flood_that_becomes_readable(Duration unreadable_duration, Duration recovery_duration) {
    run_for(999ms);
    flood_interval = kReadDuration * 9 / 10;
    run_for(unreadable_duration);
    flood_interval = kForwardDuration / 3;
    run_for(recovery_duration);
    const Duration interval = std::exchange(bystander_interval, 100ms);
    run_for(50ms);
    bystanders = {};
    bystander_interval = interval;
    run_for(300ms);
    bystander_interval = 60s;
    run_for(50ms);
    EXPECT_GT(bystanders.offered_count, 1000);
  }

  Duration forward_duration = kForwardDuration;
  std::size_t kernel_queue_length = kMaxReadCount;
  Duration queue_duration{};
  Duration flood_interval = 1s;
  Duration bystander_interval = 50us;
  Counters flooders;
  Counters bystanders;
  bool is_in_order = true;

 private:
  void receive_packets() {
    for (;;) {
      const bool is_flood = next_flood_time_ < next_bystander_time_;
      MonotonicTime& time = is_flood ? next_flood_time_ : next_bystander_time_;
      if (time > now_) return;
      const std::uint32_t index = (is_flood ? flooders : bystanders).offered_count++;
      if (kernel_queue_.size() < kernel_queue_length) {
        kernel_queue_.emplace_back(is_flood ? index % kFlooderCount : kFlooderCount + index % 1000,
                                   time);
      }
      time += is_flood ? flood_interval : bystander_interval;
    }
  }

  bool read_packet() {
    receive_packets();
    if (kernel_queue_.empty()) return false;
    const auto [subscriber, arrival_time] = kernel_queue_.front();
    kernel_queue_.pop_front();
    store_big_endian32(&packet_[ipv4::kSourceOffset], 0x6440'0000 + subscriber);
    edge_.advance_time(now_ += kReadDuration);
    if (edge_.offer_packet(0, {RecordKind::kOutboundPacket, packet_, {arrival_time}}) ==
        Admission::kQueued) {
      now_ += queue_duration;
    }
    return true;
  }

  void deliver_outcomes() {
    const std::uint64_t count = edge_.get_in_flight_count(0);
    if (count == 0) return;
    const EdgeSequence first = std::exchange(outcome_count_, outcome_count_ + count);
    ByteWriter datagram;
    set_datagram_header(datagram, EgressHeader{.edge_incarnation = transport_.get_id().incarnation,
                                               .term = 1,
                                               .stamped = outcome_count_,
                                               .accepted = outcome_count_});
    encode(datagram, StreamHeader{{.received = transport_.end_offset}, {egress_offset_}});
    egress_offset_ += kEgressFrameHeaderBytes;
    datagram.write(FrameSize{kEgressFrameHeaderBytes});
    encode(datagram,
           EgressFrameHeader{.first = first, .record_count = static_cast<std::uint16_t>(count)});
    edge_.handle_datagram(leader_, datagram.get_view(), now_);
  }

  SocketAddress leader_{0x7f00'0001, 2};
  StreamSink transport_;
  std::uint64_t egress_offset_ = 0;
  ClusterClient client_{
      transport_, {{.cluster_id = 1, .partition_count = 1}, {leader_}}, {.sheds_load = true}};
  EdgeClient& edge_ = client_.get_edge();
  PacketBytes packet_ =
      build_packet({{IpAddress::from_ipv4(1), 1000}, {IpAddress::from_ipv4(0xcb00'7101), 443}});
  MonotonicTime now_{1000s};
  MonotonicTime next_flood_time_ = now_;
  MonotonicTime next_bystander_time_ = now_;
  MonotonicTime last_arrival_;
  Duration turn_duration_{};  // Of the last one, without its reads.
  Duration unfinished_read_duration_{};
  std::deque<std::pair<std::uint32_t, MonotonicTime>> kernel_queue_;
  EdgeSequence outcome_count_ = 0;
};

TEST_F(TurnBudgetTest, FloodOfThreeTimesTheThreadsCapacitySparesBystanders) {
  run_for(999ms);
  flood_interval = kForwardDuration / 3;
  run_for(500ms);
  EXPECT_GT(flooders.forwarded_count, 0.6 * (500ms / kForwardDuration));
  bystander_interval = 60s;
  run_for(50ms);

  EXPECT_EQ(bystanders.forwarded_count, bystanders.offered_count);
  EXPECT_LT(bystanders.max_delay, 25ms);
}

TEST_F(TurnBudgetTest, FloodThatIsFasterThanQueueingSparesBystanders) {
  queue_duration = kForwardDuration / 3;
  kernel_queue_length = 8192;  // As with AF_XDP.
  run_for(999ms);
  flood_interval = kReadDuration + queue_duration;
  run_for(500ms);
  bystander_interval = 60s;
  run_for(50ms);

  EXPECT_EQ(bystanders.forwarded_count, bystanders.offered_count);
}

TEST_F(TurnBudgetTest, InputThatIsFasterThanReadingLeavesTheGoodputNearTheCapacity) {
  forward_duration = 3 * kReadDuration;
  run_for(999ms);
  flood_interval = kReadDuration * 9 / 10;
  run_for(700ms);
  flooders = {};
  run_for(200ms);
  EXPECT_GT(flooders.forwarded_count, 0.8 * (200ms / (forward_duration + kReadDuration)));
}

TEST_F(TurnBudgetTest, BystandersAreSparedAgainOnceTheFloodCanBeRead) {
  run_flood_that_becomes_readable(600ms, /*recovery_duration=*/300ms);
  EXPECT_EQ(bystanders.forwarded_count, bystanders.offered_count);
}

using TurnBudgetKnownIssueTest = TurnBudgetTest;

// An expected failure. Only an attempt shows that the reads can catch up.
TEST_F(TurnBudgetKnownIssueTest, BystandersAreSparedAsSoonAsTheFloodCanBeRead) {
  run_flood_that_becomes_readable(420ms, /*recovery_duration=*/0ms);
  EXPECT_LT(bystanders.forwarded_count, bystanders.offered_count) << "the known issue is gone";
}

TEST_F(TurnBudgetTest, ThreadThatCatchesUpNearItsCapacityLosesNothing) {
  queue_duration = kForwardDuration / 3;
  kernel_queue_length = SIZE_MAX;
  run_for(999ms);
  flood_interval = 2 * kForwardDuration;
  for (int count = 0; count < 3; ++count) {
    run_for(40ms);
    pause_for(50ms);
  }
  run_for(2s);
  flood_interval = bystander_interval = 60s;
  run_for(50ms);

  EXPECT_EQ(flooders.forwarded_count, flooders.offered_count);
}

TEST_F(TurnBudgetTest, CostlyWritesDoNotLengthenTheTurns) {
  forward_duration = 8us;
  run_for(999ms);
  flood_interval = forward_duration / 3;
  run_for(300ms);
  bystanders.max_delay = {};
  run_for(200ms);

  EXPECT_LT(bystanders.max_delay, 4ms);
}

TEST_F(TurnBudgetTest, BacklogOfAPauseKeepsItsOrder) {
  flood_interval = 500us;
  bystander_interval = 1ms;
  run_for(1s + 300us);  // No packet is then in flight, so the pause is no stall.
  pause_for(1300ms);
  run_for(100ms);

  EXPECT_GT(bystanders.max_delay, 1s);
  EXPECT_GE(flooders.forwarded_count + 2, flooders.offered_count);
  EXPECT_TRUE(is_in_order);
}

}  // namespace
}  // namespace chainkeeper
