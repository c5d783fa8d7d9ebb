// The table layouts with which a function starts before `upgrade --finalize`, so that the previous
// build can still run it.
#pragma once

#include "base/protocol_version.h"
#include "runtime/table_layouts.h"

namespace chainkeeper {

// For added functions. Each has its previous state version if it can run that, and only provisional
// tables, because this program cannot know which ones the previous build has.
TableLayouts describe_provisional_layouts(LoadedChain chain);

// For restored functions. Each has its state version of `saved` if it can run that, and only the
// final tables of `saved` are final.
TableLayouts describe_restored_layouts(const LoadedChain& chain, const TableLayouts& saved);

// A saved set names its cluster's protocol by an owner without lines, which every release accepts.
void record_protocol_version(TableLayouts& saved, ProtocolVersion version);
bool has_protocol_version(const TableLayouts& saved, ProtocolVersion version);

}  // namespace chainkeeper
