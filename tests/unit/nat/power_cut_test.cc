#include <map>
#include <random>

#include <gmock/gmock.h>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

class NatPowerCutTest : public NatTest {
 protected:
  // The pool has two blocks.
  NatPowerCutTest() { start_chain({"port_block_size = 32256\nblock_reuse_delay = \"120s\"\n"}); }

  static bool is_same_block(const Endpoint& first, const Endpoint& second) {
    return (first.port - 1024) / 32256 == (second.port - 1024) / 32256;
  }
};

TEST_F(NatPowerCutTest, EndsEachOpenLeaseOnce) {
  const Endpoint public_end = open_flow(kUdp);
  take_events("nat_block");

  harness_->cut_power(1h);
  harness_->cut_power(1s);

  const std::vector<Json> events = take_events("nat_block");
  ASSERT_EQ(events.size(), 1U);
  EXPECT_EQ(events[0].at("action"), "release");
  EXPECT_EQ(events[0].at("subscriber_ip"), "100.64.0.1");
  EXPECT_EQ(send_inbound(kUdp, public_end), "no_mapping");
  advance_time(121s);
  EXPECT_EQ(count_rows("leases"), 0U);
  EXPECT_EQ(count_rows("subscribers"), 0U);
}

TEST_F(NatPowerCutTest, FullPoolRestsForItsSubscribers) {
  const Endpoint client_end = open_flow(kUdp, kClient);
  const Endpoint neighbor_end = open_flow(kUdp, kNeighbor);

  harness_->cut_power(1h);
  advance_time(119s);

  EXPECT_EQ(send_outbound(kUdp, make_subscriber(100)), "pool_exhausted");
  EXPECT_TRUE(is_same_block(open_flow(kUdp, kClient), client_end));
  advance_time(2s);
  EXPECT_TRUE(is_same_block(open_flow(kUdp, make_subscriber(100)), neighbor_end));
}

TEST_F(NatPowerCutTest, NextHolderOfAddressGetsNoBlockOfItsPredecessor) {
  const Endpoint public_end = open_flow(kUdp);
  harness_->release_subscriber(kClient.address);

  harness_->cut_power();

  EXPECT_FALSE(is_same_block(open_flow(kUdp), public_end));
}

TEST_F(NatPowerCutTest, SurvivorContinuesItsLeases) {
  const Endpoint public_end = open_flow(kUdp);
  take_events("nat_block");

  harness_->recover_from_survivor();

  EXPECT_EQ(send_inbound(kUdp, public_end), kForwarded);
  EXPECT_THAT(take_events("nat_block"), testing::IsEmpty());
}

// The model knows only the records and the forwarded packets.
TEST_F(NatPowerCutTest, NoPortChangesHandsEarlyUnderRandomCutsAndReloads) {
  const auto make_options = [](int block_size) {
    return ChainOptions{"block_reuse_delay = \"20s\"\nudp_timeout = \"10s\"\nport_block_size = " +
                            std::to_string(block_size),
                        R"("198.18.0.0/31")"};
  };
  struct Holder {
    std::string subscriber;
    Time release_time = kNever;
  };
  constexpr int kUnitPortCount = 8064;  // Divides both block sizes.
  start_chain(make_options(kUnitPortCount));
  harness_->use_live_clock();
  std::mt19937 random(1);
  std::map<std::pair<std::string, int>, Holder> holders;  // By address and unit.
  int handover_count = 0;
  for (int step = 0; step < 3000; ++step) {
    const Time start_time = harness_->get_time();
    const Endpoint subscriber = make_subscriber(random() % 20);
    const unsigned choice = random() % 100;
    if (choice < 3) harness_->cut_power(std::chrono::seconds{random() % 30});
    if (choice == 3) harness_->release_subscriber(subscriber.address);
    if (choice == 4) harness_->reload(make_config(make_options(kUnitPortCount << (random() % 2))));
    if (choice > 80) advance_time(std::chrono::seconds{random() % 6});
    const HarnessResult result =
        send_outbound(build_message(Direction::kOutbound, kUdp, subscriber, kServer));
    for (const Json& event : take_events("nat_block")) {
      for (int port = event.at("first_port"); port < event.at("last_port");
           port += kUnitPortCount) {
        Holder& holder = holders[{event.at("public_ip"), (port - 1024) / kUnitPortCount}];
        const bool is_same = event.at("subscriber_ip") == holder.subscriber;
        if (event.at("action") == "release") {
          ASSERT_TRUE(is_same && holder.release_time == kNever) << event;
          holder.release_time = start_time;
        } else if (!holder.subscriber.empty()) {
          ASSERT_LE(holder.release_time, harness_->get_time() - (is_same ? 0s : 20s)) << event;
          handover_count += is_same ? 0 : 1;
        }
        if (event.at("action") == "allocate") holder = {event.at("subscriber_ip")};
      }
    }
    if (!result.is_forwarded) continue;
    const Endpoint public_end = get_local_endpoint(Direction::kOutbound, result.bytes);
    const Holder& holder =
        holders[{to_string(public_end.address), (public_end.port - 1024) / kUnitPortCount}];
    ASSERT_EQ(holder.subscriber, to_string(subscriber.address));
    ASSERT_EQ(holder.release_time, kNever);
  }
  EXPECT_GT(handover_count, 50);
}

}  // namespace
}  // namespace chainkeeper::nat_test
