// `upgrade` shows an upgrade's progress, prepares a host for it, or makes it final.
#include "cli/upgrade_command.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/cluster_survey.h"
#include "cli/output.h"
#include "cli/program_version.h"
#include "cli/running_config.h"
#include "launcher/kept_programs.h"

namespace chainkeeper {
namespace {

// Covers the end of the last stand-in, and the controller's notice of a process that has stopped.
constexpr Duration kUpgradeSettlingTimeout = 10s;

struct UpgradeOptions : OperatorOptions {
  bool prepares = false;
  bool finalizes = false;
  bool is_forced = false;
  std::filesystem::path program_directory;
};

int prepare_host(const UpgradeOptions& options) {
  const auto directory = get_program_directory(options.program_directory, options.cluster);
  if (directory.empty()) throw InputError("$HOME is not set, so --program-dir is required");
  const BuildId build = get_program_version().build;
  keep_running_program(directory, build);
  return print_result(options, {{"build", to_string(build)}, {"directory", directory.string()}},
                      fmt::format("Kept build {} in {}.", to_string(build), directory.string()));
}

FinalizeRequest plan_finalization(const OperatorSession& session,
                                  const FunctionRegistry& registry) {
  const RunningConfig running = fetch_running_config(session.etcd);
  return make_finalize_request(load_chain(running.bundle, registry), running.cluster.table_layouts,
                               get_program_version());
}

bool is_final(const ClusterStatus& status, const FinalizeRequest& request) {
  const ProtocolVersion version = request.program.protocols.newest;
  return status.is_spec_published && status.is_config_settled && !status.pending_version &&
         status.table_layouts ==
             finalize_table_layouts(status.table_layouts, request.reload.table_layouts) &&
         std::ranges::all_of(status.groups, [&](const GroupStatus& group) {
           return group.protocol_version == version;
         });
}

// The supervisor of a local cluster only starts and stops processes, so it can keep its program.
std::vector<std::string> list_older_processes(const UpgradeOptions& options,
                                              const ClusterSurvey& survey) {
  const std::optional<LocalEndpoints> local = find_local_endpoints(options.cluster);
  return survey.list_unready_processes([&](const ProcessReport& process) {
    return BuildId{process.build.value} == get_program_version().build ||
           (local && process.addresses.contains(local->supervisor.address));
  });
}

// `remark` follows the versions.
int print_versions(const UpgradeOptions& options, const ClusterStatus& status, Json json,
                   const std::string& remark) {
  const std::vector<std::string> versions = list_state_versions(status.table_layouts);
  json["protocol_version"] = status.layout->protocol_version;
  json["state_versions"] = versions;
  return print_result(
      options, json,
      fmt::format("The cluster writes protocol {}, and the state versions {}. {}",
                  status.layout->protocol_version, fmt::join(versions, ", "), remark));
}

int show_upgrade(const UpgradeOptions& options, const FunctionRegistry& registry) {
  const FinalizeRequest request = plan_finalization(OperatorSession(options), registry);
  const ClusterSurvey survey = survey_cluster(options);
  const std::vector<std::string> older = list_older_processes(options, survey);
  const bool needs_finalization = !is_final(survey.status, request);
  return print_versions(
      options, survey.status, {{"other_builds", older}, {"final", !needs_finalization}},
      !older.empty() ? fmt::format("These do not run this program: {}.", format_name_list(older))
      : needs_finalization ? "Every process is ready for `upgrade --finalize`."
                           : "Nothing is left to finalize.");
}

int finalize_upgrade(const UpgradeOptions& options, const FunctionRegistry& registry) {
  OperatorSession session(options);
  const FinalizeRequest request = plan_finalization(session, registry);
  const MonotonicTime settling_end = get_monotonic_time() + kUpgradeSettlingTimeout;
  const auto has_stand_in = [](const NodeStatus& node) {
    return node.is_stand_in && node.state != NodeState::kDead;
  };
  const auto refuse_older_processes = [&] {
    if (options.is_forced) return;
    const ClusterSurvey survey = survey_cluster(options);
    const std::vector<std::string> older = list_older_processes(options, survey);
    if (older.empty()) return;
    throw InputError(fmt::format(
        "these processes may lack protocol {} or this build; upgrade or stop them first: {}",
        request.program.protocols.newest, format_name_list(older)));
  };
  session.client.wait_for_status(
      [&](const ClusterStatus& status) {
        return get_monotonic_time() >= settling_end ||
               (status.is_converged && std::ranges::none_of(status.nodes, has_stand_in));
      },
      "the cluster was stable");
  refuse_older_processes();
  session.client.send_request(request);
  const ConfigVersion version = request.reload.config.version;
  const ClusterStatus status = session.client.wait_for_status(
      [&](const ClusterStatus& current) {
        if (is_final(current, request)) return true;
        if (current.pending_version == version || current.config.version == version) return false;
        throw std::runtime_error(fmt::format(
            "the protocol is final, but the state versions are unchanged; repeat the command: {}",
            current.reload_error.empty() ? "a reload has replaced it" : current.reload_error));
      },
      "every group had switched; the change continues");
  return print_versions(options, status, {{"final", true}}, "The upgrade is final.");
}

}  // namespace

void add_upgrade_command(Command& program, const FunctionRegistry& registry) {
  Command& command = program.add_subcommand(
      "upgrade", "Show which processes lack this program, or make an upgrade final");
  auto& options = command.create_options<UpgradeOptions>();
  command.add_flag("--prepare", options.prepares,
                   "Only keep a copy of this program on this host, as the package does");
  add_program_directory_option(command, options.program_directory);
  command.add_flag("--finalize", options.finalizes,
                   "Make the cluster write this program's protocol and state versions. There is no "
                   "rollback afterwards");
  command.add_flag("--force", options.is_forced,
                   "Finalize although processes are silent, or are no nodes and run another build");
  add_operator_options(command, options, 300s, "Run it with the new program.");
  command.set_action([&] {
    if (options.prepares && options.finalizes) {
      throw InputError("--prepare and --finalize exclude each other");
    }
    if (options.prepares) return prepare_host(options);
    return options.finalizes ? finalize_upgrade(options, registry)
                             : show_upgrade(options, registry);
  });
}

}  // namespace chainkeeper
