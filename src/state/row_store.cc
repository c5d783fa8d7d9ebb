#include "state/row_store.h"

#include "base/byte_reader.h"

namespace chainkeeper {

const std::vector<SharedBytes>& RowStore::share_pages() {
  for (std::uintptr_t& address : addresses_) address |= kSharedFlag;
  return pages_;
}

void RowStore::append_page(SharedBytes page) {
  if (page.empty() || page.size() != row_byte_count_ * kPageRowCount) {
    throw DecodeError(fmt::format("page has {} bytes, expected {}", page.size(),
                                  row_byte_count_ * kPageRowCount));
  }
  if (reinterpret_cast<std::uintptr_t>(page.data()) % alignof(std::uint64_t) != 0) {
    page = SharedBytes::copy_from(page.get_view());
  }
  addresses_.push_back(reinterpret_cast<std::uintptr_t>(page.data()) | kSharedFlag);
  pages_.push_back(std::move(page));
}

// The page starts at a cache line, so that a row of 32 or 64 bytes is within one.
SharedBytes RowStore::allocate_page() const {
  const std::size_t byte_count = row_byte_count_ * kPageRowCount;
  const SharedBytes block = SharedBytes::allocate(byte_count + kCacheLineBytes);
  const std::size_t offset = -reinterpret_cast<std::uintptr_t>(block.data()) % kCacheLineBytes;
  return block.slice(block.get_view().subspan(offset, byte_count));
}

void RowStore::make_page_writable(std::uint32_t page) {
  while (pages_.size() <= page) {
    SharedBytes zeros = allocate_page();
    std::memset(zeros.get_mutable_data(), 0, zeros.size());
    append_page(std::move(zeros));
  }
  if (!pages_[page].is_unique()) {
    SharedBytes copy = allocate_page();
    std::memcpy(copy.get_mutable_data(), pages_[page].data(), copy.size());
    copied_byte_count_ += copy.size();
    pages_[page] = std::move(copy);
  }
  addresses_[page] = reinterpret_cast<std::uintptr_t>(pages_[page].data());
}

}  // namespace chainkeeper
