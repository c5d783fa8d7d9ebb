// The events that say how far stamp times were from the times at which packets left. There can be
// millions, so a look-up reads only those near its own time.
#pragma once

#include <array>
#include <string_view>

#include "chainkeeper/table.h"
#include "collector/port_history.h"
#include "runtime/event.h"

namespace chainkeeper {

inline constexpr std::array kTimeReportTypes{kPacketsDelayedEvent, kClockOffsetEvent};

bool is_time_report(std::string_view event_type);

// Returns an interval outside which the report changes no answer, whether the query is in stamp
// time or in wall-clock time, unless another report connects them.
TimeInterval get_reported_interval(const Json& report);

// Returns the `edge_timeout` of the store node that wrote a kPacketsDelayedEvent.
Duration get_edge_timeout(const Json& report);

// Returns stamp time minus wall-clock time, of a kClockOffsetEvent.
Duration get_clock_offset(const Json& report);

}  // namespace chainkeeper
