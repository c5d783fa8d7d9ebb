#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace chainkeeper {

// Issues prefetches in bursts. One that misses the TLB does not retire until its page walk has
// ended, so only those within one reorder buffer overlap: a miss costs 10 ns in a tight loop, and
// 35 ns with 100 instructions between two prefetches (journal/table-memory-access.md).
class PrefetchQueue {
 public:
  PrefetchQueue() = default;
  PrefetchQueue(const PrefetchQueue&) = delete;
  PrefetchQueue& operator=(const PrefetchQueue&) = delete;
  ~PrefetchQueue() {
    if (count_ != 0) prefetch_ranges();
  }

  void add_address(const void* address) {
    static constexpr std::uintptr_t kZero = 0;
    add_range(kZero, reinterpret_cast<std::uintptr_t>(address), 0);
  }

  // Adds the bytes from `base + offset` to `base + offset + distance`, inclusive. `base` is read in
  // the burst too, because it is often a cache miss itself. It must stay valid for the life of the
  // queue.
  void add_range(const std::uintptr_t& base, std::uintptr_t offset, std::uintptr_t distance) {
    if (count_ == ranges_.size()) [[unlikely]] {
      prefetch_ranges();
    }
    ranges_[count_++] = {&base, offset, distance};
  }

  // Empties the queue, and waits for its cache lines. The CPU may discard a prefetch, which costs
  // a later read a whole miss. Applying a delta is faster with the destructor alone.
  void load_ranges();

 private:
  struct Range {
    const std::uintptr_t* base;
    std::uintptr_t offset;
    std::uintptr_t distance;

    const std::uint8_t* get_first_byte() const {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      return reinterpret_cast<const std::uint8_t*>(*base + offset);
    }
  };

  template <typename Visitor>
  void take_cache_lines(Visitor visit);
  void prefetch_ranges();

  std::uint32_t count_ = 0;
  std::array<Range, 256> ranges_;
};

}  // namespace chainkeeper
