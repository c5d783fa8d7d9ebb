#include <gtest/gtest.h>

#include "protocol/types.h"

namespace chainkeeper {
namespace {

// Nodes size their arrays by these counts.
TEST(ClusterLayoutTest, RejectsExcessivePartitionAndShardCounts) {
  const FunctionRegistry registry{
      {.name = "shared", .create_shared_state = [](SharedSetup&) { return nullptr; }}};
  const auto make_layout = [](std::uint32_t partition_count, std::uint32_t shard_count) {
    return ClusterLayout{.partition_count = partition_count,
                         .functions = {{.type = "shared", .shard_count = shard_count}},
                         .segments = {{.end_function = 1}}};
  };
  EXPECT_NO_THROW(find_function_types(make_layout(kMaxPartitionCount, kMaxShardCount), registry));
  EXPECT_THROW(find_function_types(make_layout(kMaxPartitionCount + 1, 1), registry), InputError);
  EXPECT_THROW(find_function_types(make_layout(1, kMaxShardCount + 1), registry), InputError);
}

}  // namespace
}  // namespace chainkeeper
