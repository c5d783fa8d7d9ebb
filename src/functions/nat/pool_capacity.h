// Tells the operator how much of the pool can be used before a subscriber is refused.
#pragma once

#include "nat_config.h"

namespace chainkeeper::nat {

// A subscriber can use only the addresses of the partition that it hashes to, so one partition
// fills before the pool does.
void report_pool_capacity(ConfigReader& reader, const NatConfig& config, const PoolConfig& pool);

}  // namespace chainkeeper::nat
