// The logs and metrics of a long-running process.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "cli/command.h"
#include "monitoring/metrics_server.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

struct MonitoringOptions {
  std::optional<std::string> listen_address;
  std::filesystem::path target_directory;
};

// Parses the value of --metrics-listen. Throws InputError.
SocketAddress parse_metrics_address(const std::string& text);

// Adds --metrics-listen and --metrics-dir.
void add_monitoring_options(Command& command, MonitoringOptions& options);

// No other process with the same target directory gets `name` while `lock` is open.
struct ReservedName {
  std::string name;
  FileDescriptor lock;
};

// Names one of several processes that have the same flags. Returns "ROLE:INDEX" with the lowest
// free index, so that a restarted process replaces its predecessor's target file. Without a target
// directory, returns "ROLE:PID".
ReservedName reserve_node_name(const MonitoringOptions& options, std::string_view role);

// Switches the log to JSON lines that carry `node_name`, written in the background. Returns null
// unless metrics are enabled.
std::unique_ptr<MetricsServer> start_monitoring(const MonitoringOptions& options,
                                                const std::string& node_name);

}  // namespace chainkeeper
