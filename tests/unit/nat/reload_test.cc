// Random reloads under random traffic. No model predicts the verdicts here, so the test checks the
// invariants that must hold for any sequence of configurations.
#include <array>
#include <map>
#include <random>

#include <fmt/format.h>

#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

class NatReloadTest : public NatTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  ChainOptions generate_options() {
    const std::string keys = fmt::format(
        "port_block_size = {}\nreserved_blocks_per_address = {}\nmax_blocks_per_subscriber = {}\n"
        "filtering = '{}'\ndrained_prefixes = [{}]\nblock_reuse_delay = '{}s'\n"
        "max_flows_per_partition = {}\nudp_timeout = '9s'\ntcp_transitory_timeout = '15s'",
        std::array{1, 2, 700, 16128, 30000}[random_() % 5], random_() % 2, 1 + random_() % 3,
        random_() % 2 == 0 ? "endpoint_independent" : "address_dependent",
        std::array{"", "'198.18.0.0'", "'198.18.0.1'", "'198.18.0.0/31'"}[random_() % 4],
        random_() % 3 * 5, 20 + random_() % 100);
    return {keys, "'198.18.0.0/31', '198.18.0.2'"};
  }

  // Checks that the log of blocks has no overlap.
  void apply_block_events() {
    for (const Json& event : take_events("nat_block")) {
      const Endpoint first =
          make_endpoint(event.at("public_ip").get<std::string>(), event.at("first_port"));
      const Endpoint last = replace_port(first, event.at("last_port"));
      if (event.at("action") == "release") {
        EXPECT_EQ(blocks_by_last_port_.erase(last), 1U) << event;
        continue;
      }
      const auto next = blocks_by_last_port_.lower_bound(first);
      EXPECT_TRUE(next == blocks_by_last_port_.end() || last < next->second.first) << event;
      blocks_by_last_port_[last] = {first, event.at("subscriber_ip")};
    }
  }

  // Checks that the log names the sender of a forwarded packet, and that its reply is delivered.
  void send_random_packet() {
    const Endpoint inside = replace_port(make_subscriber(random_() % 12), random_() % 5);
    const Endpoint remote = random_() % 2 == 0 ? kServer : kOtherServer;
    const std::uint8_t protocol = random_() % 2 == 0 ? kTcp : kUdp;
    const HarnessResult result =
        send_outbound(build_message(Direction::kOutbound, protocol, inside, remote, kTcpSyn));
    ++verdict_counts_[get_verdict(result)];
    apply_block_events();
    if (!result.is_forwarded) return;

    const Endpoint public_end = get_local_endpoint(Direction::kOutbound, result.bytes);
    const auto block = blocks_by_last_port_.lower_bound(public_end);
    ASSERT_TRUE(block != blocks_by_last_port_.end() && block->second.first <= public_end);
    EXPECT_EQ(block->second.subscriber_ip, to_string(inside.address));
    EXPECT_EQ(send_inbound(build_message(Direction::kInbound, protocol, public_end, remote)).bytes,
              build_message(Direction::kInbound, protocol, inside, remote));
  }

  struct Block {
    Endpoint first;
    std::string subscriber_ip;
  };

  std::mt19937 random_{GetParam()};
  std::map<Endpoint, Block> blocks_by_last_port_;
  std::map<std::string, int> verdict_counts_;
};

TEST_P(NatReloadTest, KeepsTheLogExactAndLeaksNoRow) {
  start_chain(generate_options());
  for (int step = 0; step < 5000 && !HasFailure(); ++step) {
    send_random_packet();
    if (random_() % 10 == 0) advance_time(std::chrono::seconds(random_() % 6));
    // An address takes a new block size only when it is empty.
    if (random_() % 150 == 0) advance_time(30s);
    if (random_() % 40 == 0) harness_->reload(make_config(generate_options()));
    if (random_() % 200 == 0) harness_->fail_over();
  }
  EXPECT_EQ(verdict_counts_["exception"], 0);
  for (const char* verdict : {"forwarded", "pool_exhausted", "port_quota", "table_full"}) {
    EXPECT_GT(verdict_counts_[verdict], 0) << verdict;
  }
  advance_time(1h);
  apply_block_events();
  EXPECT_TRUE(blocks_by_last_port_.empty());
  expect_empty_tables();
}

INSTANTIATE_TEST_SUITE_P(Seeds, NatReloadTest, testing::Range(1U, 5U));

}  // namespace
}  // namespace chainkeeper::nat_test
