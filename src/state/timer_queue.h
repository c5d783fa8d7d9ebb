#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "chainkeeper/time.h"
#include "state/chunked_vector.h"

namespace chainkeeper {

// A min-heap with at most one entry per slot. An entry is a lower bound: extending a row's
// deadline does not update it.
//
// Finding a slot's entry misses the cache twice, so new deadlines enter the heap in groups, with
// prefetching.
class TimerQueue {
 public:
  Time get_first_deadline() const {
    return heap_.empty() ? pending_deadline_ : std::min(heap_[0].deadline, pending_deadline_);
  }

  // Must precede the next two functions, with a `now` at or after the first deadline.
  void prepare_due_entries(Time now) {
    if (pending_deadline_ <= now) insert_pending_entries();
  }

  std::uint32_t get_first_slot() const { return heap_[0].slot; }

  // Moves the first entry to the later `deadline`, or removes it if that is kNever.
  void postpone_first(Time deadline);

  // Ensures that the entry of `slot` is at or before `deadline`.
  void schedule(std::uint32_t slot, Time deadline);

 private:
  static constexpr std::size_t kArity = 4;
  static constexpr std::size_t kMaxPendingCount = 32;
  static constexpr std::uint32_t kAbsent = ~std::uint32_t{0};

  struct Entry {
    Time deadline;
    std::uint32_t slot = 0;
  };

  void insert_pending_entries();
  void insert_entry(Entry entry);
  void store_entry(std::size_t position, Entry entry);

  ChunkedVector<Entry> heap_;
  ChunkedVector<std::uint32_t> positions_;  // By slot.
  std::vector<Entry> pending_entries_;
  Time pending_deadline_ = kNever;  // The earliest of them.
};

}  // namespace chainkeeper
