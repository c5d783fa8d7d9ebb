#include "cli/set_writer.h"

#include <algorithm>
#include <optional>

#include <fmt/core.h>

#include "runtime/rollback_layouts.h"

namespace chainkeeper {
namespace {

// A restore inherits the random seed. A backup with that seed from after the restore belongs to
// another branch, such as the cluster of which this one is a test copy.
bool is_backup_of_ancestor(const Manifest& manifest, const ClusterLayout& layout) {
  if (!manifest.id.is_backup() || layout.restored_cluster_id == 0) return false;
  const SavedSetId at_restore = SavedSetId::for_backup(0, layout.restore_point.wall_time);
  return manifest.id.cluster_id == layout.restored_cluster_id ||
         (manifest.layout.random_seed == layout.random_seed &&
          manifest.id.pause_revision < at_restore.pause_revision);
}

}  // namespace

bool has_one_config(const ClusterStatus& status) {
  return !status.pending_version && status.layout->functions == status.config.chain.functions &&
         status.is_active_in_all_partitions(status.config.version);
}

void check_can_write_set(const ClusterStatus& status, const StateDirectory& directory) {
  if (std::ranges::count(status.groups, GroupHealth::kLost, &GroupStatus::health) > 0) {
    throw std::runtime_error("a group has lost its majority; see `status`");
  }
  if (!directory.has_manifest()) return;
  Manifest manifest;
  try {
    manifest = directory.read_manifest();
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}; move that file away to save here", error.what()));
  }
  const SavedSetId& id = manifest.id;
  if (id.cluster_id == status.layout->cluster_id || directory.is_consumed(id) ||
      is_backup_of_ancestor(manifest, *status.layout)) {
    return;
  }
  throw InputError(
      fmt::format("{} holds set {} of another cluster, which has not been restored from there; use "
                  "another directory, or move that one away",
                  directory.get_path().string(), to_string(id)));
}

Manifest make_manifest(const EtcdEndpoints& etcd, const ClusterStatus& status,
                       const SavedSetId& id) {
  Manifest manifest{id, *status.layout,
                    pack_bundle(fetch_config_bundle(etcd, status.config.version)),
                    status.table_layouts};
  record_protocol_version(manifest.table_layouts, status.layout->protocol_version);
  for (const GroupStatus& group : status.groups) {
    if (group.generation > 0) manifest.generations[group.group] = group.generation;
  }
  for (const SegmentConfig& segment : status.config.chain.segments) {
    manifest.instance_counts[segment.name] = status.get_segment(segment.name).instance_count;
  }
  return manifest;
}

Snapshot fetch_snapshot(ClusterSession& session, const GroupId& group, PauseRevision revision,
                        MonotonicTime deadline, const std::function<void()>& check_interrupt) {
  std::optional<Snapshot> snapshot;
  session.client.get_snapshot_reader().read_snapshot(
      group, [&](Snapshot&& received) { snapshot = std::move(received); },
      is_paused(revision) ? revision : 0,
      is_paused(revision) ? FetchPriority::kUrgent : FetchPriority::kBackground);
  const auto is_done = [&] {
    check_interrupt();
    return snapshot.has_value();
  };
  session.run_until(is_done, deadline - get_monotonic_time(),
                    session.cluster.access.layout.format_group(group) + " was read");
  return std::move(*snapshot);
}

bool have_same_generations(const ClusterStatus& first, const ClusterStatus& second) {
  return std::ranges::equal(first.groups, second.groups, {}, &GroupStatus::generation,
                            &GroupStatus::generation);
}

}  // namespace chainkeeper
