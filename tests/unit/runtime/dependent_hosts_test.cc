// The addresses by which an edge finds the packets that wait for a flush.
#include <gmock/gmock.h>

#include "chainkeeper/packet_builder.h"
#include "runtime/outcome.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;

std::vector<std::string> list_packet_hosts(Direction direction, std::string_view source,
                                           std::string_view destination,
                                           const std::vector<Action>& actions) {
  const PacketBytes packet =
      build_packet({make_endpoint(source, 1000), make_endpoint(destination, 2000), kUdp});
  std::vector<std::string> hosts;
  MergedActions(get_action_bytes(actions))
      .visit_next_hosts(packet, direction,
                        [&](const IpAddress& host) { hosts.push_back(to_string(host)); });
  return hosts;
}

TEST(DependentHostsTest, OutboundPacketHasItsOriginalSource) {
  EXPECT_THAT(list_packet_hosts(Direction::kOutbound, "100.64.0.1", "203.0.113.1",
                                {{0, ActionKind::kTranslate, 0, 0xc612'0001, 1024}}),
              ElementsAre("100.64.0.1"));
}

TEST(DependentHostsTest, DroppedInboundPacketHasEachOfItsDestinations) {
  EXPECT_THAT(list_packet_hosts(Direction::kInbound, "203.0.113.1", "198.18.0.1",
                                {{0, ActionKind::kTranslate, 0, 0x6440'0001, 1000},
                                 {0, ActionKind::kTranslate, 0, 0x6440'0002, 1000},
                                 {0, ActionKind::kDrop},
                                 {1, ActionKind::kTranslate, 0, 0x6440'0003, 1000}}),
              ElementsAre("198.18.0.1", "100.64.0.1", "100.64.0.2"));
}

TEST(DependentHostsTest, InboundNat64PacketHasItsIpv6Destination) {
  std::vector<Action> actions;
  Ipv6ActionCodec::encode(0, {*parse_address("2001:db8:1::7"), *parse_prefix("64:ff9b::/96")}, 1000,
                          [&](const Action& action) { actions.push_back(action); });
  EXPECT_THAT(list_packet_hosts(Direction::kInbound, "203.0.113.1", "198.18.0.1", actions),
              ElementsAre("198.18.0.1", "2001:db8:1::7"));
}

}  // namespace
}  // namespace chainkeeper
