#include "collector/time_reports.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "base/monotonic_time.h"
#include "collector/event_query.h"
#include "protocol/types.h"

namespace chainkeeper {
namespace {

// Sums of a time and a few such durations do not overflow.
Duration convert_seconds(double seconds) {
  const double limit = to_seconds(kNever.time_since_epoch()) / 8;
  return std::chrono::ceil<Duration>(
      std::chrono::duration<double>(std::clamp(seconds, -limit, limit)));
}

}  // namespace

bool is_time_report(std::string_view event_type) {
  return std::ranges::find(kTimeReportTypes, event_type) != kTimeReportTypes.end();
}

TimeInterval get_reported_interval(const Json& report) {
  const Time time = parse_time_field(report, "timestamp");
  if (report.at("event_type") == kClockOffsetEvent) {
    const Duration margin = abs(get_clock_offset(report)) + 2 * kClockOffsetInterval;
    return {time - margin, time + margin};
  }
  // A packet waits in an edge for at most the timeout before its delay, and is sent at most that
  // long after the last report.
  const Duration margin = get_edge_timeout(report) + 1s;
  return {std::min(time, parse_time_field(report, "since")) - margin,
          std::max(time, parse_time_field(report, "until")) + margin};
}

// The events of earlier releases lack the field.
Duration get_edge_timeout(const Json& report) {
  return convert_seconds(report.value("edge_timeout_seconds", to_seconds(Timeouts{}.edge_timeout)));
}

Duration get_clock_offset(const Json& report) {
  return convert_seconds(report.at("offset_seconds"));
}

}  // namespace chainkeeper
