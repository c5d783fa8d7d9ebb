#include "functions/ids/literal_database.h"

#include <gmock/gmock.h>

namespace chainkeeper::ids {
namespace {

TEST(LiteralDatabaseTest, ScansAnEmptyBufferWithoutAnAddress) {
  const LiteralDatabase database({{"ca"}, {"ab"}}, /*indexes=*/{1});
  std::vector<std::uint32_t> indexes;
  database.scan({}, indexes);
  database.scan("cab", indexes);
  EXPECT_THAT(indexes, testing::ElementsAre(1));
}

TEST(LiteralDatabaseTest, FindsLiteralsWithACommonPairOfBytesAtEveryOffset) {
  const std::vector<Literal> literals{{"x"}, {"1ab"}, {"abcd2", true}, {"3456ab7890"}};
  const LiteralDatabase database(literals, {0, 1, 2, 3});
  for (std::uint32_t index = 0; index < literals.size(); ++index) {
    for (std::size_t offset = 0; offset < 200; ++offset) {
      std::vector<std::uint32_t> indexes;
      database.scan(
          std::string(offset, '.') + literals[index].bytes + std::string(offset % 30, '.'),
          indexes);
      ASSERT_THAT(indexes, testing::ElementsAre(index)) << offset;
    }
  }
}

}  // namespace
}  // namespace chainkeeper::ids
