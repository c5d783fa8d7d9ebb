#include "cli/control_record.h"

#include <limits>
#include <stdexcept>
#include <utility>

#include <fmt/format.h>

#include "base/json_text.h"

namespace chainkeeper {
namespace {

constexpr Duration kAcknowledgementTime = 30ms;
constexpr Duration kRepeatInterval = 100ms;

// Only the events of `partition` matter, and the collector may acknowledge them first.
void start_reading_events(ClusterSession& session, std::uint32_t partition,
                          std::vector<std::string>& events) {
  std::vector<EventReader::Cursor> cursors(session.cluster.plan.partition_count,
                                           EventPosition{std::numeric_limits<Generation>::max()});
  cursors[partition] = EventPosition{};
  session.client.get_event_reader().start(
      [&events, partition](std::uint32_t origin, const LoggedEvent& logged) {
        const auto* event = std::get_if<FunctionEvent>(&logged);
        if (origin == partition && event != nullptr) events.push_back(event->json);
      },
      cursors);
}

// The events of timers just before a record have its sequence too, but their own time.
std::vector<Json> select_stamp_events(const std::vector<std::string>& events, const Json& stamp) {
  const std::string sequence_field = R"("sequence":)" + stamp.at("sequence").dump();
  std::vector<Json> selected;
  for (const std::string& text : events) {
    if (text.find(sequence_field) == std::string::npos) continue;
    Json event = Json::parse(text);
    if (event["sequence"] == stamp.at("sequence") && event["timestamp"] == stamp.at("timestamp")) {
      selected.push_back(std::move(event));
    }
  }
  return selected;
}

std::string find_error_message(const std::vector<Json>& events) {
  for (const Json& event : events) {
    if (event.at("event_type") == "function_error") return event.value("message", "");
  }
  return "the callback failed; `events` shows the cause as a function_error";
}

}  // namespace

ControlResult execute_control_record(ClusterSession& session, const IpAddress& address,
                                     const Record& record, Duration timeout) {
  const std::uint32_t partition = session.cluster.plan.get_partition(address);
  std::vector<std::string> event_texts;
  start_reading_events(session, partition, event_texts);
  const EventReader& reader = session.client.get_event_reader();
  session.run_until([&] { return reader.has_read_up_to(partition, 0, {}); }, timeout,
                    fmt::format("partition {} answered; nothing was changed", partition));
  event_texts.clear();
  const std::uint64_t missed_count = reader.get_missed_count();

  std::optional<Outcome> outcome;
  EdgeClient& edge = session.client.get_edge();
  edge.set_outcome_handler([&](std::uint32_t, const Outcome& received) { outcome = received; });
  const auto is_done = [&] {
    return outcome && (outcome->verdict == Verdict::kLost ||
                       reader.has_read_up_to(partition, outcome->sequence + 1, outcome->time));
  };
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  while (true) {
    edge.submit_record(partition, record);
    edge.flush();
    session.run_until(is_done, timeout, "the command was confirmed; it may still take effect");
    // The cluster's description names a new function before every partition runs it.
    if (outcome->verdict != Verdict::kDrop || outcome->drop_stage != kParserStage) break;
    session.run_for(kRepeatInterval);
    if (get_monotonic_time() >= deadline) {
      throw std::runtime_error(fmt::format(
          "partition {} does not run the function, which a reload is adding or has removed; "
          "nothing was changed",
          partition));
    }
    outcome.reset();
  }
  // The partition keeps the outcome until the edge has acknowledged it.
  session.run_for(kAcknowledgementTime);
  if (outcome->verdict == Verdict::kLost) {
    throw std::runtime_error("the result of the command was lost; check it with `state`");
  }

  ControlResult result{.stamp = {{"partition", partition},
                                 {"sequence", outcome->sequence},
                                 {"timestamp", format_time(outcome->time)}}};
  std::vector<Json> events = select_stamp_events(event_texts, result.stamp);
  if (outcome->verdict == Verdict::kDrop) {
    throw InputError(fmt::format(
        "{}: {}", get_drop_name(session.cluster.access.layout, {}, outcome->drop_stage, 0).stage,
        find_error_message(events)));
  }
  if (!events.empty() || reader.get_missed_count() == missed_count)
    result.events = std::move(events);
  return result;
}

ControlResult execute_function_command(ClusterSession& session, const IpAddress& address,
                                       FunctionId function_id, const Json& command,
                                       Duration timeout) {
  const std::string text = format_json_line(command);
  if (text.size() >= kMaxPacketBytes) {
    throw InputError(fmt::format("the command has {} bytes, and the limit is {}", text.size(),
                                 kMaxPacketBytes - 1));
  }
  return execute_control_record(
      session, address, {RecordKind::kCommand, {}, make_command_body(function_id, text)}, timeout);
}

IpAddress parse_host_address(const std::string& text) {
  const std::optional<Prefix> prefix = parse_prefix(text);
  if (prefix && (prefix->length == 128 ||
                 (prefix->length >= kMinSubscriberPrefixLength && prefix->length <= 64))) {
    return prefix->address;
  }
  throw InputError(fmt::format("\"{}\" is not one IP address or one IPv6 /64 to /48", text));
}

FunctionId select_function(const Chain& chain, std::string_view type, std::string_view name) {
  std::vector<FunctionId> matches;
  for (const FunctionConfig& function : chain.functions) {
    if ((type.empty() || function.type == type) && (name.empty() || function.name == name)) {
      matches.push_back(function.id);
    }
  }
  if (matches.size() == 1) return matches.front();
  if (!matches.empty()) {
    throw InputError(
        fmt::format("the chain has several functions of type {}; use --function", type));
  }
  throw InputError(fmt::format("the chain has no {}{}", type.empty() ? "function" : type,
                               name.empty() ? "" : fmt::format(" named \"{}\"", name)));
}

}  // namespace chainkeeper
