// Converts the snapshots of a saved set for a new cluster.
#pragma once

#include <map>

#include "protocol/snapshot.h"
#include "runtime/table_layouts.h"

namespace chainkeeper {

// Gives the tables the indexes of this program, discards the retired ones, and converts the state
// of functions whose `state_version` has increased. `chain` has the saved configuration, and
// `snapshots` has each of its groups. Requires that check_saved_table_layouts has accepted
// `saved_layouts`. Throws DecodeError.
void migrate_snapshots(const LoadedChain& chain, const TableLayouts& saved_layouts,
                       std::map<GroupId, Snapshot>& snapshots, Time save_time = {});

// The next two take the result of migrate_snapshots, and throw DecodeError too.

// Keeps only the durable tables, in the partitions of `next_chain`. Each starts at the highest
// batch, sequence number and time of any saved one. Throws InputError if a function cannot do that.
void repartition_snapshots(const LoadedChain& saved_chain, const LoadedChain& next_chain,
                           std::map<GroupId, Snapshot>& snapshots);

// Returns the pieces that tell a restored partition which tables are durable, so that its first
// image is complete before any instance has run.
Snapshot describe_durable_tables(const LoadedChain& chain);

// Runs FunctionType::discard_outdated_state. The times are as in SavedFunctionState.
void discard_outdated_rows(const LoadedChain& chain, std::map<GroupId, Snapshot>& snapshots,
                           Time earliest_save_time, Time save_time);

}  // namespace chainkeeper
