#pragma once

#include <map>

#include "control/cluster_view.h"
#include "control/command_sender.h"

namespace chainkeeper {

// Bounds the bundles that are on their way to the store nodes, and likewise to the instances.
inline constexpr std::size_t kMaxUnacknowledgedBundleByteCount = std::size_t{128} << 20U;

// Keeps each configuration that a partition uses on every store node. A spec cannot vouch for
// those: one that continues from an old disk of etcd lacks the reloads that the disk has lost.
class BundleReplicator {
 public:
  // Returns whether every live store node has the current configuration and those in use.
  bool replicate_bundles(const ClusterView& view, CommandSender& sender);

  // Takes a store node's answer to RequestBundle. Throws DecodeError.
  void handle_bundle(const StoredBundle& bundle);

  // Returns the bundles that a partition uses and the spec lacks.
  const std::map<ConfigVersion, PackedBundle>& get_restored_bundles() const { return restored_; }

 private:
  // Returns null if neither the spec nor restored_ has `version`.
  const PackedBundle* find_bundle(const ClusterSpec& spec, ConfigVersion version) const;

  std::map<ConfigVersion, PackedBundle> restored_;
  std::map<ConfigVersion, SharedBytes> messages_;  // Encoded StoredBundle.
};

// Returns whether `node` is a live store node that reports the bundle of `version`.
bool has_bundle(const ClusterView& view, const NodeId& node, ConfigVersion version);

// Returns whether each of `voters` that is new to `group` has the bundles that the group uses. A
// bundle that the leader lacks too does not count, so that it never prevents a repair.
bool have_bundles_of_group(const ClusterView& view, const GroupView& group,
                           const std::vector<NodeId>& voters);

}  // namespace chainkeeper
