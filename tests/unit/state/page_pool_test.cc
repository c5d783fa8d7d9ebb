#include "state/page_pool.h"

#include <algorithm>
#include <random>
#include <utility>
#include <vector>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

TEST(PagePoolTest, LivePagesAreAlignedAndKeepTheirContentThroughRandomReuse) {
  std::mt19937 random(1);
  std::vector<std::pair<SharedBytes, std::uint8_t>> pages(300);
  for (int step = 0; step < 5000; ++step) {
    auto& [page, content] = pages[random() % pages.size()];
    ASSERT_EQ(std::ranges::count(page.get_view(), content), page.size());
    // Every second thousand steps frees whole chunks.
    page = step / 1000 % 2 == 0 ? allocate_page(22 * 1024 * (1 + random() % 2)) : SharedBytes{};
    ASSERT_EQ(reinterpret_cast<std::uintptr_t>(page.data()) % 64, 0U);
    std::fill_n(page.get_mutable_data(), page.size(), content = random());
  }
}

TEST(PagePoolTest, ReusesAPageOnlyAfterItsLastReference) {
  constexpr std::size_t kByteCount = 3 * 64;
  SharedBytes page = allocate_page(kByteCount);
  const std::uint8_t* address = page.data();
  SharedBytes part = page.slice(page.get_view().last(1));
  EXPECT_TRUE(page.is_adopted());
  EXPECT_FALSE(part.is_adopted());
  page = {};
  EXPECT_NE(allocate_page(kByteCount).data(), address);
  part = {};
  EXPECT_EQ(allocate_page(kByteCount).data(), address);
}

}  // namespace
}  // namespace chainkeeper
