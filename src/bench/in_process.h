#pragma once

#include <cstdint>

#include "bench/report.h"
#include "bench/traffic_model.h"

namespace chainkeeper::bench {

// Runs the functions of `chain` on the traffic as fast as `thread_count` threads can, for
// `plan.duration`, with no replication, deltas or sockets. `plan.packets_per_second` sets only the
// times that the functions see. The result has no latencies and is not verified.
Report run_in_process(const LoadedChain& chain, const TrafficModel& model, const TrialPlan& plan,
                      std::uint32_t thread_count);

}  // namespace chainkeeper::bench
