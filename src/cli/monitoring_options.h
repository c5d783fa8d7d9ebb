// The logs and metrics of a long-running process.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "cli/command.h"
#include "monitoring/metrics_server.h"

namespace chainkeeper {

struct MonitoringOptions {
  std::optional<std::string> listen_address;
  std::filesystem::path target_directory;
};

// Adds --metrics-listen and --metrics-dir.
void add_monitoring_options(Command& command, MonitoringOptions& options);

// Switches the log to JSON lines that carry `node_name`. Returns null unless metrics are enabled.
std::unique_ptr<MetricsServer> start_monitoring(const MonitoringOptions& options,
                                                const std::string& node_name);

}  // namespace chainkeeper
