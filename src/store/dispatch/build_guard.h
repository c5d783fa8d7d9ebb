#pragma once

#include "store/dispatch/instance_link.h"

namespace chainkeeper {

// Keeps two builds of a segment from running the same batch. The partition's log names the build,
// and that changes only while every batch that a leader may have dispatched is committed. Without
// an instance of that build the partition waits, until the controller has started a stand-in.
class BuildGuard {
 public:
  BuildGuard(LeaderContext& context, std::size_t segment_index)
      : context_(context), segment_index_(segment_index) {}

  bool has_logged_build(const InstanceLink& link) const {
    return link.get_build() == context_.state.get_build(segment_index_);
  }

  // `dispatched_batch` is the last one that any instance of the segment may have received.
  bool can_activate(const InstanceLink& link, BatchIndex dispatched_batch) const {
    return has_logged_build(link) || dispatched_batch <= context_.state.get_checkpoint().batch ||
           context_.state.get_build(segment_index_) == BuildId{};
  }

  void log_build(const InstanceLink& active) {
    if (has_logged_build(active) || context_.is_changing_build()) return;
    context_.propose(
        BuildEntry{context_.state.get_chain().segments[segment_index_].name, active.get_build()});
    ++context_.build_entry_count;
  }

 private:
  LeaderContext& context_;
  std::size_t segment_index_;
};

}  // namespace chainkeeper
