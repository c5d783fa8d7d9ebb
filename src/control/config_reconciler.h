#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "control/bundle_replicator.h"
#include "control/cluster_view.h"
#include "control/command_sender.h"
#include "control/planner.h"
#include "edge/cluster_client.h"

namespace chainkeeper {

// Loads configurations on the instances, and activates a new one in each partition by a kReload
// record. The controller does this itself, so a reload completes even if its client dies.
class ConfigReconciler {
 public:
  explicit ConfigReconciler(Transport& transport) : transport_(transport) {}

  // Returns whether every instance and partition uses the current configuration. No partition
  // changes until the store nodes have the spec, or one restored from them could lack its version.
  bool reconcile_config(const ClusterView& view, const Placement& placement, bool is_spec_published,
                        CommandSender& sender, MonotonicTime now);

  // Returns the next spec if the pending configuration has loaded or failed, or if an old bundle is
  // no longer in use.
  std::optional<ClusterSpec> advance_reload(const ClusterView& view) const;

  // Returns whether every partition uses `version`, no other reload is in flight, and the edges'
  // leases on any other address plan have ended.
  bool is_settled(ConfigVersion version) const { return settled_version_ == version; }

  void handle_layout_change() { load_messages_.clear(); }

  // Throws DecodeError.
  void handle_bundle(const StoredBundle& bundle) { replicator_.handle_bundle(bundle); }

  // Returns the edge that submits the records, or nullptr if none was needed yet.
  Node* find_edge() { return edge_.get(); }

 private:
  void observe_spec(const ClusterView& view, MonotonicTime now);
  void observe_loads(const ClusterView& view);
  std::optional<std::string> find_fatal_segment(const ClusterView& view) const;
  bool load_segments(const ClusterView& view, const Placement& placement, CommandSender& sender);
  const SharedBytes& get_load_message(const ClusterSpec& spec, ConfigVersion version,
                                      const PackedBundle& bundle, std::uint8_t segment_index);
  bool activate_config(const ClusterView& view, bool is_spec_published, MonotonicTime now);

  Transport& transport_;
  BundleReplicator replicator_;
  std::map<std::pair<ConfigVersion, std::uint8_t>, SharedBytes> load_messages_;
  std::vector<ConfigVersion> needed_versions_;  // As in those messages.
  std::optional<std::uint64_t> plan_hash_;
  std::optional<ConfigVersion> loading_version_;  // The pending one.
  // By segment: those whose last report showed that they were loading it.
  std::map<std::string, std::set<NodeId>> loading_instances_;
  MonotonicTime activation_time_;
  bool is_loaded_ = false;
  bool is_active_ = false;
  std::optional<ConfigVersion> settled_version_;

  // Kept once created, because partitions remember the sequence numbers of this incarnation.
  std::unique_ptr<ClusterClient> edge_;
  std::vector<MonotonicTime> next_submit_times_;  // By partition.
  // By partition: the generation of the last record, and the sequence number after its stamp.
  std::map<std::uint32_t, std::pair<Generation, std::uint64_t>> reload_ends_;
};

}  // namespace chainkeeper
