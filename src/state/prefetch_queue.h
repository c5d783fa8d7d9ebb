#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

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
    static constexpr std::uintptr_t kZero = 0;
    add_relative_address(kZero, reinterpret_cast<std::uintptr_t>(address));
  }

  // `base` is read in the burst too, because it is often a cache miss itself. It must stay valid
  // for the life of the queue.
  void add_relative_address(const std::uintptr_t& base, std::uintptr_t offset) {
    if (count_ == addresses_.size()) flush();
    addresses_[count_++] = {&base, offset};
  }

 private:
  struct Address {
    const std::uintptr_t* base;
    std::uintptr_t offset;
  };

  void flush() {
    for (const auto [base, offset] : std::span(addresses_).first(count_)) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      __builtin_prefetch(reinterpret_cast<const void*>(*base + offset));
    }
    count_ = 0;
  }

  std::size_t count_ = 0;
  std::array<Address, 256> addresses_;
};

}  // namespace chainkeeper
