#include "cli/monitoring_options.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cstdlib>

#include <spdlog/spdlog.h>

#include "chainkeeper/config.h"
#include "monitoring/background_log.h"
#include "monitoring/json_log.h"
#include "monitoring/target_file.h"
#include "net/process_report.h"

namespace chainkeeper {
namespace {

std::filesystem::path get_target_directory(const MonitoringOptions& options) {
  const char* variable = std::getenv(kTargetDirectoryVariable);
  if (options.target_directory.empty() && variable != nullptr) return variable;
  return options.target_directory;
}

}  // namespace

SocketAddress parse_metrics_address(const std::string& text) {
  const bool has_host = text.find(':') != std::string::npos;
  if (const auto address = resolve_socket_address(has_host ? text : "127.0.0.1:" + text))
    return *address;
  throw InputError(
      fmt::format("--metrics-listen: \"{}\" is not [HOST:]PORT with an IPv4 host", text));
}

void add_monitoring_options(Command& command, MonitoringOptions& options) {
  // It enables alerts and the dashboard, and is off because the port has no authentication. Turn it
  // on for a network that only operators reach (journal/switch-defaults.md).
  command.add_option("--metrics-listen [HOST:]PORT", options.listen_address,
                     "Serve Prometheus metrics at /metrics; HOST defaults to 127.0.0.1");
  command.add_option("--metrics-dir DIR", options.target_directory,
                     fmt::format("Serve metrics, by default on a free loopback port, and write a "
                                 "Prometheus target file here (default: ${})",
                                 kTargetDirectoryVariable));
}

ReservedName reserve_node_name(const MonitoringOptions& options, std::string_view role) {
  const std::filesystem::path directory = get_target_directory(options);
  if (directory.empty()) return {fmt::format("{}:{}", role, getpid())};
  std::filesystem::create_directories(directory);
  for (std::size_t index = 0;; ++index) {
    std::string name = fmt::format("{}:{}", role, index);
    const std::string path = directory / (name + ".lock");
    FileDescriptor lock(check_system_call(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644),
                                          "cannot open " + path));
    const int result = flock(lock.get(), LOCK_EX | LOCK_NB);
    if (result != 0 && errno == EWOULDBLOCK) continue;
    check_system_call(result, "cannot lock " + path);
    return {std::move(name), std::move(lock)};
  }
}

std::unique_ptr<MetricsServer> start_monitoring(const MonitoringOptions& options,
                                                const std::string& node_name) {
  start_background_log();
  spdlog::set_formatter(make_json_log_formatter(node_name));
  const std::filesystem::path directory = get_target_directory(options);
  if (!options.listen_address && directory.empty()) return nullptr;

  auto server =
      std::make_unique<MetricsServer>(parse_metrics_address(options.listen_address.value_or("0")));
  if (!directory.empty()) write_target_file(directory, node_name, server->get_address());
  set_reported_metrics_address(server->get_address());
  spdlog::info("serving metrics at http://{}/metrics", to_string(server->get_address()));
  return server;
}

}  // namespace chainkeeper
