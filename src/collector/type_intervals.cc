#include "collector/type_intervals.h"

#include <nlohmann/json.hpp>

#include "collector/event_query.h"
#include "collector/time_reports.h"

namespace chainkeeper {

void TypeIntervalBuilder::add_event(std::string_view line, const EventPrefix& prefix) {
  auto found = timestamps_.find(prefix.event_type);
  if (found == timestamps_.end()) {
    found = timestamps_.try_emplace(std::string(prefix.event_type), prefix.timestamp, "").first;
  }
  auto& [first, last] = found->second;
  if (prefix.timestamp < first) first = prefix.timestamp;
  if (prefix.timestamp > last) last = prefix.timestamp;
  if (is_time_report(prefix.event_type)) {
    extend_interval(reported_intervals_.try_emplace(found->first, kEmptyInterval).first->second,
                    get_reported_interval(Json::parse(line)));
  } else if (is_late_session_end(prefix)) {
    reported_intervals_[std::string(kLateSessionEndType)] = {};
  }
}

TypeIntervals TypeIntervalBuilder::get_intervals() const {
  TypeIntervals intervals = reported_intervals_;
  for (const auto& [type, timestamps] : timestamps_) {
    extend_interval(
        intervals.try_emplace(type, kEmptyInterval).first->second,
        {parse_time(timestamps.first), parse_time(timestamps.second) + kTimestampResolution});
  }
  return intervals;
}

}  // namespace chainkeeper
