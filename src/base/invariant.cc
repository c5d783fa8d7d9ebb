#include "base/invariant.h"

#include <cstdio>
#include <cstdlib>

namespace chainkeeper {

void abort_on_violation(const char* file, int line, const char* condition,
                        std::string_view message) {
  fmt::print(stderr, "{}:{}: invariant `{}` violated: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace chainkeeper
