#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <deque>
#include <vector>

namespace chainkeeper::ids {

// A sparse map from ports to values, whose addresses are stable. The lookup of an ephemeral port
// usually ends at a bitmap that stays in the CPU cache.
template <typename Value>
class PortMap {
 public:
  Value& find_or_insert(std::uint16_t port) {
    std::uint16_t& page_index = page_indexes_[port / kPageSize];
    if (page_index == 0) {
      page_index = pages_.size();
      pages_.emplace_back();
    }
    is_page_used_.set(port / kPageSize);
    Value*& value = pages_[page_index][port % kPageSize];
    if (value == nullptr) value = &values_.emplace_back();
    return *value;
  }

  // Returns null if `port` has no value.
  const Value* find(std::uint16_t port) const {
    if (!is_page_used_[port / kPageSize]) return nullptr;
    return pages_[page_indexes_[port / kPageSize]][port % kPageSize];
  }

 private:
  static constexpr std::size_t kPageSize = 64;

  std::bitset<65'536 / kPageSize> is_page_used_;
  std::array<std::uint16_t, 65'536 / kPageSize> page_indexes_{};
  std::vector<std::array<Value*, kPageSize>> pages_{1};  // The first page stays empty.
  std::deque<Value> values_;
};

}  // namespace chainkeeper::ids
