// The result of a scan for many literals.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace chainkeeper::ids {

// Lists each literal once, in an order that depends on the CPU.
class LiteralHits {
 public:
  struct Hit {
    std::uint32_t index = 0;
    const char* first = nullptr;  // The start of the literal's first occurrence.
    const char* last = nullptr;   // And of its last one, unless is_run holds for the literal.
  };

  // Later indexes must be below `literal_count`.
  void reset(std::size_t literal_count) {
    hit_count_ = 0;
    if (hit_indexes_.size() >= literal_count) return;
    hit_indexes_.resize(literal_count);
    hits_.resize(literal_count);
  }

  // It has no branch, which would be unpredictable.
  void add_occurrence(std::uint32_t index, const char* start) {
    const std::uint32_t old_index = hit_indexes_[index];
    const Hit& old_hit = hits_[old_index];
    const bool is_listed = (old_index < hit_count_) & (old_hit.index == index);
    const char* first = __builtin_unpredictable(is_listed) ? old_hit.first : start;
    const char* last = __builtin_unpredictable(is_listed) ? old_hit.last : start;
    hit_indexes_[index] = __builtin_unpredictable(is_listed) ? old_index : hit_count_;
    hits_[hit_indexes_[index]] = {index, std::min(first, start), std::max(last, start)};
    hit_count_ += is_listed ? 0 : 1;
  }

  std::span<const Hit> get_hits() const { return {hits_.data(), hit_count_}; }

 private:
  std::vector<Hit> hits_;  // Has room for all literals.
  std::uint32_t hit_count_ = 0;
  std::vector<std::uint32_t> hit_indexes_;  // By literal. Stale unless that hit has the literal.
};

}  // namespace chainkeeper::ids
