#include "state/page_digest.h"

#include <algorithm>
#include <utility>

#include "base/long_hash.h"

namespace chainkeeper {
namespace {

constexpr std::size_t kMaxDigestPageBytes = std::size_t{512} << 10U;
constexpr std::size_t kMinPageCostBytes = 256;  // A small buffer still costs a cache miss.

}  // namespace

void PageDigest::add_bytes(ByteView bytes) { hash_ = hash_long_bytes(bytes, hash_); }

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
