#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace chainkeeper {

// Accepts each counter at most once, in any order within a window (RFC 6479).
class ReplayWindow {
 public:
  // A new counter that is at most this far below the highest one is accepted.
  static constexpr std::uint64_t kMaxCounterDistance = 8128;

  // Returns false if `counter` is a repetition, or too old to tell.
  bool insert_counter(std::uint64_t counter) {
    const std::uint64_t index = counter / kWordBitCount;
    if (index + kWordCount <= last_index_) return false;
    if (index > last_index_) {
      const std::uint64_t new_word_count = std::min(index - last_index_, kWordCount);
      for (std::uint64_t offset = 0; offset < new_word_count; ++offset) {
        words_[(index - offset) % kWordCount] = 0;
      }
      last_index_ = index;
    }
    std::uint64_t& word = words_[index % kWordCount];
    const std::uint64_t bit = std::uint64_t{1} << (counter % kWordBitCount);
    const bool is_new = (word & bit) == 0;
    word |= bit;
    return is_new;
  }

 private:
  static constexpr std::uint64_t kWordBitCount = 64;
  static constexpr std::uint64_t kWordCount = kMaxCounterDistance / kWordBitCount + 1;

  std::uint64_t last_index_ = 0;  // Of the word with the highest counter.
  std::array<std::uint64_t, kWordCount> words_{};
};

}  // namespace chainkeeper
