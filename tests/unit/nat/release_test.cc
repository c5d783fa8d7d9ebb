// A released address leaves nothing to its next holder.
#include <set>
#include <string>
#include <vector>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

TEST_F(NatTest, ReleaseEndsTheFlowsLogsTheBlocksAndSparesTheNeighbor) {
  // Blocks of 5 ports put both subscribers' flows in the same index groups.
  start_chain(
      {"port_block_size = 5\nmax_blocks_per_subscriber = 1000\nfiltering = 'address_dependent'"});
  std::vector<Endpoint> old_ends;
  std::vector<Endpoint> neighbor_ends;
  for (std::uint16_t port = 1; port <= 5000; ++port) {
    old_ends.push_back(open_connection(replace_port(kClient, port)));
    neighbor_ends.push_back(open_flow(kUdp, replace_port(kNeighbor, port)));
  }
  const std::string payload(2000, 'x');
  const auto fragments =
      fragment_packet(build_packet({kServer, open_flow(kUdp), kUdp, payload}), 1000, 7);
  ASSERT_TRUE(send_inbound(fragments[0]).is_forwarded);
  ASSERT_EQ(send_outbound(kTcp, kClient), "port_quota");
  harness_->take_events();
  harness_->fail_over();

  harness_->release_subscriber(kClient.address);

  const std::vector<Json> events = take_events("nat_block");
  EXPECT_EQ(events.size(), 1000U);
  for (const Json& event : events) {
    ASSERT_EQ(event.at("action"), "release");
    ASSERT_EQ(event.at("subscriber_ip"), "100.64.0.1");
  }
  for (const Json& row : harness_->get_state()) {
    ASSERT_EQ(row.dump().find("100.64.0.1"), std::string::npos) << row;
  }
  EXPECT_EQ(send_inbound(fragments[1]).drop_reason, "unknown_fragment");
  // N4: the old blocks rest, so traffic for the previous holder does not reach the next one.
  for (std::uint16_t port = 1; port <= 5000; ++port) open_flow(kTcp, replace_port(kClient, port));
  for (const Endpoint& end : old_ends) ASSERT_EQ(send_inbound(kTcp, end), "no_mapping");
  for (const Endpoint& end : neighbor_ends) ASSERT_EQ(send_inbound(kUdp, end), kForwarded);
  EXPECT_EQ(count_rows("blocks"), 3000U);
  advance_time(121s);
  EXPECT_EQ(count_rows("blocks"), 2000U);
  advance_time(1h);
  expect_empty_tables();
}

TEST_F(NatTest, ReleaseOfAnAddressWithoutFlowsLogsOnlyTheCommand) {
  open_flow(kUdp);
  harness_->release_subscriber(kClient.address);
  harness_->take_events();
  for (const char* address : {"100.64.0.1", "100.64.9.9", "2001:db8::"}) {
    harness_->release_subscriber(make_endpoint(address).address);
  }
  advance_time(121s);
  const std::vector<Json> events = harness_->take_events();
  EXPECT_EQ(events.size(), 3);
  for (const Json& event : events) EXPECT_EQ(event["event_type"], "accounting");
  expect_empty_tables();
}

}  // namespace
}  // namespace chainkeeper::nat_test
