#include "verify/event_checker.h"

#include <nlohmann/json.hpp>

namespace chainkeeper {

EventChecker::EventChecker(const ClusterLayout& layout,
                           const std::vector<FunctionEvent>& logged_events) {
  for (const FunctionConfig& function : layout.functions) sources_.try_emplace(function.id);
  for (const FunctionEvent& event : logged_events) {
    if (!sources_.contains(event.function_id) || to_index(event.phase) >= kPhaseCount) {
      throw Violation(fmt::format("an event names function {} and phase {}", event.function_id,
                                  to_index(event.phase)));
    }
    if (event.kind == EventKind::kRefusalNotice) {
      const std::uint64_t sequence = Json::parse(event.json).at("sequence");
      sources_[event.function_id][to_index(event.phase)].refusals[sequence] =
          sequence + event.count;
    } else {
      get_stream(event).events.push_back(&event);
    }
  }
}

std::uint64_t EventChecker::check_events(ByteView expected_events) {
  std::uint64_t event_count = 0;
  visit_logged_events(expected_events, [&](const LoggedEvent& logged) {
    const auto& expected = std::get<FunctionEvent>(logged);
    if (expected.kind == EventKind::kRefusalNotice) return;
    Stream& stream = get_stream(expected);
    if (stream.next_index == stream.events.size()) {
      throw Violation(fmt::format("the log lacks the event {}", expected.json));
    }
    const FunctionEvent& actual = *stream.events[stream.next_index];
    if (actual.kind == EventKind::kDiscardNotice) {
      if (++stream.discarded_count < actual.count) return;
      stream.discarded_count = 0;
    } else if (actual.json == expected.json) {
      ++event_count;
    } else {
      throw Violation(
          fmt::format("the log has the event {}, expected {}", actual.json, expected.json));
    }
    ++stream.next_index;
  });
  return event_count;
}

void EventChecker::check_end() const {
  for (const auto& [function_id, phases] : sources_) {
    for (const Source& source : phases) {
      for (const Stream* stream : {&source.records, &source.events}) {
        if (stream->next_index == stream->events.size()) continue;
        throw Violation(fmt::format("the log has the unexpected event {}",
                                    stream->events[stream->next_index]->json));
      }
    }
  }
}

EventChecker::Stream& EventChecker::get_stream(const FunctionEvent& event) {
  Source& source = sources_[event.function_id][to_index(event.phase)];
  return event.kind == EventKind::kRecord ? source.records : source.events;
}

}  // namespace chainkeeper
