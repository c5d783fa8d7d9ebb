#include "simulation/planned_stop.h"

#include "control/state_migration.h"

namespace chainkeeper::simulation {
namespace {

// Serves saved snapshots, as `init --state-dir` does.
class SnapshotSource final : public Node {
 public:
  SnapshotSource(Transport& transport, SnapshotMap snapshots)
      : transport_(transport), server_(transport), snapshots_(std::move(snapshots)) {}

  void handle_message(const NodeId& from, ByteView message, MonotonicTime now) override {
    dispatch(
        message, [&](const FetchPieces& fetch) { server_.handle_fetch(from, fetch, now); },
        [&](const RequestSnapshot& request) {
          transport_.send_message(from,
                                  SnapshotOffer{request.group, request.request_id,
                                                server_.offer(snapshots_.at(request.group), now)});
        });
  }
  void handle_datagram(const SocketAddress& /*from*/, ByteView /*datagram*/,
                       MonotonicTime /*now*/) override {}
  void handle_disconnect(const NodeId& /*peer*/, MonotonicTime /*now*/) override {}
  MonotonicTime poll(MonotonicTime /*now*/) override { return MonotonicTime::max(); }

 private:
  Transport& transport_;
  SnapshotServer server_;
  SnapshotMap snapshots_;
};

ConfigVersion get_config_version(const Snapshot& partition) {
  return read_summary<PartitionSummary>(partition).config_version;
}

}  // namespace

PlannedStop::PlannedStop(Cluster& cluster) : cluster_(cluster) {
  cluster.wait_for_status("the pause", [&](const ClusterStatus& status) {
    pause_revision_ = status.pause_revision;
    if (!is_paused(pause_revision_))
      cluster.call_controller(PauseRequest{.observed_revision = pause_revision_});
    return is_paused(pause_revision_);
  });
  reader_ = &cluster.get_network().add_process("save");
  auto& client = reader_->start<ClusterClient>(*reader_, cluster.make_access());
  groups_ = cluster.get_layout().list_groups();
  for (const GroupId& group : groups_) {
    client.get_snapshot_reader().read_snapshot(
        group, [this, group](Snapshot&& snapshot) { snapshots_[group] = std::move(snapshot); },
        pause_revision_);
  }
}

bool PlannedStop::finish_save() {
  cluster_.heal();
  bool is_still_paused = true;
  cluster_.wait_for_status("the snapshots", [&](const ClusterStatus& status) {
    if (!status.layout) return false;
    is_still_paused =
        status.pause_revision == pause_revision_ && status.layout->list_groups() == groups_;
    return !is_still_paused || snapshots_.size() == status.groups.size();
  });
  cluster_.get_network().kill(*reader_);
  return is_still_paused && std::ranges::all_of(snapshots_, [&](const auto& entry) {
           return !entry.first.is_partition() ||
                  get_config_version(entry.second) ==
                      get_config_version(snapshots_.at(GroupId::for_partition(0)));
         });
}

void PlannedStop::resume() {
  cluster_.wait_for_status("the end of the pause", [&](const ClusterStatus& status) {
    if (is_paused(status.pause_revision))
      cluster_.call_controller(ResumeRequest{status.pause_revision, status.state_directories});
    return status.layout && !is_paused(status.pause_revision);
  });
}

void PlannedStop::restore() {
  cluster_.restore(snapshots_, get_saved_version(), start_source().get_id());
}

ConfigVersion PlannedStop::get_saved_version() const {
  return get_config_version(snapshots_.at(GroupId::for_partition(0)));
}

Process& PlannedStop::start_source() {
  SnapshotMap snapshots = snapshots_;
  const Settings& settings = cluster_.get_settings();
  if (settings.has_disks && cluster_.get_layout().protocol_version >= 8) {
    const Snapshot pieces =
        describe_durable_tables(load_chain(make_config_bundle(settings, 0), settings.registry));
    for (auto& [group, snapshot] : snapshots) {
      if (group.is_partition()) snapshot.insert(snapshot.end(), pieces.begin(), pieces.end());
    }
  }
  Process& source = cluster_.get_network().add_process("init");
  source.start<SnapshotSource>(source, std::move(snapshots));
  return source;
}

}  // namespace chainkeeper::simulation
