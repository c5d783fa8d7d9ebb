#include "state/page_digest.h"

#include <xxhash.h>
#ifdef __x86_64__
// Redirects XXH3_64bits_withSeed to the widest vector instructions of this CPU, for the same hash.
#include <xxh_x86dispatch.h>
#endif

#include <algorithm>
#include <utility>

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxDigestPageBytes = std::size_t{512} << 10U;
constexpr std::size_t kMinPageCostBytes = 256;  // A small buffer still costs a cache miss.

}  // namespace

void PageDigest::add_bytes(ByteView bytes) {
  hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash_);
}

void PageDigest::add_table(const RowStore& rows) {
  constexpr std::uint32_t kRowCount = RowStore::kPageRowCount;
  add_buffers(rows.get_slot_count() / kRowCount, [&](std::size_t page) {
    return ByteView(rows.get_row(page * kRowCount), kRowCount * rows.get_row_byte_count());
  });
}

void PageDigest::add_buffers(std::size_t count,
                             absl::FunctionRef<ByteView(std::size_t)> get_buffer) {
  const std::uint64_t first_page = std::exchange(page_count_, page_count_ + count);
  for (; next_page_ < page_count_ && hashed_byte_count_ < kMaxDigestPageBytes; ++next_page_) {
    const ByteView page = get_buffer(next_page_ - first_page);
    add_bytes(page);
    hashed_byte_count_ += std::max(page.size(), kMinPageCostBytes);
  }
  hash_ += count;
}

}  // namespace chainkeeper
