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

void EdgeStream::record_stamped_frames(EdgeSequence end) {
  stamped = std::max(stamped, end);
  for (; stamped_frame_count < frames.size(); ++stamped_frame_count) {
    const EdgeFrame& frame = frames[stamped_frame_count];
    if (frame.end > stamped) break;
    queued_byte_count -= frame.bytes.size() - kIngressFrameHeaderBytes;
  }
}

// A wait for disks is no queue in the chain. If it counted against the window, each round trip
// would measure a lower rate, and shrink the window further.
void EdgeStream::credit_withheld_frames(EdgeSequence end) {
  for (; credited_frame_count < frames.size(); ++credited_frame_count) {
    const EdgeFrame& frame = frames[credited_frame_count];
    if (frame.end > end) break;
    scheduler->get_window().retire_frame(frame.mark, frame.close_time, stamps.min_time);
  }
}

}  // namespace chainkeeper
