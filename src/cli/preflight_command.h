#pragma once

#include "chainkeeper/function.h"
#include "cli/command.h"

namespace chainkeeper {

// `registry` outlives the action.
void add_preflight_command(Command& program, const FunctionRegistry& registry);

}  // namespace chainkeeper
