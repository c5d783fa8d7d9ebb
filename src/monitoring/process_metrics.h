// The metrics of each kind of process. docs/monitoring.md lists them.
#pragma once

#include "chainkeeper/table.h"
#include "monitoring/metric_set.h"
#include "protocol/control_messages.h"

namespace chainkeeper {

void add_node_metrics(const NodeReport& report, MetricSet& metrics);

struct FunctionUsage {
  std::string function;
  std::uint32_t partition = 0;
  std::vector<ResourceUsage> resources;
};

void add_usage_metrics(const FunctionUsage& usage, MetricSet& metrics);

// `status` is the result of `status --json`, or null if no controller answers.
void add_cluster_metrics(const Json& status, MetricSet& metrics);

// `report` is the result of Gateway::build_report.
void add_gateway_metrics(const Json& report, MetricSet& metrics);

}  // namespace chainkeeper
