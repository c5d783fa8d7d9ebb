#pragma once

#include <deque>
#include <functional>

#include "simulation/scheduler.h"

namespace chainkeeper::simulation {

// CPUs that processes share. They get their time slices in the order of their requests.
class CpuPool {
 public:
  // Runs at the start of a time slice, and returns its length.
  using Job = std::function<Duration()>;

  CpuPool(Scheduler& scheduler, int cpu_count) : scheduler_(scheduler), idle_count_(cpu_count) {}

  void request_cpu(Job job) {
    jobs_.push_back(std::move(job));
    start_job();
  }

 private:
  void start_job() {
    if (idle_count_ == 0 || jobs_.empty()) return;
    --idle_count_;
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    scheduler_.schedule_after(job(), [this] {
      ++idle_count_;
      start_job();
    });
  }

  Scheduler& scheduler_;
  int idle_count_;
  std::deque<Job> jobs_;
};

}  // namespace chainkeeper::simulation
