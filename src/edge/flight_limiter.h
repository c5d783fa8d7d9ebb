#pragma once

#include <deque>

#include "base/monotonic_time.h"
#include "protocol/edge_frames.h"

namespace chainkeeper {

// Bounds the bytes that an edge has sent to one partition and that have no outcome yet, so that a
// backlog waits in the edge. Inside the cluster it would overflow the caches of every node on its
// path, which doubles the cost of a packet, and a loaded partition would never catch up.
class FlightLimiter {
 public:
  // Four full batches, which keep the leader and the instance busy.
  static constexpr std::size_t kMaxBytes = std::size_t{2} << 20U;
  // An older frame does not count, so a long round trip or a failover still allows 1.6 Gbit/s.
  static constexpr Duration kMaxAge = 10ms;

  bool can_send_frame() const { return byte_count_ < kMaxBytes; }

  void record_frame(EdgeSequence end, std::size_t byte_count, MonotonicTime now) {
    frames_.push_back({end, byte_count, now});
    byte_count_ += byte_count;
  }

  // The records before `received` have their outcomes.
  void retire_frames(EdgeSequence received, MonotonicTime now) {
    for (; !frames_.empty(); frames_.pop_front()) {
      const Frame& frame = frames_.front();
      if (frame.end > received && now - frame.send_time < kMaxAge) return;
      byte_count_ -= frame.byte_count;
    }
  }

 private:
  struct Frame {
    EdgeSequence end = 0;
    std::size_t byte_count = 0;
    MonotonicTime send_time;
  };

  std::deque<Frame> frames_;
  std::size_t byte_count_ = 0;
};

}  // namespace chainkeeper
