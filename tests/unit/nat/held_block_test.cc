#include <nlohmann/json.hpp>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

using NatHeldBlockTest = NatTest;

TEST_F(NatHeldBlockTest, RecordsEachActiveBlockOnceADay) {
  start_chain({R"(udp_timeout = "10h")"});
  harness_->use_live_clock();
  const Endpoint public_end = open_flow(kUdp);
  open_flow(kUdp, kNeighbor);
  for (int hour = 0; hour < 50; hour += 5) {
    advance_time(5h);
    ASSERT_EQ(send_outbound(kUdp, kClient), kForwarded);
  }
  const std::vector<Json> records = take_events("held_nat_block");
  ASSERT_EQ(records.size(), 2);
  for (const Json& record : records) {
    EXPECT_EQ(record.at("subscriber_ip"), "100.64.0.1");
    EXPECT_LE(record.at("first_port"), public_end.port);
    EXPECT_GE(record.at("last_port"), public_end.port);
  }
  advance_time(48h);
  EXPECT_TRUE(take_events("held_nat_block").empty());
  EXPECT_EQ(count_rows("block_confirmations"), 0);
}

}  // namespace
}  // namespace chainkeeper::nat_test
