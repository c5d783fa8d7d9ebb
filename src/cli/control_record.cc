#include "cli/control_record.h"

#include <limits>
#include <stdexcept>
#include <thread>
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
std::vector<Json> select_stamp_events(const std::vector<std::string>& events,
                                      const Outcome& outcome) {
  const std::string sequence_field = fmt::format(R"("sequence":{})", outcome.sequence);
  std::vector<Json> selected;
  for (const std::string& text : events) {
    if (text.find(sequence_field) == std::string::npos) continue;
    Json event = Json::parse(text);
    if (event["sequence"] == outcome.sequence && event["timestamp"] == format_time(outcome.time)) {
      selected.push_back(std::move(event));
    }
  }
  return selected;
}

ControlResult execute_command_texts(RecordSender& sender, std::uint32_t partition,
                                    FunctionId function_id, const CommandTexts& texts) {
  const auto body = make_command_body(function_id, texts.command, texts.audit);
  if (body.size() > kMaxPacketBytes) {
    throw InputError(fmt::format("the command has {} bytes, and the limit is {}", body.size() - 1,
                                 kMaxPacketBytes - 1));
  }
  return execute_control_record(sender, partition, {RecordKind::kCommand, {}, body});
}

std::string find_error_message(const std::vector<Json>& events) {
  for (const Json& event : events) {
    if (event.at("event_type") == "function_error") return event.value("message", "");
  }
  return "the callback failed; `events` shows the cause as a function_error";
}

}  // namespace

RecordSender::Result SessionSender::send_record(std::uint32_t partition, const Record& record) {
  std::vector<std::string> event_texts;
  start_reading_events(session_, partition, event_texts);
  const EventReader& reader = session_.client.get_event_reader();
  session_.run_until([&] { return reader.has_read_up_to(partition, 0, {}); }, get_timeout(),
                     fmt::format("partition {} answered; nothing was changed", partition));
  event_texts.clear();
  const std::uint64_t missed_count = reader.get_missed_count();

  std::optional<Outcome> outcome;
  EdgeClient& edge = session_.client.get_edge();
  edge.set_outcome_handler([&](std::uint32_t, const Outcome& received) { outcome = received; });
  const auto is_done = [&] {
    return outcome && (outcome->verdict == Verdict::kLost ||
                       reader.has_read_up_to(partition, outcome->sequence + 1, outcome->time));
  };
  edge.submit_record(partition, record);
  edge.flush();
  session_.run_until(is_done, get_timeout(), "the command was confirmed; it may still take effect");
  // The partition keeps the outcome until the edge has acknowledged it.
  session_.run_for(kAcknowledgementTime);
  std::vector<Json> events = select_stamp_events(event_texts, *outcome);
  if (events.empty() && reader.get_missed_count() != missed_count) return {*outcome};
  return {*outcome, std::move(events)};
}

ControlResult execute_control_record(RecordSender& sender, std::uint32_t partition,
                                     const Record& record) {
  const MonotonicTime deadline = get_monotonic_time() + sender.get_timeout();
  RecordSender::Result result = sender.send_record(partition, record);
  const Outcome& outcome = result.outcome;
  // The cluster's description names a new function before every partition runs it.
  while (outcome.verdict == Verdict::kDrop && outcome.drop_stage == kParserStage) {
    std::this_thread::sleep_for(kRepeatInterval);
    if (get_monotonic_time() >= deadline) {
      throw std::runtime_error(fmt::format(
          "partition {} does not run the function, which a reload is adding or has removed; "
          "nothing was changed",
          partition));
    }
    result = sender.send_record(partition, record);
  }
  if (outcome.verdict == Verdict::kLost) {
    throw std::runtime_error("the result of the command was lost; check it with `state`");
  }
  if (outcome.verdict == Verdict::kDrop) {
    throw InputError(fmt::format(
        "{}: {}",
        get_drop_name(sender.get_cluster().access.layout, {}, outcome.drop_stage, 0).stage,
        find_error_message(result.events.value_or(std::vector<Json>()))));
  }
  return {{{"partition", partition},
           {"sequence", outcome.sequence},
           {"timestamp", format_time(outcome.time)}},
          std::move(result.events)};
}

ControlResult execute_function_command(RecordSender& sender, const IpAddress& address,
                                       FunctionId function_id, const Json& command,
                                       const Json& audit) {
  return execute_command_texts(
      sender, sender.get_cluster().plan.get_partition(address), function_id,
      {format_json_line(command), audit.is_null() ? "" : format_json_line(audit)});
}

void write_audit_record(RecordSender& sender, std::uint32_t partition, const Json& fields) {
  execute_command_texts(sender, partition, sender.get_cluster().chain.functions.front().id,
                        {"", format_json_line(fields)});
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

Json parse_user_json(std::string_view text) {
  // Printing a value recurses once for each level.
  constexpr int kMaxDepth = 64;
  try {
    return Json::parse(text, [](int depth, Json::parse_event_t, Json&) {
      if (depth > kMaxDepth)
        throw InputError(fmt::format("JSON: has over {} levels", int{kMaxDepth}));
      return true;
    });
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("JSON: {}", error.what()));
  }
}

}  // namespace chainkeeper
