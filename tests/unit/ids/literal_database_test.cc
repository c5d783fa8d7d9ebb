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

}  // namespace
}  // namespace chainkeeper::ids
