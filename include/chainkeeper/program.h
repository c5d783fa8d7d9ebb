// Builds a `chainkeeper` program with function types of your own. Link to chainkeeper::program.
#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper {

// Returns the types nat, scan_detector, rate_limiter and ids.
FunctionRegistry get_builtin_functions();

// Runs the `chainkeeper` command line with the function types in `registry`, and returns the exit
// status. Every node of a cluster must run a program that has the types of its chain.
int run_cli(int argc, const char* const* argv, const FunctionRegistry& registry);

}  // namespace chainkeeper
