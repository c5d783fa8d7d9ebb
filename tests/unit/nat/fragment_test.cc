// Fragments and IP identifications.
#include <algorithm>
#include <array>
#include <set>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

std::vector<PacketBytes> build_fragments(const Endpoint& source, const Endpoint& destination,
                                         std::uint16_t ip_id) {
  const std::string payload(2900, 'x');
  return fragment_packet(
      build_packet({.source = source, .destination = destination, .payload = payload}), 1000,
      ip_id);
}

// https://github.com/cilium/cilium/issues/13349. The edge moves the first fragment ahead, which
// reduces the six orders of three fragments to these two.
TEST_F(NatTest, N9TranslatesInboundFragmentsInAnyOrderAcrossFailover) {
  const Endpoint public_end = open_flow(kUdp);
  std::array<std::size_t, 3> order{0, 1, 2};
  std::uint16_t ip_id = 0;
  do {
    ++ip_id;
    for (const std::size_t index : order) {
      EXPECT_EQ(send_inbound(build_fragments(kServer, public_end, ip_id)[index]).bytes,
                build_fragments(kServer, kClient, ip_id)[index]);
      harness_->fail_over();
      advance_time(1s);
    }
  } while (std::next_permutation(order.begin() + 1, order.end()));
}

TEST_F(NatTest, N9GivesInterleavedDatagramsOfTwoSubscribersDistinctIds) {
  const std::array subscribers{kClient, kNeighbor};
  std::array<std::vector<PacketBytes>, 2> sent_fragments;
  for (const std::size_t index : {0, 1, 2}) {
    for (const std::size_t sender : {0, 1}) {
      sent_fragments[sender].push_back(
          send_outbound(build_fragments(subscribers[sender], kServer, 7)[index]).bytes);
    }
  }
  for (const std::size_t sender : {0, 1}) {
    const std::uint16_t ip_id = get_ip_id(sent_fragments[sender][0]);
    EXPECT_EQ(sent_fragments[sender],
              build_fragments(open_flow(kUdp, subscribers[sender]), kServer, ip_id));
  }
  EXPECT_NE(get_ip_id(sent_fragments[0][0]), get_ip_id(sent_fragments[1][0]));
}

TEST_F(NatTest, N9GivesDistinctIdsOnlyToPacketsThatARouterMayFragment) {
  const auto count_distinct_ids = [this](std::size_t ip_byte_count, bool has_dont_fragment) {
    const std::string payload(ip_byte_count - 28, 'x');
    std::set<std::uint16_t> ip_ids;
    for (std::uint32_t index = 0; index < 100; ++index) {
      ip_ids.insert(get_ip_id(send_outbound(build_packet({.source = make_subscriber(index),
                                                          .destination = kServer,
                                                          .payload = payload,
                                                          .ip_id = 7,
                                                          .has_dont_fragment = has_dont_fragment}))
                                  .bytes));
    }
    return ip_ids.size();
  };
  EXPECT_EQ(count_distinct_ids(577, false), 100U);
  EXPECT_EQ(count_distinct_ids(576, false), 1U);
  EXPECT_EQ(count_distinct_ids(1500, true), 1U);
}

TEST_F(NatTest, N9KeepsTheIdOfADuplicatedFragment) {
  std::set<std::uint16_t> ip_ids;
  for (const PacketBytes& fragment : build_fragments(kClient, kServer, 7)) {
    for (int copy = 0; copy < 2; ++copy) {
      const HarnessResult result = send_outbound(fragment);
      ASSERT_EQ(get_verdict(result), kForwarded);
      ip_ids.insert(get_ip_id(result.bytes));
    }
  }
  EXPECT_EQ(ip_ids.size(), 1U);
}

TEST_F(NatTest, N9FollowsAnIdThatTheSenderReusesForAnotherSubscriber) {
  for (const Endpoint& subscriber : {kClient, kNeighbor}) {
    const Endpoint public_end = open_flow(kUdp, subscriber);
    for (const std::size_t index : {0, 1}) {
      EXPECT_EQ(send_inbound(build_fragments(kServer, public_end, 7)[index]).bytes,
                build_fragments(kServer, subscriber, 7)[index]);
    }
  }
  advance_time(1h);
  expect_empty_tables();
}

TEST_F(NatTest, N9DropsALaterFragmentWithoutARecentFirstFragment) {
  const std::vector<PacketBytes> fragments = build_fragments(kClient, kServer, 7);
  EXPECT_EQ(send_outbound(fragments[1]).drop_reason, "unknown_fragment");
  EXPECT_TRUE(send_outbound(fragments[0]).is_forwarded);
  advance_time(2100ms);
  EXPECT_EQ(send_outbound(fragments[1]).drop_reason, "unknown_fragment");
}

TEST_F(NatTest, N9CarriesMoreCompleteDatagramsThanTheQuotaPerTimeout) {
  start_chain({"max_fragmented_datagrams_per_subscriber = 16"});
  for (std::uint16_t ip_id = 0; ip_id < 200; ++ip_id) {
    for (const PacketBytes& fragment : build_fragments(kClient, kServer, ip_id)) {
      ASSERT_EQ(get_verdict(send_outbound(fragment)), kForwarded);
    }
    advance_time(10ms);
  }
}

// A gateway that lacks the first fragment holds the others for 1 s.
TEST_F(NatTest, N9TranslatesThousandsOfDatagramsWhoseLaterFragmentsAreHeld) {
  constexpr std::uint16_t kDatagramCount = 3000;
  for (std::uint16_t ip_id = 0; ip_id < kDatagramCount; ++ip_id) {
    ASSERT_EQ(get_verdict(send_outbound(build_fragments(kClient, kServer, ip_id)[0])), kForwarded);
  }
  advance_time(1s);
  for (std::uint16_t ip_id = 0; ip_id < kDatagramCount; ++ip_id) {
    ASSERT_EQ(get_verdict(send_outbound(build_fragments(kClient, kServer, ip_id)[1])), kForwarded);
  }
}

TEST_F(NatTest, N9BoundsASubscribersIncompleteDatagramsByDefault) {
  for (std::uint16_t ip_id = 0; ip_id < 5000; ++ip_id) {
    ASSERT_EQ(get_verdict(send_outbound(build_fragments(kClient, kServer, ip_id)[0])), kForwarded);
  }
  EXPECT_EQ(count_rows("fragmented_datagrams"), 4096U);
}

TEST_F(NatTest, N9LeavesOthersUnharmedByAFragmentFlood) {
  start_chain(
      {"max_fragmented_datagrams_per_subscriber = 50\n"
       "max_fragmented_datagrams_per_partition = 400"});
  std::size_t quota_drop_count = 0;
  std::uint16_t ip_id = 0;
  for (std::uint32_t index = 1; index <= 20; ++index) {
    const Endpoint victim = open_flow(kUdp, make_subscriber(index));
    for (int count = 0; count < 100; ++count) {
      const HarnessResult result = send_inbound(build_fragments(kRouter, victim, ++ip_id)[0]);
      if (result.drop_reason == "fragment_quota") ++quota_drop_count;
    }
  }
  EXPECT_EQ(count_rows("fragmented_datagrams"), 4 * 50 + 16 * 4U);
  EXPECT_EQ(quota_drop_count, 0U);
  for (const PacketBytes& fragment : build_fragments(kServer, open_flow(kUdp, kNeighbor), 1)) {
    EXPECT_EQ(get_verdict(send_inbound(fragment)), kForwarded) << "to a victim of the flood";
  }

  for (const PacketBytes& fragment : build_fragments(kServer, open_flow(kUdp), 1)) {
    EXPECT_EQ(get_verdict(send_inbound(fragment)), kForwarded);
  }
  for (const PacketBytes& fragment : build_fragments(make_subscriber(1), kServer, 1)) {
    EXPECT_EQ(get_verdict(send_outbound(fragment)), kForwarded);
  }
  advance_time(1h);
  expect_empty_tables();
}

TEST_F(NatTest, N9NeverExceedsThePartitionLimit) {
  start_chain({"max_fragmented_datagrams_per_partition = 8"});
  for (std::uint32_t index = 0; index < 20; ++index) {
    EXPECT_EQ(get_verdict(send_outbound(build_fragments(make_subscriber(index), kServer, 1)[0])),
              index < 8 ? kForwarded : "fragment_quota");
  }
}

TEST_F(NatTest, DisplacesCompleteDatagramsBeforeThoseThatAwaitAFragment) {
  constexpr std::uint16_t kDelayedCount = 500;
  for (std::uint16_t ip_id = 0; ip_id < 3000; ++ip_id) {
    std::vector<PacketBytes> fragments = build_fragments(kClient, kServer, ip_id);
    if (ip_id < kDelayedCount) fragments.pop_back();
    for (const PacketBytes& fragment : fragments) ASSERT_TRUE(send_outbound(fragment).is_forwarded);
  }
  advance_time(1s);
  for (std::uint16_t ip_id = 0; ip_id < kDelayedCount; ++ip_id) {
    ASSERT_EQ(get_verdict(send_outbound(build_fragments(kClient, kServer, ip_id)[2])), kForwarded);
  }
}

TEST_F(NatTest, DropsTheLaterFragmentsOfADroppedDatagramWithAReusedId) {
  const Endpoint public_end = open_flow(kUdp);
  ASSERT_TRUE(send_inbound(build_fragments(kServer, public_end, 7)[0]).is_forwarded);
  const auto fragments = build_fragments(kServer, replace_port(public_end, 80), 7);
  EXPECT_EQ(get_verdict(send_inbound(fragments[0])), "no_mapping");
  EXPECT_EQ(get_verdict(send_inbound(fragments[1])), "unknown_fragment");
}

TEST_F(NatTest, DropsAFragmentThatDoesNotFitTheCompleteDatagramWithItsId) {
  for (const PacketBytes& fragment : build_fragments(kServer, open_flow(kUdp), 7)) {
    ASSERT_TRUE(send_inbound(fragment).is_forwarded);
  }
  const std::string payload(1500, 'y');
  const auto fragments =
      fragment_packet(build_packet({kServer, open_flow(kUdp, kNeighbor), kUdp, payload}), 1000, 7);
  EXPECT_EQ(get_verdict(send_inbound(fragments[1])), "unknown_fragment");
}

TEST_F(NatTest, KeepsACompleteDatagramNoLongerAfterADuplicate) {
  const auto fragments = build_fragments(kServer, open_flow(kUdp), 7);
  for (const std::size_t index : {0, 1, 2, 2})
    ASSERT_TRUE(send_inbound(fragments[index]).is_forwarded);
  advance_time(101ms);
  EXPECT_EQ(get_verdict(send_inbound(fragments[2])), "unknown_fragment");
}

}  // namespace
}  // namespace chainkeeper::nat_test
