// IPv4 hosts behind a NAT64 or Teredo are distinct sources.
#include <gmock/gmock.h>

#include "scan_chain.h"

namespace chainkeeper::scan_detector {
namespace {

const Endpoint kIpv6Target = make_endpoint("2001:db8::5", 23);

int send_syns_from(ScanChain& chain, const char* address, int count = 1) {
  return chain.send_syns(make_endpoint(address, 5000), offset_endpoint(kIpv6Target, 1000), count);
}

// The first six are the examples of RFC 6052 section 2.4, under another /32.
TEST(ScanTranslatedHostTest, OnlyTheScannerBehindATranslatorIsBlocked) {
  struct TranslatorCase {
    std::string prefixes;
    const char* scanner;  // Stands for 192.0.2.33.
    const char* neighbour;
  };
  const std::vector<TranslatorCase> cases{
      {"'3fff:db8::/32'", "3fff:db8:c000:221::", "3fff:db8:c000:222::"},
      {"'3fff:db8:100::/40'", "3fff:db8:1c0:2:21::", "3fff:db8:1c0:2:22::"},
      {"'3fff:db8:122::/48'", "3fff:db8:122:c000:2:2100::", "3fff:db8:122:c000:2:2200::"},
      {"'3fff:db8:122:300::/56'", "3fff:db8:122:3c0:0:221::", "3fff:db8:122:3c0:0:222::"},
      {"'3fff:db8:122:344::/64'", "3fff:db8:122:344:c0:2:2100:0", "3fff:db8:122:344:c0:2:2200:0"},
      {"'3fff:db8::/32', '3fff:db8:122:344::/96'", "3fff:db8:122:344::192.0.2.33",
       "3fff:db8:122:344::192.0.2.34"},
      {"", "64:ff9b::192.0.2.33", "64:ff9b::192.0.2.34"},
      {"", "2001:0:4136:e378:8000:63bf:3fff:fdde", "2001:0:4136:e378:8000:63bf:3fff:fddd"}};
  for (const auto& [prefixes, scanner, neighbour] : cases) {
    SCOPED_TRACE(scanner);
    ScanChain chain({.detector_keys = "nat64_prefixes = [" + prefixes + "]"});
    chain.send_exchanges(make_endpoint(scanner, 5000), kIpv6Target, 100, kTcpRst);
    EXPECT_EQ(chain.take_scan_events().at(0).at("src_ip"), "192.0.2.33");
    EXPECT_EQ(send_syns_from(chain, scanner), 0);
    EXPECT_EQ(send_syns_from(chain, neighbour), 1);
  }
}

TEST(ScanTranslatedHostTest, CommandsNameOneHostInEitherForm) {
  ScanChain chain;
  EXPECT_TRUE(chain.run_command("block", "64:ff9b::/64").contains("error"));
  EXPECT_EQ(chain.run_command("block", "64:ff9b::192.0.2.33").at("src_ip"), "192.0.2.33");
  EXPECT_EQ(send_syns_from(chain, "64:ff9b::192.0.2.33"), 0);
  EXPECT_EQ(send_syns_from(chain, "64:ff9b::192.0.2.34"), 1);
  EXPECT_FALSE(chain.run_command("unblock", "192.0.2.33").contains("error"));
}

TEST(ScanTranslatedHostTest, AllowlistCoversAHostOrAWholeTranslator) {
  for (const auto& [entry, expected_event_count] :
       {std::pair{"192.0.2.33", 1U}, {"64:ff9b::192.0.2.33", 1U}, {"64:ff9b::/96", 0U}}) {
    ScanChain chain({.detector_keys = std::string("allowlist = ['") + entry + "']"});
    for (const char* address : {"64:ff9b::192.0.2.33", "64:ff9b::192.0.2.34"})
      chain.send_exchanges(make_endpoint(address, 5000), kIpv6Target, 100, kTcpRst);
    EXPECT_EQ(chain.take_scan_events().size(), expected_event_count) << entry;
  }
}

TEST(ScanTranslatedHostTest, EmbeddedLocalAddressIsNotASource) {
  ScanChain chain({.earlier_functions = make_nat_config()});
  send_syns_from(chain, "64:ff9b::100.64.0.7");
  send_syns_from(chain, "64:ff9b::198.18.0.1");
  EXPECT_THAT(chain.get_sources(), testing::IsEmpty());
}

TEST(ScanTranslatedHostTest, RejectsAPrefixThatCannotEmbedAnAddress) {
  for (const std::string prefix : {"3fff::/80", "0.0.0.0/0"}) {
    EXPECT_THAT([&] { ScanChain chain({.detector_keys = "nat64_prefixes = ['" + prefix + "']"}); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(prefix)));
  }
}

}  // namespace
}  // namespace chainkeeper::scan_detector
