// Predicts whether a cluster would restart by itself after a power cut, if every process that runs
// now started again. CrashPointTest compares that with the result.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "control/cluster_status.h"
#include "control/cluster_view.h"

namespace chainkeeper {

// Returns GroupStatus::power_cut_obstacle. Its conditions are those of decide_restart.
std::string_view predict_restart_obstacle(const ClusterView& view, const GroupView& group);

// Returns nothing if the cluster would restart, and confirm changes again.
std::optional<std::string> find_power_cut_obstacle(const ClusterStatus& status);

}  // namespace chainkeeper
