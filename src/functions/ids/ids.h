// The intrusion detector: matches rules in Suricata's syntax against packets and TCP streams.
#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper {

FunctionType make_ids_type();

}  // namespace chainkeeper
