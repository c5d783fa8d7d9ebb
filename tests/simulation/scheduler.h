#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <queue>
#include <utility>
#include <vector>

#include "base/monotonic_time.h"

namespace chainkeeper::simulation {

// Runs tasks in simulated time, which starts at zero. Tasks of equal time run in scheduling order.
class Scheduler {
 public:
  using Task = std::function<void()>;

  Duration get_time() const { return time_; }

  void schedule_at(Duration time, Task task) {
    if (free_slots_.empty()) {
      free_slots_.push_back(tasks_.size());
      tasks_.emplace_back();
    }
    tasks_[free_slots_.back()] = std::move(task);
    events_.push({std::max(time, time_), ++event_count_, free_slots_.back()});
    free_slots_.pop_back();
  }
  void schedule_after(Duration delay, Task task) { schedule_at(time_ + delay, std::move(task)); }

  void run_for(Duration duration) {
    const Duration end = time_ + duration;
    while (!events_.empty() && events_.top().time <= end) {
      const Event event = events_.top();
      events_.pop();
      time_ = event.time;
      free_slots_.push_back(event.slot);
      std::exchange(tasks_[event.slot], nullptr)();
    }
    time_ = end;
  }

 private:
  struct Event {
    Duration time;
    std::uint64_t order = 0;
    std::size_t slot = 0;  // In tasks_, so that the heap moves only plain data.

    // The earliest event is the greatest.
    bool operator<(const Event& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  std::priority_queue<Event> events_;
  std::vector<Task> tasks_;
  std::vector<std::size_t> free_slots_;
  Duration time_{};
  std::uint64_t event_count_ = 0;
};

}  // namespace chainkeeper::simulation
