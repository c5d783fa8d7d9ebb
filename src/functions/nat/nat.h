// Carrier-grade NAT44 (RFC 4787, 5382, 5508, 6888, 7857).
#pragma once

#include "chainkeeper/function.h"

namespace chainkeeper {

FunctionType make_nat_type();

}  // namespace chainkeeper
