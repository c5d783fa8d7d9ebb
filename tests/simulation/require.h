#pragma once

#include <fmt/core.h>

#include "verify/history.h"

namespace chainkeeper::simulation {

// Throws Violation unless `condition` holds.
template <typename... Arguments>
void require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace chainkeeper::simulation
