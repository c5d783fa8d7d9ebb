// Paired pooling, port blocks, their log, and changes to the pool.
#include <algorithm>
#include <map>
#include <set>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> get_actions(const std::vector<Json>& events) {
  std::vector<std::string> actions;
  actions.reserve(events.size());
  for (const Json& event : events) {
    actions.push_back(event.at("action").get<std::string>());
    if (event.contains("scope")) actions.back() += " " + event.at("scope").get<std::string>();
  }
  return actions;
}

TEST_F(NatTest, N3UsesOneAddressPerSubscriberAndSpreadsSubscribersOverAllPrefixes) {
  start_chain({"port_block_size = 2", R"("198.18.0.0/31", "198.19.7.7", "198.18.9.0/32")"});
  std::map<IpAddress, int> subscriber_counts;
  for (std::uint32_t index = 0; index < 40; ++index) {
    const Endpoint subscriber = make_subscriber(index);
    const IpAddress address = open_flow(kIcmp, subscriber).address;
    for (std::uint16_t port = 0; port < 8; ++port) {
      EXPECT_EQ(open_flow(kTcp, replace_port(subscriber, port)).address, address);
    }
    ++subscriber_counts[address];
  }
  EXPECT_THAT(subscriber_counts,
              testing::AllOf(testing::SizeIs(4), testing::Each(testing::Pair(testing::_, 10))));
}

TEST_F(NatTest, N3RefusesAFlowRatherThanUseASecondAddress) {
  for (std::uint32_t index = 0; index < 126; ++index) open_flow(kUdp, make_subscriber(index));
  harness_->reload(make_config({.public_prefixes = R"("198.18.0.0/32", "198.18.0.1/32")"}));
  for (std::uint16_t port = 0; port < 511; ++port) open_flow(kUdp, replace_port(kClient, port));
  EXPECT_EQ(send_outbound(kUdp, replace_port(kClient, 511)), "address_full");
  EXPECT_EQ(open_flow(kUdp, make_subscriber(126)).address, make_endpoint("198.18.0.1").address);
}

TEST_F(NatTest, N3KeepsReservedBlocksForTheSubscribersOfAnAddress) {
  start_chain({"reserved_blocks_per_address = 124"});
  open_flow(kUdp, make_subscriber(0));
  open_flow(kUdp, make_subscriber(1));
  EXPECT_EQ(send_outbound(kUdp, make_subscriber(2)), "pool_exhausted");
  for (std::uint16_t port = 0; port < 2047; ++port) open_flow(kUdp, replace_port(kClient, port));
  EXPECT_EQ(count_rows("blocks"), 5U);
}

TEST_F(NatTest, N4DividesAnAddressInto126Blocks) {
  std::set<int> first_ports;
  for (std::uint32_t index = 0; index < 126; ++index) {
    const Endpoint public_end = open_flow(kUdp, make_subscriber(index));
    const Json event = take_events("nat_block").at(0);
    const int first_port = event.at("first_port");
    EXPECT_EQ(first_port, public_end.port / 512 * 512);
    EXPECT_EQ(event.at("last_port"), first_port + 511);
    first_ports.insert(first_port);
  }
  EXPECT_EQ(first_ports.size(), 126U);
  EXPECT_EQ(*first_ports.begin(), 1024);
  EXPECT_EQ(send_outbound(kUdp, make_subscriber(126)), "pool_exhausted");
}

TEST_F(NatTest, N4TakesBlocksOnDemandAndReleasesEachWhenItIsEmpty) {
  for (std::uint16_t port = 0; port < 2048; ++port) {
    open_flow(kUdp, replace_port(kClient, port));
    ASSERT_EQ(take_events("nat_block").size(), port % 512 == 0 ? 1U : 0U) << port;
  }
  EXPECT_EQ(send_outbound(kUdp, kClient), "port_quota");
  advance_time(200s);
  open_flow(kUdp, replace_port(kClient, 600));
  advance_time(101s);
  EXPECT_THAT(get_actions(take_events("nat_block")), ElementsAre("release", "release", "release"));
  advance_time(200s);
  EXPECT_THAT(get_actions(take_events("nat_block")), ElementsAre("release"));
}

TEST_F(NatTest, N4UsesEveryPortOfBlocksOfAnySize) {
  for (const int block_size : {3, 63, 100, 513, 1500}) {
    start_chain({fmt::format("port_block_size = {}\nmax_blocks_per_subscriber = 1", block_size)});
    std::set<std::uint16_t> ports;
    for (int port = 0; port < block_size; ++port) {
      ports.insert(open_flow(kUdp, replace_port(kClient, port)).port);
    }
    const Json event = take_events("nat_block").at(0);
    EXPECT_EQ(ports.size(), static_cast<std::size_t>(block_size));
    EXPECT_EQ(event.at("first_port"), *ports.begin());
    EXPECT_EQ(event.at("last_port"), *ports.rbegin());
    EXPECT_EQ(send_outbound(kUdp, kClient), "port_quota");
  }
}

TEST_F(NatTest, N4ChoosesPortsWithNoCommonStep) {
  std::set<int> steps;
  int previous_port = 0;
  for (std::uint16_t port = 0; port < 100; ++port) {
    const int public_port = open_flow(kUdp, replace_port(kClient, port)).port;
    steps.insert(public_port - std::exchange(previous_port, public_port));
  }
  EXPECT_GT(steps.size(), 75U);
}

TEST_F(NatTest, N4DelaysTheReuseOfABlockByAnotherSubscriber) {
  start_chain({"port_block_size = 64512"});
  open_flow(kUdp);
  advance_time(420s);
  EXPECT_EQ(send_outbound(kUdp, kNeighbor), "pool_exhausted");
  advance_time(1s);
  EXPECT_EQ(send_outbound(kUdp, kNeighbor), kForwarded);
}

TEST_F(NatTest, N4GivesASubscriberItsOwnReleasedBlockAgain) {
  for (int lookup = 0; lookup < 20; ++lookup) {
    open_flow(kUdp, kClient, replace_port(kServer, 53));
    advance_time(20s);
    EXPECT_THAT(get_actions(take_events("nat_block")), ElementsAre("allocate", "release"));
    EXPECT_EQ(count_rows("blocks"), 1U);
  }
}

TEST_F(NatTest, N4KeepsTheBlockSizeOfAnAddressInUseAcrossAReload) {
  start_chain({"port_block_size = 32256"});
  open_flow(kUdp);
  harness_->reload(make_config({}));
  open_flow(kUdp, kNeighbor);
  EXPECT_EQ(send_outbound(kUdp, make_subscriber(2)), "pool_exhausted");
  advance_time(1h);
  for (std::uint32_t index = 0; index < 126; ++index) open_flow(kUdp, make_subscriber(index));
}

TEST_F(NatTest, N14LogsEachAllocationAndReleaseOnceAcrossFailover) {
  const Time start_time = harness_->get_time();
  const int first_port = open_flow(kUdp).port / 512 * 512;
  harness_->fail_over();
  open_flow(kTcp);
  harness_->fail_over();
  advance_time(1h);

  std::vector<Json> events = take_events("nat_block");
  for (Json& event : events) {
    event.erase("partition");
    event.erase("sequence");
  }
  const auto make_event = [&](std::string_view action, Time time) {
    return Json{{"event_type", "nat_block"},
                {"timestamp", format_time(time)},
                {"action", action},
                {"subscriber_ip", "100.64.0.1"},
                {"public_ip", "198.18.0.0"},
                {"first_port", first_port},
                {"last_port", first_port + 511}};
  };
  const Duration udp_timeout = 300s;
  EXPECT_THAT(events,
              ElementsAre(make_event("allocate", start_time),
                          make_event("release", start_time + udp_timeout + udp_timeout / 512)));
}

TEST_F(NatTest, N15UsesAnAppendedPrefixAndKeepsExistingMappings) {
  start_chain({"port_block_size = 64512"});
  const Endpoint public_end = open_connection();
  EXPECT_EQ(send_outbound(kUdp, kNeighbor), "pool_exhausted");
  harness_->reload(make_config({"port_block_size = 64512", R"("198.18.0.0/32", "198.19.0.0/32")"}));
  EXPECT_EQ(open_flow(kUdp, kNeighbor).address, make_endpoint("198.19.0.0").address);
  EXPECT_EQ(open_flow(kTcp), public_end);
}

class NatDrainTest : public NatTest {
 protected:
  static constexpr const char* kPool = R"("198.18.0.0/31")";

  NatDrainTest() { start_chain({.public_prefixes = kPool}); }

  void drain_address(const IpAddress& address) {
    harness_->reload(
        make_config({fmt::format(R"(drained_prefixes = ["{}"])", to_string(address)), kPool}));
  }
};

TEST_F(NatDrainTest, N15MovesNewFlowsAndUdpButKeepsConnectionsAndOtherSubscribers) {
  const Endpoint tcp_end = open_connection();
  const Endpoint udp_end = open_flow(kUdp);
  const Endpoint neighbor_end = open_flow(kUdp, kNeighbor);
  ASSERT_NE(neighbor_end.address, udp_end.address);
  drain_address(udp_end.address);

  EXPECT_EQ(open_flow(kUdp, kNeighbor), neighbor_end);
  EXPECT_EQ(open_flow(kTcp), tcp_end);
  EXPECT_EQ(open_flow(kTcp, replace_port(kClient, 1)).address, neighbor_end.address);
  EXPECT_EQ(open_flow(kUdp, make_subscriber(2)).address, neighbor_end.address);
  advance_time(200s);
  const Endpoint moved_udp_end = open_flow(kUdp);
  EXPECT_EQ(moved_udp_end.address, neighbor_end.address);
  EXPECT_EQ(send_inbound(kUdp, udp_end), kForwarded);

  advance_time(101s);
  EXPECT_EQ(send_inbound(kUdp, udp_end), "no_mapping");
  EXPECT_EQ(open_flow(kUdp), moved_udp_end);
  EXPECT_EQ(send_inbound(kTcp, tcp_end), kForwarded);
  advance_time(3h);
  expect_empty_tables();
}

// RFC 5382 REQ-1: the mapping of a port is the same for every destination, while it lasts.
TEST_F(NatDrainTest, NewConnectionUsesADrainedAddressOnlyWhileItsPortHasAMappingThere) {
  const Endpoint public_end = open_flow(kTcp);
  drain_address(public_end.address);
  EXPECT_EQ(open_flow(kTcp, kClient, replace_port(kServer, 1)), public_end);
  EXPECT_NE(open_flow(kTcp, replace_port(kClient, 1)).address, public_end.address);
  advance_time(250s);
  EXPECT_NE(open_flow(kTcp, kClient, replace_port(kServer, 2)).address, public_end.address);
}

TEST_F(NatDrainTest, N15KeepsAMappingOnADrainedAddressIfNoOtherHasABlock) {
  const Endpoint public_end = open_flow(kUdp);
  drain_address(public_end.address);
  for (std::uint32_t index = 1; index <= 126; ++index) open_flow(kUdp, make_subscriber(index));
  EXPECT_EQ(send_outbound(kUdp, make_subscriber(127)), "pool_exhausted");
  EXPECT_EQ(open_flow(kUdp), public_end);

  harness_->reload(make_config({.public_prefixes = kPool}));
  EXPECT_EQ(open_flow(kUdp, make_subscriber(127)).address, public_end.address);
}

TEST_F(NatDrainTest, AnIcmpErrorQuotesThePublicEndOfItsFlow) {
  const Endpoint old_end = open_flow(kUdp, kClient, kOtherServer);
  drain_address(old_end.address);
  const Endpoint new_end = open_flow(kUdp);
  ASSERT_NE(new_end, old_end);
  for (const auto& [server, public_end] : {std::pair(kServer, new_end), {kOtherServer, old_end}}) {
    const auto build_error = [&server = server](const Endpoint& local) {
      return build_icmp_error(local, server, 3, 3,
                              build_message(Direction::kInbound, kUdp, local, server));
    };
    EXPECT_EQ(send_outbound(build_error(kClient)).bytes, build_error(public_end));
  }
}

TEST_F(NatDrainTest, CountsAMovedFlowOnce) {
  const auto send_to_peers = [this] {
    Endpoint public_end;
    for (std::uint16_t port = 1000; port < 1000 + 4096; ++port) {
      public_end = open_flow(kUdp, kClient, replace_port(kServer, port));
    }
    return public_end;
  };
  Endpoint public_end = send_to_peers();
  open_connection();
  for (int drain = 0; drain < 2; ++drain) {
    drain_address(public_end.address);
    const Endpoint old_end = std::exchange(public_end, send_to_peers());
    EXPECT_NE(public_end.address, old_end.address);
    EXPECT_EQ(send_inbound(kUdp, old_end, replace_port(kServer, 1000)), kForwarded);
    EXPECT_EQ(send_outbound(kUdp, kClient, kOtherServer), "flow_quota");
  }
  advance_time(301s);
  send_to_peers();
  EXPECT_EQ(send_outbound(kUdp, kClient, kOtherServer), "flow_quota");
  advance_time(3h);
  expect_empty_tables();
}

TEST_F(NatDrainTest, KeepsAUdpFlowThatOnlyReceives) {
  const Endpoint public_end = open_flow(kUdp);
  drain_address(public_end.address);
  for (int index = 0; index < 10; ++index) {
    if (index == 5) open_flow(kUdp, kClient, kOtherServer);
    advance_time(200s);
    ASSERT_EQ(send_inbound(kUdp, public_end), kForwarded);
  }
}

TEST_F(NatTest, AlarmsCountTheBlocksOfAnAddressAtItsOwnSize) {
  const auto reload_block_size = [this](int size) {
    harness_->reload(make_config({fmt::format("port_block_size = {}", size)}));
    return get_actions(take_events("nat_pool"));
  };
  const auto add_subscribers = [this](std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) open_flow(kUdp, make_subscriber(index));
    return get_actions(take_events("nat_pool"));
  };
  add_subscribers(50);
  EXPECT_THAT(reload_block_size(4096), IsEmpty());
  EXPECT_THAT(add_subscribers(101), ElementsAre("raise partition", "raise pool"));
  EXPECT_THAT(reload_block_size(256), IsEmpty());
  advance_time(1h);
  EXPECT_THAT(add_subscribers(201), ElementsAre("clear partition", "clear pool"));
  EXPECT_THAT(add_subscribers(202), ElementsAre("raise partition", "raise pool"));
}

TEST_F(NatTest, N15RaisesAndClearsTheAlarmsOfAPartitionAndThePool) {
  const std::string pool = R"("198.18.0.0/31")";
  start_chain({.public_prefixes = pool, .partition_count = 2});
  std::uint32_t next_index = 0;
  const auto add_subscribers = [&](std::uint32_t partition, int count) {
    while (count > 0) {
      const Endpoint subscriber = make_subscriber(next_index++);
      if (AddressPlan{2}.get_partition(subscriber.address) != partition) continue;
      open_flow(kUdp, subscriber);
      --count;
    }
    return get_actions(take_events("nat_pool"));
  };
  // 80% of a partition is 100.8 blocks, and of the pool 201.6.
  EXPECT_THAT(add_subscribers(0, 100), IsEmpty());
  EXPECT_THAT(add_subscribers(0, 1), ElementsAre("raise partition"));
  EXPECT_THAT(add_subscribers(0, 25), IsEmpty());
  harness_->fail_over();
  EXPECT_THAT(add_subscribers(1, 75), IsEmpty());
  EXPECT_THAT(add_subscribers(1, 1), ElementsAre("raise pool"));

  harness_->reload(make_config({"", pool + R"(, "198.19.0.0/31")", 2}));
  EXPECT_THAT(get_actions(take_events("nat_pool")),
              testing::UnorderedElementsAre("clear partition", "clear pool"));
}

TEST_F(NatTest, N15AppliesAReloadedThresholdToBothAlarms) {
  for (std::uint32_t index = 0; index < 90; ++index) open_flow(kUdp, make_subscriber(index));
  EXPECT_THAT(get_actions(take_events("nat_pool")), IsEmpty());
  harness_->reload(make_config({"pool_alarm_percent = 60"}));
  EXPECT_THAT(get_actions(take_events("nat_pool")), ElementsAre("raise partition", "raise pool"));
}

TEST_F(NatTest, N15ClearsTheAlarmsWhenBlocksReturnToThePool) {
  for (std::uint32_t index = 0; index < 101; ++index) open_flow(kUdp, make_subscriber(index));
  EXPECT_THAT(get_actions(take_events("nat_pool")), ElementsAre("raise partition", "raise pool"));
  advance_time(1h);
  EXPECT_THAT(get_actions(take_events("nat_pool")), ElementsAre("clear partition", "clear pool"));
}

}  // namespace
}  // namespace chainkeeper::nat_test
