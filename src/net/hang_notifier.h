#pragma once

#include <netinet/in.h>

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "base/shared_bytes.h"

namespace chainkeeper {

// Sends prepared datagrams while the thread that created it makes no progress, and before a fatal
// signal of that thread starts a core dump. A process that is paused as a whole sends none.
// Only that thread may use and destroy the object.
class HangNotifier {
 public:
  struct Notice {
    sockaddr_in recipient{};
    SharedBytes payload;
    std::uint32_t tag = 0;  // It is sent only while this is the current tag.
  };

  // `descriptor` is a UDP socket that outlives the object.
  explicit HangNotifier(int descriptor);
  ~HangNotifier();
  HangNotifier(const HangNotifier&) = delete;
  HangNotifier& operator=(const HangNotifier&) = delete;

  void set_notices(std::vector<Notice> notices);
  void set_tag(std::uint32_t tag) { tag_.store(tag, std::memory_order_relaxed); }
  void record_progress() { has_progress_.store(true, std::memory_order_relaxed); }

  // Async-signal-safe, and callable from any thread.
  void send_notices();

 private:
  void watch_progress(const std::stop_token& stop);

  int descriptor_;
  std::atomic<bool> has_progress_ = true;
  std::atomic<std::uint32_t> tag_ = 0;
  std::atomic_flag is_locked_;  // Guards notices_; a signal handler cannot use a mutex.
  std::vector<Notice> notices_;
  std::jthread watchdog_;
};

}  // namespace chainkeeper
