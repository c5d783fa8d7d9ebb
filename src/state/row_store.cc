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
  if (!page.is_aligned_allocation()) page = copy_page(page);
  addresses_.push_back(reinterpret_cast<std::uintptr_t>(page.data()) | kSharedFlag);
  pages_.push_back(std::move(page));
}

// The page starts at a cache line, so that a row of 32 or 64 bytes is within one. A header in the
// same allocation would take most pages to the allocator's next size class, up to 25% larger.
SharedBytes RowStore::allocate_page() const {
  return SharedBytes::allocate_aligned(row_byte_count_ * kPageRowCount);
}

SharedBytes RowStore::copy_page(const SharedBytes& page) const {
  SharedBytes copy = allocate_page();
  std::memcpy(copy.get_mutable_data(), page.data(), copy.size());
  return copy;
}

void RowStore::make_page_writable(std::uint32_t page) {
  while (pages_.size() <= page) {
    SharedBytes zeros = allocate_page();
    std::memset(zeros.get_mutable_data(), 0, zeros.size());
    append_page(std::move(zeros));
  }
  if (!pages_[page].is_unique()) {
    pages_[page] = copy_page(pages_[page]);
    copied_byte_count_ += pages_[page].size();
  }
  addresses_[page] = reinterpret_cast<std::uintptr_t>(pages_[page].data());
}

}  // namespace chainkeeper
