#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "chainkeeper/bytes.h"
#include "gateway/kernel_time.h"
#include "net/file_descriptor.h"

namespace chainkeeper {

// The times at which the kernel has queued packets on a TUN device, whose reads have no timestamps.
// A packet socket records each packet's headers and time, also while the process is stopped. A
// queue yields a subsequence of that log, so its reader finds each packet after the previous one.
// The methods are thread-safe. See journal/gateway-arrival-order.md.
class ArrivalLog {
 public:
  // The index of the first entry that a queue can still yield.
  using Cursor = std::uint64_t;

  // Records the first `capacity` packets of a pause. `device` is in the calling thread's network
  // namespace. Throws std::system_error.
  ArrivalLog(const std::string& device, std::size_t capacity);

  // Advances `cursor` past the entry of `packet`, as read from the device, and returns its time.
  std::optional<MonotonicTime> find_arrival_time(ByteView packet, Cursor& cursor);

  // A queue that is empty after this call has the result as its cursor. That skips the entries of
  // dropped packets, which later packets may equal.
  Cursor get_end();

 private:
  struct Entry {
    std::uint64_t fingerprint = 0;
    MonotonicTime time;
  };

  void read_ring();

  FileDescriptor socket_;
  std::size_t frame_count_;
  std::shared_ptr<std::uint8_t> ring_;

  std::mutex mutex_;
  KernelTimeConverter converter_;
  std::deque<Entry> entries_;  // The latest: a full ring, and as many that follow it.
  Cursor end_ = 0;
};

}  // namespace chainkeeper
