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
    hits_.clear();
    if (hit_indexes_.size() < literal_count) hit_indexes_.resize(literal_count);
  }

  void add_occurrence(std::uint32_t index, const char* start) {
    std::uint32_t& hit_index = hit_indexes_[index];
    if (hit_index < hits_.size() && hits_[hit_index].index == index) {
      hits_[hit_index].first = std::min(hits_[hit_index].first, start);
      hits_[hit_index].last = std::max(hits_[hit_index].last, start);
    } else {
      hit_index = hits_.size();
      // push_back would copy it from the stack with a wider load, which stalls.
      hits_.emplace_back() = {index, start, start};
    }
  }

  std::span<const Hit> get_hits() const { return hits_; }

 private:
  std::vector<Hit> hits_;
  std::vector<std::uint32_t> hit_indexes_;  // By literal. Stale unless that hit has the literal.
};

}  // namespace chainkeeper::ids
