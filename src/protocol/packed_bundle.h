#pragma once

#include <string>

#include "config/chain_config.h"

namespace chainkeeper {

// A compressed ConfigBundle.
using PackedBundle = std::string;

PackedBundle pack_bundle(const ConfigBundle& bundle);
// Throws DecodeError.
ConfigBundle unpack_bundle(const PackedBundle& packed);

}  // namespace chainkeeper
