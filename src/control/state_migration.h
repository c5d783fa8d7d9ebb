// Gives saved tables the indexes of this program, discards the retired ones, and converts the state
// of functions whose `state_version` has increased.
#pragma once

#include <map>

#include "protocol/snapshot.h"
#include "runtime/table_layouts.h"

namespace chainkeeper {

// `chain` has the saved configuration, and `snapshots` has each of its groups. Requires that
// check_saved_table_layouts has accepted `saved_layouts`. `is_outdated` means that a cluster has
// run past the snapshots. Throws DecodeError.
void migrate_snapshots(const LoadedChain& chain, const TableLayouts& saved_layouts,
                       std::map<GroupId, Snapshot>& snapshots, Time save_time = {},
                       bool is_outdated = false);

}  // namespace chainkeeper
