#pragma once

#include "cli/command.h"

namespace chainkeeper {

void add_targets_command(Command& program);

}  // namespace chainkeeper
