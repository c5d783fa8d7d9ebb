#include "verify/event_checker.h"

namespace chainkeeper {

EventChecker::EventChecker(const ClusterLayout& layout,
                           const std::vector<FunctionEvent>& logged_events)
    : streams_(layout.functions.size()) {
  for (const FunctionEvent& event : logged_events) {
    if (event.function_index >= streams_.size() || to_index(event.phase) >= kPhaseCount) {
      throw Violation(fmt::format("an event names function {} and phase {}", event.function_index,
                                  to_index(event.phase)));
    }
    streams_[event.function_index][to_index(event.phase)].events.push_back(&event);
  }
}

std::uint64_t EventChecker::check_events(ByteView expected_events) {
  std::uint64_t event_count = 0;
  visit_logged_events(expected_events, [&](const LoggedEvent& logged) {
    const auto& expected = std::get<FunctionEvent>(logged);
    Stream& stream = streams_[expected.function_index][to_index(expected.phase)];
    if (stream.next_index == stream.events.size()) {
      throw Violation(fmt::format("the log lacks the event {}", expected.json));
    }
    const std::string& json = stream.events[stream.next_index++]->json;
    if (json != expected.json) {
      throw Violation(fmt::format("the log has the event {}, expected {}", json, expected.json));
    }
    ++event_count;
  });
  return event_count;
}

void EventChecker::check_end() const {
  for (const auto& phases : streams_) {
    for (const Stream& stream : phases) {
      if (stream.next_index < stream.events.size()) {
        throw Violation(fmt::format("the log has the unexpected event {}",
                                    stream.events[stream.next_index]->json));
      }
    }
  }
}

}  // namespace chainkeeper
