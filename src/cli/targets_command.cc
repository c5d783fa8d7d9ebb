// `targets` prints the metrics addresses of all processes, as a Prometheus target file.
#include "cli/targets_command.h"

#include <nlohmann/json.hpp>

#include "cli/cluster_survey.h"
#include "cli/output.h"

namespace chainkeeper {
namespace {

int print_targets(const OperatorOptions& options) {
  const ClusterSurvey survey = survey_cluster(options);
  Json addresses = Json::array();
  for (const ProcessReport& process : survey.processes) {
    std::optional<SocketAddress> address = process.metrics_address;
    if (!address) continue;
    if (address->ip == INADDR_ANY) address->ip = process.get_address().ip;
    addresses.push_back(to_string(*address));
  }
  print_json(Json::array({{{"targets", addresses}}}));
  const auto silent = survey.list_silent_processes();
  if (silent.empty()) return kExitSuccess;
  throw std::runtime_error("the list lacks " + format_name_list(silent));
}

}  // namespace

void add_targets_command(Command& program) {
  Command& command = program.add_subcommand(
      "targets", "Print every process's metrics address, for Prometheus's file_sd_configs");
  auto& options = command.create_options<OperatorOptions>();
  add_operator_options(command, options, 30s, "It lists the processes that run now.");
  command.set_action([&options] { return print_targets(options); });
}

}  // namespace chainkeeper
