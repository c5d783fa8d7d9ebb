#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper {

// Runs the `chainkeeper` command line with the function types in `registry`, and returns the exit
// status. A program with functions of its own calls this from its main function.
int run_cli(int argc, const char* const* argv, const FunctionRegistry& registry);

}  // namespace chainkeeper
