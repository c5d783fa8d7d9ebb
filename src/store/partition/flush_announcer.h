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

  // Returns whether one notice has all the changes that must precede the outcomes of `batch`.
  // While it has not, frames without records must carry the first ones.
  bool fits_notice(const ReleaseGate& gate, BatchIndex batch) const {
    return list_new_changes(gate, batch).size() <= kMaxChangeCount;
  }

  // Returns whether the edge may still wait for a flush that has ended.
  bool has_unreported_flush(const ReleaseGate& gate, BatchIndex checkpoint) const {
    return reported_batch_ < std::min(last_changed_batch_, get_flushed_batch(gate, checkpoint));
  }

  // Returns the notice for the next frame, if it needs one. It has the next changes up to `batch`.
  std::optional<FlushNotice> take_notice(const ReleaseGate& gate, BatchIndex checkpoint,
                                         BatchIndex batch) {
    const Changes all_changes = list_new_changes(gate, batch);
    const Changes changes(
        all_changes.begin(),
        all_changes.begin() + std::min<std::ptrdiff_t>(std::ssize(all_changes), kMaxChangeCount));
    if (changes.end() != all_changes.end()) {
      const BatchIndex next_batch = changes.end()->batch;
      announced_batch_ = next_batch - 1;
      announced_count_ = changes.end() - gate.list_changes(announced_batch_, next_batch).begin();
    } else if (batch > announced_batch_) {
      announced_batch_ = batch;
      announced_count_ = 0;
    }
    if (changes.empty() && !has_unreported_flush(gate, checkpoint)) return std::nullopt;
    if (!changes.empty()) last_changed_batch_ = std::max(last_changed_batch_, changes.back().batch);
    reported_batch_ = get_flushed_batch(gate, checkpoint);
    return FlushNotice{reported_batch_, {changes.begin(), changes.end()}};
  }

  static constexpr std::size_t kMaxChangeCount = 512;
  static constexpr std::size_t kMaxNoticeBytes =
      sizeof(BatchIndex) + sizeof(std::uint32_t) + kMaxChangeCount * sizeof(UnflushedChange);

 private:
  using Changes = std::ranges::subrange<std::deque<UnflushedChange>::const_iterator>;

  // The gate removes the changes of a batch together.
  Changes list_new_changes(const ReleaseGate& gate, BatchIndex batch) const {
    const Changes changes = gate.list_changes(announced_batch_, batch);
    const bool has_next_batch = !changes.empty() && changes.front().batch == announced_batch_ + 1;
    return {changes.begin() + (has_next_batch ? announced_count_ : 0), changes.end()};
  }

  static BatchIndex get_flushed_batch(const ReleaseGate& gate, BatchIndex checkpoint) {
    const EventPosition* limit = gate.find_limit();
    return limit != nullptr ? limit->batch : checkpoint;
  }

  BatchIndex announced_batch_ = 0;      // The edge knows the unflushed changes up to here.
  std::ptrdiff_t announced_count_ = 0;  // And this many of the next batch.
  BatchIndex last_changed_batch_;       // It waits for no later batch.
  BatchIndex reported_batch_ = 0;       // The last FlushNotice::flushed_batch.
};

}  // namespace chainkeeper
