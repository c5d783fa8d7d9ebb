// Replicated rows without keys, for the parts of a large value.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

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
        lookup_(detail::get_table_lookup(table_)) {}

  // Adds a row for each element of `slots`, which receives its slot. Then calls `void(Value&)` for
  // each of their values, whose bytes are zero.
  template <typename Initialize>
  void insert_rows(std::span<std::uint32_t> slots, Initialize initialize) {
    detail::insert_keyless_rows(table_, slots);
    for (const std::uint32_t slot : slots) initialize(get_value(locate_row(slot)));
  }

  // The other methods require that `slot` has a row.

  // The result is for writing, and is valid until the current callback returns.
  Value& open_row(std::uint32_t slot) { return get_value(lookup_.open_row(table_, slot)); }

  // The result is valid until the next call of a non-const method.
  const Value& peek_row(std::uint32_t slot) const { return get_value(locate_row(slot)); }

  void erase_rows(std::span<const std::uint32_t> slots) {
    detail::erase_keyless_rows(table_, slots);
  }

  // Starts loading the row into the CPU cache.
  void prefetch_row(std::uint32_t slot) const {
    constexpr std::size_t kCacheLineBytes = 64;
    const std::uint8_t* row = locate_row(slot);
    for (std::size_t offset = 0; offset < kRowBytes; offset += kCacheLineBytes)
      __builtin_prefetch(row + offset);
    __builtin_prefetch(row + kRowBytes - 1);
  }

 private:
  static Value& get_value(std::uint8_t* row) {
    return *reinterpret_cast<Value*>(row + detail::kWordBytes);
  }

  std::uint8_t* locate_row(std::uint32_t slot) const {
    return lookup_.pages.locate_row(slot, kRowBytes);
  }

  RawTable& table_;
  detail::TableLookup lookup_;
};

}  // namespace chainkeeper
