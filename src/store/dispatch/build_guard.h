#pragma once

#include <memory>
#include <optional>
#include <span>

#include "store/dispatch/instance_link.h"

namespace chainkeeper {

// Keeps two builds of a segment from running the same batch. The partition's log names the build,
// and that changes only while every batch that a leader may have dispatched is committed.
class BuildGuard {
 public:
  BuildGuard(LeaderContext& context, std::size_t segment_index)
      : context_(context), segment_index_(segment_index) {}

  bool has_logged_build(const InstanceLink& link) const {
    return link.get_build() == context_.state.get_build(segment_index_);
  }

  // As in SegmentReport.
  BuildId get_lost_build() const;

  // `dispatched_batch` is the last one that any instance of the segment may have received.
  bool can_activate(const InstanceLink& link, BatchIndex dispatched_batch) const;

  // Logs the build of `active`, which may be null. If the logged build has had no instance with
  // working links for some time, it logs the build of a warm one of `links`.
  void poll(const InstanceLink* active, std::span<const std::unique_ptr<InstanceLink>> links);

  // The partition has halted. During a comparison, poll then returns to the original build, or
  // tries the others, since one of them may issue the operations that shards have executed.
  void record_halt() { is_halted_ = context_.state.is_comparing(); }

 private:
  void propose_untried_build(std::span<const std::unique_ptr<InstanceLink>> links);
  void propose_build(BuildId build, bool is_previous_lost);

  LeaderContext& context_;
  std::size_t segment_index_;
  bool is_halted_ = false;
};

}  // namespace chainkeeper
