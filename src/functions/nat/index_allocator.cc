#include "index_allocator.h"

#include <algorithm>
#include <bit>

namespace chainkeeper::nat {

std::optional<std::uint16_t> IndexAllocator::allocate_index(IndexSpace space,
                                                            std::uint32_t first_index,
                                                            std::uint32_t count,
                                                            std::uint64_t random) {
  const auto start = static_cast<std::uint32_t>(first_index + random % count);
  std::optional<std::uint16_t> index = find_free_index(space, start, first_index + count);
  if (!index) index = find_free_index(space, first_index, start);
  if (index) {
    Bitmap& bitmap = *bitmaps_.find_or_insert(make_key(space, *index));
    bitmap[get_word_index(*index)] |= get_bit(*index);
  }
  return index;
}

void IndexAllocator::release_index(IndexSpace space, std::uint16_t index) {
  const auto row = bitmaps_.find(make_key(space, index));
  (*row)[get_word_index(index)] &= ~get_bit(index);
  if (*row == Bitmap{}) row.erase();
}

std::optional<std::uint16_t> IndexAllocator::find_free_index(IndexSpace space, std::uint32_t begin,
                                                             std::uint32_t end) const {
  std::uint32_t index = begin;
  while (index < end) {
    const Bitmap* bitmap = bitmaps_.peek(make_key(space, index));
    if (bitmap == nullptr) return index;
    const std::uint32_t bitmap_end = std::min(end, (index / kBitmapBits + 1) * kBitmapBits);
    while (index < bitmap_end) {
      const std::uint64_t word = (*bitmap)[get_word_index(index)] >> (index % kWordBits);
      if ((word & 1U) == 0) return index;
      index += std::countr_one(word);
    }
  }
  return std::nullopt;
}

}  // namespace chainkeeper::nat
