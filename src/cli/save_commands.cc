// `save` and `resume`.
#include "cli/save_commands.h"

#include <sys/stat.h>

#include <atomic>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/interrupt_flag.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "cli/set_writer.h"
#include "control/restore_activation.h"
#include "launcher/host_nodes.h"

namespace chainkeeper {
namespace {

constexpr Duration kControllerTimeout = 10s;

struct SaveOptions : OperatorOptions {
  std::filesystem::path state_directory;
};

SavedSetId get_set_id(const ClusterStatus& status) {
  return {status.layout->cluster_id, status.pause_revision};
}

bool awaits_recovery(const ClusterStatus& status) {
  return std::ranges::any_of(status.groups, [](const GroupStatus& group) {
    return group.partition && group.partition->awaits_recovery.value;
  });
}

// A restored NAT can have leases although it has logged no event.
bool may_have_restored_leases(const ClusterStatus& status) {
  return status.layout->restored_cluster_id != 0 && !status.config.plan.public_prefixes.empty();
}

// A partition waits only for a collector that it knows, and one that starts after the restore may
// not have reached it. The files would then lack this cluster, and no lease could be followed
// across it.
void wait_for_collector(ControllerClient& client) {
  const auto knows_collector = [](const GroupStatus& group) {
    return !group.group.is_partition() || (group.partition && group.partition->has_had_collector);
  };
  client.wait_for_status(
      [&](const ClusterStatus& status) {
        return std::ranges::all_of(status.groups, knows_collector);
      },
      "a collector had started and every event was collected; start one, or see its log");
}

// Traffic is paused meanwhile, and one thread copies only about 350 MB/s.
void write_snapshots(const EtcdEndpoints& etcd, const ClusterStatus& status,
                     const Manifest& manifest, const StateDirectory& directory,
                     MonotonicTime deadline) {
  const std::size_t group_count = status.groups.size();
  std::atomic<std::size_t> next_index = 0;
  run_in_parallel(std::min(group_count, kMaxConcurrentSnapshotFileCount), [&](std::size_t) {
    if (next_index >= group_count) return;
    try {
      ClusterSession session(etcd);
      for (std::size_t index = next_index++; index < group_count; index = next_index++) {
        const GroupId& group = status.groups[index].group;
        directory.write_snapshot(
            manifest, group,
            fetch_snapshot(session, group, status.pause_revision, deadline, throw_if_interrupted));
      }
    } catch (...) {
      next_index = group_count;
      throw;
    }
  });
}

SavedSetId write_set(const EtcdEndpoints& etcd, ControllerClient& client,
                     const StateDirectory& directory, MonotonicTime deadline) {
  const ClusterStatus status = client.wait_for_status(
      [](const ClusterStatus& current) {
        const GroupStatus& first = current.groups.front();
        // The partitions pause only once these disks have the pause.
        if (first.pause_revision < current.pause_revision) check_disks_of_group(current, first);
        if (awaits_recovery(current))
          throw std::runtime_error("a partition has restarted from its disks during the save");
        return std::ranges::all_of(current.groups, &GroupStatus::is_flushed);
      },
      "every packet was committed and every event was collected; see `status`");
  if (!is_paused(status.pause_revision) || !has_one_config(status)) {
    throw std::runtime_error("a `resume` or a `reload` ran at the same time");
  }
  const Manifest manifest = make_manifest(etcd, status, get_set_id(status));
  // The files of a damaged set of this pause get replaced, and must not pass as a mix of two saves.
  if (directory.find_set_id() == manifest.id) directory.remove_manifest();
  write_snapshots(etcd, status, manifest, directory, deadline);
  const ClusterStatus after = client.fetch_status();
  if (after.pause_revision != status.pause_revision || !have_same_generations(after, status)) {
    throw std::runtime_error("a `resume` or a `recover` ran at the same time");
  }
  directory.write_manifest(manifest);
  return manifest.id;
}

// The mark comes first, so that no crash leaves an unmarked set behind a cluster that ran on. The
// pause ends once each of its directories has been released.
void release_directory(ControllerClient& client, const ClusterStatus& status,
                       const StateDirectory& directory, const StateLocation& location) {
  directory.mark_consumed(get_set_id(status));
  client.send_request(ResumeRequest{status.pause_revision, {location}});
}

std::string describe_remaining_directories(const ClusterStatus& status) {
  std::vector<std::string> names;
  names.reserve(status.state_directories.size());
  for (const StateLocation& location : status.state_directories) {
    names.push_back(fmt::format("{} on {}", location.path, location.host_name));
  }
  return fmt::format("the cluster stays paused until `resume` has marked {} as outdated",
                     fmt::join(names, " and "));
}

void undo_pause(const EtcdEndpoints& etcd, const StateDirectory& directory,
                const StateLocation& location) {
  directory.remove_unlisted_snapshots();
  ControllerClient client(etcd, kControllerTimeout);
  // The controller may still be storing the pause. It accepts this empty change only afterwards.
  client.send_request(ResumeRequest{});
  const ClusterStatus status = client.fetch_status();
  // An etcd that lost its disk leaves a pause without directories.
  const bool is_own_pause =
      status.state_directories.empty() || status.state_directories.contains(location);
  if (!is_paused(status.pause_revision) || !is_own_pause) return;
  release_directory(client, status, directory, location);
  if (const ClusterStatus after = client.fetch_status(); is_paused(after.pause_revision)) {
    throw std::runtime_error("another `save` ran at the same time, so " +
                             describe_remaining_directories(after));
  }
}

// An interrupted `resume` can leave a pause whose set is consumed, and would be refused as
// outdated. A power cut can leave one that has no set, and whose partitions must run first.
ClusterStatus end_unusable_pause(ControllerClient& client, ClusterStatus status,
                                 const StateDirectory& directory, const StateLocation& location) {
  if (!is_paused(status.pause_revision)) return status;
  const bool is_consumed = directory.is_consumed(get_set_id(status));
  if (!is_consumed && (!awaits_recovery(status) || directory.find_set_id() == get_set_id(status)))
    return status;
  if (status.state_directories.contains(location)) {
    release_directory(client, status, directory, location);
    status = client.fetch_status();
  }
  if (!is_paused(status.pause_revision)) return status;
  if (!is_consumed)
    throw InputError("the cluster has restarted during an earlier `save`; run `resume` first");
  throw InputError(fmt::format("`resume` has marked set {} in {} as outdated; complete it first",
                               to_string(get_set_id(status)), directory.get_path().string()));
}

StateDirectory get_state_directory(const SaveOptions& options) {
  umask(S_IRWXG | S_IRWXO);  // The files have subscribers' addresses.
  if (!find_local_endpoints(options.cluster)) {
    if (options.state_directory.empty()) throw InputError("--state-dir is required with --etcd");
    return StateDirectory(options.state_directory);
  }
  const ClusterDirectory cluster = get_cluster_directory(options.cluster);
  StateDirectory own(cluster.get_state_directory());
  if (!options.state_directory.empty()) {
    StateDirectory named(options.state_directory);
    if (std::filesystem::weakly_canonical(named.get_path()) !=
        std::filesystem::weakly_canonical(own.get_path())) {
      return named;
    }
  }
  cluster.act_as_owner();
  return own;
}

int run_save(const SaveOptions& options) {
  const StateDirectory directory = get_state_directory(options);
  const FileDescriptor lock = directory.acquire_lock();
  const std::string id = to_string(
      save_state(get_etcd_endpoints(options.cluster), directory, options.get_timeout(),
                 /*expects_collector=*/find_local_directory(options.cluster).has_value()));
  const std::string path = directory.get_path();
  return print_result(
      options, {{"set", id}, {"directory", path}},
      fmt::format("Saved set {} in {}. The cluster is paused: stop it, or run `resume`.", id,
                  path));
}

// Another host can have a directory of its own at the same path, which another `save` has used.
bool replaces_lost_directory(const StateDirectory& named, const StateLocation& location,
                             const SavedSetId& id) {
  return named.get_path() == location.path &&
         (location.host_name == get_host_name() || !named.find_directory_id() ||
          named.find_set_id() == id);
}

// `named` is the directory of --state-dir.
std::optional<StateDirectory> find_saved_directory(const StateLocation& location,
                                                   const SavedSetId& id,
                                                   const std::optional<StateDirectory>& named) {
  if (named && (named->find_directory_id() == location.directory_id ||
                replaces_lost_directory(*named, location, id))) {
    return named;
  }
  const StateDirectory directory(location.path);
  if (directory.find_directory_id() == location.directory_id) return directory;
  // A move to another file system changes the directory's ID.
  if (named && named->find_set_id() == id && location.host_name == get_host_name() &&
      !directory.has_files()) {
    return named;
  }
  return std::nullopt;
}

void end_pause(OperatorSession& session, const std::optional<StateDirectory>& named) {
  const ClusterStatus& status = session.status;
  if (!named && status.state_directories.empty()) {
    throw InputError(
        "etcd has lost the directory of the saved state, which must be marked as outdated; pass it "
        "as --state-dir");
  }
  if (named && !std::filesystem::is_directory(named->get_path())) {
    throw InputError(fmt::format("--state-dir: {} is no directory", named->get_path().string()));
  }
  std::map<std::filesystem::path, FileDescriptor> locks;  // A `down` may be using a set.
  if (named) locks[named->get_path()];
  ResumeRequest request{status.pause_revision};
  for (const StateLocation& location : status.state_directories) {
    if (const std::optional<StateDirectory> directory =
            find_saved_directory(location, get_set_id(status), named)) {
      locks[directory->get_path()];
      request.marked_directories.insert(location);
    }
  }
  for (auto& [path, lock] : locks) lock = StateDirectory(path).acquire_lock();
  // The marks come first, so that no crash leaves an unmarked set behind a cluster that ran on.
  for (const auto& [path, lock] : locks) StateDirectory(path).mark_consumed(get_set_id(status));
  session.client.send_request(request);
  const ClusterStatus after = session.client.fetch_status();
  if (after.pause_revision != status.pause_revision) return;
  throw InputError(describe_remaining_directories(after) +
                   "; run it on the host that ran `save`. If that directory is lost for good, "
                   "create an empty one at its path here, and pass that as --state-dir");
}

// The controller confirms a request before the partitions have logged it.
void wait_until_resumed(ControllerClient& client) {
  const auto is_resumed = [](const ClusterStatus& status) {
    if (is_paused(status.pause_revision)) {
      throw std::runtime_error("the cluster is paused again, as by another `save` or `down`");
    }
    bool are_all_resumed = true;
    for (const GroupStatus& group : status.groups) {
      if (!group.group.is_partition() || group.pause_revision == status.pause_revision) continue;
      are_all_resumed = false;
      if (group.health != GroupHealth::kLost) continue;
      throw std::runtime_error(
          fmt::format("{} has lost its majority, and resumes once it runs again; see `status`",
                      status.layout->format_group(group.group)));
    }
    return are_all_resumed;
  };
  client.wait_for_status(is_resumed, "every partition had resumed; see `status`");
}

int run_resume(const SaveOptions& options) {
  OperatorSession session(options);
  std::optional<StateDirectory> named;
  if (!options.state_directory.empty()) named.emplace(options.state_directory);
  // The status does not show a pause that the controller is still storing.
  session.client.send_request(ResumeRequest{});
  session.status = session.client.fetch_status();
  if (session.status.is_prepared()) throw InputError(kPreparedClusterProblem);
  const bool was_paused = is_paused(session.status.pause_revision);
  if (was_paused) end_pause(session, named);
  wait_until_resumed(session.client);
  return print_result(
      options, {{"resumed", was_paused}},
      was_paused ? "The cluster takes packets again." : "The cluster was not paused.");
}

}  // namespace

SavedSetId save_state(const EtcdEndpoints& etcd, const StateDirectory& directory, Duration timeout,
                      bool expects_collector) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  ClusterStatus before =
      ControllerClient(etcd, std::min(timeout, kControllerTimeout)).fetch_status();
  if (!before.layout) throw std::runtime_error("there is no cluster; run `init` first");
  if (before.is_prepared()) throw InputError(kPreparedClusterProblem);
  const StateLocation location{directory.create_directory_id(), get_host_name(),
                               directory.get_path()};
  const std::optional<SavedSetId> old_id = directory.find_unconsumed_set(before.layout->cluster_id);
  // Another save would replace that set's files, after `recover` even with less state.
  const bool is_saved = old_id == get_set_id(before);
  // An etcd that lost its disk leaves a pause without directories.
  if (is_saved &&
      (before.state_directories.empty() || before.state_directories.contains(location))) {
    return *old_id;
  }
  // A copy has escaped its mark, and must not pass as current if this save fails.
  if (old_id && old_id->pause_revision < before.pause_revision) directory.mark_consumed(*old_id);
  check_can_write_set(before, directory);
  ControllerClient client(etcd, timeout, throw_if_interrupted);
  before = end_unusable_pause(client, std::move(before), directory, location);
  directory.check_can_mark_consumed();  // Otherwise `resume` could not end the pause.
  // A reload needs a stamp in every partition.
  client.wait_for_status(
      [](const ClusterStatus& status) {
        return has_one_config(status) &&
               (is_paused(status.pause_revision) || !awaits_recovery(status));
      },
      "every partition had a leader, and no reload was pending; see `status`");
  defer_interrupts("save");
  try {
    client.send_request(PauseRequest{location, before.pause_revision});
    // The request has made `resume` responsible for this copy of the current set.
    if (is_saved && get_set_id(client.fetch_status()) == old_id) return *old_id;
    if (expects_collector || may_have_restored_leases(before)) wait_for_collector(client);
    return write_set(etcd, client, directory, deadline);
  } catch (const std::exception& error) {
    if (is_paused(before.pause_revision)) {
      throw std::runtime_error(fmt::format(
          "{}\nThe cluster was paused before, and stays so until `resume`", error.what()));
    }
    try {
      undo_pause(etcd, directory, location);
    } catch (const std::exception& resume_error) {
      throw std::runtime_error(
          fmt::format("{}\nThe cluster may be paused until `resume` succeeds: {}", error.what(),
                      resume_error.what()));
    }
    throw;
  }
}

void end_interrupted_save(const EtcdEndpoints& etcd, const StateDirectory& directory) {
  ControllerClient client(etcd, kControllerTimeout);
  const ClusterStatus status = client.fetch_status();
  if (status.state_directories.size() != 1) return;
  const StateLocation& location = *status.state_directories.begin();
  if (location.directory_id != directory.find_directory_id()) return;
  const FileDescriptor lock = directory.acquire_lock();
  release_directory(client, status, directory, location);
  wait_until_resumed(client);
}

void add_save_commands(Command& program) {
  Command& save = program.add_subcommand("save", "Pause the cluster and write its state to files");
  Command& resume =
      program.add_subcommand("resume", "Let a cluster that `save` paused take packets again");
  auto& options = save.create_options<SaveOptions>();
  save.add_option("--state-dir DIR", options.state_directory,
                  "Receives the files (default: state/ in the local cluster's directory)");
  add_operator_options(
      save, options, 120s,
      "`init --state-dir` starts a cluster from the files. After a failure or Ctrl-C the cluster "
      "resumes.");
  resume.add_option("--state-dir DIR", options.state_directory,
                    "A copy of the saved state, or its directory if the cluster has lost that");
  add_operator_options(resume, options, 120s,
                       "Marks the saved state as outdated, so run it on the host that ran `save`.");
  save.set_action([&] { return run_save(options); });
  resume.set_action([&] { return run_resume(options); });
}

}  // namespace chainkeeper
