// `collector` writes a cluster's events to disk.
#include <future>

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include "cli/cluster_options.h"
#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/history_witness.h"
#include "cli/monitoring_options.h"
#include "collector/archive_maintainer.h"
#include "collector/event_archive.h"
#include "config/toml_reader.h"
#include "config/units.h"
#include "control/cluster_watcher.h"
#include "control/controller_client.h"
#include "export/exporter.h"
#include "launcher/descriptor_path.h"
#include "launcher/host_nodes.h"

namespace chainkeeper {
namespace {

// Each commit costs five disk flushes, however many events it has.
constexpr Duration kCommitInterval = 200ms;
constexpr int kCommitsPerLogLine = 5;

// A file is removed this much after its first event has expired, at the most.
constexpr Duration kMaxOpenDuration = std::chrono::days(1);
constexpr int kMaxRetentionDays = 3660;

struct CollectorOptions {
  ClusterOptions cluster;
  MonitoringOptions monitoring;
  std::filesystem::path directory;
  std::optional<std::string> retention;
  std::optional<SocketAddress> address;
  bool is_single = false;
};

struct CollectorCounters {
  std::uint64_t event_count = 0;
  std::uint64_t missed_batch_count = 0;
  std::size_t active_partition_count = 0;
  bool has_problem = false;
};

void add_collector_metrics(const CollectorCounters& counters, MetricSet& metrics) {
  metrics.add_sample("collector_events_total", "Events written to disk.", counters.event_count);
  metrics.add_sample("collector_missed_batches_total",
                     "Batches that a partition forgot before this collector had them.",
                     counters.missed_batch_count);
  metrics.add_sample("collector_active_partitions", "Partitions that answer this collector.",
                     counters.active_partition_count);
  metrics.add_sample("collector_degraded",
                     "1 while the collector catches up, or its disk is nearly full or fails.",
                     counters.has_problem ? 1 : 0);
}

// Laws require more than the 365 days of other durations.
std::optional<Duration> parse_retention(const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  absl::string_view number = *text;
  int day_count = 0;
  const bool has_days = absl::ConsumeSuffix(&number, "d") && absl::SimpleAtoi(number, &day_count);
  const Duration retention =
      has_days ? std::chrono::days(std::clamp(day_count, 0, kMaxRetentionDays + 1))
               : parse_duration(*text);
  if (retention < 1s || retention > std::chrono::days(kMaxRetentionDays)) {
    throw InputError(
        fmt::format("--retention is {}, expected 1s to {}d", *text, kMaxRetentionDays));
  }
  return retention;
}

Time get_wall_time() { return std::chrono::system_clock::now(); }

// Follows the [[export]] tables of the running configuration. etcd can block, so a thread reads it.
class ExportConfigFollower {
 public:
  explicit ExportConfigFollower(const ClusterOptions& options) : options_(options) {}

  // Returns the tables once for each new `version`, some calls later.
  std::optional<std::vector<ExportConfig>> take_update(ConfigVersion version) {
    if (!result_.valid() && version != requested_version_ && get_monotonic_time() >= retry_time_) {
      requested_version_ = version;
      result_ = std::async(std::launch::async, [this, version] {
        const ConfigBundle bundle = fetch_config_bundle(get_etcd_endpoints(options_), version);
        TomlDocument document(bundle.path, bundle.text);
        return read_exports(document.get_root());
      });
    }
    if (!result_.valid() || result_.wait_for(0s) != std::future_status::ready) return std::nullopt;
    try {
      return result_.get();
    } catch (const std::exception& error) {
      spdlog::warn("cannot read the [[export]] tables, and keeps trying: {}", error.what());
      requested_version_ = {};
      retry_time_ = get_monotonic_time() + kRetryDelay;
      return std::nullopt;
    }
  }

 private:
  static constexpr Duration kRetryDelay = 5s;

  const ClusterOptions& options_;
  ConfigVersion requested_version_{};
  MonotonicTime retry_time_;
  std::future<std::vector<ExportConfig>> result_;
};

class Collector {
 public:
  Collector(const CollectorOptions& options, std::optional<Duration> retention)
      : directory_(absolute(options.directory.empty()
                                ? get_cluster_directory(options.cluster).get_events_directory()
                                : options.directory)),
        witness_(get_etcd_endpoints(options.cluster), directory_),
        session_(wait_for_cluster(get_etcd_endpoints(options.cluster))),
        max_open_duration_(retention ? std::min(kMaxOpenDuration, *retention) : Duration::max()),
        archive_(directory_, session_.cluster.access.layout, get_wall_time(),
                 EventArchive::kDefaultMaxFileBytes, session_.cluster.plan),
        maintainer_(directory_,
                    options.address.value_or(
                        find_source_address(session_.cluster.access.store_addresses.at(0))),
                    retention, {archive_.get_open_file()}),
        watcher_(session_.cluster, [&] { return get_etcd_endpoints(options.cluster); }),
        export_follower_(options.cluster),
        exporter_(directory_, retention, maintainer_.get_file_server(), get_host_name()),
        is_single_(options.is_single) {
    reader_.start(
        [this](std::uint32_t /*partition*/, const LoggedEvent& event) {
          if (const std::string* json = find_event_json(event)) {
            lines_.append(*json).push_back('\n');
            ++counters_.event_count;
          }
        },
        archive_.get_cursors());
    register_collector();
  }

  const CollectorCounters& get_counters() const { return counters_; }
  const Exporter& get_exporter() const { return exporter_; }
  std::uint32_t get_partition_count() const {
    return session_.cluster.access.layout.partition_count;
  }

  // Reads for kCommitInterval, and commits.
  void run_round() {
    exchange_with_maintainer();
    reader_.acknowledge_events();
    session_.run_for(kCommitInterval);
    archive_.commit_events(get_wall_time());
    witness_.record_positions({session_.cluster.access.layout.cluster_id,
                               reader_.list_flushed_positions(), archive_.get_collector_id()});
    counters_.missed_batch_count = reader_.get_missed_count();
    counters_.active_partition_count = reader_.count_active_partitions();
    if (const auto update = watcher_.take_update()) {
      protocol_version_ = update->access.layout.protocol_version;
      session_.apply_lookup(update->access);
      config_version_ = update->config_version;
      archive_.set_address_plan(update->plan, get_wall_time());
    }
  }

 private:
  void register_collector() {
    reader_.set_collector(
        {archive_.get_collector_id(), get_host_name() + ":" + resolve_path(directory_).string(),
         maintainer_.get_file_server(), is_single_},
        [this](std::uint32_t partition, const EventRange& range) {
          archive_.add_events(partition, range, lines_, get_wall_time());
          lines_.clear();
        });
  }

  void exchange_with_maintainer() {
    const OpenFileState open_file = archive_.get_open_file();
    const std::vector<NodeId> peers = reader_.list_file_servers();
    update_exporter(open_file, peers);
    ExportHoles holes = exporter_.merge_holes();
    const auto [needed_file_number, problem, export_reports, duplicate_id] =
        maintainer_.exchange_state({open_file, peers, exporter_.format_report(protocol_version_),
                                    std::move(holes.ranges),
                                    protocol_version_ >= 8 ? archive_.get_collector_id() : 0});
    for (const auto& [peer, report] : export_reports) exporter_.handle_report(peer, report);
    const std::string export_problem = exporter_.find_problem(protocol_version_);
    reader_.set_collector_problem(
        problem + (problem.empty() || export_problem.empty() ? "" : "; ") + export_problem);
    counters_.has_problem = !problem.empty();
    if (duplicate_id == archive_.get_collector_id()) {
      spdlog::warn("another collector has the ID {:016x}, so this one takes a new ID",
                   duplicate_id);
      archive_.replace_collector_id(get_wall_time());
      register_collector();
    } else if (needed_file_number == open_file.number ||
               holes.damaged_open_number == open_file.number ||
               archive_.get_open_duration() >= max_open_duration_) {
      archive_.close_file(get_wall_time());
    }
  }

  void update_exporter(const OpenFileState& open_file, const std::vector<NodeId>& peers) {
    if (const auto configs = export_follower_.take_update(config_version_)) {
      exporter_.set_configs(*configs, open_file);
    }
    exporter_.update_state(
        open_file, counters_.active_partition_count > 0 ? std::optional(peers) : std::nullopt,
        get_monotonic_time());
  }

  std::filesystem::path directory_;
  HistoryWitness witness_;  // It reports while session_ waits for the cluster.
  ClusterSession session_;
  EventReader& reader_ = session_.client.get_event_reader();
  Duration max_open_duration_;
  EventArchive archive_;
  ArchiveMaintainer maintainer_;
  ClusterWatcher watcher_;
  ConfigVersion config_version_ = session_.cluster.config_version;
  ExportConfigFollower export_follower_;
  Exporter exporter_;
  bool is_single_;
  ProtocolVersion protocol_version_ = session_.cluster.access.layout.protocol_version;
  std::string lines_;  // Of the chunk that is being read.
  CollectorCounters counters_;
};

int run_collector(const CollectorOptions& options) {
  const std::optional<Duration> retention = parse_retention(options.retention);
  if (options.address && options.address->ip == 0) {
    throw InputError("--listen: 0.0.0.0 is not an address that other collectors can reach");
  }
  const ReservedName name = reserve_node_name(options.monitoring, "collector");
  const auto metrics = start_monitoring(options.monitoring, name.name);
  Collector collector(options, retention);
  const CollectorCounters& counters = collector.get_counters();
  std::optional<std::size_t> logged_partition_count;
  for (std::uint64_t round = 1;; ++round) {
    collector.run_round();
    if (metrics && metrics->is_snapshot_requested()) {
      MetricSet snapshot;
      add_collector_metrics(counters, snapshot);
      collector.get_exporter().add_metrics(snapshot);
      metrics->publish_snapshot([snapshot](MetricSet& result) { result = snapshot; });
    }
    if (round % kCommitsPerLogLine != 0) continue;
    if (logged_partition_count != counters.active_partition_count) {
      logged_partition_count = counters.active_partition_count;
      spdlog::info("collecting {} of {} partitions", counters.active_partition_count,
                   collector.get_partition_count());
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
  // It bounds the size of the archive, and is off because a removed record cannot be restored. Set
  // it to the legal retention period plus one day (journal/event-archive.md).
  collector.add_option("--retention TIME", options.retention,
                       "Remove files whose events are all older, such as 180d (default: never)");
  collector.add_option("--listen HOST:PORT", options.address,
                       "Where other collectors copy files from (default: a free port)");
  collector.add_flag("--single", options.is_single,
                     "The other collectors are gone for good, so `status` stops reporting them");
  collector.set_footer(
      "A cluster needs one, and `up` starts it. With a second one, on another disk, every record "
      "has two copies.");
  collector.set_action([&] { return run_collector(options); });
}

}  // namespace chainkeeper
