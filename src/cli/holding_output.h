// One line of a look-up's answer.
#pragma once

#include "collector/identity_lookup.h"

namespace chainkeeper {

void print_holding(const Holding& holding, bool prints_json);

}  // namespace chainkeeper
