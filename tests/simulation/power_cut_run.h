#pragma once

#include "simulation/random_run.h"

namespace chainkeeper::simulation {

// As run_seed, for a cluster with disks. The power of any of its processes fails at random times:
// also during a repair, a move, a reload or the restart after an earlier cut. No operator helps.
RunResult run_power_cut_seed(std::uint64_t seed);

}  // namespace chainkeeper::simulation
