#include "state/page_digest.h"

#include <array>
#include <vector>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

TEST(PageDigestTest, OnePassCoversEveryPageOfEveryTable) {
  constexpr std::uint32_t kSlotCount = 11 * RowStore::kPageRowCount;
  std::array tables{RowStore(256), RowStore(200)};
  for (RowStore& rows : tables) rows.get_mutable_row(kSlotCount - 1);
  const auto hash_pass = [&] {
    std::vector<std::uint64_t> hashes;
    for (std::uint64_t page = 0; page != 0 || hashes.empty();) {
      PageDigest digest(page);
      for (const RowStore& rows : tables) digest.add_table(rows);
      hashes.push_back(digest.get_hash());
      page = digest.get_next_page();
    }
    return hashes;
  };
  const std::vector<std::uint64_t> expected_hashes = hash_pass();
  ASSERT_EQ(expected_hashes.size(), 3);
  for (RowStore& rows : tables) {
    for (std::uint32_t slot = 0; slot < kSlotCount; slot += RowStore::kPageRowCount - 1) {
      std::uint8_t& byte = rows.get_mutable_row(slot)[rows.get_row_byte_count() - 1];
      byte = 1;
      EXPECT_NE(hash_pass(), expected_hashes) << slot;
      byte = 0;
    }
  }
  EXPECT_EQ(hash_pass(), expected_hashes);
}

}  // namespace
}  // namespace chainkeeper
