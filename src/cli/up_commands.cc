// `up` and `down`: the long-running local cluster.
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <thread>

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "cli/program_version.h"
#include "cli/save_commands.h"
#include "control/etcd_schema.h"
#include "launcher/local_credentials.h"
#include "launcher/supervisor.h"
#include "monitoring/background_log.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr Duration kControllerStartTimeout = 10s;

struct UpOptions {
  ClusterOptions cluster;
  std::filesystem::path config_path;
  std::uint32_t controller_count = 1;
  std::uint32_t prefault_mebibytes = 0;
  Timeouts timeouts;
  bool uses_capture_time = false;
  bool stays_in_foreground = false;
  bool discards_state = false;
  bool accepts_outdated_state = false;
  Duration save_timeout = 120s;
  bool prints_json = false;
};

void print_ready(const UpOptions& options, const LoadedChain& chain,
                 const ClusterDirectory& directory, const SocketAddress& etcd,
                 const LocalClusterOptions& cluster) {
  const bool is_restored = cluster.restorer != nullptr;
  const std::string path = directory.get_path();
  if (options.prints_json) {
    print_json({{"directory", path},
                {"etcd", to_string(etcd)},
                {"pid", getpid()},
                {"restored", is_restored},
                {"restarted", cluster.restarts_from_disks}});
  } else {
    fmt::print("The cluster is up: {} partitions on {} store nodes, with etcd at {}.\n",
               chain.config.cluster.partition_count, chain.config.cluster.store_node_count,
               to_string(etcd));
    if (is_restored) fmt::print("It has restored its saved state.\n");
    if (cluster.restarts_from_disks) {
      fmt::print(
          "It had stopped without `down`, and has restarted from its disks, with the configuration "
          "that it had.\n");
    }
    fmt::print("Its logs and events are in {}. Next: `chainkeeper status`, `chainkeeper down`.\n",
               path);
  }
  flush_standard_output();
}

// Leaves the caller's terminal and pipes, so that nothing waits for this process to end.
void redirect_standard_streams(const FileDescriptor& input, const FileDescriptor& log) {
  dup2(input.get(), STDIN_FILENO);
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
}

// Until the cluster is ready, the supervisor prints its own errors, and ends with this process.
int wait_for_supervisor(pid_t supervisor, const FileDescriptor& readiness) {
  char exit_status = 0;
  if (read(readiness.get(), &exit_status, 1) == 1) return exit_status;
  int status = 0;
  check_system_call(waitpid(supervisor, &status, 0), "waitpid");
  return WIFEXITED(status) ? WEXITSTATUS(status) : kExitFailure;
}

std::optional<StateRestorer> load_saved_state(const UpOptions& options, const StateDirectory& state,
                                              LoadedChain& chain,
                                              const FunctionRegistry& registry) {
  if (options.discards_state) state.discard_set();
  if (!state.has_files()) return std::nullopt;
  try {
    StateRestorer restorer(state, chain, registry);
    if (!options.accepts_outdated_state) restorer.check_not_outdated();
    return restorer;
  } catch (const InputError& error) {
    throw InputError(fmt::format(
        "{}\n`up --discard-state` deletes the saved state and starts empty", error.what()));
  }
}

// A cluster that has not run past its saved set restores that, because it has the flows too.
bool restarts_from_disks(const UpOptions& options, const ClusterDirectory& directory) {
  if (options.discards_state || !directory.has_interrupted_cluster()) return false;
  const StateDirectory state(directory.get_state_directory());
  const std::optional<SavedSetId> set = state.find_set_id();
  return !set || (state.is_outdated(*set) && !options.accepts_outdated_state);
}

// A paused partition does not run its recovery, so no later `down` could save it.
void resume_restarted_cluster(const ClusterDirectory& directory, const SocketAddress& etcd) {
  try {
    // ClusterDirectory::find_endpoints would close the lock file, and so release this process's
    // lock.
    end_interrupted_save({adopt_credentials(directory.get_credentials_directory(), etcd)},
                         StateDirectory(directory.get_state_directory()));
  } catch (const std::runtime_error& error) {
    spdlog::warn("the cluster may be paused until `resume` succeeds: {}", error.what());
  }
}

int run_up(const UpOptions& options, const FunctionRegistry& registry) {
  if (options.controller_count == 0 || options.controller_count > 5) {
    throw InputError("--controllers must be from 1 to 5");
  }
  if (options.discards_state && options.accepts_outdated_state) {
    throw InputError("--discard-state and --accept-outdated-state exclude each other");
  }
  LoadedChain chain = load_chain_and_warn(options.config_path, registry);
  const ClusterDirectory directory = get_cluster_directory(options.cluster);
  FileDescriptor readiness;
  if (!options.stays_in_foreground) {
    std::array<int, 2> ends{};
    check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
    const FileDescriptor read_end(ends[0]);
    readiness = FileDescriptor(ends[1]);
    const pid_t parent = getpid();
    if (const pid_t child = check_system_call(fork(), "fork"); child != 0) {
      readiness = {};
      return wait_for_supervisor(child, read_end);
    }
    setsid();
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    if (getppid() != parent) return kExitFailure;
  }
  umask(S_IRWXG | S_IRWXO);  // The logs and events have subscribers' addresses.
  FileDescriptor start_lock = directory.acquire_start_lock();
  const FileDescriptor lock = directory.acquire_lock();
  start_background_log();
  const std::string log_path = directory.get_log_directory() / "supervisor.log";
  const FileDescriptor log(
      check_system_call(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                        "cannot open " + log_path));
  const FileDescriptor input(
      check_system_call(open("/dev/null", O_RDONLY | O_CLOEXEC), "cannot open /dev/null"));
  const bool is_restart = restarts_from_disks(options, directory);
  std::optional<StateRestorer> restorer =
      is_restart ? std::nullopt
                 : load_saved_state(options, StateDirectory(directory.get_state_directory()), chain,
                                    registry);
  const LocalClusterOptions cluster{
      .build = get_program_version().build,
      .restarts_from_disks = is_restart,
      .clock_mode = options.uses_capture_time ? ClockMode::kCapture : ClockMode::kLive,
      .random_seed = generate_random_id(),
      .timeouts = options.timeouts,
      .controller_count = options.controller_count,
      .store_prefault_mebibytes = options.prefault_mebibytes,
      .instance_prefault_mebibytes = options.prefault_mebibytes,
      .restorer = restorer ? &*restorer : nullptr};
  run_supervisor(chain, directory, cluster, start_lock, [&](const SocketAddress& etcd) {
    if (is_restart) resume_restarted_cluster(directory, etcd);
    char exit_status = kExitSuccess;
    try {
      print_ready(options, chain, directory, etcd, cluster);
    } catch (const std::system_error& error) {
      spdlog::error("the cluster is up, but {}", error.what());
      spdlog::default_logger()->flush();
      exit_status = kExitFailure;
    }
    if (options.stays_in_foreground) return;
    prctl(PR_SET_PDEATHSIG, 0);
    redirect_standard_streams(input, log);
    if (write(readiness.get(), &exit_status, 1) != 1) {
      spdlog::warn("`up` ended before the cluster was ready");
      std::raise(SIGTERM);
    }
  });
  return kExitSuccess;
}

// The supervisor ignores the requests of a process with another key.
void check_local_key(const EtcdEndpoint& endpoint) {
  try {
    EtcdClient etcd({endpoint});
    check_key_fingerprint(etcd);
  } catch (const EtcdError& error) {
    spdlog::debug("the key cannot be checked before etcd has restarted: {}", error.what());
  }
}

std::string make_save_advice(const StateDirectory& state, pid_t supervisor) {
  if (!state.has_manifest()) return "`down --discard-state` stops it without saving";
  return fmt::format(
      "`kill -QUIT {}` stops it without saving, and keeps only the earlier set in {}", supervisor,
      state.get_path().string());
}

// Returns the lock of the saved state, which keeps `resume` from consuming it before the stop, or
// nothing if another command holds it.
std::optional<FileDescriptor> try_save_local_state(const ClusterDirectory& directory,
                                                   pid_t supervisor, Duration timeout) {
  const std::optional<LocalEndpoints> endpoints = directory.find_endpoints();
  if (endpoints && !endpoints->is_supervisor_compatible()) {
    throw InputError(fmt::format(
        "the cluster uses another version of the Chainkeeper protocol than this program's {}, and "
        "is still up; run `down` of the program that started it, or `kill -TERM {}`, which does "
        "the same",
        to_string(get_program_protocols()), supervisor));
  }
  if (endpoints) check_local_key(endpoints->etcd);
  const StateDirectory state(directory.get_state_directory());
  const auto make_error = [&](const std::exception& error) {
    return std::runtime_error(fmt::format(
        "cannot save the state: {}\nThe cluster is still up, so `down` can be repeated; {}",
        error.what(), make_save_advice(state, supervisor)));
  };
  FileDescriptor lock;
  try {
    lock = state.acquire_lock();
  } catch (const InputError&) {
    return std::nullopt;
  } catch (const std::exception& error) {
    throw make_error(error);
  }
  try {
    if (!endpoints) throw std::runtime_error("the cluster is still starting");
    // The supervisor may notice the end of a process only after the first request.
    ControllerClient({endpoints->etcd}, std::min(timeout, kControllerStartTimeout), [&] {
      request_control_plane(endpoints->supervisor);
    }).fetch_status();
    ControllerClient client({endpoints->etcd}, timeout);
    start_pending_segments(client, endpoints->supervisor);
    save_state({endpoints->etcd}, state, timeout, /*expects_collector=*/true);
    return lock;
  } catch (const std::exception& error) {
    throw make_error(error);
  }
}

// An interrupted `up` stops its cluster itself, and saves through a `down` that is its child.
// Returns false if one still runs at `deadline`.
bool wait_for_other_commands(const ClusterDirectory& directory, MonotonicTime deadline) {
  const bool is_child = directory.find_supervisor() == getppid();
  const auto is_busy = [&] {
    return directory.is_saving() || (!is_child && directory.is_starting());
  };
  if (!is_busy()) return true;
  spdlog::info("waiting for another command that starts or saves {}",
               directory.get_path().string());
  while (is_busy()) {
    // Nobody repeats a signal's `down`.
    if (!is_child && get_monotonic_time() >= deadline) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

// Returns false if another command has started a save since the wait.
bool try_stop_cluster(const UpOptions& options, MonotonicTime wait_deadline) {
  const ClusterDirectory directory = get_cluster_directory(options.cluster);
  directory.act_as_owner();
  const bool is_idle = options.discards_state || wait_for_other_commands(directory, wait_deadline);
  const std::optional<pid_t> supervisor = directory.find_supervisor();
  const bool was_running = supervisor.has_value();
  const bool saves_state = was_running && !options.discards_state;
  const std::filesystem::path open_path =
      saves_state ? open_descriptor_path(directory.get_path()) : directory.get_path();
  const std::optional<FileDescriptor> lock =
      saves_state ? try_save_local_state(directory, *supervisor, options.save_timeout)
                  : FileDescriptor();
  if (!lock && is_idle) return false;
  if (!lock) {
    throw std::runtime_error(fmt::format(
        "another `save` or `down` is writing to {}, or a `resume`; repeat `down` after that",
        directory.get_state_directory().string()));
  }
  if (const std::filesystem::path path = resolve_path(open_path); path != directory.get_path()) {
    throw std::runtime_error(fmt::format(
        "the cluster's directory has moved to {} during the save; repeat `down` with that path",
        path.string()));
  }
  if (supervisor) stop_supervisor(directory, *supervisor);
  if (was_running && options.discards_state)
    StateDirectory(directory.get_state_directory()).discard_set();
  if (options.prints_json) {
    print_json({{"stopped", was_running}, {"saved", saves_state}});
  } else if (was_running) {
    fmt::print("The cluster has stopped. Its {} remain in {}.\n",
               saves_state ? "state, logs and events" : "logs and events",
               directory.get_path().string());
  } else {
    fmt::print("No local cluster is running in {}.\n", directory.get_path().string());
    if (options.discards_state && (directory.has_interrupted_cluster() ||
                                   StateDirectory(directory.get_state_directory()).has_files())) {
      fmt::print("Its saved state remains; `up --discard-state` deletes it.\n");
    }
  }
  return true;
}

int run_down(const UpOptions& options) {
  const MonotonicTime wait_deadline = get_monotonic_time() + options.save_timeout;
  while (!try_stop_cluster(options, wait_deadline)) std::this_thread::sleep_for(10ms);
  return kExitSuccess;
}

}  // namespace

void add_up_and_down_commands(Command& program, const FunctionRegistry& registry) {
  Command& up = program.add_subcommand("up", "Start a long-running cluster on this machine");
  auto& options = up.create_options<UpOptions>();
  up.add_required_option("--config FILE", options.config_path, "The chain configuration");
  up.add_option("--controllers N", options.controller_count, "Controllers to start (default: 1)");
  up.add_option("--failure-timeout TIME", options.timeouts.failure_timeout,
                "A peer that is silent for this long has failed (default: 50ms)");
  up.add_option("--prefault MIB", options.prefault_mebibytes,
                "Each store node and instance touches this much heap before serving (default: 0)");
  up.add_flag("--capture-time", options.uses_capture_time,
              "Take time from replayed captures instead of the clock");
  up.add_flag("--foreground", options.stays_in_foreground,
              "Keep running; Ctrl-C or SIGTERM then acts as `down`");
  up.add_flag("--discard-state", options.discards_state, "Delete the saved state, and start empty");
  up.add_flag("--accept-outdated-state", options.accepts_outdated_state,
              "Load the saved state even if a cluster has run past it");
  up.set_footer(
      "Restores the state that `down` saved, or restarts from the disks after a crash, and returns "
      "once the cluster is ready. It listens only on loopback.");
  up.set_action([&] { return run_up(options, registry); });

  Command& down = program.add_subcommand("down", "Stop the cluster that `up` started");
  down.add_flag(
      "--discard-state", options.discards_state,
      "Save nothing, and delete the running cluster's earlier set, so that `up` starts empty");
  down.add_option("--timeout TIME", options.save_timeout,
                  "How long saving may take (default: 120s)");
  down.set_footer(
      "Saves the functions' state first. If that fails, the cluster keeps running and the exit "
      "status is 1. Exits with 0 also if no cluster was running.");
  down.set_action([&] { return run_down(options); });

  for (Command* command : {&up, &down}) {
    add_directory_option(*command, options.cluster);
    command->add_flag("--json", options.prints_json, "Print the result as JSON");
  }
}

}  // namespace chainkeeper
