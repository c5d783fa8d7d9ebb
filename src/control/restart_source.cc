#include "control/restart_source.h"

#include <algorithm>

#include "raft/membership.h"

namespace chainkeeper {
namespace {

bool holds_directory(const GroupView& group, const KnownNode& store, const NodeId& voter) {
  const auto image = std::ranges::find(group.images, store.id, &ImageView::node);
  return store.id == voter || store.holds_directory_of(voter) ||
         (image != group.images.end() && contains_node(image->report->writers, voter));
}

bool is_source_majority(const std::vector<NodeId>& holders, const std::vector<NodeId>& voters) {
  return 2 * holders.size() > voters.size();
}

std::vector<NodeId> get_recorded_voters(const ClusterSpec& spec, const GroupView& group) {
  const auto found = spec.restart_sources.value.find(group.group);
  return found == spec.restart_sources.value.end() ? std::vector<NodeId>{} : found->second;
}

// As find_source_voters, for a `generation` that has one voter and may have confirmed nothing. If
// etcd has lost its record, the last image with several members names them.
std::optional<std::vector<NodeId>> find_single_voter_source(const ClusterView& view,
                                                            const GroupView& group,
                                                            Generation generation) {
  if (!has_restart_sources(view.spec) || view.spec.replica_count == 1 ||
      view.spec.get_generation(group.group) >= generation) {
    return get_recorded_voters(view.spec, group);
  }
  const ImageReport* last = nullptr;
  for (const auto& [node, image] : group.images) {
    if (image->is_complete && image->voters.size() + image->other_members.size() > 1 &&
        (last == nullptr || image->get_position() > last->get_position())) {
      last = image;
    }
  }
  if (last == nullptr) return std::nullopt;
  std::vector<NodeId> voters = last->voters;
  // The first learners of a single voter are the holders that choose_source_voters has chosen.
  if (voters.size() == 1) std::ranges::copy(last->other_members, std::back_inserter(voters));
  return voters;
}

// Returns an empty list unless `image` has a joint membership; see disk::Mark.
std::vector<NodeId> list_outgoing_voters(const ImageReport& image) {
  const std::vector<NodeId>& members = image.other_members;
  if (members.empty() || !contains_node(image.voters, members.front())) return {};
  return {members.begin() + 1, members.end()};
}

// As find_source_voters, for a `best` image with a joint membership. The outgoing voters that lack
// it could restart the previous one. The incoming voters could have left it, but only once a
// majority of the outgoing ones had it. So those show which of the two sets must be replaced.
std::optional<std::vector<NodeId>> find_joint_source(const ClusterView& view,
                                                     const GroupView& group,
                                                     const ImageReport& best,
                                                     const std::vector<NodeId>& outgoing) {
  const auto count_outgoing = [&](bool has_joint_membership) {
    return std::ranges::count_if(outgoing, [&](const NodeId& voter) {
      return std::ranges::any_of(group.images, [&](const ImageView& image) {
        const ImageReport& report = *image.report;
        return report.is_complete &&
               holds_directory(group, *view.registry.find_live_node(image.node), voter) &&
               (report.generation == best.generation &&
                report.membership_index == best.membership_index) == has_joint_membership;
      });
    });
  };
  if (2 * count_outgoing(true) > std::ssize(outgoing)) return best.voters;
  if (2 * count_outgoing(false) >= std::ssize(outgoing)) return outgoing;
  return std::nullopt;
}

}  // namespace

std::vector<NodeId> list_source_holders(const ClusterView& view, const GroupView& group,
                                        const std::vector<NodeId>& voters) {
  std::vector<NodeId> holders;
  for (const KnownNode* store : view.stores) {
    const auto holds_voter = [&](const NodeId& voter) {
      return store->is_successor_of(voter) || holds_directory(group, *store, voter);
    };
    if (std::ranges::any_of(voters, holds_voter)) holders.push_back(store->id);
  }
  return holders;
}

bool has_restart_sources(const ClusterSpec& spec) {
  return spec.layout.protocol_version >= decltype(spec.restart_sources)::kAddedVersion;
}

std::optional<std::vector<NodeId>> find_source_voters(const ClusterView& view,
                                                      const GroupView& group,
                                                      const ImageReport& best) {
  std::vector<NodeId> voters = get_recorded_voters(view.spec, group);
  // The single voter of a restart needs its own source voters, which are the incoming ones.
  if (const std::vector<NodeId> outgoing = list_outgoing_voters(best);
      has_restart_sources(view.spec) && outgoing.size() > (voters.empty() ? 0 : 1)) {
    return find_joint_source(view, group, best, outgoing);
  }
  if (best.voters.size() == 1) return find_single_voter_source(view, group, best.generation);
  // The record of an earlier generation can name other directories.
  if (best.voters.size() != 2 || voters.size() != 3 ||
      view.spec.get_generation(group.group) < best.generation) {
    return best.voters;
  }
  // A directory remembers only its last holders.
  for (NodeId& voter : voters) {
    const auto holder = std::ranges::find_if(
        view.stores, [&](const KnownNode* store) { return store->holds_directory_of(voter); });
    if (holder != view.stores.end()) voter = (*holder)->id;
  }
  return voters;
}

bool has_source_images(const ClusterView& view, const GroupView& group,
                       const std::vector<NodeId>& voters) {
  return has_majority(voters, [&](const NodeId& voter) {
    return std::ranges::any_of(group.images, [&](const ImageView& image) {
      return image.report->is_complete &&
             holds_directory(group, *view.registry.find_live_node(image.node), voter);
    });
  });
}

void record_restart_source(const GroupView& group, const std::vector<NodeId>& voters,
                           ClusterSpec& next) {
  if (has_restart_sources(next) && next.replica_count > 1 && !voters.empty())
    next.restart_sources.value[group.group] = voters;
}

std::optional<std::vector<NodeId>> choose_source_voters(const ClusterView& view,
                                                        const GroupView& group) {
  const ReplicaReport* leader = group.leader.report;
  if (leader == nullptr || leader->min_voter_count <= 1 || leader->voters.size() > 1)
    return std::nullopt;
  const auto voters = find_single_voter_source(view, group, group.generation);
  if (!voters) return std::vector<NodeId>{};
  if (voters->empty()) return std::nullopt;
  std::vector<NodeId> holders = list_source_holders(view, group, *voters);
  std::erase_if(holders, [&](const NodeId& id) {
    return view.registry.find_live_node(id)->report.disk.condition.has_failed;
  });
  std::ranges::stable_partition(holders, [&](const NodeId& id) { return id == group.leader.node; });
  std::vector<NodeId> candidates = holders;
  std::erase_if(candidates, [&](const NodeId& id) { return !view.is_candidate(id); });
  if (is_source_majority(candidates, *voters)) return candidates;
  return is_source_majority(holders, *voters) ? holders : std::vector<NodeId>{};
}

bool lacks_source_voters(const ClusterView& view, const GroupView& group) {
  const auto voters = choose_source_voters(view, group);
  return voters && voters->empty() && !view.spec.origins.contains(group.group);
}

std::vector<GroupId> list_obsolete_restart_sources(const ClusterView& view) {
  std::vector<GroupId> obsolete;
  for (const auto& [id, voters] : view.spec.restart_sources.value) {
    const auto group = std::ranges::find(view.groups, id, &GroupView::group);
    if (group != view.groups.end()) {
      const ReplicaReport* leader = group->leader.report;
      if (leader == nullptr || leader->min_voter_count > 0 || !leader->is_membership_stable ||
          !leader->is_membership_durable) {
        return {};
      }
      if (leader->voters.size() == 2) continue;
    }
    obsolete.push_back(id);
  }
  return obsolete;
}

}  // namespace chainkeeper
