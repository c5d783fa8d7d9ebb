#include "collector/repeat_filter.h"

#include <nlohmann/json.hpp>

#include "chainkeeper/bytes.h"
#include "collector/event_line.h"
#include "runtime/event.h"

namespace chainkeeper {

bool RepeatFilter::is_boundary(std::string_view line) {
  const std::optional<EventPrefix> prefix = peek_prefix(line);
  return prefix && prefix->event_type == kPartitionRecoveredEvent;
}

bool RepeatFilter::check_repeat(std::string_view line) {
  const std::optional<EventPrefix> prefix = peek_prefix(line);
  if (!prefix) return false;
  auto& [recent_events, undone_counts] = partitions_[prefix->partition];
  if (prefix->event_type == kPartitionRecoveredEvent) {
    const Json recovery = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    // A partition that restarts empty has nothing to repeat.
    if (!recovery.contains("kept_until")) {
      partitions_.erase(prefix->partition);
      return false;
    }
    const std::uint64_t kept_sequence = get_kept_sequence(recovery);
    std::erase_if(recent_events, [&](const RecentEvent& event) {
      if (event.sequence >= kept_sequence) ++undone_counts[event.hash];
      return event.sequence >= kept_sequence;
    });
    return false;
  }
  // A deferred timer runs again at another time, and its deadline identifies it.
  const bool is_of_deferred_timer =
      prefix->fields.find(kTimerDeadlineKey) != std::string_view::npos;
  const char* start = is_of_deferred_timer ? prefix->event_type.data() : line.data();
  const std::uint64_t hash =
      hash_bytes(get_text_bytes(prefix->fields),
                 hash_bytes(get_text_bytes({start, prefix->event_type.end()})));
  while (recent_events.size() > kMaxRecentCount / partitions_.size()) recent_events.pop_front();
  recent_events.push_back({prefix->sequence, hash});
  const auto undone = undone_counts.find(hash);
  if (undone == undone_counts.end()) return false;
  if (--undone->second == 0) undone_counts.erase(undone);
  return true;
}

}  // namespace chainkeeper
