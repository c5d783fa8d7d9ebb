#include "gateway/host_filter.h"

#include <gmock/gmock.h>

namespace chainkeeper {
namespace {

// Returns the exempt prefixes for one subnet of the link and one address of the cluster.
std::vector<std::string> format_exempt_prefixes(const char* link_prefix, const char* cluster_ip) {
  AddressPlan plan;
  plan.subscriber_prefixes = {*parse_prefix("10.0.0.0/8"), *parse_prefix("100.64.0.0/16")};
  plan.public_prefixes = {*parse_prefix("198.18.0.0/24")};
  std::vector<std::string> texts;
  for (const Prefix& prefix :
       list_exempt_prefixes(plan, {*parse_prefix(link_prefix)}, {*parse_address(cluster_ip)})) {
    texts.push_back(to_string(prefix));
  }
  return texts;
}

TEST(HostFilterTest, ExemptsTheLinkAndTheClusterWithinASubscriberPrefix) {
  EXPECT_THAT(format_exempt_prefixes("10.1.0.0/24", "10.9.0.5"),
              testing::ElementsAre("10.1.0.0/24", "10.9.0.5/32"));
}

TEST(HostFilterTest, ExemptsNoWholeSubscriberPrefixAndNoPoolAddress) {
  for (const char* link_prefix : {"100.64.0.0/16", "100.64.0.0/10", "198.18.0.0/30"})
    EXPECT_THAT(format_exempt_prefixes(link_prefix, "198.18.0.9"), testing::IsEmpty());
}

}  // namespace
}  // namespace chainkeeper
