#pragma once

#include <algorithm>
#include <optional>

#include "store/durable/release_gate.h"

namespace chainkeeper {

// Makes the FlushNotices for one stream to an edge with a FlushBuffer. The stream is reliable and
// ordered, so each change is announced once, at the latest with the first frame that follows it.
class FlushAnnouncer {
 public:
  // Earlier leaders may have announced changes up to `checkpoint`.
  explicit FlushAnnouncer(BatchIndex checkpoint) : last_changed_batch_(checkpoint) {}

  // Returns whether a frame of `batch` may leave now. Its notice must fit it.
  bool admits_frame(const ReleaseGate& gate, BatchIndex batch) const {
    return gate.admits_packets(batch) &&
           gate.list_changes(announced_batch_, batch).size() <= kMaxChangeCount;
  }

  // Returns whether the edge may still wait for a flush that has ended.
  bool has_unreported_flush(const ReleaseGate& gate, BatchIndex checkpoint) const {
    return reported_batch_ < std::min(last_changed_batch_, get_flushed_batch(gate, checkpoint));
  }

  // Returns the notice for the next frame, if it needs one. `batch` is 0 for a frame without
  // records.
  std::optional<FlushNotice> take_notice(const ReleaseGate& gate, BatchIndex checkpoint,
                                         BatchIndex batch) {
    const auto changes = gate.list_changes(announced_batch_, batch);
    announced_batch_ = std::max(announced_batch_, batch);
    if (changes.empty() && !has_unreported_flush(gate, checkpoint)) return std::nullopt;
    if (!changes.empty()) last_changed_batch_ = std::max(last_changed_batch_, changes.back().batch);
    reported_batch_ = get_flushed_batch(gate, checkpoint);
    return FlushNotice{reported_batch_, {changes.begin(), changes.end()}};
  }

  static constexpr std::size_t kMaxChangeCount = 512;
  static constexpr std::size_t kMaxNoticeBytes =
      sizeof(BatchIndex) + sizeof(std::uint32_t) + kMaxChangeCount * sizeof(UnflushedChange);

 private:
  static BatchIndex get_flushed_batch(const ReleaseGate& gate, BatchIndex checkpoint) {
    const EventPosition* limit = gate.find_limit();
    return limit != nullptr ? limit->batch : checkpoint;
  }

  BatchIndex announced_batch_ = 0;  // The edge knows the unflushed changes up to here.
  BatchIndex last_changed_batch_;   // It waits for no later batch.
  BatchIndex reported_batch_ = 0;   // The last FlushNotice::flushed_batch.
};

}  // namespace chainkeeper
