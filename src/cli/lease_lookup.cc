#include "cli/lease_lookup.h"

#include <thread>

#include <fmt/core.h>

#include "base/json_text.h"
#include "chainkeeper/config.h"
#include "cli/command.h"
#include "net/socket_transport.h"

namespace chainkeeper {
namespace {

// A look-up of a time this close to the present waits for a running collector to cover it.
constexpr Duration kMaxCollectionDelay = 3s;
constexpr Duration kLookupRetryInterval = 100ms;

std::string describe_interval(const TimeInterval& interval) {
  return (interval.start == Time{} ? "" : " from " + format_time(interval.start)) +
         (interval.end == kNever ? "" : " until " + format_time(interval.end));
}

// An IPv6 address is not translated, so it is both the public address and the subscriber's.
std::optional<IpAddress> find_subscriber_address(const LeaseQuestion& question) {
  const bool is_ipv6 = question.public_address && !question.public_address->is_ipv4();
  return is_ipv6 ? question.public_address : question.subscriber_address;
}

LookupAnswer wait_for_answer(const std::vector<std::filesystem::path>& directories,
                             const LeaseQuestion& question) {
  const PortQuery query{question.public_address.value_or(IpAddress{}),
                        question.port,
                        question.time,
                        {question.since.value_or(Time{}), question.until.value_or(kNever)}};
  const std::optional<IpAddress> subscriber = find_subscriber_address(question);
  const MonotonicTime deadline = get_monotonic_time() + kMaxCollectionDelay;
  while (true) {
    const Time start_time = std::chrono::system_clock::now();
    LookupAnswer answer =
        question.imsi ? look_up_imsi(directories, *question.imsi, query.get_range())
        : subscriber  ? look_up_subscriber(directories, *subscriber, query.get_range())
                      : look_up_port(directories, query);
    if (question.imsi && answer.holdings.empty())
      answer.unknown_intervals.push_back({query.get_range(), "they show no session then"});
    if (answer.unknown_intervals.empty() ||
        get_monotonic_time() + kLookupRetryInterval >= deadline ||
        abs(start_time - query.get_range().end) > kMaxCollectionDelay) {
      return answer;
    }
    std::this_thread::sleep_for(kLookupRetryInterval);
  }
}

std::string describe_question(const LeaseQuestion& question) {
  if (question.imsi) return "what IMSI " + escape_terminal_controls(*question.imsi) + " had";
  if (const auto subscriber = find_subscriber_address(question))
    return "who had " + format_host_key(get_host_key(*subscriber));
  const std::string address = to_string(*question.public_address);
  return question.port ? fmt::format("who had {}:{}", address, *question.port)
                       : "who had the ports of " + address;
}

LeaseAnswer judge_answer(LookupAnswer found, const LeaseQuestion& question) {
  LeaseAnswer answer{std::move(found.holdings)};
  const std::string time_text = question.time ? " at " + format_time(*question.time) : "";
  const std::string subject = describe_question(question);
  for (const UnknownInterval& interval : found.unknown_intervals) {
    answer.messages.push_back(
        fmt::format("The collected events cannot determine {}{}: {}.", subject,
                    question.time ? time_text : describe_interval(interval), interval.cause));
  }
  // The files never cover an unbounded range, so there any holder is a success.
  const bool is_bounded = question.time || (question.since && question.until);
  if (!found.unknown_intervals.empty() && (is_bounded || answer.holdings.empty())) {
    answer.exit_status = kExitUnknownSubscriber;
  } else if (answer.holdings.empty()) {
    answer.messages.push_back(
        fmt::format("The collected events name no subscriber {}{}.", subject, time_text));
    answer.exit_status = kExitFailure;
  }
  return answer;
}

}  // namespace

void check_lease_question(const LeaseQuestion& question) {
  if (question.since && question.until && *question.since >= *question.until) {
    throw InputError("--since must be earlier than --until");
  }
  if (!question.is_lookup()) return;
  if (question.port && !question.public_address) throw InputError("--port needs --public-ip");
  if ((question.public_address ? 1 : 0) + (question.subscriber_address ? 1 : 0) +
          (question.imsi ? 1 : 0) !=
      1) {
    throw InputError("a look-up needs exactly one of --public-ip, --subscriber-ip and --imsi");
  }
  if (question.imsi && question.imsi->empty()) throw InputError("--imsi is empty");
  if (question.time && (question.since || question.until)) {
    throw InputError("--at cannot be combined with --since or --until");
  }
}

LeaseAnswer look_up_lease(const std::vector<std::filesystem::path>& directories,
                          const LeaseQuestion& question) {
  try {
    return judge_answer(wait_for_answer(directories, question), question);
  } catch (const InputError&) {
    throw;
  } catch (const std::exception& error) {
    // It would otherwise give kExitFailure, which here means that nobody had the port.
    return {{}, {fmt::format("The look-up failed: {}", error.what())}, kExitUnknownSubscriber};
  }
}

}  // namespace chainkeeper
