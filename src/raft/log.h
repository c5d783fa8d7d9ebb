#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "raft/messages.h"

namespace chainkeeper {

// The entries in (compacted index, last index], and the membership in effect at each of them.
class RaftLog {
 public:
  // The default is the log of an empty replica, whose compacted index is 0.
  explicit RaftLog(const SnapshotMetadata& base = {});

  LogIndex get_compacted_index() const { return compacted_index_; }
  LogIndex get_last_index() const { return compacted_index_ + slots_.size(); }
  Term get_last_term() const { return get_term(get_last_index()); }
  const Membership& get_membership() const { return memberships_.back(); }
  // Unlike the offsets, these two count a replaced entry at its current size.
  std::uint64_t get_byte_count() const { return total_byte_count_ - compacted_byte_count_; }
  std::uint64_t get_total_byte_count() const { return total_byte_count_; }  // Compacted ones too.

  // `index` is in (compacted index, last index].
  const RaftEntry& get_entry(LogIndex index) const { return get_slot(index).entry; }

  // In these functions, `index` is in [compacted index, last index].
  Term get_term(LogIndex index) const;
  SnapshotMetadata get_metadata(LogIndex index) const;
  // Returns the size of all entries up to and including `index`, compacted ones too.
  std::uint64_t get_end_offset(LogIndex index) const;
  std::uint64_t get_byte_count_after(LogIndex index) const;
  void truncate_after(LogIndex index);

  bool contains(LogIndex index, Term term) const;

  // Throws DecodeError, and appends nothing, if `entry` holds a malformed membership.
  void append(RaftEntry entry);

  // Does nothing if `index` is compacted. Offsets keep counting the original size.
  void replace_data(LogIndex index, SharedBytes data);

  // Discards the entries up to and including `index`, which is at most the last index.
  void compact(LogIndex index);

 private:
  struct Slot {
    RaftEntry entry;
    std::uint64_t end_offset = 0;

    std::uint64_t get_byte_count() const { return sizeof(Slot) + entry.data.size(); }
  };

  const Slot& get_slot(LogIndex index) const;

  LogIndex compacted_index_;
  Term compacted_term_;
  std::uint64_t compacted_offset_ = 0;
  std::uint64_t total_byte_count_ = 0;
  std::uint64_t compacted_byte_count_ = 0;
  std::deque<Slot> slots_;
  // Ordered by index. The first is the membership in effect at compacted_index_.
  std::vector<Membership> memberships_;
};

}  // namespace chainkeeper
