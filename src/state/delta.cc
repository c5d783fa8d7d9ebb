#include "state/delta.h"

namespace chainkeeper {

void throw_bad_word_mask(std::uint32_t slot, std::uint64_t word_mask) {
  throw DecodeError(fmt::format("delta has slot {} with mask {:#x}", slot, word_mask));
}

void throw_truncated_change(std::size_t byte_count) {
  throw DecodeError(fmt::format("delta ends {} bytes into a row change", byte_count));
}

void prefetch_row_changes(const RowStore& rows, ByteView changes, PrefetchQueue& queue) {
  const std::uint32_t row_mask = ~0U >> (32 - rows.get_row_byte_count() / detail::kWordBytes);
  visit_row_changes(changes, rows.get_row_byte_count(), [&](const RowChange& change) {
    const std::uint32_t mask = change.word_mask != 0 ? change.word_mask : row_mask;
    rows.prefetch_words(change.slot, __builtin_ctz(mask), 31 - __builtin_clz(mask), queue);
  });
}

}  // namespace chainkeeper
