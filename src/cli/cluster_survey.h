// What commands know about all processes of a cluster.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/operator_options.h"
#include "control/process_survey.h"

namespace chainkeeper {

struct ClusterSurvey : ProcessSurvey {
  using Condition = std::function<bool(const ProcessReport&)>;

  // Returns the node's name, or else the command and the PID.
  std::string get_process_name(const ProcessReport& process) const;

  // Returns "NAME at ADDRESS" for each process that fails `is_ready`, and for each silent one.
  std::vector<std::string> list_unready_processes(const Condition& is_ready) const;
  std::vector<std::string> list_silent_processes() const {
    return list_unready_processes([](const ProcessReport&) { return true; });
  }

  ClusterStatus status;
};

// Needs a controller, but no `init`.
ClusterSurvey survey_cluster(const OperatorOptions& options);

// Returns the first few of `names`, and the number of the others.
std::string format_name_list(const std::vector<std::string>& names);

}  // namespace chainkeeper
