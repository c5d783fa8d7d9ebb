#pragma once

#include <deque>
#include <vector>

#include "protocol/control_messages.h"

namespace chainkeeper {

// The configurations that a store node keeps for its partitions, whatever the controller's spec
// says. It holds those that its replicas use, and at most kMaxUnusedBundleCount others.
class BundleStore {
 public:
  static constexpr std::size_t kMaxUnusedBundleCount = 2 * kMaxLoadedVersionCount;

  // Returns null unless `version` is stored.
  const StoredBundle* find_bundle(ConfigVersion version) const;

  // Evicts the oldest bundles beyond the limit, except those of `used_versions`.
  void add_bundle(StoredBundle bundle, const std::vector<ConfigVersion>& used_versions);

  std::vector<ConfigVersion> list_versions() const;

 private:
  std::deque<StoredBundle> bundles_;  // Oldest first.
};

}  // namespace chainkeeper
