// Tells which failures the current placement and load survive without an operator.
#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

#include "control/cluster_status.h"

namespace chainkeeper {

// Returns the booleans `any_host`, `any_domain` and `power_cut`, and in `obstacles` the cause for
// each that is false. `load_percent` has the predicted load after the first two. Requires a layout.
// It does not judge etcd, controllers or gateways.
Json make_survival_json(const ClusterStatus& status);

// `survival` is a result of make_survival_json.
std::string format_survival(const Json& survival);

}  // namespace chainkeeper
