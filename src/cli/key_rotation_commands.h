#pragma once

#include "cli/command.h"

namespace chainkeeper {

// `key add`, `activate`, `retire`, `cancel` and `status`.
void add_key_rotation_commands(Command& program);

}  // namespace chainkeeper
