#include "raft/log.h"

#include "base/codec.h"
#include "base/invariant.h"

namespace chainkeeper {

RaftLog::RaftLog(const SnapshotMetadata& base)
    : compacted_index_(base.index), compacted_term_(base.term), memberships_{base.membership} {}

Term RaftLog::get_term(LogIndex index) const {
  return index == compacted_index_ ? compacted_term_ : get_entry(index).term;
}

SnapshotMetadata RaftLog::get_metadata(LogIndex index) const {
  const auto later = std::ranges::upper_bound(memberships_, index, {}, &Membership::index);
  return {.index = index, .term = get_term(index), .membership = *std::prev(later)};
}

std::uint64_t RaftLog::get_end_offset(LogIndex index) const {
  return index == compacted_index_ ? compacted_offset_ : get_slot(index).end_offset;
}

std::uint64_t RaftLog::get_byte_count_after(LogIndex index) const {
  return get_end_offset(get_last_index()) - get_end_offset(index);
}

void RaftLog::truncate_after(LogIndex index) {
  for (; get_last_index() > index; slots_.pop_back()) {
    total_byte_count_ -= slots_.back().get_byte_count();
  }
  while (memberships_.back().index > index) memberships_.pop_back();
}

bool RaftLog::contains(LogIndex index, Term term) const {
  return index >= compacted_index_ && index <= get_last_index() && get_term(index) == term;
}

void RaftLog::append(RaftEntry entry) {
  if (entry.kind == RaftEntryKind::kMembership) {
    memberships_.push_back(decode_from_bytes<Membership>(entry.data));
    memberships_.back().index = get_last_index() + 1;
  }
  Slot slot{std::move(entry), get_end_offset(get_last_index())};
  slot.end_offset += slot.get_byte_count();
  total_byte_count_ += slot.get_byte_count();
  slots_.push_back(std::move(slot));
}

void RaftLog::replace_data(LogIndex index, SharedBytes data) {
  if (index <= compacted_index_) return;
  SharedBytes& stored = slots_.at(index - compacted_index_ - 1).entry.data;
  total_byte_count_ = total_byte_count_ - stored.size() + data.size();
  stored = std::move(data);
}

void RaftLog::compact(LogIndex index) {
  if (index <= compacted_index_) return;
  compacted_term_ = get_term(index);
  compacted_offset_ = get_end_offset(index);
  for (; compacted_index_ < index; ++compacted_index_) {
    compacted_byte_count_ += slots_.front().get_byte_count();
    slots_.pop_front();
  }
  while (memberships_.size() > 1 && memberships_[1].index <= index) {
    memberships_.erase(memberships_.begin());
  }
}

const RaftLog::Slot& RaftLog::get_slot(LogIndex index) const {
  CHECK_INVARIANT(index > compacted_index_ && index <= get_last_index(),
                  "index {} is outside the log ({}, {}]", index, compacted_index_,
                  get_last_index());
  return slots_[index - compacted_index_ - 1];
}

}  // namespace chainkeeper
