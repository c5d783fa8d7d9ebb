// `save` and `resume`.
#include "cli/save_commands.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/operator_options.h"

namespace chainkeeper {
namespace {

constexpr Duration kControllerTimeout = 10s;

struct SaveOptions : OperatorOptions {
  std::filesystem::path state_directory;
};

SavedSetId get_set_id(const ClusterStatus& status) {
  return {status.layout->cluster_id, status.pause_revision};
}

bool has_one_config(const ClusterStatus& status) {
  return !status.pending_version && status.layout->functions == status.config.chain.functions &&
         status.is_active_in_all_partitions(status.config.version);
}

void check_can_save(const ClusterStatus& status, const StateDirectory& directory) {
  if (!status.layout) throw std::runtime_error("there is no cluster; run `init` first");
  if (std::ranges::count(status.groups, GroupHealth::kLost, &GroupStatus::health) > 0) {
    throw std::runtime_error("a group has lost its majority; see `status`");
  }
  directory.check_can_mark_consumed();  // Otherwise `resume` could not end the pause.
  if (!directory.has_manifest()) return;
  const SavedSetId id = directory.read_manifest().id;
  if (id.cluster_id == status.layout->cluster_id || directory.is_consumed(id)) return;
  throw InputError(fmt::format("{} holds set {} of another cluster, which has not been restored",
                               directory.get_path().string(), to_string(id)));
}

Snapshot fetch_snapshot(ClusterSession& session, const GroupId& group, PauseRevision revision,
                        MonotonicTime deadline) {
  std::optional<Snapshot> snapshot;
  session.client.get_snapshot_reader().read_snapshot(
      group, [&](Snapshot&& received) { snapshot = std::move(received); }, revision);
  session.run_until([&] { return snapshot.has_value(); }, deadline - get_monotonic_time(),
                    session.cluster.access.layout.format_group(group) + " was read");
  return std::move(*snapshot);
}

// A partition waits only for a collector that it knows, and one that `up` has just started may not
// have reached it. The files would then lack this cluster, and no lease could be followed across
// it.
void wait_for_collector(ControllerClient& client) {
  const auto knows_collector = [](const GroupStatus& group) {
    return !group.group.is_partition() || (group.partition && group.partition->has_had_collector);
  };
  client.wait_for_status(
      [&](const ClusterStatus& status) {
        return std::ranges::all_of(status.groups, knows_collector);
      },
      "the collector had started and every event was collected; see logs/collector.log");
}

SavedSetId write_set(const EtcdEndpoints& etcd, ControllerClient& client,
                     const StateDirectory& directory, MonotonicTime deadline) {
  const ClusterStatus status = client.wait_for_status(
      [](const ClusterStatus& current) {
        return std::ranges::all_of(current.groups, &GroupStatus::is_flushed);
      },
      "every packet was committed and every event was collected; see `status`");
  if (!is_paused(status.pause_revision) || !has_one_config(status)) {
    throw std::runtime_error("a `resume` or a `reload` ran at the same time");
  }
  Manifest manifest{get_set_id(status), *status.layout,
                    pack_bundle(fetch_config_bundle(etcd, status.config.version)),
                    status.table_layouts};
  ClusterSession session(etcd);
  for (const GroupStatus& group : status.groups) {
    if (group.generation > 0) manifest.generations[group.group] = group.generation;
    directory.write_snapshot(manifest, group.group,
                             fetch_snapshot(session, group.group, status.pause_revision, deadline));
  }
  const ClusterStatus after = client.fetch_status();
  if (after.pause_revision != status.pause_revision ||
      !std::ranges::equal(after.groups, status.groups, {}, &GroupStatus::generation,
                          &GroupStatus::generation)) {
    throw std::runtime_error("a `resume` or a `recover` ran at the same time");
  }
  directory.write_manifest(manifest);
  return manifest.id;
}

void undo_pause(const EtcdEndpoints& etcd, const StateDirectory& directory) {
  ControllerClient client(etcd, kControllerTimeout);
  const ClusterStatus status = client.fetch_status();
  if (status.state_directories.size() > 1) {
    throw std::runtime_error("another `save` ran at the same time, so the cluster stays paused");
  }
  const SavedSetId id = get_set_id(status);
  if (directory.find_set_id() == id) directory.mark_consumed(id);
  client.send_request(ResumeRequest{id.pause_revision});
  directory.remove_unlisted_snapshots();
}

StateDirectory get_state_directory(const SaveOptions& options) {
  if (!options.state_directory.empty()) return StateDirectory(options.state_directory);
  if (!find_local_endpoints(options.cluster))
    throw InputError("--state-dir is required with --etcd");
  return StateDirectory(get_cluster_directory(options.cluster).get_state_directory());
}

int run_save(const SaveOptions& options) {
  const StateDirectory directory = get_state_directory(options);
  const std::string id = to_string(
      save_state(get_etcd_endpoints(options.cluster), directory, options.timeout,
                 /*expects_collector=*/find_local_endpoints(options.cluster).has_value()));
  const std::string path = directory.get_path();
  return print_result(
      options, {{"set", id}, {"directory", path}},
      fmt::format("Saved set {} in {}. The cluster is paused: stop it, or run `resume`.", id,
                  path));
}

int run_resume(const SaveOptions& options) {
  OperatorSession session(options);
  const bool was_paused = is_paused(session.status.pause_revision);
  auto paths = session.status.state_directories;
  if (was_paused && !options.state_directory.empty()) paths.insert(options.state_directory);
  if (was_paused && paths.empty()) {
    throw InputError(
        "etcd has lost the directory of the saved state, which must be marked as outdated; pass it "
        "as --state-dir");
  }
  // The marks come first, so that no crash leaves an unmarked set behind a cluster that ran on.
  for (const std::string& path : paths) {
    if (!std::filesystem::is_directory(path)) {
      throw InputError(
          fmt::format("{} does not exist here; run `resume` on the host that ran `save`", path));
    }
    StateDirectory(path).mark_consumed(get_set_id(session.status));
  }
  session.client.send_request(ResumeRequest{session.status.pause_revision});
  return print_result(
      options, {{"resumed", was_paused}},
      was_paused ? "The cluster takes packets again." : "The cluster was not paused.");
}

}  // namespace

SavedSetId save_state(const EtcdEndpoints& etcd, const StateDirectory& directory, Duration timeout,
                      bool expects_collector) {
  const FileDescriptor lock = directory.acquire_lock();
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  const ClusterStatus before =
      ControllerClient(etcd, std::min(timeout, kControllerTimeout)).fetch_status();
  check_can_save(before, directory);
  ControllerClient client(etcd, timeout);
  // A reload needs a stamp in every partition.
  client.wait_for_status(has_one_config,
                         "every partition had a leader and the current configuration");
  try {
    client.send_request(PauseRequest{directory.get_path()});
    if (expects_collector) wait_for_collector(client);
    return write_set(etcd, client, directory, deadline);
  } catch (const std::exception& error) {
    if (is_paused(before.pause_revision)) throw;
    try {
      undo_pause(etcd, directory);
    } catch (const std::exception& resume_error) {
      throw std::runtime_error(
          fmt::format("{}\nThe cluster may be paused until `resume` succeeds: {}", error.what(),
                      resume_error.what()));
    }
    throw;
  }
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
      "`init --state-dir` starts a cluster from the files. After a failure the cluster resumes.");
  resume.add_option("--state-dir DIR", options.state_directory,
                    "A copy of the saved state, or its directory if the cluster has lost that");
  add_operator_options(resume, options, 120s,
                       "Marks the saved state as outdated, so run it on the host that ran `save`.");
  save.set_action([&] { return run_save(options); });
  resume.set_action([&] { return run_resume(options); });
}

}  // namespace chainkeeper
