// Sets of addresses, ports and stream positions.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace chainkeeper::ids {

// The values from `begin` up to, but not including, `end`.
template <typename T>
struct Interval {
  T begin{};
  T end{};

  bool is_empty() const { return begin >= end; }
  T get_size() const { return end - begin; }
  bool overlaps(const Interval& other) const { return !intersect(other).is_empty(); }
  Interval intersect(const Interval& other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  friend bool operator==(const Interval&, const Interval&) = default;
};

template <typename T>
struct IntervalSet {
  // Sorted. None is empty, and no two overlap or touch.
  std::vector<Interval<T>> intervals;

  // Returns the interval that contains `value`, or null.
  const Interval<T>* find(T value) const {
    const auto next = std::partition_point(intervals.begin(), intervals.end(),
                                           [&](const auto& item) { return item.end <= value; });
    return next != intervals.end() && next->begin <= value ? &*next : nullptr;
  }

  bool contains(T value) const {
    // Most sets are small, and the branches of a binary search are unpredictable.
    constexpr std::size_t kMaxLinearSearchCount = 4;
    if (intervals.size() > kMaxLinearSearchCount) return find(value) != nullptr;
    bool is_member = false;
    for (const auto& item : intervals) is_member |= (item.begin <= value) & (value < item.end);
    return is_member;
  }

  bool is_empty() const { return intervals.empty(); }

  bool overlaps(const Interval<T>& interval) const {
    const auto next = std::partition_point(intervals.begin(), intervals.end(),
                                           [&](auto item) { return item.end <= interval.begin; });
    return next != intervals.end() && next->overlaps(interval);
  }

  T count_values() const {
    T count{};
    for (const auto& item : intervals) count += item.get_size();
    return count;
  }

  void add(Interval<T> interval) {
    if (interval.is_empty()) return;
    // Streams mostly append.
    if (intervals.empty() || interval.begin > intervals.back().end)
      return intervals.push_back(interval);
    if (interval.begin >= intervals.back().begin) {
      intervals.back().end = std::max(intervals.back().end, interval.end);
      return;
    }
    const auto first = std::partition_point(intervals.begin(), intervals.end(),
                                            [&](auto item) { return item.end < interval.begin; });
    auto last = first;
    for (; last != intervals.end() && last->begin <= interval.end; ++last) {
      interval = {std::min(interval.begin, last->begin), std::max(interval.end, last->end)};
    }
    intervals.insert(intervals.erase(first, last), interval);
  }

  void remove(const Interval<T>& interval) {
    if (interval.is_empty()) return;
    const auto first = std::partition_point(intervals.begin(), intervals.end(),
                                            [&](auto item) { return item.end <= interval.begin; });
    const auto last = std::partition_point(first, intervals.end(),
                                           [&](auto item) { return item.begin < interval.end; });
    if (first == last) return;
    const Interval<T> left{first->begin, interval.begin};
    const Interval<T> right{interval.end, std::prev(last)->end};
    intervals.erase(first, last);
    add(left);
    add(right);
  }

  void add(const IntervalSet& other) {
    for (const auto& item : other.intervals) add(item);
  }

  // Takes O(n log n) for `items` in any order.
  static IntervalSet make_union(std::vector<Interval<T>> items) {
    std::ranges::sort(items, {}, &Interval<T>::begin);
    IntervalSet set;
    for (const auto& item : items) set.add(item);
    return set;
  }

  void remove(const IntervalSet& other) {
    for (const auto& item : other.intervals) remove(item);
  }

  // Replaces the content with `interval`.
  void assign(const Interval<T>& interval) {
    intervals.clear();
    add(interval);
  }
};

// The index of a byte in a stream, a datagram or a buffer.
using Position = std::int64_t;
using Range = Interval<Position>;
using RangeSet = IntervalSet<Position>;

// Greater than every position, and small enough that adding two of them does not overflow.
inline constexpr Position kUnbounded = Position{1} << 60;

}  // namespace chainkeeper::ids
