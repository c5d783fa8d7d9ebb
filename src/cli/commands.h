// Each function adds subcommands to `program`. `registry` outlives their actions.
#pragma once

#include "chainkeeper/function.h"
#include "cli/command.h"

namespace chainkeeper {

// Traffic.

// Nodes.

// Operations.

}  // namespace chainkeeper
