#pragma once

#include "control/cluster_status.h"

namespace chainkeeper {

// The result of `status --json`, from which the text is made too.
Json make_status_json(const ClusterStatus& status, const FunctionRegistry& registry);

}  // namespace chainkeeper
