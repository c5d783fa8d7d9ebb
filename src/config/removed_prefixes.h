// The functions keep the durable rows of a removed subscriber prefix, under the keys and in the
// partitions of its subscribers. So the prefix can return only with subscribers of the same size.
#pragma once

#include "config/chain_config.h"

namespace chainkeeper {

// A file of a bundle that lists the removed IPv6 prefixes. A saved set thus has them too.
inline constexpr const char* kRemovedPrefixesPath = "//removed prefixes";

// Gives `next` that file, and so possibly another version. Throws InputError if `next` resizes the
// subscribers of a listed prefix; with `accepts_resize` that prefix is forgotten instead.
void inherit_removed_prefixes(const ConfigBundle& current_bundle, const AddressPlan& current,
                              LoadedChain& next, bool accepts_resize);

}  // namespace chainkeeper
