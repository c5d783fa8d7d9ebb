// `events` searches the collectors' files.
#include <iostream>

#include <fmt/core.h>

#include "base/json_text.h"
#include "cli/cluster_options.h"
#include "cli/commands.h"
#include "cli/holding_output.h"
#include "cli/lease_lookup.h"
#include "cli/output.h"
#include "collector/event_query.h"

namespace chainkeeper {
namespace {

struct EventOptions {
  ClusterOptions cluster;
  std::vector<std::filesystem::path> directories;
  EventFilter filter;
  LeaseQuestion question;
  bool prints_json = false;
};

std::vector<std::filesystem::path> list_directories(const EventOptions& options) {
  if (!options.directories.empty()) return options.directories;
  return {get_cluster_directory(options.cluster).get_events_directory()};
}

int print_holdings(const EventOptions& options) {
  const LeaseAnswer answer = look_up_lease(list_directories(options), options.question);
  for (const Holding& holding : answer.holdings) print_holding(holding, options.prints_json);
  flush_standard_output();
  for (const std::string& message : answer.messages) fmt::print(stderr, "{}\n", message);
  return answer.exit_status;
}

int print_events(const EventOptions& options) {
  EventFilter filter = options.filter;
  filter.since = options.question.since;
  filter.until = options.question.until;
  bool has_match = false;
  visit_events(list_directories(options), filter, [&](std::string_view line) {
    has_match = true;
    fmt::print("{}\n", escape_terminal_controls(line));
  });
  if (!has_match) fmt::print(stderr, "No event matches.\n");
  return kExitSuccess;
}

int run_events(const EventOptions& options) {
  check_lease_question(options.question);
  if (!options.question.is_lookup()) return print_events(options);
  if (options.filter.event_type || options.filter.address) {
    throw InputError("a look-up cannot be combined with --type or --address");
  }
  try {
    return print_holdings(options);
  } catch (const InputError&) {
    throw;
  } catch (const std::exception& error) {
    // Lost output would otherwise give kExitFailure, which means that nobody had the port.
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
  events.add_option("--since TIME", options.question.since, "Such as 2027-01-07T11:04:57Z");
  events.add_option("--until TIME", options.question.until, "Exclusive");
  events.add_option("--public-ip ADDRESS", options.question.public_address,
                    "Instead of listing events, name the subscriber who had this address");
  events.add_option("--port PORT", options.question.port,
                    "... and this port (default: every port)");
  events.add_option("--subscriber-ip ADDRESS", options.question.subscriber_address,
                    "Instead, name the person who had this private address or IPv6 /64");
  events.add_option("--imsi IMSI", options.question.imsi,
                    "Instead, list this person's sessions and leases");
  events.add_option("--at TIME", options.question.time,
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
