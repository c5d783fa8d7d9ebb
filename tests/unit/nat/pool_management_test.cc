// Named pools, and the removal of public prefixes.
#include <gmock/gmock.h>

#include <random>

#include "chainkeeper/packet_builder.h"
#include "functions/nat/nat.h"
#include "nat_fixture.h"
#include "runtime/function_executor.h"

namespace chainkeeper::nat_test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::ThrowsMessage;

constexpr std::string_view kTwoPrefixes = R"("198.18.0.0/32", "198.19.0.0/32")";
constexpr std::string_view kDrainFirst = "drained_prefixes = [\"198.18.0.0\"]\n";

class PrefixRemovalTest : public NatTest {
 protected:
  void reload_chain(std::string_view keys, std::string_view prefixes = kTwoPrefixes,
                    std::uint32_t partition_count = 1) {
    harness_->reload(make_config({std::string(keys), std::string(prefixes), partition_count}));
  }
};

TEST_F(PrefixRemovalTest, DrainTimeoutEndsOnlyTheConnectionsOfDrainedAddresses) {
  const Endpoint drained_end = open_connection();
  reload_chain(kDrainFirst);
  const Endpoint kept_end = open_connection(kNeighbor);
  advance_time(50s);
  // The wait counts from the drain, not from this reload.
  reload_chain(std::string(kDrainFirst) + "drain_timeout = \"60s\"");
  advance_time(9s);
  EXPECT_EQ(send_inbound(kTcp, drained_end), kForwarded);
  take_events("nat_block");

  advance_time(1s);

  EXPECT_EQ(send_inbound(kTcp, drained_end), "no_mapping");
  EXPECT_EQ(send_inbound(kTcp, kept_end), kForwarded);
  const std::vector<Json> events = take_events("nat_block");
  ASSERT_THAT(events, SizeIs(1));
  EXPECT_EQ(events[0].at("action"), "release");
  EXPECT_EQ(events[0].at("public_ip"), "198.18.0.0");
}

TEST_F(PrefixRemovalTest, DeadlineEndsOnlyTheBlocksInUseAtOnceAndTheOthersInSteps) {
  constexpr std::uint32_t kSubscriberCount = 100;
  for (const bool is_removed : {false, true}) {
    start_chain({});
    harness_->use_live_clock();
    std::vector<Endpoint> public_ends;
    for (std::uint32_t index = 0; index < kSubscriberCount; ++index)
      public_ends.push_back(open_connection(make_subscriber(index)));
    reload_chain(std::string(kDrainFirst) + "drain_timeout = \"10s\"");
    harness_->hold_progress(harness_->get_time());
    advance_time(is_removed ? 1s : 11s);
    if (is_removed) reload_chain("", R"("198.19.0.0/32")");
    EXPECT_EQ(count_rows("flows"), kSubscriberCount);

    EXPECT_EQ(to_string(open_flow(kTcp, make_subscriber(0)).address), "198.19.0.0");
    EXPECT_NE(send_inbound(kTcp, public_ends[1]), kForwarded);
    EXPECT_EQ(count_rows("flows"), kSubscriberCount - 1);

    harness_->hold_progress(kNever);
    advance_time(1s);
    EXPECT_EQ(count_rows("flows"), 1U);
  }
}

TEST_F(PrefixRemovalTest, CancelledDrainEndsNothing) {
  const Endpoint public_end = open_connection();
  reload_chain(std::string(kDrainFirst) + "drain_timeout = \"60s\"");
  reload_chain("drain_timeout = \"60s\"");
  advance_time(100s);
  EXPECT_EQ(send_inbound(kTcp, public_end), kForwarded);
}

TEST_F(PrefixRemovalTest, RemovalNeedsADrainAndEndsTheRemainingLeases) {
  const Endpoint old_end = open_connection();
  reload_chain("");
  EXPECT_THAT([&] { reload_chain("", R"("198.19.0.0/32")"); },
              ThrowsMessage<InputError>(HasSubstr("list it in drained_prefixes")));
  reload_chain(kDrainFirst);
  take_events("nat_block");

  reload_chain("", R"("198.19.0.0/32")");
  advance_time(0s);

  EXPECT_THAT(take_events("nat_block"), SizeIs(1));
  const Endpoint new_end = open_flow(kTcp, kClient, old_end);
  EXPECT_EQ(to_string(new_end.address), "198.19.0.0");
  EXPECT_EQ(send_inbound(kTcp, new_end, old_end), kForwarded) << "from the prefix's next owner";
  harness_->cut_power();
  advance_time(3h);
  expect_empty_tables();
  EXPECT_EQ(count_rows("drain_starts"), 0U);
}

TEST_F(PrefixRemovalTest, LaterPrefixesKeepTheirPartitionsByTheSteeringMap) {
  constexpr std::string_view kBoth = R"("198.18.0.0/32", "198.19.0.0/29")";
  start_chain({std::string(kDrainFirst), std::string(kBoth), /*partition_count=*/3});
  std::vector<Endpoint> ends;
  for (std::uint32_t index = 0; index < 30; ++index) {
    ends.push_back(open_flow(kUdp, make_subscriber(index)));
  }
  EXPECT_THAT([&] { reload_chain("", R"("198.19.0.0/29")", 3); },
              ThrowsMessage<InputError>(HasSubstr(R"(`first_partitions."198.19.0.0/29" = 1`)")));

  reload_chain(R"(first_partitions."198.19.0.0/29" = 1)", R"("198.19.0.0/29")", 3);

  for (std::uint32_t index = 0; index < ends.size(); ++index) {
    EXPECT_EQ(send_inbound(build_packet({kServer, ends[index]})).bytes,
              build_packet({kServer, make_subscriber(index)}));
    EXPECT_EQ(send_inbound(kUdp, open_flow(kUdp, make_subscriber(100 + index))), kForwarded);
  }
}

TEST(SteeringTest, PartitionGivesNoLeaseToASubscriberOfAnother) {
  const LoadedChain chain =
      load_chain({"chain.toml", make_config({"", R"("198.18.0.0/31")", /*partition_count=*/2})},
                 {make_nat_type()});
  ByteWriter records;
  write_record(records, {RecordKind::kOutboundPacket, Time{}, build_packet({kClient, kServer})});
  ParsedBatch batch;
  batch.parse_records(records.get_view(), /*first_sequence=*/1, Time{});
  const auto factory = std::make_shared<const FunctionFactory>(chain.factories[0]);
  for (const std::uint32_t partition : {0, 1}) {
    FunctionExecutor executor(
        chain.types[0], {.partition = partition, .shard_count = 1},
        [&](ConfigVersion) -> const auto& { return factory; }, chain.version,
        /*tracks_changes=*/false);
    FunctionOutput output;
    executor.process_batch(batch, output);
    ASSERT_THAT(output.actions, SizeIs(1));
    const Action& action = output.actions[0];
    EXPECT_EQ(
        action.kind == ActionKind::kDrop ? chain.types[0].drop_reasons[action.code] : "",
        partition == chain.config.plan.get_partition(kClient.address) ? "" : "wrong_partition");
  }
}

constexpr std::string_view kPoolKeys = R"(nat64_prefixes = ["64:ff9b::/96"]
port_block_size = 1024
[[function.pool]]
name = "iot"
public_prefixes = ["198.19.0.0"]
subscriber_prefixes = ["100.65.0.0/16", "2001:db8:1::/48"]
port_block_size = 1
max_blocks_per_subscriber = 2
[[function.pool]]
name = "business"
public_prefixes = ["198.19.1.0"]
subscriber_prefixes = ["100.65.7.0/24"]
plans = ["gold", "platinum"]
port_block_size = 32256
)";

class NamedPoolTest : public NatTest {
 protected:
  NamedPoolTest() { start_chain({std::string(kPoolKeys)}); }

  // Returns the public address of a new mapping of `address`.
  std::string map_address(std::string_view address) {
    const Endpoint inside = make_endpoint(address, ++port_);
    const Endpoint server =
        inside.address.is_ipv4() ? kServer : make_endpoint("64:ff9b::203.0.113.1", 443);
    return to_string(open_flow(kUdp, inside, server).address);
  }

  std::uint16_t port_ = 1000;
};

TEST_F(NamedPoolTest, LongestSubscriberPrefixSelectsThePool) {
  EXPECT_EQ(map_address("100.64.0.1"), "198.18.0.0");
  EXPECT_EQ(map_address("100.65.0.1"), "198.19.0.0");
  EXPECT_EQ(map_address("100.65.7.1"), "198.19.1.0");
  EXPECT_EQ(map_address("2001:db8:1::1"), "198.19.0.0");
  EXPECT_EQ(map_address("2001:db8:2::1"), "198.18.0.0");
  advance_time(3h);
  expect_empty_tables();
}

TEST_F(NamedPoolTest, EachPoolHasItsOwnLimitsAndAlarms) {
  for (int count = 0; count < 2; ++count) map_address("100.65.0.1");
  EXPECT_EQ(send_outbound(kUdp, make_endpoint("100.65.0.1", 1)), "port_quota");
  for (int count = 0; count < 3; ++count) map_address("100.64.0.1");
  EXPECT_THAT(take_events("nat_pool"), IsEmpty());

  map_address("100.65.7.1");
  map_address("100.65.7.2");

  EXPECT_EQ(send_outbound(kUdp, make_endpoint("100.65.7.3", 1)), "pool_exhausted");
  EXPECT_EQ(map_address("100.64.0.3"), "198.18.0.0");
  const std::vector<Json> alarms = take_events("nat_pool");
  ASSERT_THAT(alarms, SizeIs(2));
  for (const Json& alarm : alarms) {
    EXPECT_EQ(alarm.at("pool"), "business");
    EXPECT_EQ(alarm.at("total_blocks"), 2);
  }
}

TEST_F(NamedPoolTest, AlarmFollowsItsPoolWhenThePoolsAreReordered) {
  map_address("100.65.7.1");
  map_address("100.65.7.2");
  ASSERT_THAT(take_events("nat_pool"), SizeIs(2));
  std::string keys(kPoolKeys);
  std::rotate(keys.begin() + static_cast<std::ptrdiff_t>(keys.find("[[function.pool]]")),
              keys.begin() + static_cast<std::ptrdiff_t>(keys.rfind("[[function.pool]]")),
              keys.end());
  harness_->reload(make_config({keys}));
  EXPECT_THAT(take_events("nat_pool"), IsEmpty());
}

TEST_F(NamedPoolTest, PlanSelectsThePoolUntilTheRelease) {
  const IpAddress subscriber = *parse_address("100.65.0.1");
  open_flow(kUdp, {subscriber, 1});
  harness_->send_command("nat",
                         {{"action", "set_plan"}, {"address", "100.65.0.1"}, {"plan", "gold"}});
  EXPECT_EQ(map_address("100.65.0.1"), "198.19.1.0");
  EXPECT_EQ(to_string(open_flow(kUdp, {subscriber, 1}).address), "198.19.1.0");
  harness_->release_subscriber(subscriber);
  EXPECT_EQ(map_address("100.65.0.1"), "198.19.0.0");

  harness_->report_session({.subscriber = subscriber,
                            .plan = "unlisted",
                            .identity = R"({"imsi":"1"})",
                            .other_plans = {"platinum"},
                            .session_name = "a"});
  harness_->cut_power();
  EXPECT_EQ(map_address("100.65.0.1"), "198.19.1.0");
  harness_->send_command("nat", {{"action", "set_plan"}, {"address", "100.65.0.1"}, {"plan", "x"}});
  EXPECT_EQ(map_address("100.65.0.1"), "198.19.0.0");
  harness_->release_subscriber(subscriber);
  EXPECT_EQ(count_rows("subscriber_plans"), 0U);
}

// A Start of the same IMSI, and any Interim-Update, keeps the flows of the address.
TEST_F(NamedPoolTest, DatagramsLeaveFromThePoolOfTheLastRequest) {
  for (const std::string_view address : {"100.64.0.1", "2001:db8:2::"}) {
    const IpAddress subscriber = *parse_address(address);
    const Endpoint server =
        subscriber.is_ipv4() ? kServer : make_endpoint("64:ff9b::203.0.113.1", 443);
    std::mt19937 random(1);
    for (std::uint64_t number = 1; number <= 300; ++number) {
      const bool is_gold = random() % 2 == 0;
      harness_->report_session(
          {.subscriber = subscriber,
           .status = random() % 2 == 0 ? SessionStatus::kStart : SessionStatus::kInterim,
           .session_id = number,
           .plan = is_gold ? "gold" : "unlisted",
           .identity = random() % 8 == 0 ? R"({"imsi":"2"})" : R"({"imsi":"1"})",
           .session_name = std::to_string(number),
           .arrival_time = harness_->get_time()});
      for (int count = 0; count < 3; ++count) {
        const Endpoint socket{subscriber, static_cast<std::uint16_t>(1000 + random() % 5)};
        const Endpoint public_end =
            open_flow(kUdp, socket, replace_port(server, 443 + random() % 2));
        ASSERT_EQ(to_string(public_end.address), is_gold ? "198.19.1.0" : "198.18.0.0")
            << "after request " << number;
      }
      advance_time(130s);
    }
    harness_->release_subscriber(subscriber);
    advance_time(3h);
    expect_empty_tables();
  }
}

TEST_F(NamedPoolTest, ConnectionStaysInItsPoolAfterAChangeOfThePlan) {
  const Endpoint public_end = open_connection();
  harness_->send_command("nat",
                         {{"action", "set_plan"}, {"address", "100.64.0.1"}, {"plan", "gold"}});
  EXPECT_EQ(open_flow(kTcp), public_end);
}

class PoolChangeTest : public NatTest {
 protected:
  static constexpr std::string_view kTimeout = "drain_timeout = \"60s\"\n";

  PoolChangeTest() { start_chain({std::string(kTimeout) + std::string(kPoolKeys)}); }

  void set_plan(std::string_view plan) {
    harness_->send_command(
        "nat", {{"action", "set_plan"}, {"address", to_string(kClient.address)}, {"plan", plan}});
  }

  void expect_end_after(Duration duration, const Endpoint& public_end) {
    advance_time(duration - 1s);
    EXPECT_EQ(send_inbound(kTcp, public_end), kForwarded);
    take_events("nat_block");
    advance_time(1s);
    EXPECT_EQ(send_inbound(kTcp, public_end), "no_mapping");
    const std::vector<Json> events = take_events("nat_block");
    ASSERT_THAT(events, SizeIs(1));
    EXPECT_EQ(events[0].at("action"), "release");
    EXPECT_EQ(events[0].at("public_ip"), to_string(public_end.address));
    EXPECT_EQ(count_rows("block_drains"), 0U);
  }
};

TEST_F(PoolChangeTest, DrainTimeoutEndsOnlyTheSubscribersFlowsInItsFormerPool) {
  const Endpoint old_end = open_connection();
  const Endpoint neighbor_end = open_connection(kNeighbor);
  ASSERT_EQ(neighbor_end.address, old_end.address);
  set_plan("gold");
  const Endpoint new_end = open_connection(replace_port(kClient, 1));
  advance_time(30s);
  set_plan("platinum");  // The same pool.

  expect_end_after(30s, old_end);

  EXPECT_EQ(send_inbound(kTcp, neighbor_end), kForwarded);
  EXPECT_EQ(send_inbound(kTcp, new_end), kForwarded);
}

TEST_F(PoolChangeTest, AccountingRequestStartsTheDrainOfANat64Subscriber) {
  const IpAddress subscriber = *parse_address("2001:db8:2::");
  const Endpoint public_end =
      open_flow(kTcp, {subscriber, 1000}, make_endpoint("64:ff9b::203.0.113.1", kServer.port));
  harness_->report_session({.subscriber = subscriber,
                            .status = SessionStatus::kInterim,
                            .plan = "gold",
                            .identity = R"({"imsi":"1"})",
                            .session_name = "a",
                            .arrival_time = harness_->get_time()});
  expect_end_after(60s, public_end);
}

TEST_F(PoolChangeTest, ReloadOfTheSelectorsStartsTheDrainAndALaterOneSetsItsTimeout) {
  const Endpoint public_end = open_connection();
  const std::string keys = std::string(kPoolKeys) + R"([[function.pool]]
name = "added"
public_prefixes = ["198.19.2.0"]
subscriber_prefixes = ["100.64.0.0/24"]
)";
  harness_->reload(make_config({keys}));
  advance_time(40s);
  harness_->reload(make_config({std::string(kTimeout) + keys}));
  expect_end_after(20s, public_end);
}

TEST_F(PoolChangeTest, ReturnToThePoolCancelsTheDrain) {
  const Endpoint public_end = open_connection();
  set_plan("gold");
  advance_time(50s);
  set_plan("unlisted");
  advance_time(50s);
  set_plan("gold");
  expect_end_after(60s, public_end);
}

TEST_F(PoolChangeTest, DrainEndsNoFlowOfTheBlocksNextHolder) {
  start_chain(
      {"block_reuse_delay = \"120s\"\ndrain_timeout = \"200s\"\n" + std::string(kPoolKeys)});
  open_connection();
  set_plan("gold");
  ASSERT_EQ(count_rows("block_drains"), 1U);
  harness_->release_subscriber(kClient.address);
  EXPECT_EQ(count_rows("block_drains"), 0U);
  advance_time(130s);
  const Endpoint public_end = open_connection();
  advance_time(100s);
  EXPECT_EQ(send_inbound(kTcp, public_end), kForwarded);
}

TEST_F(PoolChangeTest, DrainTimeoutAppliesWithALiveClock) {
  harness_->use_live_clock();
  const Endpoint public_end = open_connection();
  set_plan("gold");
  advance_time(59s);
  EXPECT_EQ(send_inbound(kTcp, public_end), kForwarded);
  advance_time(2s);
  EXPECT_EQ(send_inbound(kTcp, public_end), "no_mapping");
}

TEST_F(NamedPoolTest, PoolWithoutSelectorsCanBeDrainedAndRemoved) {
  const std::string pool = "[[function.pool]]\nname = \"a\"\npublic_prefixes = [\"198.19.0.0\"]\n";
  start_chain({pool + "subscriber_prefixes = [\"100.64.0.0/24\"]"});
  EXPECT_EQ(map_address("100.64.0.1"), "198.19.0.0");
  harness_->reload(make_config({"drained_prefixes = [\"198.19.0.0\"]\n" + pool}));
  EXPECT_EQ(map_address("100.64.0.1"), "198.18.0.0");
  harness_->reload(make_config({}));
  advance_time(3h);
  expect_empty_tables();
  EXPECT_THAT(take_events("nat_pool"), IsEmpty());
}

TEST_F(NamedPoolTest, RefusesAmbiguousPools) {
  const std::string start = std::string(kPoolKeys) + "[[function.pool]]\n";
  const std::string named = start + "name = \"c\"\npublic_prefixes = [\"198.19.2.0\"]\n";
  for (const auto& [keys, message] : std::initializer_list<std::array<std::string, 2>>{
           {start + "public_prefixes = [\"198.19.2.0\"]", "name"},
           {start + "name = \"iot\"\npublic_prefixes = [\"198.19.2.0\"]", "another pool is named"},
           {start + "name = \"c\"\npublic_prefixes = [\"198.19.0.0\"]", "overlaps the public"},
           {named + "plans = [\"gold\"]", "also in an earlier pool"},
           {named + "subscriber_prefixes = [\"100.65.0.0/16\"]", "listed twice"},
           {named + "subscriber_prefixes = [\"2001:db8::1\"]", "smaller than one subscriber"},
           {"drained_prefixes = [\"198.19.0.0\"]\n" + std::string(kPoolKeys),
            "no usable address"}}) {
    const std::string& text = keys;
    EXPECT_THAT([&] { start_chain({text}); }, ThrowsMessage<InputError>(HasSubstr(message)));
  }
}

}  // namespace
}  // namespace chainkeeper::nat_test
