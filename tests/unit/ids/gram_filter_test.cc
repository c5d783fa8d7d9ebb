#include "functions/ids/gram_filter.h"

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include <gtest/gtest.h>

namespace chainkeeper::ids {
namespace {

// The sizes cover the scalar search, each lane of the vector search and its overlapping last block.
TEST(GramFilterTest, FindsALiteralAtEveryOffsetOfEveryBufferSize) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<Literal> literals(20);
  for (Literal& literal : literals) {
    literal.bytes.resize(GramFilter::kMinLiteralBytes);
    for (char& byte : literal.bytes) byte = static_cast<char>(random());
  }
  const GramFilter filter(literals);
  for (std::size_t size = GramFilter::kMinLiteralBytes; size < 170; ++size) {
    for (std::size_t start = 0; start + GramFilter::kMinLiteralBytes <= size; ++start) {
      std::vector<char> buffer(size);
      std::ranges::copy(literals[random() % literals.size()].bytes, &buffer[start]);
      const std::string_view bytes(buffer.data(), size);
      const std::size_t expected =
          (start + GramFilter::kStride - 1) / GramFilter::kStride * GramFilter::kStride;
      ASSERT_EQ(filter.find_candidate(bytes, 0), expected)
          << "size " << size << ", start " << start;
      ASSERT_EQ(filter.find_candidate(bytes, expected), expected);
      ASSERT_EQ(filter.find_candidate(bytes, expected + GramFilter::kStride),
                std::string_view::npos);
    }
  }
}

}  // namespace
}  // namespace chainkeeper::ids
