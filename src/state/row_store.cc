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

void RowStore::make_page_writable(std::uint32_t page) {
  while (pages_.size() <= page) {
    SharedBytes zeros = SharedBytes::allocate(row_byte_count_ * kPageRowCount);
    std::memset(zeros.get_mutable_data(), 0, zeros.size());
    append_page(std::move(zeros));
  }
  if (!pages_[page].is_unique()) pages_[page] = SharedBytes::copy_from(pages_[page].get_view());
  addresses_[page] = reinterpret_cast<std::uintptr_t>(pages_[page].data());
}

}  // namespace chainkeeper
