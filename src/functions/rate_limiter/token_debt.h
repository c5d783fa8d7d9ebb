// The tokens that a bucket has borrowed for delayed packets.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>

#include "chainkeeper/token_bucket.h"

namespace chainkeeper::rate_limiter {

inline std::uint64_t count_refill_tokens(const RateLimit& limit, Duration duration) {
  return static_cast<std::uint64_t>(std::min<__uint128_t>(
      __uint128_t{limit.bits_per_second} * duration.count() / 8'000'000'000, UINT64_MAX));
}

// For a bucket whose packets all report the longest recent delay.
struct TotalDebt {
  std::uint64_t token_count = 0;

  // Returns the number of borrowed tokens, which is at most `max_count`. The debt stays within the
  // refill from `start` to `delay`.
  std::uint64_t borrow_tokens(std::uint64_t max_count, const RateLimit& limit, Duration delay,
                              Duration start = {}) {
    const std::uint64_t max_debt =
        count_refill_tokens(limit, delay) - count_refill_tokens(limit, start);
    const std::uint64_t count = std::min(max_count, max_debt - std::min(max_debt, token_count));
    token_count += count;
    return count;
  }

  // Returns whether the remaining debt is zero.
  bool repay_tokens(std::uint64_t count) {
    token_count -= std::min(token_count, count);
    return token_count == 0;
  }
};

// For a bucket whose packets have different delays. Each interval of delay, from one power of 2 to
// the next, lends its own refill. A packet borrows from the intervals up to its delay, the highest
// first, so that the lower ones remain for the rest of its backlog.
class IntervalDebts {
 public:
  std::uint64_t borrow_tokens(std::uint64_t max_count, const RateLimit& limit, Duration delay) {
    std::uint64_t count = 0;
    for (std::size_t index = debts_.size(); index-- > 0 && count < max_count;) {
      const Duration start = index == 0 ? Duration::zero() : kDelayUnit * (1U << index);
      if (delay <= start) continue;
      count += debts_[index].borrow_tokens(max_count - count, limit, delay, start);
      delay = start;
    }
    return count;
  }

  bool repay_tokens(std::uint64_t count) {
    for (TotalDebt& debt : debts_) {
      const std::uint64_t owed_count = debt.token_count;
      if (!debt.repay_tokens(count)) return false;
      count -= owed_count;
    }
    return true;
  }

 private:
  static constexpr Duration kDelayUnit = std::chrono::microseconds{15'625};

  std::array<TotalDebt, 16> debts_{};
};

}  // namespace chainkeeper::rate_limiter
