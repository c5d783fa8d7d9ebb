// The steps of a reload that adds or removes functions.
//
// 1. extend_layout puts the new functions beside the old ones, so their shards and instances start.
// 2. Once is_pending_chain_ready, each partition changes its own chain at the stamp of the reload.
// 3. When all have, or if the reload is abandoned, reduce_layout frees what is no longer needed.
#pragma once

#include "control/planner.h"

namespace chainkeeper {

bool has_pending_chain_change(const ClusterSpec& spec);

// Returns whether the pending reload adds a function.
bool has_pending_addition(const ClusterSpec& spec);

// Assigns the IDs of `next.pending_config`, and adds its new functions and segments to `next`.
// `table_layouts` has those of the new functions. Throws InputError.
void extend_layout(const ClusterView& view, const Placement& placement,
                   const TableLayouts& table_layouts, ClusterSpec& next);

// Returns whether every store node has accepted the new functions, every new shard has all its
// replicas, and every partition has instances for each new segment.
bool is_pending_chain_ready(const ClusterView& view);

// Returns a new shard that can no longer start, if there is one.
std::optional<GroupId> find_lost_pending_shard(const ClusterView& view);

// Returns a store node that has refused the functions that the pending reload adds, or null.
const KnownNode* find_refusing_store(const ClusterView& view);

// Removes the functions and segments that `spec.config` does not have.
void reduce_layout(ClusterSpec& spec);

}  // namespace chainkeeper
