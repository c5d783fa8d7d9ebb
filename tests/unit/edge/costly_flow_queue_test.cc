#include "edge/costly_flow_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;

// Packets are numbered from 0 in the order of their arrival. A source port identifies a flow.
class CostlyFlowQueueTest : public testing::Test {
 protected:
  static PacketBytes build_flow_packet(std::uint16_t port) {
    const std::string payload(1400, 'x');
    return build_packet({{IpAddress::from_ipv4(0x6440'0001), port},
                         {IpAddress::from_ipv4(0xcb00'7101), 443},
                         kUdp,
                         payload});
  }

  void offer_packet(const PacketBytes& bytes) {
    const std::uint32_t number = offered_count_++;
    const bool is_held =
        queue_.is_enabled() &&
        queue_.hold_packet({RecordKind::kOutboundPacket, {}, bytes}, {now_, number});
    release_packets();
    if (!is_held) send_packet(number, bytes);
  }

  void offer_packets(std::uint16_t port, int count) {
    const PacketBytes bytes = build_flow_packet(port);
    for (; count > 0; --count) offer_packet(bytes);
  }

  void finish_packet(Duration cost, bool is_congested = true) {
    finish_packet_without_poll(cost);
    advance_time(cost, is_congested);
  }

  // Outcomes can arrive between two polls.
  void finish_packet_without_poll(Duration cost) {
    ASSERT_FALSE(packets_in_flight_.empty());
    queue_.record_outcome(
        queue_.identify_flow({RecordKind::kOutboundPacket, {}, packets_in_flight_.front()}), cost);
    packets_in_flight_.pop_front();
  }

  void advance_time(Duration duration, bool is_congested = true) {
    queue_.update_activation(is_congested, now_ += duration);
    release_packets();
  }

  // Packet 0 activates the queue, and packet 1 shows that the flow of port 1 costs 10 ms.
  void activate_queue() {
    offer_packets(1, 2);
    finish_packet(10ms);
    finish_packet(10ms);
    ASSERT_TRUE(queue_.is_enabled());
  }

  CostlyFlowQueue queue_;
  std::vector<std::uint32_t> sent_numbers_;
  std::vector<std::uint32_t> dropped_numbers_;
  std::deque<PacketBytes> packets_in_flight_;

 private:
  EdgeSequence send_packet(std::uint32_t number, const PacketBytes& bytes) {
    packets_in_flight_.push_back(bytes);
    sent_numbers_.push_back(number);
    return sent_numbers_.size() - 1;
  }

  void release_packets() {
    queue_.release_packets(
        [&](const auto& held) { return send_packet(*held.origin.other_partition, held.bytes); },
        [&](const auto& held) { dropped_numbers_.push_back(*held.origin.other_partition); });
  }

  MonotonicTime now_{1000s};
  std::uint32_t offered_count_ = 0;
};

TEST_F(CostlyFlowQueueTest, NewFlowWaitsForItsFirstOutcomeAndThenOvertakesACostlyOne) {
  activate_queue();
  offer_packets(2, 3);
  offer_packets(1, 5);
  EXPECT_THAT(sent_numbers_, ElementsAre(0, 1, 2, 5, 6, 7));
  finish_packet(0s);
  offer_packets(2, 1);
  EXPECT_THAT(sent_numbers_, ElementsAre(0, 1, 2, 5, 6, 7, 3, 4, 10));
}

TEST_F(CostlyFlowQueueTest, StallDropsNothingAndTheQueueThenEnds) {
  activate_queue();
  offer_packets(1, 50);
  advance_time(20s);
  while (!packets_in_flight_.empty()) finish_packet(10ms, /*is_congested=*/false);
  EXPECT_EQ(sent_numbers_.size(), 52);
  advance_time(1s, /*is_congested=*/false);
  EXPECT_FALSE(queue_.is_enabled());
}

TEST_F(CostlyFlowQueueTest, LongStallDropsNothingOfALoadWithinTheCapacity) {
  activate_queue();
  for (int index = 0; index < 500; ++index) {
    offer_packets(1, 1);
    advance_time(20ms);
  }
  for (int index = 0; !packets_in_flight_.empty(); ++index) {
    offer_packets(1, index % 2);
    finish_packet(10ms);
  }
  EXPECT_EQ(dropped_numbers_.size(), 0);
}

TEST_F(CostlyFlowQueueTest, RepeatedStallsDropNothingOfALoadWithinTheCapacity) {
  activate_queue();
  for (int index = 0; index < 1360; ++index) {
    offer_packets(1, 1);
    if (index % 80 < 75) {
      advance_time(20ms);
    } else {
      finish_packet(10ms);
      finish_packet(10ms);
    }
  }
  while (!packets_in_flight_.empty()) finish_packet(10ms);
  EXPECT_EQ(dropped_numbers_.size(), 0);
}

// Each batch of the starved partition looks like a stall.
TEST_F(CostlyFlowQueueTest, StallsDoNotExtendTheWaitOfALastingFlood) {
  activate_queue();
  for (int index = 0; index < 300; ++index) {
    offer_packets(1, 30);
    advance_time(200ms);
    for (int count = 0; count < 3; ++count) finish_packet(10ms);
  }
  // A second of work takes 34 of those batches.
  EXPECT_LT(queue_.get_held_count(), 40 * 30);
}

TEST_F(CostlyFlowQueueTest, StallDuringAFloodDropsNothingOfALightCostlyFlow) {
  activate_queue();
  std::vector<std::uint32_t> light_numbers;
  for (std::uint32_t index = 0; index < 300; ++index) {
    light_numbers.push_back(2 + 11 * index);
    offer_packets(2, 1);
    offer_packets(1, 10);
    if (index == 0) finish_packet(10ms);
    advance_time(40ms);
  }
  while (!packets_in_flight_.empty()) finish_packet(10ms);
  EXPECT_THAT(sent_numbers_, testing::IsSupersetOf(light_numbers));
  EXPECT_GT(dropped_numbers_.size(), 0);
}

TEST_F(CostlyFlowQueueTest, FlowWhoseFirstOutcomeCameWhileTheQueueWasDisabledIsNotHeldForever) {
  activate_queue();
  offer_packets(2, 2);
  advance_time(1s, /*is_congested=*/false);
  offer_packets(3, 1);
  finish_packet(0s, /*is_congested=*/false);  // Releases the last held packet.
  ASSERT_FALSE(queue_.is_enabled());
  finish_packet_without_poll(10ms);
  advance_time(0s);
  ASSERT_TRUE(queue_.is_enabled());

  offer_packets(3, 2);
  while (!packets_in_flight_.empty()) finish_packet(10ms);
  EXPECT_EQ(queue_.get_held_count(), 0);
}

TEST_F(CostlyFlowQueueTest, PauseOfTheEdgeDropsNothingOfALoadWithinTheCapacity) {
  activate_queue();
  advance_time(10s, /*is_congested=*/false);
  activate_queue();
  offer_packets(1, 500);
  while (!packets_in_flight_.empty()) finish_packet(10ms);
  EXPECT_EQ(dropped_numbers_.size(), 0);
}

TEST_F(CostlyFlowQueueTest, EarlierStallAndIdleTimeDoNotExtendTheWaitOfAFlood) {
  activate_queue();
  offer_packets(1, 1);
  advance_time(20s);
  finish_packet(0s);
  for (int index = 0; index < 2000; ++index) advance_time(10ms, /*is_congested=*/false);
  activate_queue();
  offer_packets(1, 500);
  while (!packets_in_flight_.empty()) finish_packet(10ms);
  EXPECT_LT(sent_numbers_.size(), 120);
}

TEST_F(CostlyFlowQueueTest, BacklogOfTrafficThatWasAlwaysCostlyIsNotHeld) {
  for (int index = 0; index < 20'000; ++index) {
    offer_packets(1, 1);
    finish_packet(200us, /*is_congested=*/index >= 15'000);
    ASSERT_FALSE(queue_.is_enabled());
  }
}

TEST_F(CostlyFlowQueueTest, DropsFromTheFloodAndNotFromALightCostlyFlow) {
  activate_queue();
  offer_packets(2, 10);
  finish_packet(10ms);
  offer_packets(1, 20'000);
  EXPECT_LT(queue_.get_held_count(), (16U << 20U) / 1400);
  while (!packets_in_flight_.empty()) finish_packet(10ms);

  EXPECT_LT(sent_numbers_.size(), 120);
  ASSERT_EQ(sent_numbers_.size() + dropped_numbers_.size(), 20'012);
  EXPECT_GT(std::ranges::min(dropped_numbers_), 11);
}

TEST_F(CostlyFlowQueueTest, FullQueueDropsNothingOfAFlowOfUnknownCost) {
  activate_queue();
  offer_packets(2, 20'000);
  EXPECT_LT(queue_.get_held_count(), (16U << 20U) / 1400);
  finish_packet(0s);
  EXPECT_EQ(sent_numbers_.size(), 20'002);
  EXPECT_TRUE(std::ranges::is_sorted(sent_numbers_));
}

TEST_F(CostlyFlowQueueTest, FragmentsKeepTheOrderOfTheirFlow) {
  activate_queue();
  offer_packets(1, 5);
  for (const PacketBytes& fragment : fragment_packet(build_flow_packet(1), 800, 7))
    offer_packet(fragment);
  EXPECT_THAT(sent_numbers_, ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8));
}

using CostlyFlowQueueKnownIssueTest = CostlyFlowQueueTest;

// Only its outcome tells the first packet of a costly flow from that of a bystander's flow.
TEST_F(CostlyFlowQueueKnownIssueTest, FloodOfNewFlowsHasAtMostTwoSecondsOfWorkInFlight) {
  activate_queue();
  for (std::uint16_t port = 2; port < 1000; ++port) offer_packets(port, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(packets_in_flight_.size(), 200), "packets_in_flight_");
}

}  // namespace
}  // namespace chainkeeper
