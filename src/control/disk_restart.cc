#include "control/disk_restart.h"

#include <algorithm>
#include <functional>

#include <spdlog/spdlog.h>

#include "raft/membership.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kMayRunObstacle =
    "its missing store nodes may still run; start each again with its data directory";
constexpr std::string_view kMissingDisksObstacle =
    "fewer than a majority of its data directories are back; an empty, damaged or outdated one "
    "does not count";
constexpr std::string_view kMissingCollectorObstacle =
    "a collector has not yet reported whether its data directories are outdated; it waits up to "
    "30 s for that";

// Look-ups of the time by which the chosen image is behind the best one are undetermined.
constexpr Duration kMaxImageLag = 1s;

std::optional<ImageView> find_best_image(const GroupView& group) {
  std::optional<ImageView> best;
  for (const ImageView& image : group.images) {
    if (!image.report->is_complete) continue;
    if (!best || image.report->get_position() > best->report->get_position()) best = image;
  }
  return best;
}

// For an odd number of `nodes` this is has_majority. A group that restarts on two nodes has two
// voters, and either one is in each quorum.
template <typename Predicate>
bool meets_every_majority(const std::vector<NodeId>& nodes, const Predicate& predicate) {
  return !has_majority(nodes, std::not_fn(predicate));
}

bool holds_directory_of(const KnownNode& store, const NodeId& node) {
  return std::ranges::count(store.report.disk.predecessors, node.incarnation) > 0;
}

// Examines one group, and remembers whose reports it has relied on.
class RestartJudge {
 public:
  RestartJudge(const ClusterView& view, const GroupView& group)
      : view_(view), group_(group), best_(find_best_image(group)) {
    const auto found = view.spec.origins.find(group.group);
    if (found != view.spec.origins.end() &&
        view.spec.get_generation(group.group) == group.generation)
      origin_ = &found->second;
    for (const ImageView& image : group.images) decision_.witnesses.insert(image.node);
    for (const ReplicaView& replica : list_replicas()) decision_.witnesses.insert(replica.node);
  }

  RestartDecision decide() {
    const bool has_current_image = best_ && best_->report->generation == group_.generation;
    if (!has_current_image && is_bootstrapping()) {
      restart_empty();
    } else if (has_current_image || has_aborted_restart()) {
      restart_from_disks();
    } else if (best_ && origin_ == nullptr) {
      decision_.obstacle = kMissingDisksObstacle;
    }
    return decision_;
  }

 private:
  std::vector<ReplicaView> list_replicas() const {
    std::vector<ReplicaView> replicas = group_.replicas;
    replicas.insert(replicas.end(), group_.obsolete_replicas.begin(),
                    group_.obsolete_replicas.end());
    return replicas;
  }

  bool is_bootstrapping() const { return origin_ != nullptr && !origin_->has_survivor; }

  // Two processes hold neither one address nor one data directory.
  bool has_ended(const NodeId& node) {
    decision_.members.push_back(node);
    const auto successor = std::ranges::find_if(view_.stores, [&](const KnownNode* store) {
      return store->id != node &&
             (store->id.address == node.address || holds_directory_of(*store, node));
    });
    if (successor == view_.stores.end()) return false;
    decision_.witnesses.insert((*successor)->id);
    return true;
  }

  // While its origin is stored, a generation keeps its one voter, and so confirms nothing.
  bool has_aborted_restart() {
    if (!best_ || origin_ == nullptr || !origin_->is_automatic || !group_.replicas.empty() ||
        origin_->source_generation != best_->report->generation) {
      return false;
    }
    const NodeId& voter = origin_->voters.front();
    if (has_ended(voter)) return true;
    decision_.witnesses.insert(voter);
    return view_.registry.find_live_node(voter) != nullptr &&
           !has_origin_state(group_, *origin_, voter);
  }

  // Returns the holder of the directory of a first voter that has ended before it flushed an image.
  std::optional<NodeId> find_unwritten_disk(const NodeId& voter) {
    if (!is_bootstrapping() || !origin_->snapshot_source.is_empty()) return std::nullopt;
    for (const KnownNode* store : view_.stores) {
      const auto image = std::ranges::find(group_.images, store->id, &ImageView::node);
      if (holds_directory_of(*store, voter) &&
          (image == group_.images.end() ||
           (image->report->is_complete && image->report->generation < group_.generation))) {
        decision_.members.push_back(voter);
        decision_.witnesses.insert(store->id);
        return store->id;
      }
    }
    return std::nullopt;
  }

  void restart_empty() {
    std::vector<NodeId> holders;
    for (const NodeId& voter : origin_->voters) {
      if (const auto holder = find_unwritten_disk(voter)) holders.push_back(*holder);
    }
    if (2 * holders.size() <= origin_->voters.size() || !group_.replicas.empty()) return;
    decision_.origin = {holders, /*has_survivor=*/false, view_.spec.config.version};
  }

  // A disk is outdated if it lacks what another one knows it to have flushed.
  bool has_disk(const NodeId& voter) {
    const ImageReport& best = *best_->report;
    return find_unwritten_disk(voter) ||
           std::ranges::any_of(group_.images, [&](const ImageView& image) {
             const ImageReport& report = *image.report;
             return report.is_complete && report.generation == best.generation &&
                    report.index >= best.common_index && contains_node(report.writers, voter);
           });
  }

  // If the best disk lacks what a collector knows a quorum to have flushed, all are outdated.
  bool is_behind_collector() const {
    return best_->report->get_position() <
           view_.registry.get_collected_position(view_.get_cluster_id(), group_.group);
  }

  bool awaits_collector() const {
    const auto has_reported = [&](std::uint64_t collector_id) {
      return view_.registry.has_collector_report(view_.get_cluster_id(), collector_id);
    };
    const auto has_just_returned = [&](const ImageView& image) {
      const KnownNode& node = view_.registry.get_nodes().at(image.node);
      return node.report_time - node.first_report_time < kCollectorReportTimeout;
    };
    return !std::ranges::all_of(best_->report->collector_ids, has_reported) &&
           std::ranges::any_of(group_.images, has_just_returned);
  }

  bool is_ended_or_live(const NodeId& node) {
    if (has_ended(node)) return true;
    decision_.witnesses.insert(node);
    return view_.registry.find_live_node(node) != nullptr;
  }

  bool are_all_members_known() {
    const auto is_known = [&](const NodeId& id) { return is_ended_or_live(id); };
    return std::ranges::all_of(best_->report->voters, is_known) &&
           std::ranges::all_of(best_->report->other_members, is_known);
  }

  // A membership takes effect before it is on any disk. So a group also stops if its incoming
  // voters end, while the voters on its disks live.
  bool are_live_replicas_blocked() {
    const auto has_not_ended = [&](const NodeId& id) { return !has_ended(id); };
    return !group_.replicas.empty() && are_all_members_known() &&
           std::ranges::none_of(group_.replicas, [&](const ReplicaView& replica) {
             const Membership membership{replica.report->voters, replica.report->outgoing_voters};
             return membership.is_voter(replica.node) && membership.has_quorum(has_not_ended);
           });
  }

  void restart_from_disks() {
    const std::vector<NodeId>& voters = best_->report->voters;
    const auto has_final_disk = [&](const NodeId& id) { return has_ended(id) && has_disk(id); };
    const bool has_stopped =
        meets_every_majority(voters, [&](const NodeId& id) { return has_ended(id); }) ||
        are_live_replicas_blocked();
    if (has_stopped &&
        !meets_every_majority(voters, [&](const NodeId& id) { return has_disk(id); })) {
      decision_.obstacle = kMissingDisksObstacle;
    } else if (has_stopped && (is_behind_collector() || awaits_collector())) {
      decision_.may_have_outdated_disks = true;
      decision_.obstacle =
          is_behind_collector() ? kMissingDisksObstacle : kMissingCollectorObstacle;
    } else if (has_stopped &&
               (meets_every_majority(voters, has_final_disk) || are_all_members_known())) {
      // A live member's disk can still grow, and complete the quorum of a leader that is cut off.
      decision_.origin = choose_origin();
    } else {
      decision_.obstacle = kMayRunObstacle;
    }
  }

  // Any image with every change will do, so the groups take turns among the nodes.
  ImageView choose_image() const {
    const ImageReport& best = *best_->report;
    std::vector<ImageView> images = group_.images;
    std::erase_if(images, [&](const ImageView& image) {
      const ImageReport& report = *image.report;
      return !report.is_complete || report.generation != best.generation ||
             report.index < best.change_index || report.time < best.time - kMaxImageLag;
    });
    return images[(group_.group.function_id + group_.group.index) % images.size()];
  }

  GroupOrigin choose_origin() const {
    std::optional<ReplicaView> survivor;
    for (const ReplicaView& replica : list_replicas()) {
      if (replica.report->generation == best_->report->generation &&
          (!survivor || replica.report->applied_index > survivor->report->applied_index)) {
        survivor = replica;
      }
    }
    GroupOrigin origin = find_better_image(group_, survivor)
                             ? make_image_origin(choose_image())
                             : GroupOrigin{{survivor->node}, /*has_survivor=*/true};
    origin.is_automatic = true;
    origin.source_generation = best_->report->generation;
    return origin;
  }

  const ClusterView& view_;
  const GroupView& group_;
  std::optional<ImageView> best_;
  const GroupOrigin* origin_ = nullptr;  // Of the group's generation.
  RestartDecision decision_;
};

}  // namespace

RestartDecision decide_restart(const ClusterView& view, const GroupView& group) {
  if (group.leader.report != nullptr || group.has_quorum()) return {};
  return RestartJudge(view, group).decide();
}

std::optional<ImageView> find_better_image(const GroupView& group,
                                           const std::optional<ReplicaView>& survivor) {
  const std::optional<ImageView> best = find_best_image(group);
  if (best && survivor &&
      ImagePosition(survivor->report->generation, survivor->report->applied_index) >=
          ImagePosition(best->report->generation, best->report->change_index)) {
    return std::nullopt;
  }
  return best;
}

GroupOrigin make_image_origin(const ImageView& image) {
  return {.voters = {image.node}, .has_survivor = true, .image = image.report->get_position()};
}

bool has_origin_state(const GroupView& group, const GroupOrigin& origin, const NodeId& node) {
  if (!origin.image)
    return std::ranges::count(group.obsolete_replicas, node, &ReplicaView::node) > 0;
  return std::ranges::any_of(group.images, [&](const ImageView& image) {
    return image.node == node && image.report->is_complete;
  });
}

bool has_or_regains_quorum(const ClusterView& view, const GroupView& group) {
  const auto origin = view.spec.origins.find(group.group);
  return group.has_quorum() || decide_restart(view, group).origin ||
         (origin != view.spec.origins.end() && origin->second.is_automatic);
}

std::optional<ClusterSpec> restart_lost_groups(const ClusterView& view, std::uint64_t incarnation,
                                               CommandSender& sender) {
  std::vector<std::pair<const GroupView*, RestartDecision>> restarts;
  std::set<NodeId> nodes;
  // No collector reads the shards, but they have the disks of the partitions, which come first.
  bool may_have_outdated_disks = false;
  for (const GroupView& group : view.groups) {
    RestartDecision decision = decide_restart(view, group);
    may_have_outdated_disks |= decision.may_have_outdated_disks;
    if (!decision.origin || (may_have_outdated_disks && !group.group.is_partition())) continue;
    nodes.insert(decision.members.begin(), decision.members.end());
    nodes.insert(decision.witnesses.begin(), decision.witnesses.end());
    restarts.emplace_back(&group, std::move(decision));
  }
  // Reports can be late. Nobody knew this number before all these nodes had started.
  const std::uint64_t nonce = hash_bytes(encode_to_bytes(nodes).get_view(), incarnation) | 1U;
  std::optional<ClusterSpec> next;
  for (auto& [group, decision] : restarts) {
    bool is_proven = true;
    for (const NodeId& id : decision.witnesses) {
      const KnownNode* witness = view.registry.find_live_node(id);
      if (witness == nullptr || witness->report.nonce == nonce) continue;
      sender.send_command(id, RequestReport{nonce});
      is_proven = false;
    }
    if (!is_proven) continue;
    spdlog::warn("{} has lost its majority, and restarts on {}",
                 view.spec.layout.format_group(group->group),
                 to_string(decision.origin->voters.front()));
    if (!next) next = view.spec;
    next->generations[group->group] = group->generation + 1;
    next->origins[group->group] = std::move(*decision.origin);
  }
  return next;
}

}  // namespace chainkeeper
