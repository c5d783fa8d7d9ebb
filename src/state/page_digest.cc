#include "state/page_digest.h"

#include <xxhash.h>

#include <utility>

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxDigestPageBytes = std::size_t{512} << 10U;

}  // namespace

void PageDigest::add_bytes(ByteView bytes) {
  hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash_);
}

void PageDigest::add_table(const RowStore& rows) {
  constexpr std::uint32_t kRowCount = RowStore::kPageRowCount;
  const std::uint64_t first_page =
      std::exchange(page_count_, page_count_ + rows.get_slot_count() / kRowCount);
  for (; next_page_ < page_count_ && hashed_byte_count_ < kMaxDigestPageBytes; ++next_page_) {
    const ByteView page(rows.get_row((next_page_ - first_page) * kRowCount),
                        kRowCount * rows.get_row_byte_count());
    add_bytes(page);
    hashed_byte_count_ += page.size();
  }
  hash_ += rows.get_slot_count();
}

}  // namespace chainkeeper
