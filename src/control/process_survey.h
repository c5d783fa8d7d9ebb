// Finds every process that has the cluster key, and asks each about itself.
#pragma once

#include <set>
#include <vector>

#include "net/process_report.h"

namespace chainkeeper {

struct ProcessSurvey {
  std::vector<ProcessReport> processes;  // Without this one, in the order of their addresses.
  // Those that did not answer, although their port is not closed: the process is paused or cut off,
  // its host is down, or it lacks this process's active key.
  std::set<SocketAddress> silent_addresses;
};

// Asks `seeds`, which must not be empty, and then the peers of each process that answers.
ProcessSurvey survey_processes(const std::set<SocketAddress>& seeds);

}  // namespace chainkeeper
