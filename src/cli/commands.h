// Each function adds subcommands to `program`. `registry` outlives their actions.
#pragma once

#include "chainkeeper/function.h"
#include "cli/command.h"

namespace chainkeeper {

// Traffic.
void add_generate_command(Command& program, const FunctionRegistry& registry);
void add_bench_command(Command& program, const FunctionRegistry& registry);

// Nodes.

// Operations.

}  // namespace chainkeeper
