#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "chainkeeper/bytes.h"
#include "chainkeeper/time.h"

namespace chainkeeper::simulation {

// A generator whose values do not depend on the standard library's distributions.
class Random {
 public:
  explicit Random(std::uint64_t seed) : seed_(mix_hash(seed, 0)) {}

  std::uint64_t draw() { return mix_hash(mix_hash(seed_, ++counter_), seed_); }
  std::uint64_t draw_below(std::uint64_t bound) { return draw() % bound; }
  bool draw_chance(double probability) {
    return probability > 0 && static_cast<double>(draw() >> 11U) < probability * 0x1p53;
  }

  // Both bounds are included.
  int draw_between(int minimum, int maximum) {
    return minimum + static_cast<int>(draw_below(maximum - minimum + 1));
  }
  Duration draw_between(Duration minimum, Duration maximum) {
    return minimum + Duration(draw_below((maximum - minimum).count() + 1));
  }

  template <typename Range>
  auto draw_element(const Range& range) {
    return *std::next(std::begin(range), draw_below(std::size(range)));
  }
  template <typename T>
  T draw_element(std::initializer_list<T> values) {
    return draw_element<std::initializer_list<T>>(values);
  }

 private:
  std::uint64_t seed_;
  std::uint64_t counter_ = 0;
};

}  // namespace chainkeeper::simulation
