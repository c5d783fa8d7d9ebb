// The oracle against feedback loops: a fault may raise the rate of queries, probes and answers, but
// not beyond its heal.
#pragma once

#include <functional>

#include "simulation/cluster.h"

namespace chainkeeper::simulation {

// Measures the normal rate at which each role is sent each type of datagram and message, and calls
// `run_fault`, which returns at the heal. Throws Violation unless, from 3 s after that, each rate
// is about normal and no record waits long. The limits of links and CPUs stay in force.
void check_traffic_after_fault(Cluster& cluster, const std::function<void()>& run_fault);

}  // namespace chainkeeper::simulation
