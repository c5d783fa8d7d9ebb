#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper {

FunctionRegistry get_builtin_functions();

}  // namespace chainkeeper
