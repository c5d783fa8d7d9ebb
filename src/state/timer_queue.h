#pragma once

#include <cstdint>

#include "chainkeeper/time.h"
#include "state/chunked_vector.h"

namespace chainkeeper {

// A min-heap with at most one entry per slot. An entry is a lower bound: extending a row's
// deadline does not update it.
class TimerQueue {
 public:
  Time get_first_deadline() const { return heap_.empty() ? kNever : heap_[0].deadline; }
  std::uint32_t get_first_slot() const { return heap_[0].slot; }

  // Ensures that the entry of `slot` is at or before `deadline`.
  void schedule(std::uint32_t slot, Time deadline);

  // Moves the first entry to the later `deadline`, or removes it if that is kNever.
  void postpone_first(Time deadline);

 private:
  static constexpr std::size_t kArity = 4;
  static constexpr std::uint32_t kAbsent = ~std::uint32_t{0};

  struct Entry {
    Time deadline;
    std::uint32_t slot = 0;
  };

  void store_entry(std::size_t position, Entry entry);

  ChunkedVector<Entry> heap_;
  ChunkedVector<std::uint32_t> positions_;  // By slot.
};

}  // namespace chainkeeper
