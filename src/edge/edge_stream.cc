#include "edge/edge_stream.h"

#include <algorithm>

namespace chainkeeper {

// After a reload the leader accepts no further frame that the earlier waivers have shortened, nor
// the frames behind one.
void EdgeStream::withdraw_waivers(const EgressHeader& header) {
  reload_end_sequence = header.reload_end_sequence;
  waivers.withdraw_all();
  const bool may_await_refusal = std::ranges::any_of(frames, [&](const EdgeFrame& frame) {
    return frame.first < header.accepted && frame.sent_bytes.data() != frame.bytes.data();
  });
  if (!may_await_refusal) waivers.forget_omissions();
  const auto discarded = std::ranges::find_if(frames, [&](const EdgeFrame& frame) {
    return frame.first >= header.accepted && frame.min_waiver_sequence != kNoOmission;
  });
  if (discarded != frames.end()) sent = std::min(sent, discarded->first);
}

FrameDelays EdgeStream::get_frame_delays(const EdgeFrame& frame) const {
  // The leader's offset includes the shortest delay of the uplink, so only a queue remains.
  const MonotonicTime stamp_time{stamps.max_time.time_since_epoch() - stamps.arrivals.clock_offset};
  const MonotonicTime send_time = frame.time.value_or(stamp_time);
  return {stamp_time - std::min(send_time, stamp_time), delays};
}

void EdgeStream::record_stamped_frames(EdgeSequence end) {
  stamped = std::max(stamped, end);
  for (; stamped_frame_count < frames.size(); ++stamped_frame_count) {
    const EdgeFrame& frame = frames[stamped_frame_count];
    if (frame.end > stamped) break;
    queued_byte_count -= frame.bytes.size() - kIngressFrameHeaderBytes;
  }
}

}  // namespace chainkeeper
