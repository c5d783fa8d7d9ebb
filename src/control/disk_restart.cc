#include "control/disk_restart.h"

#include <algorithm>
#include <functional>

#include <spdlog/spdlog.h>

#include "control/restart_source.h"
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
constexpr std::string_view kMissingWitnessObstacle =
    "no collector has reported whether its data directories are outdated, and one of them is not "
    "back; start that store node, or the collector that ran before on its earlier directory (a new "
    "one cannot tell), or run `recover --accept-data-loss`";
constexpr std::string_view kMissingSourceObstacle =
    "it has begun to restart, and a majority of its earlier data directories is missing or cannot "
    "be written; start those store nodes again, or empty their directories and run `recover "
    "--accept-data-loss`";

// Look-ups of the time by which the chosen image is behind the best one are undetermined.
constexpr Duration kMaxImageLag = 1s;

// A clock beyond the year 2096 leaves room for further generations.
constexpr std::int64_t kMaxClockGeneration = 4'000'000'000;

std::optional<ImageView> find_best_image(const std::vector<ImageView>& images) {
  std::optional<ImageView> best;
  for (const ImageView& image : images) {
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

// Requires a live `node`.
bool has_working_disk(const ClusterView& view, const NodeId& node) {
  return view.registry.find_live_node(node)->report.disk.condition.is_working();
}

std::vector<ImageView> select_working_images(const ClusterView& view,
                                             std::vector<ImageView> images) {
  std::erase_if(images,
                [&](const ImageView& image) { return !has_working_disk(view, image.node); });
  return images;
}

bool has_all_changes(const ReplicaView& replica, const ImageReport& image) {
  return ImagePosition(replica.report->generation, replica.report->applied_index) >=
         ImagePosition(image.generation, image.change_index);
}

// Examines one group, and remembers whose reports it has relied on.
class RestartJudge {
 public:
  RestartJudge(const ClusterView& view, const GroupView& group)
      : view_(view), group_(group), best_(find_best_image(group.images)) {
    const auto found = view.spec.origins.find(group.group);
    if (found != view.spec.origins.end() &&
        view.spec.get_generation(group.group) == group.generation)
      origin_ = &found->second;
    for (const ImageView& image : group.images) decision_.witnesses.insert(image.node);
    for (const ReplicaView& replica : list_replicas()) decision_.witnesses.insert(replica.node);
  }

  RestartDecision decide() {
    const bool has_current_image = best_ && best_->report->generation == group_.generation;
    if (group_.leader.report != nullptr || group_.has_quorum()) {
      if (!has_current_image) replace_unwritable_origin();
    } else if (!has_current_image && is_bootstrapping()) {
      restart_empty();
    } else if (has_current_image || can_abandon_origin()) {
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

  bool has_ended(const NodeId& node) {
    decision_.members.push_back(node);
    const auto successor = std::ranges::find_if(
        view_.stores, [&](const KnownNode* store) { return store->is_successor_of(node); });
    if (successor == view_.stores.end()) return false;
    decision_.witnesses.insert((*successor)->id);
    return true;
  }

  // While its origin is stored, a generation keeps its one voter. With several replicas it then
  // confirms nothing, so the controller may abandon it without proof that the voter has ended.
  bool has_automatic_origin() const {
    return best_ && origin_ != nullptr && origin_->is_automatic &&
           origin_->source_generation <= best_->report->generation;
  }
  bool is_origin_prepared() const {
    return has_automatic_origin() && get_min_voter_count(view_.spec) > 1;
  }

  bool can_abandon_origin() {
    if (!has_automatic_origin() || !group_.replicas.empty()) return false;
    const NodeId& voter = origin_->voters.front();
    if (has_ended(voter)) return true;
    decision_.witnesses.insert(voter);
    return view_.registry.find_live_node(voter) == nullptr
               ? is_origin_prepared()
               : !has_origin_state(group_, *origin_, voter);
  }

  // The voter cannot flush its first image, and so can add no other.
  void replace_unwritable_origin() {
    if (!is_origin_prepared() || !group_.has_replica_on(origin_->voters.front()) ||
        has_working_disk(view_, origin_->voters.front())) {
      return;
    }
    // An earlier origin that was abandoned has flushed after all, so the image is only large.
    const KnownNode& voter = *view_.registry.find_live_node(origin_->voters.front());
    if (!voter.report.disk.condition.has_failed && has_abandoned_image()) return;
    restart_from_disks();
    if (decision_.origin && !has_working_disk(view_, decision_.origin->voters.front()))
      decision_.origin.reset();
  }

  // Returns the holder of the directory of a first voter that has ended before it flushed an image.
  std::optional<NodeId> find_unwritten_disk(const NodeId& voter) {
    if (!is_bootstrapping()) return std::nullopt;
    for (const KnownNode* store : view_.stores) {
      const auto image = std::ranges::find(group_.images, store->id, &ImageView::node);
      if (store->holds_directory_of(voter) &&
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
    if (!origin_->snapshot_source.is_empty()) return;  // Only `init` has that state.
    std::vector<NodeId> holders;
    for (const NodeId& voter : origin_->voters) {
      if (const auto holder = find_unwritten_disk(voter)) holders.push_back(*holder);
    }
    if (2 * holders.size() <= origin_->voters.size() || !group_.replicas.empty()) return;
    decision_.origin = {holders, /*has_survivor=*/false, view_.spec.config.version};
  }

  // A disk is outdated if it lacks what another one knows it to have flushed.
  bool counts_for(const ImageView& image, const NodeId& voter) const {
    const ImageReport& report = *image.report;
    return report.is_complete && report.generation == best_->report->generation &&
           report.index >= best_->report->common_index && contains_node(report.writers, voter);
  }

  bool has_disk(const NodeId& voter) {
    return find_unwritten_disk(voter) || std::ranges::any_of(group_.images, [&](const auto& image) {
             return counts_for(image, voter);
           });
  }

  // Returns whether one of `images` has all that will ever be flushed for `voter`. The next holder
  // of its directory can still flush in its name.
  bool has_final_image(const std::vector<ImageView>& images, const NodeId& voter) {
    return has_ended(voter) && std::ranges::any_of(images, [&](const ImageView& image) {
             return counts_for(image, voter) && has_ended(image.report->writers.front());
           });
  }

  // If the best disk lacks what a collector knows a quorum to have flushed, all are outdated.
  bool is_behind_collector() const {
    return best_->report->get_position() <
           view_.registry.get_collected_position(view_.get_cluster_id(), group_.group);
  }

  // Returns whether the directory of `voter` has been back for `duration`, whatever it holds.
  bool has_returned(const NodeId& voter, Duration duration) const {
    return std::ranges::any_of(view_.stores, [&](const KnownNode* store) {
      const auto image = std::ranges::find(group_.images, store->id, &ImageView::node);
      return (store->id == voter || store->is_successor_of(voter) ||
              (image != group_.images.end() && contains_node(image->report->writers, voter))) &&
             store->report_time - store->disk_return_time >= duration;
    });
  }

  // A majority of the disks can be old copies. Only a collector or the other disks can show that,
  // so one of the two must have been heard. Returns nothing if the group may restart.
  std::string_view find_witness_obstacle() const {
    if (is_behind_collector()) return kMissingDisksObstacle;
    const ImageReport& best = *best_->report;
    const std::uint64_t cluster_id = view_.get_cluster_id();
    // A collector that still reports the saved cluster has collected nothing since the restore. One
    // with an empty directory reports nothing, since it may have lost later positions.
    const std::uint64_t restored_id = view_.spec.layout.restored_cluster_id;
    const std::uint64_t saved_id = restored_id == 0 ? cluster_id : restored_id;
    const bool has_every_report = std::ranges::all_of(best.collector_ids, [&](std::uint64_t id) {
      return view_.registry.has_collector_report(cluster_id, id) ||
             view_.registry.has_collector_report(saved_id, id);
    });
    const auto is_back = [&](const NodeId& id) { return has_returned(id, 0s); };
    const auto has_waited = [&](const NodeId& id) {
      return has_every_report || has_returned(id, kCollectorReportTimeout);
    };
    if (view_.registry.has_any_collector_report(cluster_id) ||
        view_.registry.has_any_collector_report(saved_id)) {
      return meets_every_majority(best.voters, has_waited) ? "" : kMissingCollectorObstacle;
    }
    if (!std::ranges::all_of(best.voters, is_back)) return kMissingWitnessObstacle;
    return std::ranges::all_of(best.voters, has_waited) ? "" : kMissingCollectorObstacle;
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

  // Returns whether the best image is that of an origin that was abandoned after its first flush.
  bool has_abandoned_image() const {
    return is_origin_prepared() && best_->report->voters.size() == 1 &&
           origin_->source_generation < best_->report->generation &&
           best_->report->generation < group_.generation;
  }

  bool has_enough_disks(const std::vector<NodeId>& source_voters) {
    // One node could confirm nothing, and its image can be that of a generation that never had a
    // second voter. The next node's disk shows whether another history has replaced that.
    if (view_.stores.size() < get_min_voter_count(view_.spec)) return false;
    const std::vector<NodeId>& voters = best_->report->voters;
    const auto is_back = [&](const NodeId& id) { return has_disk(id); };
    if (has_majority(voters, is_back)) return true;
    // Half of the disks have every confirmed change, but the other half could restart too.
    return meets_every_majority(voters, is_back) &&
           (!has_restart_sources(view_.spec) || (voters.size() == 2 && source_voters.size() == 3 &&
                                                 has_source_images(view_, group_, source_voters)));
  }

  void restart_from_disks() {
    const std::vector<NodeId>& voters = best_->report->voters;
    const auto has_final_disk = [&](const NodeId& id) {
      return find_unwritten_disk(id) || has_final_image(group_.images, id);
    };
    const bool has_stopped =
        has_abandoned_image() ||
        meets_every_majority(voters, [&](const NodeId& id) { return has_ended(id); }) ||
        are_live_replicas_blocked();
    const auto source_voters = find_source_voters(view_, group_, *best_->report);
    if (has_stopped && !source_voters) {
      decision_.obstacle = voters.size() == 1 ? kMissingSourceObstacle : kMissingDisksObstacle;
    } else if (has_stopped && !has_enough_disks(*source_voters)) {
      decision_.obstacle = kMissingDisksObstacle;
    } else if (has_stopped && !find_witness_obstacle().empty()) {
      decision_.may_have_outdated_disks = true;
      decision_.obstacle = find_witness_obstacle();
    } else if (has_stopped &&
               (meets_every_majority(voters, has_final_disk) || are_all_members_known())) {
      // A live member's disk can still grow, and complete the quorum of a leader that is cut off.
      decision_.origin = choose_origin();
      decision_.source_voters = *source_voters;
    } else {
      decision_.obstacle = kMayRunObstacle;
    }
  }

  // Returns an image with every confirmed change. A failed disk can have later changes than the
  // others, but those are unconfirmed if the working disks meet every majority.
  const ImageReport& find_source_image() {
    const ImageReport& best = *best_->report;
    const std::vector<ImageView> images = select_working_images(view_, group_.images);
    const bool is_sufficient = meets_every_majority(
        best.voters, [&](const NodeId& id) { return has_final_image(images, id); });
    if (!is_sufficient) return best;
    const ImageReport& working = *find_best_image(images)->report;
    return working.index >= best.membership_index ? working : best;
  }

  GroupOrigin choose_origin() {
    const ImageReport& source = find_source_image();
    GroupOrigin origin = make_image_origin(view_, group_, source);
    const auto get_rank = [&](const ReplicaView& replica) {
      return std::pair(has_working_disk(view_, replica.node), replica.report->applied_index);
    };
    std::vector<ReplicaView> survivors = list_replicas();
    std::erase_if(survivors, [&](const ReplicaView& replica) {
      return replica.report->generation != source.generation || !has_all_changes(replica, source) ||
             (!has_working_disk(view_, replica.node) &&
              has_working_disk(view_, origin.voters.front()));
    });
    if (!survivors.empty())
      origin = {{std::ranges::max(survivors, {}, get_rank).node}, /*has_survivor=*/true};
    origin.is_automatic = true;
    origin.source_generation = source.generation;
    return origin;
  }

  const ClusterView& view_;
  const GroupView& group_;
  std::optional<ImageView> best_;
  const GroupOrigin* origin_ = nullptr;  // Of the group's generation.
  RestartDecision decision_;
};

}  // namespace

Generation choose_next_generation(const ClusterView& view, const GroupView& group) {
  const Generation witnessed =
      view.registry.get_collected_position(view.get_cluster_id(), group.group).first;
  const auto seconds = static_cast<Generation>(
      std::clamp<std::int64_t>(view.wall_time.time_since_epoch() / 1s, 0, kMaxClockGeneration));
  return std::max(std::max(group.generation, witnessed) + 1, seconds);
}

std::map<GroupId, ImagePosition> list_flushed_shard_positions(const ClusterView& view) {
  std::map<GroupId, ImagePosition> positions;
  for (const GroupView& shard : std::span(view.groups).subspan(view.spec.layout.partition_count)) {
    const ReplicaReport* leader = shard.leader.report;
    if (leader == nullptr || !leader->is_membership_stable || leader->min_voter_count > 0) continue;
    // An image with a later membership can have entries that the next voters lack.
    std::vector<LogIndex> indexes;
    for (const auto& [node, image] : shard.images) {
      if (contains_node(leader->voters, node) && image->generation == shard.generation &&
          image->membership_index == leader->membership_index) {
        indexes.push_back(image->change_index);
      }
    }
    const std::size_t quorum_rank = leader->voters.size() / 2;
    if (indexes.size() <= quorum_rank) continue;
    std::ranges::sort(indexes, std::greater());
    positions[shard.group] = {shard.generation, indexes[quorum_rank]};
  }
  return positions;
}

RestartDecision decide_restart(const ClusterView& view, const GroupView& group) {
  if (lacks_source_voters(view, group)) return {.obstacle = kMissingSourceObstacle};
  const bool is_running = group.leader.report != nullptr || group.has_quorum();
  if (is_running && !view.spec.origins.contains(group.group)) return {};
  return RestartJudge(view, group).decide();
}

std::optional<ImageView> find_better_image(const GroupView& group,
                                           const std::optional<ReplicaView>& survivor) {
  const std::optional<ImageView> best = find_best_image(group.images);
  return best && survivor && has_all_changes(*survivor, *best->report) ? std::nullopt : best;
}

// Any image with every change will do, so the groups take turns among the nodes.
GroupOrigin make_image_origin(const ClusterView& view, const GroupView& group,
                              const ImageReport& source) {
  std::vector<ImageView> images = group.images;
  std::erase_if(images, [&](const ImageView& image) {
    const ImageReport& report = *image.report;
    return !report.is_complete || report.generation != source.generation ||
           report.index < source.change_index;
  });
  if (std::vector<ImageView> working = select_working_images(view, images); !working.empty())
    images = std::move(working);
  const Time latest_time = find_best_image(images)->report->time;
  std::erase_if(images,
                [&](const auto& image) { return image.report->time < latest_time - kMaxImageLag; });
  const ImageView& image = images[(group.group.function_id + group.group.index) % images.size()];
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
  // A shard's image names no collector, so it waits with the partitions, which come first.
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
    next->generations[group->group] = choose_next_generation(view, *group);
    next->origins[group->group] = std::move(*decision.origin);
    record_restart_source(*group, decision.source_voters, *next);
  }
  return next;
}

}  // namespace chainkeeper
