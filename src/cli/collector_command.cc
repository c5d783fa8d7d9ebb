// `collector` writes a cluster's events to disk.
#include <spdlog/spdlog.h>

#include "cli/cluster_options.h"
#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/monitoring_options.h"
#include "collector/event_archive.h"
#include "control/cluster_watcher.h"

namespace chainkeeper {
namespace {

// Each commit costs five disk flushes, however many events it has.
constexpr Duration kCommitInterval = 200ms;
constexpr int kCommitsPerLogLine = 5;

struct CollectorOptions {
  ClusterOptions cluster;
  MonitoringOptions monitoring;
  std::filesystem::path directory;
};

struct CollectorCounters {
  std::uint64_t event_count = 0;
  std::uint64_t missed_batch_count = 0;
  std::size_t active_partition_count = 0;
};

void add_collector_metrics(const CollectorCounters& counters, MetricSet& metrics) {
  metrics.add_sample("collector_events_total", "Events written to disk.", counters.event_count);
  metrics.add_sample("collector_missed_batches_total",
                     "Batches whose events another collector took.", counters.missed_batch_count);
  metrics.add_sample("collector_active_partitions",
                     "Partitions whose events this collector takes; 0 for a standby.",
                     counters.active_partition_count);
}

int run_collector(const CollectorOptions& options) {
  const ReservedName name = reserve_node_name(options.monitoring, "collector");
  const auto metrics = start_monitoring(options.monitoring, name.name);
  ClusterSession session(wait_for_cluster(get_etcd_endpoints(options.cluster)));
  const ClusterLayout& layout = session.cluster.access.layout;
  EventArchive archive(options.directory.empty()
                           ? get_cluster_directory(options.cluster).get_events_directory()
                           : options.directory,
                       layout, std::chrono::system_clock::now());
  EventReader& reader = session.client.get_event_reader();
  std::string lines;
  CollectorCounters counters;
  reader.start(
      [&](std::uint32_t /*partition*/, const LoggedEvent& event) {
        if (const std::string* json = find_event_json(event)) {
          lines.append(*json).push_back('\n');
          ++counters.event_count;
        }
      },
      archive.get_cursors());
  reader.set_collector(
      archive.get_collector_id(), [&](std::uint32_t partition, const EventRange& range) {
        archive.add_events(partition, range, lines, std::chrono::system_clock::now());
        lines.clear();
      });

  ClusterWatcher watcher(session.cluster, [&] { return get_etcd_endpoints(options.cluster); });
  std::optional<std::size_t> logged_partition_count;
  for (std::uint64_t round = 1;; ++round) {
    reader.acknowledge_events();
    session.run_for(kCommitInterval);
    archive.commit_events(std::chrono::system_clock::now());
    counters.missed_batch_count = reader.get_missed_count();
    counters.active_partition_count = reader.count_active_partitions();
    if (metrics && metrics->is_snapshot_requested()) {
      metrics->publish_snapshot(std::bind_front(add_collector_metrics, counters));
    }
    if (const auto update = watcher.take_update()) session.apply_lookup(update->access);
    if (round % kCommitsPerLogLine != 0) continue;
    if (logged_partition_count != counters.active_partition_count) {
      logged_partition_count = counters.active_partition_count;
      spdlog::info("collecting {} of {} partitions", counters.active_partition_count,
                   layout.partition_count);
    }
  }
}

}  // namespace

void add_collector_command(Command& program) {
  Command& collector = program.add_subcommand("collector", "Write a cluster's events to disk");
  auto& options = collector.create_options<CollectorOptions>();
  add_cluster_options(collector, options.cluster);
  add_monitoring_options(collector, options.monitoring);
  collector.add_option("--events-dir DIR", options.directory,
                       "The event files (default: events/ in the local cluster's directory)");
  collector.set_footer(
      "A cluster needs one, and `up` starts it. Any further one, with a directory of its own, is a "
      "standby.");
  collector.set_action([&] { return run_collector(options); });
}

}  // namespace chainkeeper
