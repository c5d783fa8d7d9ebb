#include <fmt/format.h>

#include "chainkeeper/determinism.h"
#include "runtime/event.h"

namespace chainkeeper {

std::optional<std::string> find_recovery_error(const FunctionRegistry& registry,
                                               std::string_view config,
                                               const std::vector<TimedInput>& inputs,
                                               const Harness::Files& files) {
  constexpr std::size_t kMaxCutCount = 16;
  // After the first, durable rows meet packets; in the second their timers run.
  for (const Duration outage : {Duration{}, Duration{std::chrono::hours{48}}}) {
    Harness harness(registry, config, files);
    const std::size_t cut_interval = inputs.size() / kMaxCutCount + 1;
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      harness.advance_time(inputs[index].delay);
      harness.send_batch({inputs[index].packet});
      if (index % cut_interval == 0) harness.cut_power(outage);
      for (const Json& event : harness.take_events()) {
        if (event.at("event_type") != kFunctionErrorEvent) continue;
        return fmt::format("with power cuts of {} s, at packet {}: {}",
                           outage / std::chrono::seconds{1}, index, event.dump());
      }
    }
  }
  return std::nullopt;
}

}  // namespace chainkeeper
