// Additions to ids_fixture.h for tests of verdicts, budgets and TCP headers.
#pragma once

#include <string>

#include "ids_fixture.h"

namespace chainkeeper::ids_testing {

inline const std::string kUnlimitedAlerts =
    "max_alerts_per_flow = 1000000000\nmax_alerts_per_host = 1000000000\n";

}  // namespace chainkeeper::ids_testing
