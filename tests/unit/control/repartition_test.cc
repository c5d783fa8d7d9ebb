#include <map>
#include <random>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "chainkeeper/program.h"
#include "control/state_migration.h"

namespace chainkeeper {
namespace {

using PlanRows = Table<HostId, std::uint64_t>;
using PartitionRows = std::map<std::pair<std::uint32_t, HostId>, std::uint64_t>;

LoadedChain load_limiter_chain(std::uint32_t partition_count) {
  return load_chain({"chain.toml", fmt::format(R"(cluster.partitions = {}
      network.subscriber_prefixes = ["100.64.0.0/10"]
      function = [{{type = "rate_limiter"}}])",
                                               partition_count)},
                    get_builtin_functions());
}

class RepartitionTest : public testing::Test {
 protected:
  void access_tables(LoadedChain chain,
                     const std::function<void(const SavedFunctionState&)>& access) {
    chain.types[0].discard_outdated_state = access;
    discard_outdated_rows(chain, snapshots, {}, {});
  }

  void save_plans(const LoadedChain& chain, const PartitionRows& rows) {
    snapshots = {{GroupId::for_shard(0, 0), {{.bytes = encode_to_bytes(ShardSummary{})}}}};
    for (std::uint32_t index = 0; index < chain.config.plan.partition_count; ++index) {
      snapshots[GroupId::for_partition(index)] = {{.bytes = encode_to_bytes(PartitionSummary{})}};
    }
    access_tables(chain, [&](const SavedFunctionState& state) {
      for (const auto& [key, plan] : rows)
        *PlanRows(*state.partitions[key.first], "assigned_plans").insert(key.second) = plan;
    });
  }

  std::map<GroupId, Snapshot> snapshots;
};

TEST_F(RepartitionTest, EachRowIsOnlyInThePartitionOfItsSubscribersPackets) {
  for (std::uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    const LoadedChain saved = load_limiter_chain(1 + random() % 9);
    const LoadedChain next = load_limiter_chain(1 + random() % 9);
    PartitionRows saved_rows;
    PartitionRows expected_rows;
    for (std::uint64_t plan = 1; plan <= 1000; ++plan) {
      IpAddress address = IpAddress::from_ipv4(0x64400000 + plan);
      if (plan % 2 == 0) store_unaligned(address.bytes.data(), std::array{random(), random()});
      saved_rows[{saved.config.plan.get_partition(address), get_host_id(address)}] = plan;
      expected_rows[{next.config.plan.get_partition(address), get_host_id(address)}] = plan;
    }
    save_plans(saved, saved_rows);

    repartition_snapshots(saved, next, snapshots);

    PartitionRows rows;
    access_tables(next, [&](const SavedFunctionState& state) {
      for (std::uint32_t index = 0; index < state.partitions.size(); ++index) {
        state.partitions[index]->visit_rows("assigned_plans", [&](ByteView key, ByteView value) {
          rows[{index, load_unaligned<HostId>(key.data())}] =
              load_unaligned<std::uint64_t>(value.data());
        });
      }
    });
    EXPECT_EQ(rows, expected_rows) << "seed " << seed;
  }
}

TEST_F(RepartitionTest, LeaseOfARemovedPrefixIsInThePartitionOfItsReturn) {
  // The NAT's key and value. A key starts with the public address.
  using LeaseRows = Table<std::array<std::uint32_t, 2>, std::array<std::uint32_t, 2>>;
  const auto load_nat_chain = [](std::uint32_t partition_count) {
    return load_chain({"chain.toml", fmt::format(R"(cluster.partitions = {}
        network.subscriber_prefixes = ["100.64.0.0/10"]
        function = [{{type = "nat", public_prefixes = ["198.18.0.0/24"]}}])",
                                                 partition_count)},
                      get_builtin_functions());
  };
  constexpr std::uint32_t kAddressCount = 16;
  const std::uint32_t first_address = parse_address("198.19.0.0")->to_ipv4();
  const LoadedChain saved = load_nat_chain(2);
  const LoadedChain next = load_nat_chain(5);
  save_plans(saved, {});
  access_tables(saved, [&](const SavedFunctionState& state) {
    for (std::uint32_t offset = 0; offset < kAddressCount; ++offset)
      LeaseRows(*state.partitions[0], "leases").insert({first_address + offset, 0});
  });

  repartition_snapshots(saved, next, snapshots);

  AddressPlan returned = next.config.plan;
  returned.public_prefixes = {*parse_prefix("198.19.0.0/28")};
  returned.first_partitions = {first_address % returned.partition_count};
  std::uint32_t lease_count = 0;
  access_tables(next, [&](const SavedFunctionState& state) {
    for (std::uint32_t index = 0; index < state.partitions.size(); ++index) {
      state.partitions[index]->visit_rows("leases", [&](ByteView key, ByteView /*value*/) {
        const auto address = IpAddress::from_ipv4(load_unaligned<std::uint32_t>(key.data()));
        EXPECT_EQ(returned.get_partition(address), index);
        ++lease_count;
      });
    }
  });
  EXPECT_EQ(lease_count, kAddressCount);
}

TEST_F(RepartitionTest, RefusesOnlyDurableRowsThatTheFunctionCannotMove) {
  const LoadedChain saved = load_limiter_chain(2);
  LoadedChain next = load_limiter_chain(3);
  next.types[0].repartition_state = nullptr;
  save_plans(saved, {});
  EXPECT_NO_THROW(repartition_snapshots(saved, next, snapshots));
  save_plans(saved, {{{1, HostId{7}}, 1}});
  EXPECT_THAT([&] { repartition_snapshots(saved, next, snapshots); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("must stay 2")));
}

}  // namespace
}  // namespace chainkeeper
