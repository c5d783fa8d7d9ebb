#include "config/removed_prefixes.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace chainkeeper {
namespace {

class RemovedPrefixesTest : public testing::Test {
 protected:
  // `length` is that of the subscribers in `prefix`.
  static LoadedChain load_prefix(const std::string& prefix, int length) {
    const FunctionRegistry registry{
        {.name = "empty",
         .accepts_subscriber_ranges = true,
         .load = [](ConfigReader&, const AddressPlan&) { return FunctionFactory{}; }}};
    std::string text = fmt::format(
        "function = [{{type = 'empty'}}]\nnetwork.subscriber_prefixes = ['{}']\n", prefix);
    if (length != 64) {
      text += fmt::format("network.range = [{{prefixes = ['{}'], subscriber_prefix_length = {}}}]",
                          prefix, length);
    }
    return load_chain({"chain.toml", text}, registry);
  }

  void reload_prefix(const std::string& prefix, int length, bool is_forced = false) {
    LoadedChain next = load_prefix(prefix, length);
    inherit_removed_prefixes(chain_.bundle, chain_.config.plan, next, is_forced);
    chain_ = std::move(next);
  }

  LoadedChain chain_ = load_prefix("2001:db8:100::/40", 64);
};

TEST_F(RemovedPrefixesTest, RefusesAnotherSizeAfterAnyNumberOfReloads) {
  reload_prefix("2001:db8:200::/40", 56);
  reload_prefix("100.64.0.0/10", 64);
  EXPECT_THROW(reload_prefix("2001:db8:100::/40", 56), InputError);
  EXPECT_THROW(reload_prefix("2001:db8:110::/44", 48), InputError);
  EXPECT_THROW(reload_prefix("2001:db8:200::/40", 64), InputError);
  EXPECT_THROW(reload_prefix("2001:db8::/32", 56), InputError);
  EXPECT_NO_THROW(reload_prefix("2001:db8:200::/40", 56));
}

TEST_F(RemovedPrefixesTest, RepeatedReloadKeepsTheVersionAndAReturnRestoresIt) {
  const ConfigVersion first_version = chain_.version;
  reload_prefix("100.64.0.0/10", 64);
  const ConfigVersion second_version = chain_.version;
  reload_prefix("100.64.0.0/10", 64);
  EXPECT_EQ(chain_.version, second_version);
  reload_prefix("2001:db8:100::/40", 64);
  EXPECT_EQ(chain_.version, first_version);
}

TEST_F(RemovedPrefixesTest, ForcedResizeNeedsNoFurtherForce) {
  reload_prefix("100.64.0.0/10", 64);
  reload_prefix("2001:db8:110::/44", 56, /*is_forced=*/true);
  EXPECT_NO_THROW(reload_prefix("2001:db8:110::/44", 56));
}

// Each step has only the previous bundle, as a reload after a planned stop does.
class RemovedPublicPrefixesTest : public testing::Test {
 protected:
  void apply_prefixes(const std::vector<std::string>& prefixes, std::uint32_t partition_count = 4) {
    LoadedChain next;
    next.config.plan.partition_count = partition_count;
    for (const std::string& prefix : prefixes)
      next.config.plan.public_prefixes.push_back(*parse_prefix(prefix));
    inherit_removed_prefixes(chain_.bundle, chain_.config.plan, next, /*accepts_resize=*/true);
    chain_ = std::move(next);
  }

  LoadedChain chain_;
};

TEST_F(RemovedPublicPrefixesTest, PrefixReturnsOnlyToItsPartitions) {
  apply_prefixes({"198.18.0.0/28", "198.19.0.0/28"});
  apply_prefixes({"198.18.0.0/28"});
  const ConfigVersion version = chain_.version;
  apply_prefixes({"198.18.0.0/28"});
  EXPECT_EQ(chain_.version, version);

  const auto return_behind_new_prefix = [&] {
    apply_prefixes({"198.18.0.0/28", "198.18.1.0/31", "198.19.0.0/28"});
  };
  EXPECT_THAT(return_behind_new_prefix, testing::ThrowsMessage<InputError>(testing::HasSubstr(
                                            R"(first_partitions."198.19.0.0/28" = 0)")));
  apply_prefixes({"198.18.0.0/28", "198.19.0.0/28", "198.18.1.0/31"});
  EXPECT_TRUE(chain_.bundle.files.empty());
}

TEST_F(RemovedPublicPrefixesTest, RepartitionAssignsThePartitionsByAddress) {
  apply_prefixes({"198.18.0.0/28", "198.19.0.0/28"});
  apply_prefixes({"198.18.0.0/28"});
  apply_prefixes({"198.18.0.0/28"}, /*partition_count=*/5);

  const auto return_prefix = [&] { apply_prefixes({"198.18.0.0/28", "198.19.0.0/28"}, 5); };
  EXPECT_THAT(return_prefix, testing::ThrowsMessage<InputError>(testing::HasSubstr(fmt::format(
                                 R"(first_partitions."198.19.0.0/28" = {})", 0xc6130000U % 5))));
}

}  // namespace
}  // namespace chainkeeper
