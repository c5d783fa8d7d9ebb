#include "chainkeeper/address.h"

#include <set>

#include <algorithm>
#include <random>

#include <gtest/gtest.h>

#include "chainkeeper/time.h"

namespace chainkeeper {
namespace {

TEST(AddressTest, ParsesPrefixesAndClearsHostBits) {
  EXPECT_EQ(to_string(*parse_prefix("100.127.3.4/10")), "100.64.0.0/10");
  EXPECT_EQ(to_string(*parse_prefix("192.0.2.1")), "192.0.2.1/32");
  EXPECT_EQ(to_string(*parse_prefix("2001:DB8:1::1/32")), "2001:db8::/32");
  for (const char* text : {"", "1.2.3", "1.2.3.4/33", "1.2.3.4/", "::/129", "::/-1", "a/8"}) {
    EXPECT_FALSE(parse_prefix(text)) << text;
  }
}

TEST(AddressTest, PrefixContainsOnlyAddressesOfItsVersion) {
  EXPECT_TRUE(parse_prefix("100.64.0.0/10")->contains(*parse_address("100.127.255.255")));
  EXPECT_FALSE(parse_prefix("100.64.0.0/10")->contains(*parse_address("100.128.0.0")));
  EXPECT_TRUE(parse_prefix("::/0")->contains(*parse_address("2001:db8::1")));
  EXPECT_FALSE(parse_prefix("::/0")->contains(*parse_address("192.0.2.1")));
  EXPECT_FALSE(parse_prefix("0.0.0.0/0")->contains(*parse_address("::1")));
}

TEST(PrefixSetTest, ContainsWhatAnyOfItsPrefixesContains) {
  std::mt19937 random(1);
  const auto generate_address = [&] {
    IpAddress address = IpAddress::from_ipv4(random() & 0xc1000083U);
    if (random() % 2 == 0) address.bytes[0] = random() & 0xc1U;
    return address;
  };
  for (int round = 0; round < 2000; ++round) {
    std::vector<Prefix> prefixes(random() % 12);
    for (Prefix& prefix : prefixes) {
      const IpAddress address = generate_address();
      const std::size_t length = random() % (address.is_ipv4() ? 33 : 129);
      prefix = parse_prefix(to_string(address) + "/" + std::to_string(length)).value();
    }
    const PrefixSet set(prefixes);
    for (int probe = 0; probe < 20; ++probe) {
      const IpAddress address = generate_address();
      ASSERT_EQ(set.contains(address),
                std::ranges::any_of(prefixes,
                                    [&](const Prefix& prefix) { return prefix.contains(address); }))
          << "round " << round << ": " << to_string(address);
    }
  }
}

TEST(AddressPlanTest, GivesAnIpv6SubscriberOnePartition) {
  const AddressPlan plan{.partition_count = 4096};
  EXPECT_EQ(plan.get_partition(*parse_address("2001:db8::1")),
            plan.get_partition(*parse_address("2001:db8::ffff:2")));
  EXPECT_EQ(format_host_key(get_host_key(*parse_address("2001:db8::1"))), "2001:db8::/64");
}

TEST(AddressPlanTest, AssignsEachPoolAddressToOnePartition) {
  const AddressPlan plan{
      .partition_count = 7,
      .public_prefixes = {*parse_prefix("198.18.0.0/30"), *parse_prefix("203.0.113.9"),
                          *parse_prefix("198.19.0.0/28")}};
  std::multiset<std::uint32_t> addresses;
  for (std::uint32_t partition = 0; partition < plan.partition_count; ++partition) {
    for (const std::uint32_t address : plan.get_public_addresses(partition)) {
      EXPECT_EQ(plan.get_partition(IpAddress::from_ipv4(address)), partition);
      addresses.insert(address);
    }
  }
  EXPECT_EQ(addresses.size(), 21);
  EXPECT_EQ(std::set(addresses.begin(), addresses.end()).size(), 21);
  EXPECT_FALSE(plan.find_public_index(*parse_address("198.18.0.4")));
}

TEST(AddressPlanTest, SpreadsConsecutiveSubscribersEvenly) {
  const AddressPlan plan{.partition_count = 16};
  std::array<int, 16> counts{};
  for (std::uint32_t index = 0; index < 16000; ++index) {
    ++counts.at(plan.get_partition(IpAddress::from_ipv4(0x64400000 + index)));
  }
  for (const int count : counts) EXPECT_NEAR(count, 1000, 150);
}

TEST(TimeTest, FormatsMicrosecondsInUtc) {
  EXPECT_EQ(format_time(Time(Duration(1'000'000'000'000'123'999))),
            "2001-09-09T01:46:40.000123+0000");
}

}  // namespace
}  // namespace chainkeeper
