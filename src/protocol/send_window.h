#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "protocol/edge_frames.h"

namespace chainkeeper {

// The sending side of an edge stream: what is in flight, and how much may be. The window doubles
// per round trip until the first loss, then grows linearly, and halves on each loss.
class SendWindow {
 public:
  EdgeSequence get_next() const { return next_; }
  std::uint32_t get_epoch() const { return epoch_; }
  bool is_open() const { return in_flight_byte_count_ < window_byte_count_; }

  void add_frame(EdgeSequence end, std::size_t byte_count) {
    next_ = end;
    frames_.push_back({end, byte_count + kFrameOverheadBytes});
    in_flight_byte_count_ += frames_.back().byte_count;
  }

  // Returns true if the sender must go back to `feedback.received`.
  bool handle_feedback(const StreamFeedback& feedback) {
    for (; !frames_.empty() && frames_.front().end <= feedback.received; frames_.pop_front()) {
      const std::size_t byte_count = frames_.front().byte_count;
      const std::size_t growth = window_byte_count_ < threshold_byte_count_
                                     ? byte_count
                                     : byte_count * kMinWindowBytes / window_byte_count_;
      window_byte_count_ = std::min(window_byte_count_ + growth, kMaxWindowBytes);
      in_flight_byte_count_ -= byte_count;
    }
    next_ = std::max(next_, feedback.received);
    if (feedback.gap_epoch != epoch_ || feedback.received == next_) return false;
    threshold_byte_count_ = window_byte_count_ = std::max(window_byte_count_ / 2, kMinWindowBytes);
    restart(feedback.received);
    return true;
  }

  void restart(EdgeSequence next) {
    next_ = next;
    ++epoch_;
    frames_.clear();
    in_flight_byte_count_ = 0;
  }

 private:
  static constexpr std::size_t kMinWindowBytes = std::size_t{64} << 10U;
  static constexpr std::size_t kMaxWindowBytes = std::size_t{4} << 20U;
  // What a datagram takes in the receiver's socket buffer beyond its own bytes.
  static constexpr std::size_t kFrameOverheadBytes = 768;

  struct Frame {
    EdgeSequence end = 0;
    std::size_t byte_count = 0;
  };

  std::deque<Frame> frames_;
  EdgeSequence next_ = 0;
  std::uint32_t epoch_ = 1;
  std::size_t in_flight_byte_count_ = 0;
  std::size_t window_byte_count_ = 4 * kMinWindowBytes;
  std::size_t threshold_byte_count_ = kMaxWindowBytes;
};

}  // namespace chainkeeper
