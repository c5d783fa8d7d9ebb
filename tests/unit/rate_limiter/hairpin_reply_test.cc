// Requests between subscribers wait in the receiver's partition, so their replies arrive together.
#include <array>

#include <gtest/gtest.h>

#include "gateway/hairpin_reply_delays.h"
#include "limiter_chain.h"

namespace chainkeeper::rate_limiter {
namespace {

// Gateway 0 carries 4 s of requests at the sender's rate, which leave after a stall of that length.
// Returns how many replies the limiter in the sender's partition drops.
int count_dropped_replies(std::size_t reply_gateway_index) {
  constexpr int kRequestCount = 40;
  const Endpoint sender = make_endpoint("198.18.0.1", 1000);  // kSubscriber after its translation.
  const Endpoint receiver = make_endpoint("100.64.0.1", 2000);
  std::array<HairpinReplyDelays, 2> gateways;
  const auto forward_packet = [&](std::size_t gateway_index, RecordKind kind,
                                  const PacketBytes& packet, Duration wait) {
    return gateways.at(gateway_index)
        .record_outcome({.kind = kind, .verdict = chainkeeper::Verdict::kForward, .packet = packet},
                        wait, MonotonicTime{100s});
  };
  for (int index = 0; index < kRequestCount; ++index) {
    forward_packet(0, RecordKind::kHairpinPacket, build_packet({sender, receiver}),
                   4s - index * 100ms);
  }
  gateways[1].set_relayed_wait(gateways[0].take_measured_wait());  // As the leader does.
  LimiterChain chain(kSlowLimit);
  int dropped_count = 0;
  for (int index = 0; index < kRequestCount; ++index) {
    chain.set_queueing_delay(forward_packet(reply_gateway_index, RecordKind::kOutboundPacket,
                                            build_packet({receiver, sender}), 0s));
    dropped_count += chain.send(kSubscriber, 100, Direction::kInbound).is_forwarded ? 0 : 1;
  }
  return dropped_count;
}

TEST(HairpinReplyTest, RepliesThroughTheGatewayOfTheirRequestsPass) {
  EXPECT_EQ(count_dropped_replies(/*reply_gateway_index=*/0), 0);
}

TEST(HairpinReplyTest, RepliesThroughAnotherGatewayPass) {
  const int dropped_count = count_dropped_replies(/*reply_gateway_index=*/1);
  EXPECT_EQ(dropped_count, 0);
}

}  // namespace
}  // namespace chainkeeper::rate_limiter
