// The capacity that `check` states, against the point at which the NAT refuses.
#include <algorithm>
#include <regex>
#include <string>
#include <vector>

#include "config/chain_config.h"
#include "functions/nat/nat.h"
#include "nat_fixture.h"

namespace chainkeeper::nat_test {
namespace {

TEST_F(NatTest, StatesTheShareOfThePoolAtWhichItFirstRefuses) {
  const std::vector<ChainOptions> pools{{"", "'198.18.0.0/28', '198.18.1.0/29'", 16},
                                        {"", "'198.18.0.0/28'", 16},
                                        {"reserved_blocks_per_address = 26", "'198.18.0.0/30'", 1}};
  for (const ChainOptions& pool : pools) {
    std::vector<int> accepted_counts;
    for (std::uint32_t trial = 0; trial < 15; ++trial) {
      start_chain(pool);
      int& count = accepted_counts.emplace_back();
      while (send_outbound(kUdp, make_subscriber(trial * 200'000 + count * count % 199'999)) ==
             kForwarded) {
        ++count;
      }
    }
    std::ranges::sort(accepted_counts);
    const int median_count = accepted_counts[accepted_counts.size() / 2];

    const LoadedChain chain = load_chain({"chain.toml", make_config(pool)}, {make_nat_type()});
    std::smatch match;
    ASSERT_TRUE(std::regex_search(chain.notices.at(0), match,
                                  std::regex(R"(usable: (\d+) of.*at most (\d+))")));
    EXPECT_NEAR(std::stoi(match[1]), median_count, 0.04 * median_count);
    EXPECT_LE(std::stoi(match[2]), accepted_counts.front());
    EXPECT_EQ(chain.warnings.size(), &pool == &pools.front() ? 1U : 0U);
  }
}

}  // namespace
}  // namespace chainkeeper::nat_test
