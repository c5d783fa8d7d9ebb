#include "store/bundle_store.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

TEST(BundleStoreTest, EvictsTheOldestBundleThatNoReplicaUses) {
  constexpr ConfigVersion kUsedVersion{1};
  BundleStore store;
  for (std::uint64_t version = 1; version <= BundleStore::kMaxUnusedBundleCount + 2; ++version) {
    store.add_bundle({.version = ConfigVersion{version}}, {kUsedVersion});
  }
  EXPECT_EQ(store.list_versions().size(), BundleStore::kMaxUnusedBundleCount + 1);
  EXPECT_NE(store.find_bundle(kUsedVersion), nullptr);
  EXPECT_EQ(store.find_bundle(ConfigVersion{2}), nullptr);
  EXPECT_NE(store.find_bundle(ConfigVersion{3}), nullptr);
}

}  // namespace
}  // namespace chainkeeper
