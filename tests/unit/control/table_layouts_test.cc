#include "runtime/table_layouts.h"

#include <gmock/gmock.h>

#include "chainkeeper/shared.h"
#include "memory_cluster.h"

namespace chainkeeper {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(TableLayoutsTest, RefusesAnyChangeButAnAddedTable) {
  LoadedChain chain = load_test_chain(/*partition_count=*/4, /*instance_count=*/2);
  const TableLayouts current = describe_table_layouts(chain);
  TableLayouts shorter = current;
  shorter.at("the partitions of nat").pop_back();
  EXPECT_NO_THROW(check_table_layouts(shorter, current));
  EXPECT_THAT([&] { check_table_layouts(current, shorter); },
              ThrowsMessage<InputError>(HasSubstr("no such table")));

  std::swap(chain.factories[0], chain.factories[1]);
  EXPECT_THAT([&] { check_table_layouts(current, describe_table_layouts(chain)); },
              ThrowsMessage<InputError>(HasSubstr("the partitions of nat were saved with table")));
  chain.types[0].state_version = 7;
  EXPECT_THAT([&] { check_table_layouts(current, describe_table_layouts(chain)); },
              ThrowsMessage<InputError>(HasSubstr("this program has state version 7")));
}

TEST(TableLayoutsTest, OtherLibrariesAreRefusedInARunningClusterButNotAtARestore) {
  LoadedChain chain = load_test_chain(/*partition_count=*/4, /*instance_count=*/2);
  FunctionRegistry registry = chain.types;
  const auto describe = [&] { return describe_libraries(chain.config.functions, registry); };
  registry[0].describe_libraries = [] { return "zstd 1.5.4"; };
  const TableLayouts running = select_table_layouts(
      find_extended_layouts(describe_table_layouts(chain), describe()), chain.config.functions);
  EXPECT_NO_THROW(check_running_table_layouts(running, describe()));
  registry[0].describe_libraries = [] { return "zstd 1.5.7"; };
  EXPECT_THAT(find_extended_layouts(running, describe()), testing::IsEmpty());
  EXPECT_NO_THROW(check_table_layouts(running, describe_table_layouts(chain)));
  EXPECT_THAT([&] { check_running_table_layouts(running, describe()); },
              ThrowsMessage<InputError>(HasSubstr("1.5.4 in the cluster, and zstd 1.5.7 on this")));
}

template <typename Argument, typename ResultType>
struct Charge {
  static constexpr std::uint8_t kCode = 1;
  using Result = ResultType;
  Argument amount{};

  std::uint64_t get_shard_key() const { return 0; }
};

// Describes a chain whose function with shards has only `Operation`.
template <typename Operation>
TableLayouts describe_chain_with_operation() {
  LoadedChain chain = load_test_chain(/*partition_count=*/4, /*instance_count=*/2);
  for (FunctionType& type : chain.types) {
    if (!type.create_shared_state) continue;
    type.create_shared_state = [](SharedSetup& setup) {
      setup.add_operation<Operation>(
          [](const Operation&, Time) { return typename Operation::Result{}; });
      return std::make_unique<SharedState>();
    };
  }
  return select_table_layouts(describe_table_layouts(chain), chain.config.functions);
}

TEST(TableLayoutsTest, OperationOfAnotherSizeIsRefusedInARunningClusterButNotAtARestore) {
  const TableLayouts running =
      describe_chain_with_operation<Charge<std::uint32_t, std::uint32_t>>();
  EXPECT_NO_THROW(check_running_table_layouts(running, running));
  for (const TableLayouts& current :
       {describe_chain_with_operation<Charge<std::uint64_t, std::uint32_t>>(),
        describe_chain_with_operation<Charge<std::uint32_t, std::uint64_t>>()}) {
    EXPECT_NO_THROW(check_table_layouts(running, current));
    EXPECT_THAT(
        [&] { check_running_table_layouts(running, current); },
        ThrowsMessage<InputError>(HasSubstr("has 4 bytes and a 4-byte result in the cluster")));
  }
}

}  // namespace
}  // namespace chainkeeper
