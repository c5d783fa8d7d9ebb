// Allocates 16-bit indexes, such as ports, from sparse replicated bitmaps.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "chainkeeper/context.h"
#include "chainkeeper/table.h"

namespace chainkeeper::nat {

// Names one set of 65,536 indexes.
struct IndexSpace {
  std::uint32_t address = 0;
  std::uint16_t protocol = 0;
};

// A row exists only while it has an allocated index.
class IndexAllocator {
 public:
  IndexAllocator(TableSetup& setup, std::string_view table_name) : bitmaps_(setup, table_name) {}

  // Allocates one of the `count` indexes that start at `first_index`: the next free one from a
  // position that `random` selects (RFC 6056 section 3.3.1). Returns nothing if none is free.
  std::optional<std::uint16_t> allocate_index(IndexSpace space, std::uint32_t first_index,
                                              std::uint32_t count, std::uint64_t random);

  // Requires that `index` is allocated.
  void release_index(IndexSpace space, std::uint16_t index);

  // Returns the allocated indexes in the range of `index`.
  PortBitmap get_bitmap(IndexSpace space, std::uint16_t index) const {
    const Bitmap* bitmap = bitmaps_.peek(make_key(space, index));
    return bitmap != nullptr ? *bitmap : Bitmap{};
  }

  void prefetch_index(IndexSpace space, std::uint16_t index) {
    bitmaps_.prefetch(make_key(space, index));
  }

 private:
  static constexpr std::uint32_t kWordBits = 64;
  static constexpr std::uint32_t kBitmapBits = kPortBitmapBits;

  struct BitmapKey {
    std::uint32_t address = 0;
    std::uint16_t protocol = 0;
    std::uint16_t bitmap_index = 0;
  };
  using Bitmap = PortBitmap;

  static BitmapKey make_key(IndexSpace space, std::uint32_t index) {
    return {space.address, space.protocol, static_cast<std::uint16_t>(index / kBitmapBits)};
  }
  static std::size_t get_word_index(std::uint32_t index) { return index % kBitmapBits / kWordBits; }
  static std::uint64_t get_bit(std::uint32_t index) {
    return std::uint64_t{1} << (index % kWordBits);
  }

  // Returns the lowest free index in [begin, end).
  std::optional<std::uint16_t> find_free_index(IndexSpace space, std::uint32_t begin,
                                               std::uint32_t end) const;

  Table<BitmapKey, Bitmap> bitmaps_;
};

}  // namespace chainkeeper::nat
