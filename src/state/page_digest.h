// Hashes a state a part at a time, so that no step takes long.
#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>

#include "state/row_store.h"

namespace chainkeeper {

// Hashes a bounded run of pages. The pages are numbered in the order in which they are added.
class PageDigest {
 public:
  explicit PageDigest(std::uint64_t first_page) : next_page_(first_page) {}

  void add_bytes(ByteView bytes);
  void add_table(const RowStore& rows);
  // Each of the `count` buffers is a page.
  void add_buffers(std::size_t count, absl::FunctionRef<ByteView(std::size_t)> get_buffer);

  std::uint64_t get_hash() const { return hash_; }
  // Returns the first page that did not fit, or 0 if the run reached the end.
  std::uint64_t get_next_page() const { return next_page_ < page_count_ ? next_page_ : 0; }

 private:
  std::uint64_t hash_ = 0;
  std::uint64_t next_page_;
  std::uint64_t page_count_ = 0;
  std::size_t hashed_byte_count_ = 0;
};

}  // namespace chainkeeper
