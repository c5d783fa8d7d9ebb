#include "state/prefetch_queue.h"

#include <span>
#include <utility>

namespace chainkeeper {

template <typename Visitor>
void PrefetchQueue::take_cache_lines(Visitor visit) {
  constexpr std::uintptr_t kCacheLineBytes = 64;
  for (const Range& range : std::span(ranges_).first(std::exchange(count_, 0))) {
    const std::uint8_t* first = range.get_first_byte();
    visit(first);
#pragma clang loop unroll(disable)
    for (std::uintptr_t step = kCacheLineBytes; step < range.distance; step += kCacheLineBytes) {
      visit(first + step);
    }
    visit(first + range.distance);
  }
}

void PrefetchQueue::load_ranges() {
  for (const Range& range : std::span(ranges_).first(count_)) {
    __builtin_prefetch(range.get_first_byte());
  }
  take_cache_lines([](const volatile std::uint8_t* byte) { static_cast<void>(*byte); });
}

void PrefetchQueue::prefetch_ranges() {
  take_cache_lines([](const std::uint8_t* byte) { __builtin_prefetch(byte); });
}

}  // namespace chainkeeper
