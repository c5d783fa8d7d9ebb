#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <vector>

namespace chainkeeper {

// Tracks used slots and offers the lowest free one. The choice depends only on which slots are
// used, so an instance that loaded a snapshot allocates exactly as the one that wrote the rows.
class SlotAllocator {
 public:
  std::uint32_t find_free_slot() {
    if (first_open_word_ >= used_.size() || ~used_[first_open_word_] == 0) skip_full_words();
    return first_open_word_ * 64 +
           (first_open_word_ < used_.size() ? std::countr_one(used_[first_open_word_]) : 0);
  }

  // Calls `visit(slot)` for the `count` lowest free slots, but for none beyond the highest word.
  template <typename Visitor>
  void visit_free_slots(std::size_t count, Visitor visit) const {
    for (std::size_t group = first_open_word_ / 64; group < full_words_.size(); ++group) {
      for (std::uint64_t open = ~full_words_[group]; open != 0; open &= open - 1) {
        const std::size_t word = group * 64 + std::countr_zero(open);
        if (word >= used_.size()) return;
        for (std::uint64_t free = ~used_[word]; free != 0; free &= free - 1) {
          if (count-- == 0) return;
          visit(word * 64 + std::countr_zero(free));
        }
      }
    }
  }

  std::optional<std::uint32_t> find_used_slot(std::uint32_t first_slot) const {
    std::uint64_t mask = ~(get_bit(first_slot) - 1);
    for (std::size_t word = first_slot / 64; word < used_.size(); ++word, mask = UINT64_MAX) {
      if ((used_[word] & mask) != 0) return word * 64 + std::countr_zero(used_[word] & mask);
    }
    return std::nullopt;
  }

  bool is_used(std::uint32_t slot) const {
    return slot / 64 < used_.size() && (used_[slot / 64] & get_bit(slot)) != 0;
  }

  void prefetch(std::uint32_t slot) const {
    if (slot / 64 >= used_.size()) return;
    __builtin_prefetch(&used_[slot / 64]);
    __builtin_prefetch(&full_words_[slot / 64 / 64]);
  }

  void mark_used(std::uint32_t slot) {
    const std::size_t word = slot / 64;
    if (word >= used_.size()) [[unlikely]]
      grow_to_word(word);
    used_[word] |= get_bit(slot);
    if (~used_[word] == 0) full_words_[word / 64] |= get_bit(word);
  }

  void mark_free(std::uint32_t slot) {
    const std::size_t word = slot / 64;
    used_[word] &= ~get_bit(slot);
    full_words_[word / 64] &= ~get_bit(word);
    first_open_word_ = std::min(first_open_word_, word);
  }

 private:
  static std::uint64_t get_bit(std::size_t index) { return std::uint64_t{1} << (index % 64); }

  [[gnu::noinline]] void grow_to_word(std::size_t word) {
    used_.resize(word + 1);
    full_words_.resize(word / 64 + 1);
  }

  [[gnu::noinline]] void skip_full_words() {
    std::size_t group = first_open_word_ / 64;
    while (group < full_words_.size() && ~full_words_[group] == 0) ++group;
    first_open_word_ =
        group * 64 + (group < full_words_.size() ? std::countr_one(full_words_[group]) : 0);
  }

  std::vector<std::uint64_t> used_;        // One bit per slot.
  std::vector<std::uint64_t> full_words_;  // One bit per word of used_.
  std::size_t first_open_word_ = 0;        // Every earlier word of used_ is all ones.
};

}  // namespace chainkeeper
