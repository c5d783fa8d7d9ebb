// One line of a look-up's answer.
#pragma once

#include "collector/identity_lookup.h"

namespace chainkeeper {

Json format_holding_json(const Holding& holding);
void print_holding(const Holding& holding, bool prints_json);

}  // namespace chainkeeper
