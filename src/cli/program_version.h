#pragma once

#include "protocol/types.h"

namespace chainkeeper {

ProgramVersion get_program_version();

// Returns "0.1.0 build 0123456789abcdef".
std::string to_string(const ProgramVersion& version);

}  // namespace chainkeeper
