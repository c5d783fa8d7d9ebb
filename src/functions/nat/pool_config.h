#pragma once

#include "nat_config.h"

namespace chainkeeper::nat {

// Reads the function's own pool and each [[function.pool]]. Requires the plan and the drained
// addresses of `config`. Throws InputError.
void read_pools(ConfigReader& function, NatConfig& config);

}  // namespace chainkeeper::nat
