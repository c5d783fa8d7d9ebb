#include "state/row_store.h"

#include "base/byte_reader.h"
#include "state/page_pool.h"

namespace chainkeeper {
namespace {

SharedBytes copy_page(const SharedBytes& page) {
  SharedBytes copy = allocate_page(page.size());
  std::memcpy(copy.get_mutable_data(), page.data(), page.size());
  return copy;
}

}  // namespace

const std::vector<SharedBytes>& RowStore::share_pages() {
  for (std::uintptr_t& address : addresses_) address |= kSharedFlag;
  return pages_;
}

void RowStore::append_page(SharedBytes page) {
  if (page.empty() || page.size() != row_byte_count_ * kPageRowCount) {
    throw DecodeError(fmt::format("page has {} bytes, expected {}", page.size(),
                                  row_byte_count_ * kPageRowCount));
  }
  if (!page.is_adopted()) page = copy_page(page);
  addresses_.push_back(reinterpret_cast<std::uintptr_t>(page.data()) | kSharedFlag);
  pages_.push_back(std::move(page));
}

void RowStore::make_page_writable(std::uint32_t page) {
  while (pages_.size() <= page) {
    SharedBytes zeros = allocate_page(row_byte_count_ * kPageRowCount);
    std::memset(zeros.get_mutable_data(), 0, zeros.size());
    append_page(std::move(zeros));
  }
  if (!pages_[page].is_unique()) {
    pages_[page] = copy_page(pages_[page]);
    copied_byte_count_ += pages_[page].size();
    recent_rows_ = {};
  }
  addresses_[page] = reinterpret_cast<std::uintptr_t>(pages_[page].data());
}

}  // namespace chainkeeper
