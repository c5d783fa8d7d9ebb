// `config` prints the configuration that a cluster runs.
#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "cli/running_config.h"

namespace chainkeeper {
namespace {

struct RunningConfigOptions {
  ClusterOptions cluster;
  std::optional<std::string> file_path;
  bool prints_json = false;
};

int print_running_config(const RunningConfigOptions& options) {
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  const RunningConfig running = fetch_running_config(etcd);
  const auto& [cluster, bundle] = running;
  if (options.file_path && !bundle.files.contains(*options.file_path)) {
    throw InputError(fmt::format("--file: the configuration has no file \"{}\"; --json lists them",
                                 *options.file_path));
  }
  const std::string& text = options.file_path ? bundle.files.at(*options.file_path) : bundle.text;
  const bool is_confirmed = cluster.confirmation == Confirmation::kQuorum;
  if (!is_confirmed) {
    print_warnings({"no quorum of store nodes confirms this configuration, so it may be outdated"});
  }
  const int exit_status = is_confirmed ? kExitSuccess : kExitFailure;
  if (!options.prints_json) {
    fmt::print("{}", text);
    return exit_status;
  }
  Json result = running.to_json();
  result["text"] = text;
  print_json(result);
  return exit_status;
}

}  // namespace

void add_running_config_command(Command& program) {
  Command& command = program.add_subcommand("config", "Print the running configuration");
  auto& options = command.create_options<RunningConfigOptions>();
  command.add_option("--file PATH", options.file_path,
                     "Instead, print the cluster's copy of this file, such as its rules");
  command.add_flag("--json", options.prints_json, "Add the version and the paths of the files");
  add_cluster_options(command, options.cluster);
  command.set_action([&] { return print_running_config(options); });
}

}  // namespace chainkeeper
