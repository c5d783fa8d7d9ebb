#include "runtime/reserved_events.h"

#include <algorithm>
#include <array>
#include <stdexcept>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "runtime/event.h"

namespace chainkeeper {
namespace {

constexpr auto kSystemEventTypes = std::to_array<std::string_view>(
    {kPartitionRecoveredEvent, kFunctionErrorEvent, kChainChangedEvent, kBuildChangedEvent,
     kClockOffsetEvent, kTimerBacklogEvent, kPacketsDelayedEvent, kAuditEvent, "events_discarded",
     "cluster_start", "file_start"});

constexpr auto kReservedEventKeys = std::to_array<std::string_view>(
    {"timestamp", "event_type", "partition", "sequence", "timer_deadline", "line_hash"});

bool is_lease_record_type(std::string_view event_type) {
  return event_type == "accounting" || event_type == "session" || event_type.ends_with("nat_block");
}

}  // namespace

void check_function_event(std::string_view event_type, const Json& fields, bool owns_leases) {
  if (std::ranges::count(kSystemEventTypes, event_type) > 0 ||
      (!owns_leases && is_lease_record_type(event_type))) {
    throw std::logic_error(
        fmt::format("the event_type \"{}\" is reserved; choose another", event_type));
  }
  for (auto field = fields.begin(); field != fields.end(); ++field) {
    if (std::ranges::count(kReservedEventKeys, field.key()) > 0) {
      throw std::logic_error(fmt::format(
          "the key \"{}\" of the event \"{}\" is reserved; rename it", field.key(), event_type));
    }
  }
}

}  // namespace chainkeeper
