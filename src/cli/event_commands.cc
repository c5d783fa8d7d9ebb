// `events` searches the collectors' files.
#include <iostream>
#include <thread>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "collector/event_query.h"
#include "collector/port_lookup.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

constexpr int kExitUnknownSubscriber = 3;
// A look-up of a time this close to the present waits for a running collector to cover it.
constexpr Duration kMaxCollectionDelay = 3s;
constexpr Duration kLookupRetryInterval = 100ms;

struct EventOptions {
  ClusterOptions cluster;
  std::vector<std::filesystem::path> directories;
  EventFilter filter;
  std::optional<IpAddress> public_address;
  std::optional<std::uint16_t> port;
  std::optional<Time> time;
  bool prints_json = false;
};

std::vector<std::filesystem::path> list_directories(const EventOptions& options) {
  if (!options.directories.empty()) return options.directories;
  return {get_cluster_directory(options.cluster).get_events_directory()};
}

std::string describe_interval(const TimeInterval& interval) {
  return (interval.start == Time{} ? "" : " from " + format_time(interval.start)) +
         (interval.end == kNever ? "" : " until " + format_time(interval.end));
}

PortHistory look_up_port(const EventOptions& options) {
  const EventFilter& filter = options.filter;
  const PortQuery query{*options.public_address,
                        options.port,
                        options.time,
                        {filter.since.value_or(Time{}), filter.until.value_or(kNever)}};
  const MonotonicTime deadline = get_monotonic_time() + kMaxCollectionDelay;
  while (true) {
    const Time start_time = std::chrono::system_clock::now();
    PortHistory history = find_port_history(list_directories(options), query);
    if (history.unknown_intervals.empty() ||
        get_monotonic_time() + kLookupRetryInterval >= deadline ||
        abs(start_time - query.time.value_or(query.range.end)) > kMaxCollectionDelay) {
      return history;
    }
    std::this_thread::sleep_for(kLookupRetryInterval);
  }
}

void print_lease(const PortLease& lease, const std::string& address, bool prints_json) {
  const std::string end = format_time(lease.end);
  if (prints_json) {
    return print_json({{"subscriber_ip", lease.subscriber},
                       {"identity", lease.identity.empty() ? Json() : Json::parse(lease.identity)},
                       {"public_ip", address},
                       {"first_port", lease.first_port},
                       {"last_port", lease.last_port},
                       {"start", format_time(lease.start)},
                       {"end", lease.is_open ? Json() : Json(end)},
                       {"covered_until", end},
                       {"end_inferred", false},
                       {"end_missing", !lease.has_release && !lease.is_open},
                       {"verified", lease.is_verified}});
  }
  fmt::print("{}{} had {}:{}-{} from {} until {}{}{}\n", lease.subscriber,
             lease.identity.empty() ? "" : " " + escape_terminal_controls(lease.identity), address,
             lease.first_port, lease.last_port, format_time(lease.start), end,
             lease.has_release ? "" : " at least, with no release recorded",
             lease.is_verified ? "" : " (unverified: the event file has no hashes)");
}

int print_port_leases(const EventOptions& options) {
  const PortHistory history = look_up_port(options);
  const std::string address = to_string(*options.public_address);
  for (const PortLease& lease : history.leases) print_lease(lease, address, options.prints_json);
  flush_standard_output();
  const std::string time_text = options.time ? " at " + format_time(*options.time) : "";
  const std::string ports =
      options.port ? fmt::format("{}:{}", address, *options.port) : "the ports of " + address;
  for (const UnknownInterval& interval : history.unknown_intervals) {
    fmt::print(stderr, "The collected events cannot determine who had {}{}: {}.\n", ports,
               options.time ? time_text : describe_interval(interval), interval.cause);
  }
  // The files never cover an unbounded range, so there any lease is a success.
  const bool is_bounded = options.time || (options.filter.since && options.filter.until);
  if (!history.unknown_intervals.empty() && (is_bounded || history.leases.empty())) {
    return kExitUnknownSubscriber;
  }
  if (!history.leases.empty()) return kExitSuccess;
  fmt::print(stderr, "The collected events name no subscriber for {}{}.\n", ports, time_text);
  return kExitFailure;
}

int print_events(const EventOptions& options) {
  bool has_match = false;
  visit_events(list_directories(options), options.filter, [&](std::string_view line) {
    has_match = true;
    fmt::print("{}\n", escape_terminal_controls(line));
  });
  if (!has_match) fmt::print(stderr, "No event matches.\n");
  return kExitSuccess;
}

int run_events(const EventOptions& options) {
  const EventFilter& filter = options.filter;
  if (filter.since && filter.until && *filter.since >= *filter.until) {
    throw InputError("--since must be earlier than --until");
  }
  if (!options.public_address && !options.port && !options.time) return print_events(options);
  if (!options.public_address) throw InputError("--port and --at need --public-ip");
  if (filter.event_type || filter.address) {
    throw InputError("--public-ip cannot be combined with --type or --address");
  }
  if (options.time && (filter.since || filter.until)) {
    throw InputError("--at cannot be combined with --since or --until");
  }
  try {
    return print_port_leases(options);
  } catch (const InputError&) {
    throw;
  } catch (const std::exception& error) {
    // It would otherwise give kExitFailure, which here means that nobody had the port.
    std::cerr << "The look-up failed: " << error.what() << '\n';
    return kExitUnknownSubscriber;
  }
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
  events.add_option("--port PORT", options.port, "... and this port (default: every port)");
  events.add_option("--at TIME", options.time,
                    "... at this time (default: from --since to --until)");
  events.add_flag("--json", options.prints_json, "Print a look-up as JSON lines, as events are");
  events.add_option("--events-dir DIR", options.directories,
                    "A collector's files; repeat it for each collector (default: events/ in the "
                    "local cluster's directory)");
  add_directory_option(events, options.cluster);
  events.set_footer(
      "Reads files only, so it works while the cluster is down.\nExit status: 0 on "
      "success, 1 if a look-up finds no subscriber, 2 for bad input, 3 if the files cannot "
      "determine the subscriber.");
  events.set_action([&] { return run_events(options); });
}

}  // namespace chainkeeper
