// The functions keep the durable rows of a removed subscriber prefix, under the keys and in the
// partitions of its subscribers. So the prefix can return only with subscribers of the same size.
// The resting blocks of a removed public prefix stay in its partitions, so it must return to those.
#pragma once

#include "config/chain_config.h"

namespace chainkeeper {

// A file of a bundle that lists the removed IPv6 prefixes. A saved set thus has them too.
inline constexpr const char* kRemovedPrefixesPath = "//removed prefixes";
// Likewise for the removed public prefixes and their first partitions.
inline constexpr const char* kRemovedPublicRangesPath = "//removed public ranges";

// Gives `next` those files, and so possibly another version. Throws InputError if `next` moves a
// listed public address to another partition, or resizes the subscribers of a listed prefix; with
// `accepts_resize` the latter is forgotten instead.
void inherit_removed_prefixes(const ConfigBundle& current_bundle, const AddressPlan& current,
                              LoadedChain& next, bool accepts_resize);

}  // namespace chainkeeper
