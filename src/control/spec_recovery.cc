#include "control/spec_recovery.h"

#include <algorithm>
#include <tuple>

#include "control/disk_restart.h"

namespace chainkeeper {
namespace {

// Which partitions of a cluster have a quorum.
enum class QuorumCoverage : std::uint8_t { kNone, kSome, kAll };

QuorumCoverage get_quorum_coverage(const ClusterView& view) {
  const std::size_t count = std::ranges::count_if(
      std::span(view.groups).first(view.spec.layout.partition_count),
      [&](const GroupView& group) { return has_or_regains_quorum(view, group); });
  if (count == 0) return QuorumCoverage::kNone;
  return count == view.spec.layout.partition_count ? QuorumCoverage::kAll : QuorumCoverage::kSome;
}

// A restarted node has the copy on its disk before it joins any cluster.
std::uint64_t get_copy_cluster_id(const NodeReport& report) {
  return report.cluster_id != 0 ? report.cluster_id : report.disk.cluster_id;
}

std::uint64_t get_copy_revision(const NodeReport& report) {
  return report.cluster_id != 0 ? report.document_revision : report.disk.document_revision;
}

// The set of a prepared cluster may be marked already, and its disks are then the only source.
bool is_saving(const ClusterSpec& spec) {
  return is_paused(spec.pause_revision) && !spec.is_prepared();
}

// The disks of a cluster outlast a planned stop, whose state `init` restores from the saved set.
bool has_stopped(const ClusterView& view, bool restarts_paused_cluster) {
  return std::ranges::none_of(
             view.stores, [](const KnownNode* store) { return store->report.cluster_id != 0; }) &&
         ((is_saving(view.spec) && !restarts_paused_cluster) ||
          std::ranges::all_of(view.groups,
                              [](const GroupView& group) { return group.images.empty(); }));
}

bool is_restored_from(const ClusterSpec& spec, const ClusterSpec& predecessor) {
  return spec.layout.restored_cluster_id == predecessor.layout.cluster_id;
}

// A restored cluster inherits the random seed.
bool descends_from(const ClusterSpec& spec, const ClusterSpec& ancestor) {
  return is_restored_from(spec, ancestor) ||
         (spec.layout.random_seed == ancestor.layout.random_seed &&
          spec.layout.restore_point.wall_time > ancestor.layout.restore_point.wall_time);
}

// A cluster that was stopped as planned stays paused on the nodes that took part in its save.
bool can_replace(const ClusterView& rival, const ClusterView& current) {
  if (is_restored_from(current.spec, rival.spec)) return false;
  const QuorumCoverage coverage = get_quorum_coverage(rival);
  if (is_restored_from(rival.spec, current.spec)) {
    return coverage > (is_paused(current.spec.pause_revision) ? QuorumCoverage::kNone
                                                              : get_quorum_coverage(current));
  }
  return !is_paused(rival.spec.pause_revision) && coverage > get_quorum_coverage(current);
}

}  // namespace

void SpecRecovery::handle_document(const ClusterDocument& document) {
  const auto known = copies_.find(document.cluster_id);
  if (document.content.empty() ||
      (known != copies_.end() && known->second.revision >= document.revision)) {
    return;
  }
  ClusterSpec spec = decode_spec(document.content.get_view());
  check_spec(spec);
  copies_[document.cluster_id] = std::move(spec);
}

SpecRecovery::Decision SpecRecovery::review_spec(const std::optional<ClusterSpec>& spec,
                                                 const NodeRegistry& registry, bool is_settled,
                                                 CommandSender& sender, MonotonicTime now) {
  const bool awaits_document = request_documents(spec, registry, sender);
  std::uint64_t highest_revision = 0;
  if (spec) {
    const auto copy = copies_.find(spec->layout.cluster_id);
    if (copy != copies_.end() && copy->second.revision > spec->revision)
      return {false, &copy->second};
    if (copy != copies_.end()) copies_.erase(copy);
    highest_revision = highest_revisions_[spec->layout.cluster_id];
  }
  if (awaits_document) return {false};
  const Rival rival = find_rival(spec, registry);
  if (rival.spec == nullptr && (!spec || highest_revision <= spec->revision)) {
    doubt_time_.reset();
    renumbered_spec_.reset();
    return {};
  }
  doubt_time_ = doubt_time_.value_or(now);
  if (!is_settled || (!rival.is_proven && now < *doubt_time_ + timeout_)) return {false};
  if (rival.spec != nullptr) return {false, rival.spec};
  // A published spec is on a quorum of the first partition, which may only be cut off.
  const GroupId first_partition = GroupId::for_partition(0);
  const bool is_recovering =
      spec->origins.contains(first_partition) && spec->get_generation(first_partition) > 0;
  if (!is_recovering && !ClusterView(*spec, registry).groups.front().has_quorum()) {
    return {.is_only_for_recovery = true};
  }
  // The revision that a node knows of was lost with etcd's disk before any node stored it.
  const std::uint64_t revision = get_first_revision(get_epoch(highest_revision) + 1);
  if (!renumbered_spec_ || renumbered_spec_->revision != revision) renumbered_spec_ = spec;
  renumbered_spec_->revision = revision;
  return {false, &*renumbered_spec_};
}

// Returns whether a store node has a newer copy of `spec`, or any new copy if there is no `spec`.
bool SpecRecovery::request_documents(const std::optional<ClusterSpec>& spec,
                                     const NodeRegistry& registry, CommandSender& sender) {
  std::map<std::uint64_t, const KnownNode*> newest_holders;  // By cluster ID.
  for (const auto& [id, node] : registry.get_nodes()) {
    if (!node.is_alive || node.report.role != NodeRole::kStore) continue;
    std::uint64_t& highest_revision = highest_revisions_[node.report.cluster_id];
    highest_revision = std::max(highest_revision, node.report.spec_revision);
    const KnownNode*& holder = newest_holders[get_copy_cluster_id(node.report)];
    if (holder == nullptr || get_copy_revision(node.report) > get_copy_revision(holder->report)) {
      holder = &node;
    }
  }
  std::erase_if(copies_, [&](const auto& copy) { return !newest_holders.contains(copy.first); });
  bool awaits_document = false;
  for (const auto& [cluster_id, holder] : newest_holders) {
    const bool is_own = spec && spec->layout.cluster_id == cluster_id;
    const auto copy = copies_.find(cluster_id);
    const std::uint64_t known_revision =
        std::max(is_own ? spec->revision : 0, copy == copies_.end() ? 0 : copy->second.revision);
    if (get_copy_revision(holder->report) <= known_revision) continue;
    sender.send_command(holder->id, RequestDocument{known_revision});
    awaits_document |= is_own || !spec;
  }
  return awaits_document;
}

// Returns the best other cluster that should replace that of `spec`.
SpecRecovery::Rival SpecRecovery::find_rival(const std::optional<ClusterSpec>& spec,
                                             const NodeRegistry& registry) const {
  Rival best;
  std::tuple<QuorumCoverage, bool, std::size_t> best_rank;
  for (const auto& [cluster_id, copy] : copies_) {
    const ClusterView view(copy, registry);
    if (has_stopped(view, restarts_paused_cluster_) ||
        (spec && !can_replace(view, ClusterView(*spec, registry))))
      continue;
    const QuorumCoverage coverage = get_quorum_coverage(view);
    // A host that was down during a planned stop has the cluster from before it. A cluster that has
    // all its partitions is no such remainder; its descendant can be a test copy.
    const auto is_descendant = [&, &ancestor = copy](const auto& other) {
      return descends_from(other.second, ancestor);
    };
    if (coverage != QuorumCoverage::kAll && std::ranges::any_of(copies_, is_descendant)) continue;
    const std::tuple rank(coverage, !is_paused(copy.pause_revision), view.stores.size());
    if (best.spec != nullptr && rank <= best_rank) continue;
    best_rank = rank;
    best = {&copy, coverage == QuorumCoverage::kAll && (!spec || is_restored_from(copy, *spec))};
  }
  return best;
}

}  // namespace chainkeeper
