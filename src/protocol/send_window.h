#pragma once

#include <cstdint>
#include <deque>
#include <set>

#include <absl/functional/function_ref.h>

#include "base/shared_bytes.h"
#include "protocol/stream_headers.h"

namespace chainkeeper {

// The sending side of a DatagramStream: what is in flight, what is lost, and how much may be sent.
// The window doubles per round trip until the first loss, and then grows linearly. It shrinks in
// proportion to the lost bytes, so an overflow closes it, and sparse random loss does not.
class SendWindow {
 public:
  struct SentSegment {
    std::size_t byte_count = 0;
    std::uint16_t datagram_byte_count = 0;
  };

  // Sends the start of `bytes` in one datagram.
  using SegmentSender =
      absl::FunctionRef<SentSegment(std::uint64_t offset, std::uint32_t serial, ByteView bytes)>;

  explicit SendWindow(std::uint64_t first_offset) : base_(first_offset), end_(first_offset) {}

  bool is_open() const { return in_flight_byte_count_ < window_byte_count_; }
  std::uint64_t get_base() const { return base_; }
  std::uint64_t get_end() const { return end_; }
  std::uint32_t take_serial() { return ++last_serial_; }

  // Keeps `frame` until it is acknowledged.
  void send_frame(SharedBytes frame, SegmentSender send_segment);
  // Only those within the window count. After an overflow it is smaller than what was lost.
  bool has_lost_segments() const {
    return !lost_offsets_.empty() && *lost_offsets_.begin() < base_ + window_byte_count_;
  }
  void resend_lost_segments(SegmentSender send_segment);

  void acknowledge_frames(std::uint64_t received);
  // Returns the size of the largest datagram that `report` shows to be lost, or 0.
  std::size_t mark_lost_segments(std::uint64_t received, const LossReport& report);

  // Gives up the frames in flight.
  void discard_frames();

 private:
  static constexpr std::size_t kMinWindowBytes = std::size_t{64} << 10U;

  struct Segment {
    std::uint64_t get_end() const { return offset + bytes.size(); }
    // What its datagram takes in the receiver's socket buffer.
    std::size_t get_cost_bytes() const { return bytes.size() + 768; }

    std::uint64_t offset = 0;
    ByteView bytes;
    std::uint32_t serial = 0;  // Of its latest transmission.
    std::uint16_t datagram_byte_count = 0;
    bool is_resent = false;
  };

  Segment send_first_part(Segment& rest, SegmentSender send_segment);

  std::deque<SharedBytes> frames_;
  std::deque<Segment> segments_;  // They cover `frames_`, in order.
  std::uint64_t base_ = 0;
  std::uint64_t end_ = 0;
  std::set<std::uint64_t> lost_offsets_;  // Of segments.
  std::uint32_t last_serial_ = 0;
  std::size_t in_flight_byte_count_ = 0;
  std::size_t window_byte_count_ = 4 * kMinWindowBytes;
  bool has_seen_loss_ = false;
};

}  // namespace chainkeeper
