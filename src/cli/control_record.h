// Sends an operator's command or release to the functions of a running cluster.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "cli/cluster_session.h"
#include "runtime/record.h"

namespace chainkeeper {

struct ControlResult {
  Json stamp;  // `partition`, `sequence` and `timestamp`.
  // Those of the stamp. Absent if the collector has taken some from the partition first.
  std::optional<std::vector<Json>> events;
};

// Returns once `record` is committed in the partition of `address`. Throws InputError if a
// function's callback threw, and std::runtime_error if the result is unknown.
ControlResult execute_control_record(ClusterSession& session, const IpAddress& address,
                                     const Record& record, Duration timeout);

// The same for a command to the function with `function_id`.
ControlResult execute_function_command(ClusterSession& session, const IpAddress& address,
                                       FunctionId function_id, const Json& command,
                                       Duration timeout);

// Accepts one IP address or one IPv6 /64. Throws InputError.
IpAddress parse_host_address(const std::string& text);

// Returns the ID of the only function that has `type` and `name`. An empty one matches all.
// Throws InputError.
FunctionId select_function(const Chain& chain, std::string_view type, std::string_view name);

}  // namespace chainkeeper
