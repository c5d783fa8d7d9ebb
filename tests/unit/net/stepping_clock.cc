#include "stepping_clock.h"

#include <optional>

#include "base/monotonic_time.h"

namespace chainkeeper {
namespace {

thread_local std::optional<MonotonicTime> stepping_time;

}  // namespace

// The linker's --wrap sends the calls of std::chrono::steady_clock::now to the second.
MonotonicTime read_real_clock() asm("__real__ZNSt6chrono3_V212steady_clock3nowEv");
MonotonicTime read_wrapped_clock() asm("__wrap__ZNSt6chrono3_V212steady_clock3nowEv");

MonotonicTime read_wrapped_clock() {
  return stepping_time ? *stepping_time += 1us : read_real_clock();
}

SteppingClock::SteppingClock() { stepping_time = read_real_clock(); }

SteppingClock::~SteppingClock() { stepping_time.reset(); }

}  // namespace chainkeeper
