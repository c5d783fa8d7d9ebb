#pragma once

namespace chainkeeper {

// While it exists, this thread's monotonic clock advances by 1 us per reading, however slow the
// machine is. Waits in the kernel still take real time.
class SteppingClock {
 public:
  SteppingClock();
  ~SteppingClock();
  SteppingClock(const SteppingClock&) = delete;
  SteppingClock& operator=(const SteppingClock&) = delete;
};

}  // namespace chainkeeper
