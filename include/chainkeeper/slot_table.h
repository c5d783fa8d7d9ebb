// Replicated rows without keys, for the parts of a large value.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>

#include "chainkeeper/table.h"

namespace chainkeeper {

// A row is addressed by its slot, which the function stores in a row of another table. That costs
// no hash and no index. Slots are equal on every instance, and a restore keeps them.
//
// Rows do not expire: erase them together with the row that has their slot.
template <PlainData Value>
class SlotTable {
  static constexpr std::size_t kRowBytes =
      detail::kWordBytes + detail::round_up_to_words(sizeof(Value));
  static_assert(kRowBytes <= detail::kMaxRowBytes && alignof(Value) <= detail::kWordBytes);

 public:
  SlotTable(TableSetup& setup, std::string_view name, Phase phase = Phase::kProcess)
      : table_(*setup.declare_table(name, /*key_byte_count=*/0, sizeof(Value), phase).table),
        pages_(detail::get_table_lookup(table_).pages) {}

  // Adds a row whose bytes are zero. Returns its slot, and its value as open_row does.
  std::pair<std::uint32_t, Value*> insert_row() {
    const auto [slot, row] = detail::insert_keyless_row(table_);
    return {slot, reinterpret_cast<Value*>(row + detail::kWordBytes)};
  }

  // The other methods require that `slot` has a row.

  // The result is for writing, and is valid until the current callback returns.
  Value& open_row(std::uint32_t slot) {
    return *reinterpret_cast<Value*>(detail::open_row(table_, slot) + detail::kWordBytes);
  }

  // The result is valid until the next call of a non-const method.
  const Value& peek_row(std::uint32_t slot) const {
    return *reinterpret_cast<const Value*>(pages_.locate_row(slot, kRowBytes) + detail::kWordBytes);
  }

  void erase_row(std::uint32_t slot) { detail::erase_keyless_row(table_, slot); }

  // Starts loading the row into the CPU cache.
  void prefetch_row(std::uint32_t slot) const {
    constexpr std::size_t kCacheLineBytes = 64;
    const std::uint8_t* row = pages_.locate_row(slot, kRowBytes);
    for (std::size_t offset = 0; offset < kRowBytes; offset += kCacheLineBytes)
      __builtin_prefetch(row + offset);
    __builtin_prefetch(row + kRowBytes - 1);
  }

 private:
  RawTable& table_;
  const detail::PageDirectory& pages_;
};

}  // namespace chainkeeper
