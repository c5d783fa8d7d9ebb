// The partition count of a file that omits cluster.partitions.
#pragma once

#include <cstdint>

#include "config/chain_config.h"

namespace chainkeeper {

// Requires a bundle that has been loaded.
bool omits_partition_count(const ConfigBundle& bundle);

// Returns the count nearest to `preferred_count` that is at least that of `config`, and gives each
// partition a public address.
std::uint32_t fit_partition_count(const ChainConfig& config, std::uint64_t preferred_count);

// Adds the key to the text of `chain` and loads it again, unless the file has the key or `count` is
// the default. So every reader of the bundle finds the same count. Throws InputError.
void set_omitted_partition_count(LoadedChain& chain, std::uint32_t count,
                                 const FunctionRegistry& registry);

}  // namespace chainkeeper
