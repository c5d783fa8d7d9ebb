#pragma once

#include <array>
#include <cstddef>

namespace chainkeeper {

// Issues prefetches in bursts. One that misses the TLB does not retire until its page walk has
// ended, so only those within one reorder buffer overlap: a miss costs 10 ns in a tight loop, and
// 35 ns with 100 instructions between two prefetches (journal/table-memory-access.md).
class PrefetchQueue {
 public:
  PrefetchQueue() = default;
  PrefetchQueue(const PrefetchQueue&) = delete;
  PrefetchQueue& operator=(const PrefetchQueue&) = delete;
  ~PrefetchQueue() { flush(); }

  void add_address(const void* address) {
    if (count_ == addresses_.size()) flush();
    addresses_[count_++] = address;
  }

 private:
  void flush() {
    for (std::size_t index = 0; index < count_; ++index) __builtin_prefetch(addresses_[index]);
    count_ = 0;
  }

  std::size_t count_ = 0;
  std::array<const void*, 256> addresses_;
};

}  // namespace chainkeeper
