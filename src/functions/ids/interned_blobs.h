// One copy of each short value that many flows have.
//
// Rules that are anchored at the start of a stream leave the same partial matches and flowbits in
// every flow of a protocol. Such a flow stores only a one-byte index.
#pragma once

#include <array>
#include <cstdint>

#include "chainkeeper/table.h"

namespace chainkeeper::ids {

// The hash of a value is its index, which the first value to arrive keeps while it has references.
// The table is bounded, so no quota applies to it.
class InternedBlobs {
 public:
  using Index = std::uint8_t;
  static constexpr Index kNoIndex = 0;

  explicit InternedBlobs(TableSetup& setup) : entries_(setup, "interned_blobs") {}

  // Returns kNoIndex if `bytes` is empty or too long, or if another value has its index.
  Index add_reference(ByteView bytes);
  void remove_reference(Index index);

  // The result is valid until the next call of another method.
  ByteView get_value(Index index) const {
    const Entry& entry = *entries_.peek(index);
    return {entry.bytes.data(), entry.byte_count};
  }

 private:
  struct Entry {
    std::uint32_t reference_count = 0;
    std::uint32_t byte_count = 0;
    std::array<std::uint8_t, 160> bytes{};
  };

  Table<Index, Entry> entries_;
};

}  // namespace chainkeeper::ids
