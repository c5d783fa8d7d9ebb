#pragma once

#include <sys/eventfd.h>

#include <functional>
#include <mutex>
#include <vector>

#include "net/socket_transport.h"

namespace chainkeeper {

// Lets other threads run functions on the thread of an event loop. The loop must not run after
// this object is destroyed.
class TaskQueue {
 public:
  explicit TaskQueue(SocketTransport& transport)
      : event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {
    transport.watch_descriptor(event_.get(), [this] { run_tasks(); });
  }

  void post_task(std::function<void()> task) {
    const std::scoped_lock lock(mutex_);
    if (tasks_.empty()) first_post_time_ = get_monotonic_time();
    tasks_.push_back(std::move(task));
    eventfd_write(event_.get(), 1);
  }

  // Returns for how long the event loop has left a task waiting. If none waits, it posts an empty
  // one, so regular calls notice a blocked loop.
  Duration probe_event_loop() {
    if (const std::scoped_lock lock(mutex_); !tasks_.empty()) {
      return get_monotonic_time() - first_post_time_;
    }
    post_task([] {});
    return {};
  }

 private:
  void run_tasks() {
    std::unique_lock lock(mutex_);
    eventfd_t count = 0;
    eventfd_read(event_.get(), &count);
    const std::vector<std::function<void()>> tasks = std::exchange(tasks_, {});
    lock.unlock();
    for (const auto& task : tasks) task();
  }

  FileDescriptor event_;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
  MonotonicTime first_post_time_;  // Of tasks_.
};

}  // namespace chainkeeper
