// When a group without a majority restarts by itself, and from what. journal/durability.md has the
// proofs, and a counterexample for each condition.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "control/cluster_view.h"
#include "control/command_sender.h"

namespace chainkeeper {

// A restarted group confirms nothing until it has this many voters.
inline std::uint32_t get_min_voter_count(const ClusterSpec& spec) {
  return spec.replica_count / 2 + 1;
}

// Returns a number above every one that a disk, a replica or a witness shows. Those of a lost
// history can be on none of them, so it is also at least the controller's time in seconds.
Generation choose_next_generation(const ClusterView& view, const GroupView& group);

// Returns, for each shard that confirms changes, the last one that a quorum has flushed.
std::map<GroupId, ImagePosition> list_flushed_shard_positions(const ClusterView& view);

struct RestartDecision {
  std::optional<GroupOrigin> origin;
  std::string_view obstacle;  // Without an origin. Empty if the group runs, or no disk has it.
  // The origin holds only if each of `witnesses` wrote its report after all `members` had started.
  std::set<NodeId> witnesses;
  std::vector<NodeId> members;
  // Enough disks are back, but a collector has shown that they are outdated, or can still do so.
  bool may_have_outdated_disks = false;
  std::vector<NodeId> source_voters;  // With an origin from the disks; see restart_source.h.
};

// A group restarts if a majority of its last voters has provably ended, and the disks of a majority
// are back. Then its generation can never commit again, and one of them has all that was confirmed.
RestartDecision decide_restart(const ClusterView& view, const GroupView& group);

// Returns the most advanced image, unless there is none, or `survivor` has all its changes. A
// group restarts from one history: a mix could undo a confirmed change.
std::optional<ImageView> find_better_image(const GroupView& group,
                                           const std::optional<ReplicaView>& survivor);
// Chooses an image that has every change of `source`, if possible on a working disk.
GroupOrigin make_image_origin(const ClusterView& view, const GroupView& group,
                              const ImageReport& source);

// Returns whether `node` has what `origin` restarts the group from.
bool has_origin_state(const GroupView& group, const GroupOrigin& origin, const NodeId& node);

// Returns whether `group` has a quorum, or will have one without an operator.
bool has_or_regains_quorum(const ClusterView& view, const GroupView& group);

// Returns the spec in which the groups restart that can, or nothing. It asks for the reports that
// this needs. `incarnation` is that of the controller.
std::optional<ClusterSpec> restart_lost_groups(const ClusterView& view, std::uint64_t incarnation,
                                               CommandSender& sender);

}  // namespace chainkeeper
