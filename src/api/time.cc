#include "chainkeeper/time.h"

#include <fmt/chrono.h>

namespace chainkeeper {

std::string format_time(Time time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const auto microseconds = std::chrono::floor<std::chrono::microseconds>(time - seconds);
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}+0000",
                     fmt::gmtime(static_cast<std::time_t>(seconds.time_since_epoch().count())),
                     microseconds.count());
}

}  // namespace chainkeeper
