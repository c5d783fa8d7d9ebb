// Blocklists: many rules that differ only in their addresses.
#include <gtest/gtest.h>

#include <random>

#include "ids_fixture.h"

namespace chainkeeper::ids_testing {
namespace {

// The values are close together, so that the ranges overlap.
std::string format_remote_address(std::uint32_t value, bool is_ipv6) {
  return is_ipv6 ? fmt::format("3fff:0:{:x}::{:x}", value / 256, value % 256)
                 : fmt::format("203.0.{}.{}", value / 256, value % 256);
}

TEST(IdsAddressRuleTest, SelectsExactlyTheRulesWhoseRangesContainTheAddress) {
  struct ListedRange {
    std::uint32_t first = 0;
    std::uint32_t last = 0;
    std::size_t form = 0;
  };
  constexpr std::array kHeaders{"$HOME_NET any -> {} any", "{} any -> $HOME_NET any",
                                "{} any <> any any"};
  for (const bool is_ipv6 : {false, true}) {
    std::mt19937 random(1);
    std::vector<ListedRange> ranges(2000);
    std::string rules;
    for (int id = 1; ListedRange & range : ranges) {
      range.first = random() % 60'000;
      const std::uint32_t max_size = 1U << random() % 11;
      range.last = range.first + random() % max_size;
      range.form = random() % kHeaders.size();
      const std::string text = format_remote_address(range.first, is_ipv6) + "-" +
                               format_remote_address(range.last, is_ipv6);
      rules += fmt::format("alert ip {} (sid:{};)\n",
                           fmt::format(fmt::runtime(kHeaders[range.form]), text), id++);
    }
    Detector detector(rules);
    for (std::uint16_t port = 1; port <= 1000; ++port) {
      const ListedRange& near = ranges[random() % ranges.size()];
      const std::uint16_t value =
          std::array{near.first - 1, near.first, near.last, near.last + 1}[random() % 4];
      const bool is_outbound = port % 2 == 0;
      const Endpoint local{(is_ipv6 ? kClientV6 : kClient).address, port};
      const Endpoint remote = make_endpoint(format_remote_address(value, is_ipv6), 7);
      is_outbound ? detector.send_udp("", local, remote)
                  : detector.send_udp("", remote, local, kIn);
      AlertCounts expected;
      for (int id = 1; const ListedRange& range : ranges) {
        if (range.first <= value && value <= range.last && range.form != (is_outbound ? 1 : 0))
          expected[id] = 1;
        ++id;
      }
      ASSERT_EQ(detector.take_alerts(), expected) << format_remote_address(value, is_ipv6);
      detector.advance_time(std::chrono::seconds(10));  // Refills the alert budget.
    }
  }
}

}  // namespace
}  // namespace chainkeeper::ids_testing
