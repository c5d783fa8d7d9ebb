#include "chainkeeper/host_id.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

HostId parse_host_id(std::string_view address) { return get_host_id(*parse_address(address)); }

TEST(HostIdTest, FormatsAsTheHostKey) {
  EXPECT_EQ(to_string(parse_host_id("100.64.0.7")), "100.64.0.7");
  EXPECT_EQ(to_string(parse_host_id("2001:db8:1:2:3:4:5:6")), "2001:db8:1:2::/64");
}

TEST(HostIdTest, NoIpv6AddressHasTheIdOfAnIpv4Address) {
  EXPECT_NE(parse_host_id("ffff:ffff:6440:7::"), parse_host_id("100.64.0.7"));
  EXPECT_NE(parse_host_id("0:0:6440:7::"), parse_host_id("100.64.0.7"));
}

TEST(HostIdTest, RangeHasTheHostsOfItsPrefix) {
  const HostRange ipv4 = get_host_range(*parse_prefix("10.1.0.0/16"));
  EXPECT_EQ(ipv4, (HostRange{parse_host_id("10.1.0.0"), parse_host_id("10.1.255.255")}));
  EXPECT_TRUE(get_host_range(*parse_prefix("2001:db8::53")).contains(parse_host_id("2001:db8::1")));

  const HostRange all_ipv6 = get_host_range(*parse_prefix("::/0"));
  EXPECT_TRUE(all_ipv6.contains(parse_host_id("ffff:ffff:ffff::")));
  EXPECT_FALSE(all_ipv6.contains(parse_host_id("0.0.0.0")));
}

}  // namespace
}  // namespace chainkeeper
