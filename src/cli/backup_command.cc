// `backup`: writes a set while the cluster takes packets.
//
// The shards of the set are behind its partitions: each saved shared operation belongs to a saved
// batch. So no timer of a restored partition repeats an operation that a restored shard has.
#include "cli/backup_command.h"

#include <sys/stat.h>

#include <algorithm>
#include <chrono>
#include <future>
#include <optional>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/interrupt_flag.h"
#include "cli/operator_options.h"
#include "cli/output.h"
#include "cli/set_writer.h"
#include "runtime/record.h"

namespace chainkeeper {
namespace {

constexpr Duration kBackupControllerTimeout = 10s;
constexpr Duration kBackupWatchInterval = 1s;

struct BackupOptions : OperatorOptions {
  std::filesystem::path state_directory;
};

// It differs from `previous`, whose files must stay until the new set is complete.
SavedSetId make_backup_id(std::uint64_t cluster_id, const std::optional<SavedSetId>& previous) {
  SavedSetId id = SavedSetId::for_backup(cluster_id, std::chrono::system_clock::now());
  if (id == previous) id.pause_revision += 2;
  return id;
}

class BackupWriter {
 public:
  BackupWriter(const EtcdEndpoints& etcd, const ClusterStatus& status, MonotonicTime deadline)
      : etcd_(etcd), status_(status), deadline_(deadline), session_(etcd) {}

  ~BackupWriter() { stop_.set_value(); }

  void write_set(const StateDirectory& directory, const Manifest& manifest) {
    for (const GroupStatus& group : status_.groups) {
      if (!group.group.is_partition())
        directory.write_snapshot(manifest, group.group, fetch_shard(group));
    }
    for (const GroupStatus& group : status_.groups) {
      if (group.group.is_partition())
        directory.write_snapshot(manifest, group.group, fetch_partition(group.group));
    }
    check_cluster_unchanged(
        ControllerClient(etcd_, deadline_ - get_monotonic_time(), throw_if_interrupted)
            .fetch_status());
    directory.write_manifest(manifest);
  }

 private:
  // A replaced leader can answer with an earlier state, so both of these check the summary.
  Snapshot fetch_shard(const GroupStatus& shard) {
    while (true) {
      Snapshot snapshot = fetch_group(shard.group);
      const auto summary = decode_from_bytes<ShardSummary>(snapshot.front().bytes);
      if (summary.operation_count >= shard.shared_operation_count) return snapshot;
    }
  }

  Snapshot fetch_partition(const GroupId& partition) {
    const std::uint64_t barrier_sequence = commit_barrier(partition.index);
    while (true) {
      Snapshot snapshot = fetch_group(partition);
      const auto summary = decode_from_bytes<PartitionSummary>(snapshot.front().bytes);
      if (summary.config_version != status_.config.version) throw_concurrent_change("a `reload`");
      if (summary.next_sequence > barrier_sequence) return snapshot;
    }
  }

  Snapshot fetch_group(const GroupId& group) {
    return fetch_snapshot(session_, group, status_.pause_revision, deadline_,
                          [this] { throw_if_aborted(); });
  }

  // Returns the sequence number of a new command that no function receives. Its batch follows all
  // that have sent operations to the saved shards, and the steps of any recovery.
  std::uint64_t commit_barrier(std::uint32_t partition) {
    EdgeClient& edge = session_.client.get_edge();
    std::optional<Outcome> outcome;
    edge.set_outcome_handler([&](std::uint32_t, const Outcome& received) { outcome = received; });
    const auto body = make_command_body(kNoFunctionId, "{}");
    while (!outcome || outcome->verdict == Verdict::kLost) {
      outcome.reset();
      edge.submit_record(partition, {RecordKind::kCommand, {}, body});
      edge.flush();
      const auto is_done = [&] {
        throw_if_aborted();
        return outcome.has_value();
      };
      session_.run_until(is_done, deadline_ - get_monotonic_time(),
                         fmt::format("partition {} had committed its packets", partition));
    }
    edge.set_outcome_handler([](std::uint32_t, const Outcome&) {});
    return outcome->sequence;
  }

  void throw_if_aborted() {
    throw_if_interrupted();
    if (watcher_.wait_for(0s) == std::future_status::ready) watcher_.get();
  }

  // A paused partition or a removed shard never answers, so a wait must notice them. This has its
  // own thread, because a leader abandons a snapshot whose reader waits for etcd or the controller.
  // It ends only by an exception.
  void watch_cluster() const {
    ControllerClient client(etcd_, deadline_ - get_monotonic_time(), [this] {
      if (stop_request_.wait_for(0s) == std::future_status::ready)
        throw std::runtime_error("the backup has ended");
    });
    while (true) {
      stop_request_.wait_for(kBackupWatchInterval);
      check_cluster_unchanged(client.fetch_status());
    }
  }

  void check_cluster_unchanged(const ClusterStatus& current) const {
    if (!current.layout || current.layout->cluster_id != status_.layout->cluster_id)
      throw_concurrent_change("an `init`");
    if (is_paused(current.pause_revision)) throw_concurrent_change("a `save`");
    if (current.config.version != status_.config.version ||
        current.config.chain.functions != status_.config.chain.functions) {
      throw_concurrent_change("a `reload`");
    }
    if (current.table_layouts != status_.table_layouts)
      throw_concurrent_change("a `reload` or an upgrade that adds tables");
    if (!have_same_generations(current, status_)) throw_concurrent_change("a recovery");
  }

  [[noreturn]] static void throw_concurrent_change(std::string_view change) {
    throw std::runtime_error(fmt::format("{} ran at the same time; repeat the backup", change));
  }

  const EtcdEndpoints& etcd_;
  const ClusterStatus& status_;
  MonotonicTime deadline_;
  ClusterSession session_;
  std::promise<void> stop_;
  std::future<void> stop_request_ = stop_.get_future();
  std::future<void> watcher_ = std::async(std::launch::async, [this] { watch_cluster(); });
};

SavedSetId write_backup(const EtcdEndpoints& etcd, const StateDirectory& directory,
                        Duration timeout) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  ClusterStatus status =
      ControllerClient(etcd, std::min(timeout, kBackupControllerTimeout)).fetch_status();
  if (!status.layout) throw std::runtime_error("there is no cluster; run `init` first");
  if (is_paused(status.pause_revision)) {
    throw InputError("the cluster is paused; `save` writes its state, or run `resume` first");
  }
  check_can_write_set(status, directory);
  status = ControllerClient(etcd, timeout)
               .wait_for_status(has_one_config,
                                "every partition had a leader, and no reload was pending; see "
                                "`status`");
  const Manifest manifest = make_manifest(
      etcd, status, make_backup_id(status.layout->cluster_id, directory.find_set_id()));
  // Frees the space of a backup that was killed.
  directory.remove_unlisted_snapshots();
  defer_interrupts("backup");
  try {
    BackupWriter(etcd, status, deadline).write_set(directory, manifest);
  } catch (const std::exception&) {
    directory.remove_unlisted_snapshots();
    throw;
  }
  return manifest.id;
}

int run_backup(const BackupOptions& options) {
  umask(S_IRWXG | S_IRWXO);  // The files have subscribers' addresses.
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  const StateDirectory directory(options.state_directory);
  const FileDescriptor lock = directory.acquire_lock();
  const std::string id = to_string(write_backup(etcd, directory, options.get_timeout()));
  const std::string path = directory.get_path();
  return print_result(options, {{"set", id}, {"directory", path}},
                      fmt::format("Wrote backup {} in {}.", id, path));
}

}  // namespace

void add_backup_command(Command& program) {
  Command& backup =
      program.add_subcommand("backup", "Write the cluster's state to files, without a pause");
  auto& options = backup.create_options<BackupOptions>();
  backup.add_required_option("--state-dir DIR", options.state_directory,
                             "Receives the files, and keeps its previous set until they are whole");
  add_operator_options(
      backup, options, 3600s,
      "`init --state-dir DIR --accept-outdated-state` starts a cluster from the files.");
  backup.set_action([&] { return run_backup(options); });
}

}  // namespace chainkeeper
