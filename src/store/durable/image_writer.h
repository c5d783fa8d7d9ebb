#pragma once

#include "raft/raft.h"
#include "store/replica/state_machine.h"
#include "store/store_context.h"

namespace chainkeeper {

// Keeps the image of one replica current. The image follows the applied entries, which are
// committed, so it never has a conflict, and needs no term or vote.
class ImageWriter {
 public:
  ImageWriter(StoreContext& store, const GroupId& group, const Raft& raft)
      : store_(store), group_(group), raft_(raft) {}

  // The replica has another state or generation, which the log does not lead to.
  void restart(Generation generation);

  // Takes the changes of the entry that `state` has just applied. Returns whether they must precede
  // its output.
  bool record_entry(LogIndex index, StateMachine& state);

  // These three are as in RaftHost. They hold for a node without a disk too.
  LogIndex get_change_index() const { return change_index_; }
  LogIndex get_durable_index() const;
  std::vector<NodeId> list_replaced_members() const;

  // Call it after Raft has applied entries.
  void poll(StateMachine& state);

 private:
  bool try_replace_image(StateMachine& state);
  void append_update(const StateMachine& state, disk::WriteKind kind);
  void fill_mark(const StateMachine& state);

  StoreContext& store_;
  GroupId group_;
  const Raft& raft_;
  disk::ImageHeader header_;
  disk::Update update_;  // Has the last written mark, and the changes since then.
  bool needs_new_image_ = true;
  LogIndex change_index_ = 0;
  LogIndex flush_index_ = 0;  // Of the last flush that was requested.
  MonotonicTime next_mark_time_;
  std::int64_t append_budget_ = 0;  // The bytes before the next compaction.
};

}  // namespace chainkeeper
