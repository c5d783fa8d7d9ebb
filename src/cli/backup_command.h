#pragma once

#include "cli/command.h"

namespace chainkeeper {

void add_backup_command(Command& program);

}  // namespace chainkeeper
