#include "runtime/event.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/json_text.h"

namespace chainkeeper {

std::string format_event(Time time, std::string_view event_type, std::uint32_t partition,
                         std::uint64_t sequence, const Json& fields) {
  std::string json =
      fmt::format(R"({{"timestamp":"{}","event_type":{},"partition":{},"sequence":{})",
                  format_time(time), format_json_line(event_type), partition, sequence);
  json += fields.empty() ? "}" : format_json_line(fields).replace(0, 1, ",");
  return json;
}

FunctionEvent format_discard_notice(const DiscardNotice& notice) {
  return {notice.function_id, notice.phase,
          format_event(notice.time, "events_discarded", notice.partition, notice.sequence,
                       {{"function_index", notice.function_id}, {"count", notice.count}}),
          EventKind::kDiscardNotice, notice.count};
}

std::string format_shard_errors(const ShardErrors& errors, std::uint8_t function_id,
                                std::uint16_t shard, Time time, std::uint32_t partition,
                                std::uint64_t sequence) {
  return format_event(time, kFunctionErrorEvent, partition, sequence,
                      {{"function_index", function_id},
                       {"message", errors.first_message},
                       {"shard", shard},
                       {"count", errors.count}});
}

const std::string* find_event_json(const LoggedEvent& event) {
  if (const auto* emitted = std::get_if<FunctionEvent>(&event)) return &emitted->json;
  const auto* reported = std::get_if<StoreEvent>(&event);
  return reported == nullptr ? nullptr : &reported->json;
}

}  // namespace chainkeeper
