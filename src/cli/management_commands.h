// As in commands.h.
#pragma once

#include "chainkeeper/function.h"
#include "cli/command.h"

namespace chainkeeper {

void add_api_command(Command& program, const FunctionRegistry& registry);
void add_token_commands(Command& program);
void add_top_command(Command& program);

}  // namespace chainkeeper
