#include <gmock/gmock.h>

#include "chainkeeper/determinism.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

constexpr std::string_view kPowerCutConfig = R"(
  cluster.partitions = 1
  network.subscriber_prefixes = ["100.64.0.0/10"]
  function = [{type = "port_keeper"}])";

struct KeepPort {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint8_t;
  std::uint16_t port = 0;
  std::uint64_t get_shard_key() const { return port; }
};

class SharedPorts final : public SharedState {
 public:
  explicit SharedPorts(SharedSetup& setup)
      : durable_(setup, "shared_durable", {.is_durable = true}),
        volatile_(setup, "shared_volatile"),
        recoveries_(setup, "shared_recoveries") {
    setup.add_operation<KeepPort>([this](const KeepPort& operation, Time) {
      durable_.find_or_insert(operation.port);
      return *volatile_.find_or_insert(operation.port);
    });
  }

  void process_recovery(Time /*time*/) override { recoveries_.insert(durable_.get_row_count()); }

 private:
  Table<std::uint16_t, std::uint8_t> durable_;
  Table<std::uint16_t, std::uint8_t> volatile_;
  Table<std::size_t, std::uint8_t> recoveries_;
};

// Each port has a durable row, and a volatile one that the durable row's timer may require.
class PortKeeper final : public Function {
 public:
  PortKeeper(TableSetup& setup, bool is_self_contained)
      : durable_(setup, "durable", {.is_durable = true}), volatile_(setup, "volatile") {
    durable_.set_expiry_handler([this, is_self_contained](const auto& row, Context&) {
      if (!is_self_contained && volatile_.peek(row.get_key()) == nullptr)
        throw std::logic_error("the volatile row is missing");
    });
  }

  void process_packet(const Packet& packet, Context& context) override {
    durable_.find_or_insert(packet.flow.local_port, context.get_time() + std::chrono::hours{1});
    volatile_.find_or_insert(packet.flow.local_port);
    context.post(KeepPort{packet.flow.local_port});
  }

  void process_recovery(RecoveryScope scope, Context& context) override {
    context.emit_event("recovered", {{"has_all_tables", scope == RecoveryScope::kAllTables},
                                     {"durable", durable_.get_row_count()},
                                     {"volatile", volatile_.get_row_count()}});
  }

 private:
  Table<std::uint16_t, std::uint8_t> durable_;
  Table<std::uint16_t, std::uint8_t> volatile_;
};

FunctionRegistry make_port_keeper_registry(bool is_self_contained) {
  FunctionType type;
  type.name = "port_keeper";
  type.load = [=](ConfigReader&, const AddressPlan&) -> FunctionFactory {
    return [=](TableSetup& setup, std::uint32_t) {
      return std::make_unique<PortKeeper>(setup, is_self_contained);
    };
  };
  type.create_shared_state = [](SharedSetup& setup) {
    return std::make_unique<SharedPorts>(setup);
  };
  return {type};
}

HarnessInput make_port_input(std::uint16_t port) {
  return {Direction::kOutbound, build_packet({.source = make_endpoint("100.64.0.1", port),
                                              .destination = make_endpoint("203.0.113.1", 53)})};
}

TEST(HarnessPowerCutTest, KeepsOnlyDurableTables) {
  Harness harness(make_port_keeper_registry(/*is_self_contained=*/true), kPowerCutConfig);
  harness.send_batch({make_port_input(1), make_port_input(2)});

  harness.recover_from_survivor();
  harness.cut_power();

  const std::vector<Json> events = harness.take_events();
  ASSERT_EQ(events.size(), 2U);
  EXPECT_EQ(events[0].at("has_all_tables"), true);
  EXPECT_EQ(events[0].at("volatile"), 2);
  EXPECT_EQ(events[1].at("has_all_tables"), false);
  EXPECT_EQ(events[1].at("durable"), 2);
  EXPECT_EQ(events[1].at("volatile"), 0);
  EXPECT_EQ(harness.count_rows("port_keeper", "shared_durable"), 2U);
  EXPECT_EQ(harness.count_rows("port_keeper", "shared_volatile"), 0U);
  EXPECT_EQ(harness.count_rows("port_keeper", "shared_recoveries"), 1U);
}

TEST(HarnessPowerCutTest, FindsDurableRowThatNeedsAnotherTable) {
  const std::vector<TimedInput> inputs{{make_port_input(1)}, {make_port_input(2)}};

  EXPECT_EQ(find_recovery_error(make_port_keeper_registry(true), kPowerCutConfig, inputs),
            std::nullopt);
  EXPECT_THAT(find_recovery_error(make_port_keeper_registry(false), kPowerCutConfig, inputs),
              testing::Optional(testing::HasSubstr("the volatile row is missing")));
}

}  // namespace
}  // namespace chainkeeper
