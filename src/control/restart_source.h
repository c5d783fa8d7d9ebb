// A restarted group first replaces the images of the generation that it has restarted from.
//
// Invariant: before it confirms a change, a majority of the source's voters has flushed the new
// generation, and a restart needs the images of such a majority. So no set of directories can
// restart the source again, even without etcd.
//
// A group that restarts on two of three directories has two voters, and each has all its changes.
// Until it grows, the three directories remain its source voters.
#pragma once

#include <optional>
#include <vector>

#include "control/cluster_view.h"

namespace chainkeeper {

// Returns whether the cluster's protocol can store the source voters.
bool has_restart_sources(const ClusterSpec& spec);

// Returns the source voters for a restart of `group` from `best`, its most advanced image. The list
// is empty if the restart needs none, and absent if the disks that are back cannot tell.
std::optional<std::vector<NodeId>> find_source_voters(const ClusterView& view,
                                                      const GroupView& group,
                                                      const ImageReport& best);

// Returns the live store nodes that have, or have replaced, the directory of one of `voters`.
std::vector<NodeId> list_source_holders(const ClusterView& view, const GroupView& group,
                                        const std::vector<NodeId>& voters);

// Returns whether a majority of the directories of `voters` is back, with an image of any age.
bool has_source_images(const ClusterView& view, const GroupView& group,
                       const std::vector<NodeId>& voters);

// Records in `next` that `group` restarts with these source `voters`.
void record_restart_source(const GroupView& group, const std::vector<NodeId>& voters,
                           ClusterSpec& next);

// Returns nothing unless `group` has restarted and still has its single voter. Otherwise returns
// its next voters, which is an empty list while too few of the source's directories are usable.
std::optional<std::vector<NodeId>> choose_source_voters(const ClusterView& view,
                                                        const GroupView& group);

bool lacks_source_voters(const ClusterView& view, const GroupView& group);

// Returns the groups that no longer need their entry in ClusterSpec::restart_sources. It returns
// none while any group restarts, so that one write covers all.
std::vector<GroupId> list_obsolete_restart_sources(const ClusterView& view);

}  // namespace chainkeeper
