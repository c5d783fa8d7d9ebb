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
  static constexpr std::size_t kCacheLineBytes = 64;
  static constexpr std::size_t kMaxRangeBytes = 4 * kCacheLineBytes;

  PrefetchQueue() = default;
  PrefetchQueue(const PrefetchQueue&) = delete;
  PrefetchQueue& operator=(const PrefetchQueue&) = delete;
  ~PrefetchQueue() { prefetch_addresses(); }

  void add_address(const void* address) {
    reserve_range();
    *end_++ = static_cast<const std::uint8_t*>(address);
  }

  // Adds the bytes from `first` to `first + distance`, inclusive: at most kMaxRangeBytes.
  void add_range(const std::uint8_t* first, std::size_t distance) {
    reserve_range();
    const std::uint8_t** end = end_;
    *end++ = first;
#pragma clang loop unroll(disable) vectorize(disable)
    for (std::size_t step = kCacheLineBytes; step < distance; step += kCacheLineBytes)
      *end++ = first + step;
    *end++ = first + distance;
    end_ = end;
  }

  // Empties the queue, and waits for its cache lines. The CPU may discard a prefetch, which costs
  // a later read a whole miss. Applying a delta is faster with the destructor alone.
  void load_ranges() {
    for (const volatile std::uint8_t* address : prefetch_addresses()) static_cast<void>(*address);
  }

 private:
  static constexpr std::size_t kMaxRangeAddressCount = kMaxRangeBytes / kCacheLineBytes + 1;

  void reserve_range() {
    if (end_ > addresses_.end() - kMaxRangeAddressCount) [[unlikely]]
      prefetch_addresses();
  }

  std::span<const std::uint8_t*> prefetch_addresses() {
    const std::span addresses(addresses_.data(), end_);
#pragma clang loop unroll_count(4)
    for (const std::uint8_t* address : addresses) __builtin_prefetch(address);
    end_ = addresses_.data();
    return addresses;
  }

  std::array<const std::uint8_t*, 1024> addresses_;
  const std::uint8_t** end_ = addresses_.data();
};

}  // namespace chainkeeper
