// A restarted group first replaces the images of the generation that it has restarted from.
//
// Invariant: before it confirms a change, a majority of the source's voters has flushed the new
// generation. So no set of directories can restart the source again, even without etcd.
#pragma once

#include <optional>
#include <vector>

#include "control/cluster_view.h"

namespace chainkeeper {

// Records in `next` that `group` restarts from an image with these `voters`. Without a majority of
// several voters it keeps the earlier record, because that image may have confirmed nothing.
void record_restart_source(const ClusterView& view, const GroupView& group,
                           const std::vector<NodeId>& voters, ClusterSpec& next);

// Returns nothing unless `group` has restarted and still has its single voter. Otherwise returns
// its next voters, which is an empty list while too few of the source's directories are usable.
std::optional<std::vector<NodeId>> choose_source_voters(const ClusterView& view,
                                                        const GroupView& group);

bool lacks_source_voters(const ClusterView& view, const GroupView& group);

// Returns whether ClusterSpec::restart_sources has entries, and no group needs its entry any more.
bool are_restart_sources_obsolete(const ClusterView& view);

}  // namespace chainkeeper
