// `collector` writes events to disk, and `events` searches them.
#include <future>
#include <thread>

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "cli/cluster_options.h"
#include "cli/cluster_session.h"
#include "cli/commands.h"
#include "cli/monitoring_options.h"
#include "cli/output.h"
#include "collector/event_archive.h"
#include "collector/event_query.h"

namespace chainkeeper {
namespace {

// Each commit costs three disk flushes, however many events it has.
constexpr Duration kCommitInterval = 100ms;
constexpr int kCommitsPerLookup = 10;
constexpr Duration kStartRetryInterval = 500ms;
constexpr int kExitUnknownSubscriber = 3;

struct EventOptions {
  ClusterOptions cluster;
  MonitoringOptions monitoring;
  std::filesystem::path directory;
  EventFilter filter;
  std::optional<IpAddress> public_address;
  std::optional<std::uint16_t> port;
  std::optional<Time> time;
  bool prints_json = false;
};

std::filesystem::path get_events_directory(const EventOptions& options) {
  return options.directory.empty() ? get_cluster_directory(options.cluster).get_events_directory()
                                   : options.directory;
}

// Retries until etcd answers and holds a cluster. Throws InputError, as for a wrong key.
RunningCluster wait_for_cluster(const EtcdEndpoints& etcd) {
  std::string logged_cause;
  while (true) {
    try {
      return find_cluster(etcd);
    } catch (const InputError&) {
      throw;
    } catch (const std::runtime_error& error) {
      if (std::exchange(logged_cause, error.what()) != error.what()) {
        spdlog::warn("cannot find the cluster, and keeps trying: {}", logged_cause);
      }
    }
    std::this_thread::sleep_for(kStartRetryInterval);
  }
}

// Learns of new store nodes. Collection continues while etcd is down.
void apply_lookup(std::future<RunningCluster>& lookup, ClusterSession& session) {
  ClusterAccess access;
  try {
    access = lookup.get().access;
  } catch (const std::runtime_error&) {
    return;
  }
  if (access.layout.cluster_id != session.cluster.access.layout.cluster_id) {
    throw std::runtime_error("etcd now holds another cluster; start the collector again");
  }
  session.client.get_locator().add_seeds(access.store_addresses);
}

void add_collector_metrics(std::uint64_t event_count, std::uint64_t missed_count,
                           MetricSet& metrics) {
  metrics.add_sample("collector_events_total", "Events written to disk.", event_count);
  metrics.add_sample("collector_missed_batches_total",
                     "Batches whose events another collector took.", missed_count);
}

int run_collector(const EventOptions& options) {
  const auto metrics = start_monitoring(options.monitoring, "collector");
  const EtcdEndpoints etcd = get_etcd_endpoints(options.cluster);
  ClusterSession session(wait_for_cluster(etcd));
  EventArchive archive(get_events_directory(options), session.cluster.access.layout,
                       std::chrono::system_clock::now());
  EventReader& reader = session.client.get_event_reader();
  std::string lines;
  std::uint64_t event_count = 0;
  reader.start(
      [&](std::uint32_t /*partition*/, const LoggedEvent& event) {
        if (const auto* emitted = std::get_if<FunctionEvent>(&event)) {
          lines.append(emitted->json).push_back('\n');
          ++event_count;
        } else if (const auto* reported = std::get_if<StoreEvent>(&event)) {
          lines.append(reported->json).push_back('\n');
          ++event_count;
        }
      },
      archive.get_cursors());

  std::future<RunningCluster> lookup;
  for (std::uint64_t round = 1, missed_count = 0;; ++round) {
    session.run_for(kCommitInterval);
    if (reader.get_cursors() != archive.get_cursors()) {
      archive.append_lines(std::exchange(lines, {}), reader.get_cursors());
    }
    reader.acknowledge_events();
    if (std::exchange(missed_count, reader.get_missed_count()) != reader.get_missed_count()) {
      spdlog::error("another collector has taken the events of {} batches", missed_count);
    }
    if (metrics && metrics->is_snapshot_requested()) {
      metrics->publish_snapshot(std::bind_front(add_collector_metrics, event_count, missed_count));
    }
    if (lookup.valid() && lookup.wait_for(0s) == std::future_status::ready) {
      apply_lookup(lookup, session);
    }
    if (!lookup.valid() && round % kCommitsPerLookup == 0) {
      lookup = std::async(std::launch::async, find_cluster, etcd);
    }
  }
}

std::string_view describe_end_bound(const PortLease& lease) {
  if (lease.is_end_missing) return " at least (the next event file is missing)";
  return lease.is_end_inferred ? " at the latest (the cluster lost this state)" : "";
}

std::string describe_interval(const TimeInterval& interval) {
  return (interval.start == Time{} ? "" : " from " + format_time(interval.start)) +
         (interval.end ? " until " + format_time(*interval.end) : "");
}

int print_port_leases(const EventOptions& options) {
  PortHistory history =
      find_port_history(get_events_directory(options), *options.public_address, *options.port);
  if (options.time) history.restrict_to_time(*options.time);
  const std::string address = to_string(*options.public_address);
  for (const PortLease& lease : history.leases) {
    const Json end = lease.end ? Json(format_time(*lease.end)) : Json();
    if (options.prints_json) {
      print_json({{"subscriber_ip", lease.subscriber},
                  {"public_ip", address},
                  {"first_port", lease.first_port},
                  {"last_port", lease.last_port},
                  {"start", format_time(lease.start)},
                  {"end", end},
                  {"end_inferred", lease.is_end_inferred},
                  {"end_missing", lease.is_end_missing}});
      continue;
    }
    fmt::print("{} had {}:{}-{} from {}{}{}\n", lease.subscriber, address, lease.first_port,
               lease.last_port, format_time(lease.start),
               lease.end ? " until " + format_cell(end) : ", with no release recorded",
               describe_end_bound(lease));
  }
  const std::string time_text = options.time ? " at " + format_time(*options.time) : "";
  for (const UnknownInterval& interval : history.unknown_intervals) {
    fmt::print(stderr, "The collected events cannot determine who had {}:{}{}: {}.\n", address,
               *options.port, options.time ? time_text : describe_interval(interval),
               interval.cause);
  }
  if (!history.leases.empty()) return kExitSuccess;
  if (!history.unknown_intervals.empty()) return kExitUnknownSubscriber;
  fmt::print(stderr, "The collected events name no subscriber for {}:{}{}.\n", address,
             *options.port, time_text);
  return kExitFailure;
}

int print_events(const EventOptions& options) {
  const EventFilter& filter = options.filter;
  if (filter.since && filter.until && *filter.since >= *filter.until) {
    throw InputError("--since must be earlier than --until");
  }
  bool has_match = false;
  visit_events(get_events_directory(options), filter, [&](std::string_view line) {
    has_match = true;
    fmt::print("{}\n", line);
  });
  if (!has_match) fmt::print(stderr, "No event matches.\n");
  return kExitSuccess;
}

int run_events(const EventOptions& options) {
  const EventFilter& filter = options.filter;
  if (!options.public_address && !options.port && !options.time) return print_events(options);
  if (!options.public_address || !options.port) {
    throw InputError("a look-up needs both --public-ip and --port");
  }
  if (filter.event_type || filter.address || filter.since || filter.until) {
    throw InputError("--public-ip and --port can be combined only with --at");
  }
  return print_port_leases(options);
}

}  // namespace

void add_event_commands(Command& program) {
  Command& events = program.add_subcommand("events", "Search the collected events");
  auto& options = events.create_options<EventOptions>();
  events.add_option("--type TYPE", options.filter.event_type, "Such as alert, scan or nat_block");
  events.add_option("--address ADDRESS", options.filter.address, "Only events with this address");
  events.add_option("--since TIME", options.filter.since, "Such as 2027-01-07T11:04:57Z");
  events.add_option("--until TIME", options.filter.until, "Exclusive");
  events.add_option("--public-ip ADDRESS", options.public_address,
                    "Instead of listing events, name the subscriber who had this address");
  events.add_option("--port PORT", options.port, "... and this port");
  events.add_option("--at TIME", options.time, "... at this time (default: at any time)");
  events.add_flag("--json", options.prints_json, "Print a look-up as JSON lines, as events are");
  add_directory_option(events, options.cluster);
  events.set_footer(
      "Reads files only, so it works while the cluster is down.\nExit status: 0 on "
      "success, 1 if a look-up finds no subscriber, 2 for bad input, 3 if the files cannot "
      "determine the subscriber.");
  events.set_action([&] { return run_events(options); });

  Command& collector = program.add_subcommand("collector", "Write a cluster's events to disk");
  add_cluster_options(collector, options.cluster);
  add_monitoring_options(collector, options.monitoring);
  collector.set_footer(
      "A cluster needs exactly one: a partition stops when 64 MiB of its events are "
      "uncollected. `up` starts one.");
  collector.set_action([&] { return run_collector(options); });

  for (Command* command : {&events, &collector}) {
    command->add_option("--events-dir DIR", options.directory,
                        "The event files (default: events/ in the local cluster's directory)");
  }
}

}  // namespace chainkeeper
