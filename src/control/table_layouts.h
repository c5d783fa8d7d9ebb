// Describes how a program lays out its rows, so that saved state is never read in another layout.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/chain_config.h"

namespace chainkeeper {

// By owner, such as "the partitions of nat": its state version, then one line for each table.
using TableLayouts = std::map<std::string, std::vector<std::string>>;

TableLayouts describe_table_layouts(const LoadedChain& chain);

// Throws InputError unless `current` equals `saved`, or only appends tables.
void check_table_layouts(const TableLayouts& saved, const TableLayouts& current);

}  // namespace chainkeeper
