#include "state/timer_queue.h"

#include <algorithm>

namespace chainkeeper {

void TimerQueue::schedule(std::uint32_t slot, Time deadline) {
  if (deadline == kNever) return;
  while (slot >= positions_.size()) positions_.push_back(kAbsent);
  __builtin_prefetch(&positions_[slot]);
  pending_entries_.push_back({deadline, slot});
  pending_deadline_ = std::min(pending_deadline_, deadline);
  if (pending_entries_.size() == kMaxPendingCount) insert_pending_entries();
}

void TimerQueue::insert_pending_entries() {
  for (const Entry& entry : pending_entries_) {
    if (positions_[entry.slot] != kAbsent) __builtin_prefetch(&heap_[positions_[entry.slot]]);
  }
  for (const Entry& entry : pending_entries_) insert_entry(entry);
  pending_entries_.clear();
  pending_deadline_ = kNever;
}

void TimerQueue::insert_entry(Entry entry) {
  const auto [deadline, slot] = entry;
  std::size_t position = positions_[slot];
  if (position == kAbsent) {
    position = heap_.size();
    heap_.push_back({});
  } else if (heap_[position].deadline <= deadline) {
    return;
  }
  while (position > 0 && heap_[(position - 1) / kArity].deadline > deadline) {
    const std::size_t parent = (position - 1) / kArity;
    store_entry(position, heap_[parent]);
    position = parent;
  }
  store_entry(position, entry);
}

void TimerQueue::postpone_first(Time deadline) {
  Entry entry{deadline, heap_[0].slot};
  if (deadline == kNever) {
    positions_[entry.slot] = kAbsent;
    entry = heap_[heap_.size() - 1];
    heap_.pop_back();
    if (heap_.empty()) return;
  }
  std::size_t position = 0;
  while (position * kArity + 1 < heap_.size()) {
    std::size_t earliest = position * kArity + 1;
    const std::size_t end = std::min(earliest + kArity, heap_.size());
    for (std::size_t child = earliest + 1; child < end; ++child) {
      if (heap_[child].deadline < heap_[earliest].deadline) earliest = child;
    }
    if (heap_[earliest].deadline >= entry.deadline) break;
    store_entry(position, heap_[earliest]);
    position = earliest;
  }
  store_entry(position, entry);
}

void TimerQueue::store_entry(std::size_t position, Entry entry) {
  heap_[position] = entry;
  positions_[entry.slot] = position;
}

}  // namespace chainkeeper
