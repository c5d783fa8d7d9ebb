#include "gateway/hairpin_reply_delays.h"

#include <gtest/gtest.h>

#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

TEST(HairpinReplyDelaysTest, OnlyPromptRepliesToTheSenderCarryTheWaitOfItsRequest) {
  const Endpoint sender = make_endpoint("198.18.0.1", 1000);
  const Endpoint receiver = make_endpoint("100.64.0.1", 2000);
  HairpinReplyDelays delays;
  const auto record_packet = [&](RecordKind kind, PacketBytes packet, Duration wait,
                                 Duration time) {
    Outcome outcome;
    outcome.kind = kind;
    outcome.verdict = Verdict::kForward;
    outcome.packet = packet;
    return delays.record_outcome(outcome, wait, MonotonicTime{100s} + time);
  };
  const auto get_reply_wait = [&](const Endpoint& destination, Duration time) {
    return record_packet(RecordKind::kOutboundPacket, build_packet({receiver, destination}), 1ms,
                         time);
  };
  record_packet(RecordKind::kHairpinPacket, build_packet({sender, receiver}), 2s, 0s);
  EXPECT_EQ(get_reply_wait(sender, 500ms), 2s);
  EXPECT_EQ(get_reply_wait(make_endpoint("198.18.0.2", 1000), 500ms), 0s);
  EXPECT_EQ(get_reply_wait(sender, 1s), 0s);
}

TEST(HairpinReplyDelaysTest, TwoWayTrafficDoesNotRenewAWait) {
  const PacketBytes first_pass =
      build_packet({make_endpoint("100.64.0.1", 2000), make_endpoint("198.18.0.1", 1000)});
  const PacketBytes second_pass =
      build_packet({make_endpoint("198.18.0.1", 2000), make_endpoint("100.64.0.2", 1000)});
  const Outcome first{
      .kind = RecordKind::kOutboundPacket, .verdict = Verdict::kForward, .packet = first_pass};
  const Outcome second{
      .kind = RecordKind::kHairpinPacket, .verdict = Verdict::kForward, .packet = second_pass};
  const MonotonicTime start{100s};
  HairpinReplyDelays delays;
  delays.record_outcome(second, 2s, start);
  for (Duration elapsed{}; elapsed < 3s; elapsed += 100ms) {
    const Duration first_pass_wait = delays.record_outcome(first, 1ms, start + elapsed);
    ASSERT_EQ(first_pass_wait, elapsed < 1s ? 2s : 0s);
    delays.record_outcome(second, first_pass_wait + 1ms, start + elapsed, first_pass_wait);
  }
}

TEST(HairpinReplyDelaysTest, RelayedWaitAppliesOnlyToRepliesAndIsNotReportedAgain) {
  const Endpoint sender = make_endpoint("198.18.0.1", 1000);
  const Endpoint receiver = make_endpoint("100.64.0.1", 2000);
  HairpinReplyDelays delays;
  const auto record_packet = [&](RecordKind kind, PacketBytes packet) {
    return delays.record_outcome({.kind = kind, .verdict = Verdict::kForward, .packet = packet},
                                 1ms, MonotonicTime{100s});
  };
  delays.set_relayed_wait({2000, HairpinWait::get_sender_bit(get_host_id(sender.address))});
  EXPECT_EQ(record_packet(RecordKind::kOutboundPacket, build_packet({receiver, sender})), 2s);
  EXPECT_EQ(record_packet(RecordKind::kOutboundPacket,
                          build_packet({receiver, make_endpoint("198.18.0.2", 1000)})),
            0s);
  EXPECT_EQ(record_packet(RecordKind::kHairpinPacket, build_packet({sender, receiver})), 0s);
  EXPECT_EQ(delays.take_measured_wait(), HairpinWait{});
}

TEST(HairpinReplyDelaysTest, LaterShorterWaitsDoNotRenewALongOne) {
  const MonotonicTime start{100s};
  RecentHairpinWait waits(/*retention=*/1s);
  waits.record_wait({5000, 1}, start);
  for (Duration elapsed{}; elapsed < 3s; elapsed += 100ms) {
    waits.record_wait({200, 2}, start + elapsed);
    if (elapsed >= 1s && elapsed < 2s) continue;
    const HairpinWait expected = elapsed < 1s ? HairpinWait{5000, 3} : HairpinWait{200, 2};
    EXPECT_EQ(waits.get_wait(start + elapsed), expected);
  }
  EXPECT_EQ(waits.get_wait(start + 4s), HairpinWait{});
}

}  // namespace
}  // namespace chainkeeper
