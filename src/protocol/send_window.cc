#include "protocol/send_window.h"

#include <algorithm>

namespace chainkeeper {
namespace {

// With a loss rate of p, the window settles at kMinWindowBytes / (p * this): 320 KiB at 5%.
constexpr std::size_t kWindowBytesPerLostByte = 4;

}  // namespace

void SendWindow::send_frame(SharedBytes frame, SegmentSender send_segment) {
  Segment rest{end_, frames_.emplace_back(std::move(frame)).get_view()};
  end_ = rest.get_end();
  while (!rest.bytes.empty()) segments_.push_back(send_first_part(rest, send_segment));
}

void SendWindow::resend_lost_segments(SegmentSender send_segment) {
  for (; has_lost_segments(); lost_offsets_.erase(lost_offsets_.begin())) {
    auto segment =
        std::ranges::lower_bound(segments_, *lost_offsets_.begin(), {}, &Segment::offset);
    in_flight_byte_count_ -= segment->get_cost_bytes();
    Segment rest{.offset = segment->offset, .bytes = segment->bytes, .is_resent = true};
    *segment = send_first_part(rest, send_segment);
    // The datagrams may have become smaller.
    while (!rest.bytes.empty()) {
      segment = segments_.insert(segment + 1, send_first_part(rest, send_segment));
    }
  }
}

// Removes the part that it has sent from `rest`, and returns it.
SendWindow::Segment SendWindow::send_first_part(Segment& rest, SegmentSender send_segment) {
  const std::uint32_t serial = take_serial();
  const SentSegment sent = send_segment(rest.offset, serial, rest.bytes);
  const Segment part{rest.offset, rest.bytes.first(sent.byte_count), serial,
                     sent.datagram_byte_count, rest.is_resent};
  in_flight_byte_count_ += part.get_cost_bytes();
  rest.offset += sent.byte_count;
  rest.bytes = rest.bytes.subspan(sent.byte_count);
  return part;
}

void SendWindow::acknowledge_frames(std::uint64_t received) {
  for (; !frames_.empty() && base_ + frames_.front().size() <= received; frames_.pop_front()) {
    base_ += frames_.front().size();
  }
  std::size_t byte_count = 0;
  for (; !segments_.empty() && segments_.front().offset < base_; segments_.pop_front()) {
    byte_count += segments_.front().get_cost_bytes();
  }
  lost_offsets_.erase(lost_offsets_.begin(), lost_offsets_.lower_bound(base_));
  in_flight_byte_count_ -= byte_count;
  const std::size_t growth = has_seen_loss_ ? std::min(byte_count, window_byte_count_) *
                                                  kMinWindowBytes / window_byte_count_
                                            : byte_count;
  window_byte_count_ = std::min(window_byte_count_ + growth, kMaxStreamWindowBytes);
}

std::size_t SendWindow::mark_lost_segments(std::uint64_t received, const LossReport& report) {
  std::size_t largest_byte_count = 0;
  for (const StreamGap& gap : report.gaps) {
    for (auto segment =
             std::ranges::upper_bound(segments_, received + gap.start, {}, &Segment::get_end);
         segment != segments_.end() && segment->offset < received + gap.end; ++segment) {
      const bool is_in_transit =
          static_cast<std::int32_t>(segment->serial - report.last_serial) > 0;
      if (is_in_transit && !segment->is_resent)
        return largest_byte_count;  // So are all later ones.
      if (is_in_transit || !lost_offsets_.insert(segment->offset).second) continue;
      largest_byte_count = std::max<std::size_t>(largest_byte_count, segment->datagram_byte_count);
      has_seen_loss_ = true;
      window_byte_count_ -= std::min(window_byte_count_ - kMinWindowBytes,
                                     kWindowBytesPerLostByte * segment->get_cost_bytes());
    }
  }
  return largest_byte_count;
}

void SendWindow::discard_frames() {
  frames_.clear();
  segments_.clear();
  lost_offsets_.clear();
  base_ = end_;
  in_flight_byte_count_ = 0;
}

}  // namespace chainkeeper
