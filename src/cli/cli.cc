#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "base/protocol_version.h"
#include "chainkeeper/program.h"
#include "cli/backup_command.h"
#include "cli/commands.h"
#include "cli/key_rotation_commands.h"
#include "cli/management_commands.h"
#include "cli/preflight_command.h"
#include "cli/program_version.h"
#include "cli/targets_command.h"
#include "cli/upgrade_command.h"

// Read by jemalloc. Huge pages shorten lookups in large tables, and freed buffers stay mapped for
// the next burst. By default, the buffers of every batch would trim the cache of the thread.
extern "C" const char* const malloc_conf;
const char* const malloc_conf =
    "thp:always,metadata_thp:auto,dirty_decay_ms:10000,tcache_max:524288,tcache_gc_incr_bytes:"
    "1048576";
#include "net/process_report.h"

namespace chainkeeper {
namespace {

void reset_inherited_state() {
  // A file or socket must not get the descriptor of a standard stream that the parent has closed.
  // A closed standard output must still refuse writes, because the command's result is lost.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
  // If the parent ignores SIGCHLD, no child's exit can be awaited.
  std::signal(SIGCHLD, SIG_DFL);
  // A write to a closed connection then fails with EPIPE.
  std::signal(SIGPIPE, SIG_IGN);
  // A controller has a connection to every node, and the usual soft limit is 1,024 descriptors.
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace

int run_cli(int argc, const char* const* argv, const FunctionRegistry& registry) {
  reset_inherited_state();
  set_reported_build(static_cast<std::uint64_t>(get_program_version().build));
  // Standard output is reserved for results.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("chainkeeper"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);

  Command program("chainkeeper", "Runs chains of stateful network functions with replicated state",
                  fmt::format("{}, protocol {}", to_string(get_program_version()),
                              to_string(get_program_protocols())));
  // Traffic.
  add_generate_command(program, registry);
  add_bench_command(program, registry);
  add_cluster_bench_commands(program, registry);
  add_router_bench_command(program, registry);
  add_run_command(program, registry);
  add_replay_command(program, registry);
  add_verify_command(program, registry);

  // Nodes.
  add_up_and_down_commands(program, registry);
  add_preflight_command(program, registry);
  add_host_command(program);
  add_node_commands(program, registry);
  add_gateway_command(program, registry);

  // Operations.
  add_config_commands(program, registry);
  add_running_config_command(program);
  add_status_command(program, registry);
  add_targets_command(program);
  add_placement_commands(program);
  add_recover_command(program);
  add_save_commands(program);
  add_backup_command(program);
  add_restart_command(program, registry);
  add_upgrade_command(program, registry);
  add_state_command(program, registry);
  add_event_commands(program);
  add_collector_command(program);
  add_block_commands(program);
  add_subscriber_commands(program);
  add_radius_command(program);
  add_top_command(program);
  add_api_command(program, registry);
  add_token_commands(program);
  add_key_rotation_commands(program);

  add_key_option(program);
  add_keygen_command(program);
  program.add_missing_flag("--json", "Has no effect: this command prints only JSON");

  return program.run(argc, argv);
}

}  // namespace chainkeeper
