#include "store/bundle_store.h"

#include <algorithm>

namespace chainkeeper {

const StoredBundle* BundleStore::find_bundle(ConfigVersion version) const {
  const auto found = std::ranges::find(bundles_, version, &StoredBundle::version);
  return found == bundles_.end() ? nullptr : &*found;
}

void BundleStore::add_bundle(StoredBundle bundle, const std::vector<ConfigVersion>& used_versions) {
  if (find_bundle(bundle.version) != nullptr) return;
  bundles_.push_back(std::move(bundle));
  const auto is_unused = [&](const StoredBundle& stored) {
    return std::ranges::find(used_versions, stored.version) == used_versions.end();
  };
  while (std::cmp_greater(std::ranges::count_if(bundles_, is_unused), kMaxUnusedBundleCount)) {
    bundles_.erase(std::ranges::find_if(bundles_, is_unused));
  }
}

std::vector<ConfigVersion> BundleStore::list_versions() const {
  std::vector<ConfigVersion> versions;
  versions.reserve(bundles_.size());
  for (const StoredBundle& bundle : bundles_) versions.push_back(bundle.version);
  return versions;
}

}  // namespace chainkeeper
