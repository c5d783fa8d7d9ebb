#pragma once

#include <atomic>
#include <cstdint>
#include <thread>
#include <vector>

#include "net/datagram_port.h"

namespace chainkeeper {

// Sends prepared datagrams while the thread that created it makes no progress, and before a fatal
// signal of that thread starts a core dump. A process that is paused as a whole sends none.
// Only that thread may use and destroy the object.
class HangNotifier {
 public:
  // `port` must outlive the object.
  explicit HangNotifier(DatagramPort& port);
  ~HangNotifier();
  HangNotifier(const HangNotifier&) = delete;
  HangNotifier& operator=(const HangNotifier&) = delete;

  // These two are as in Transport. The notices must be small control datagrams.
  void set_notices(std::vector<TaggedDatagram> notices);
  void set_tag(std::uint32_t tag, std::uint64_t suffix) {
    tag_.store(tag, std::memory_order_relaxed);
    suffix_.store(suffix, std::memory_order_relaxed);
  }
  void record_progress() { has_progress_.store(true, std::memory_order_relaxed); }

  // Async-signal-safe, and callable from any thread.
  void send_notices();

 private:
  void watch_progress(const std::stop_token& stop);

  DatagramPort& port_;
  std::atomic<bool> has_progress_ = true;
  std::atomic<std::uint32_t> tag_ = 0;
  std::atomic<std::uint64_t> suffix_ = 0;
  std::atomic_flag is_locked_;  // Guards notices_; a signal handler cannot use a mutex.
  std::vector<TaggedDatagram> notices_;
  std::jthread watchdog_;
};

}  // namespace chainkeeper
