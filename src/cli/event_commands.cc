// `events` searches the collectors' files.
#include <iostream>
#include <thread>

#include <fmt/core.h>

#include "base/json_text.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/holding_output.h"
#include "cli/output.h"
#include "collector/event_query.h"
#include "collector/identity_lookup.h"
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
  std::optional<IpAddress> subscriber_address;
  std::optional<std::string> imsi;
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

// An IPv6 address is not translated, so it is both the public address and the subscriber's.
std::optional<IpAddress> find_subscriber_address(const EventOptions& options) {
  const bool is_ipv6 = options.public_address && !options.public_address->is_ipv4();
  return is_ipv6 ? options.public_address : options.subscriber_address;
}

LookupAnswer wait_for_answer(const EventOptions& options) {
  const std::vector<std::filesystem::path> directories = list_directories(options);
  const PortQuery query{
      options.public_address.value_or(IpAddress{}),
      options.port,
      options.time,
      {options.filter.since.value_or(Time{}), options.filter.until.value_or(kNever)}};
  const std::optional<IpAddress> subscriber = find_subscriber_address(options);
  const MonotonicTime deadline = get_monotonic_time() + kMaxCollectionDelay;
  while (true) {
    const Time start_time = std::chrono::system_clock::now();
    LookupAnswer answer = options.imsi ? look_up_imsi(directories, *options.imsi, query.get_range())
                          : subscriber
                              ? look_up_subscriber(directories, *subscriber, query.get_range())
                              : look_up_port(directories, query);
    if (options.imsi && answer.holdings.empty())
      answer.unknown_intervals.push_back({query.get_range(), "they show no session then"});
    if (answer.unknown_intervals.empty() ||
        get_monotonic_time() + kLookupRetryInterval >= deadline ||
        abs(start_time - query.get_range().end) > kMaxCollectionDelay) {
      return answer;
    }
    std::this_thread::sleep_for(kLookupRetryInterval);
  }
}

std::string describe_question(const EventOptions& options) {
  if (options.imsi) return "what IMSI " + escape_terminal_controls(*options.imsi) + " had";
  if (const auto subscriber = find_subscriber_address(options))
    return "who had " + format_host_key(get_host_key(*subscriber));
  const std::string address = to_string(*options.public_address);
  return options.port ? fmt::format("who had {}:{}", address, *options.port)
                      : "who had the ports of " + address;
}

int print_holdings(const EventOptions& options) {
  const LookupAnswer answer = wait_for_answer(options);
  for (const Holding& holding : answer.holdings) print_holding(holding, options.prints_json);
  flush_standard_output();
  const std::string time_text = options.time ? " at " + format_time(*options.time) : "";
  const std::string question = describe_question(options);
  for (const UnknownInterval& interval : answer.unknown_intervals) {
    fmt::print(stderr, "The collected events cannot determine {}{}: {}.\n", question,
               options.time ? time_text : describe_interval(interval), interval.cause);
  }
  // The files never cover an unbounded range, so there any holder is a success.
  const bool is_bounded = options.time || (options.filter.since && options.filter.until);
  if (!answer.unknown_intervals.empty() && (is_bounded || answer.holdings.empty())) {
    return kExitUnknownSubscriber;
  }
  if (!answer.holdings.empty()) return kExitSuccess;
  fmt::print(stderr, "The collected events name no subscriber {}{}.\n", question, time_text);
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
  const int subject_count = (options.public_address ? 1 : 0) +
                            (options.subscriber_address ? 1 : 0) + (options.imsi ? 1 : 0);
  if (options.port && !options.public_address) throw InputError("--port needs --public-ip");
  if (subject_count == 0 && !options.time) return print_events(options);
  if (subject_count != 1)
    throw InputError("a look-up needs exactly one of --public-ip, --subscriber-ip and --imsi");
  if (filter.event_type || filter.address) {
    throw InputError("a look-up cannot be combined with --type or --address");
  }
  if (options.imsi && options.imsi->empty()) throw InputError("--imsi is empty");
  if (options.time && (filter.since || filter.until)) {
    throw InputError("--at cannot be combined with --since or --until");
  }
  try {
    return print_holdings(options);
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
  events.add_option("--subscriber-ip ADDRESS", options.subscriber_address,
                    "Instead, name the person who had this private address or IPv6 /64");
  events.add_option("--imsi IMSI", options.imsi, "Instead, list this person's sessions and leases");
  events.add_option("--at TIME", options.time,
                    "The time of a look-up (default: from --since to --until)");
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
