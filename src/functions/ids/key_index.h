#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

namespace chainkeeper::ids {

// An immutable multimap for keys that are nearly always absent, which then costs one load.
class KeyIndex {
 public:
  struct Entry {
    std::uint64_t key = 0;
    std::uint32_t value = 0;

    friend auto operator<=>(const Entry&, const Entry&) = default;
  };

  explicit KeyIndex(std::vector<Entry> entries = {}) : entries_(std::move(entries)) {
    std::ranges::sort(entries_);
    entries_.erase(std::unique(entries_.begin(), entries_.end()), entries_.end());
    filter_.resize(std::bit_ceil(entries_.size() / 2 + 2));
    index_shift_ = 64 - std::countr_zero(filter_.size());
    std::ranges::stable_sort(
        entries_, {}, [&](const Entry& entry) { return hash_key(entry.key) >> index_shift_; });
    entry_offsets_.resize(filter_.size() + 1);
    for (const Entry& entry : entries_) {
      const std::uint64_t hash = hash_key(entry.key);
      filter_[hash >> index_shift_] |= get_filter_bits(hash);
      ++entry_offsets_[(hash >> index_shift_) + 1];
    }
    std::partial_sum(entry_offsets_.begin(), entry_offsets_.end(), entry_offsets_.begin());
  }

  bool may_contain(std::uint64_t key) const {
    const std::uint64_t hash = hash_key(key);
    return (~filter_[hash >> index_shift_] & get_filter_bits(hash)) == 0;
  }

  std::span<const Entry> find_entries(std::uint64_t key) const {
    if (!may_contain(key)) [[likely]] {
      return {};
    }
    const std::uint32_t* offsets = &entry_offsets_[hash_key(key) >> index_shift_];
    return std::ranges::equal_range(entries_.begin() + offsets[0], entries_.begin() + offsets[1],
                                    key, {}, &Entry::key);
  }

 private:
  static std::uint64_t hash_key(std::uint64_t key) {
    return (key ^ (key >> 32U)) * 0x9e3779b97f4a7c15U;
  }

  static std::uint64_t get_filter_bits(std::uint64_t hash) {
    return (std::uint64_t{1} << ((hash >> 26U) & 63U)) |
           (std::uint64_t{1} << ((hash >> 32U) & 63U));
  }

  std::vector<Entry> entries_;                // By word of filter_, and sorted within each.
  std::vector<std::uint32_t> entry_offsets_;  // By word of filter_, and one more for the end.
  std::vector<std::uint64_t> filter_;         // A blocked Bloom filter. The size is a power of two.
  int index_shift_ = 0;
};

}  // namespace chainkeeper::ids
