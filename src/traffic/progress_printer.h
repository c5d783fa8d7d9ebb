#pragma once

#include <cstdint>
#include <cstdio>
#include <string_view>

#include <fmt/core.h>

#include "net/socket_transport.h"

namespace chainkeeper {

// Prints a line to standard error every two seconds, so a short step prints nothing.
class ProgressPrinter {
 public:
  void report_count(std::string_view verb, std::uint64_t count, std::uint64_t total_count) {
    const MonotonicTime now = get_monotonic_time();
    if (now < next_time_) return;
    next_time_ = now + kInterval;
    fmt::print(stderr, "{} {} of {} packets ({}%)\n", verb, count, total_count,
               100 * count / std::max<std::uint64_t>(total_count, 1));
  }

 private:
  static constexpr Duration kInterval = 2s;

  MonotonicTime next_time_ = get_monotonic_time() + kInterval;
};

}  // namespace chainkeeper
