#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <tuple>
#include <vector>

#include "base/monotonic_time.h"

namespace chainkeeper::simulation {

// Runs tasks in simulated time, which starts at zero. Tasks of equal time run in scheduling order.
class Scheduler {
 public:
  using Task = std::function<void()>;

  Duration get_time() const { return time_; }

  void schedule_at(Duration time, Task task) {
    events_.push_back({std::max(time, time_), ++event_count_, std::move(task)});
    std::ranges::push_heap(events_, is_later);
  }
  void schedule_after(Duration delay, Task task) { schedule_at(time_ + delay, std::move(task)); }

  void run_for(Duration duration) {
    const Duration end = time_ + duration;
    while (!events_.empty() && events_.front().time <= end) {
      std::ranges::pop_heap(events_, is_later);
      const Event event = std::move(events_.back());
      events_.pop_back();
      time_ = event.time;
      event.task();
    }
    time_ = end;
  }

 private:
  struct Event {
    Duration time;
    std::uint64_t order = 0;
    Task task;
  };

  static bool is_later(const Event& left, const Event& right) {
    return std::tie(left.time, left.order) > std::tie(right.time, right.order);
  }

  std::vector<Event> events_;
  Duration time_{};
  std::uint64_t event_count_ = 0;
};

}  // namespace chainkeeper::simulation
