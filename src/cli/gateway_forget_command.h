#pragma once

#include "cli/command.h"

namespace chainkeeper {

void add_gateway_forget_command(Command& gateway);

}  // namespace chainkeeper
