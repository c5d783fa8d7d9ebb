#include "functions/ids/literal_database.h"

#include <gmock/gmock.h>

namespace chainkeeper::ids {
namespace {

TEST(LiteralDatabaseTest, ScansAnEmptyBufferWithoutAnAddress) {
  const LiteralDatabase database({{"ab"}}, /*first_index=*/7);
  std::vector<std::uint32_t> indexes;
  database.scan({}, indexes);
  database.scan("cab", indexes);
  EXPECT_THAT(indexes, testing::ElementsAre(7));
}

}  // namespace
}  // namespace chainkeeper::ids
