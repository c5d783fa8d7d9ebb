#pragma once

#include <string_view>

#include <fmt/core.h>

namespace chainkeeper {

[[noreturn]] void abort_on_violation(const char* file, int line, const char* condition,
                                     std::string_view message);

}  // namespace chainkeeper

// Detects a programming error and aborts, in every build type. The arguments after `condition` are
// a format string and its values.
#define CHECK_INVARIANT(condition, ...)                                                            \
  do {                                                                                             \
    if (!(condition)) [[unlikely]] {                                                               \
      ::chainkeeper::abort_on_violation(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                              \
  } while (false)
