#include <random>

#include <gtest/gtest.h>

#include "base/monotonic_time.h"
#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

struct Increment {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint64_t;
  std::uint64_t key = 0;
  std::uint64_t get_shard_key() const { return key; }
};

class Counters : public SharedState {
 public:
  explicit Counters(SharedSetup& setup) : counts_(setup, "counts") {
    setup.add_operation<Increment>([this](const Increment& operation, Time) {
      return ++*counts_.find_or_insert(operation.key);
    });
  }

 private:
  Table<std::uint64_t, std::uint64_t> counts_;
};

// Drops every third packet to a port, throws for port 13, and has timers in both phases.
class EveryThird : public Function {
 public:
  explicit EveryThird(TableSetup& setup)
      : seen_(setup, "seen"), passed_(setup, "passed", {.phase = Phase::kComplete}) {
    seen_.set_expiry_handler(
        [](auto row, Context& context) { context.call(Increment{row.get_key()}); });
    passed_.set_expiry_handler([](auto row, Context& context) {
      context.emit_event("idle", {{"count", *row}, {"random", context.generate_random()}});
    });
  }

  void process_packet(const Packet& packet, Context& context) override {
    if (packet.flow.remote_port == 13) throw std::runtime_error("bad \xff port");
    seen_.find_or_insert(packet.flow.remote_port, packet.time + 3ms);
    context.call(Increment{packet.flow.remote_port});
  }

  void complete_packet(const Packet& packet, std::span<const OperationResult> results,
                       Context& context) override {
    if (*results[0].get_result<Increment>() % 3 == 0) return context.drop(0);
    ++*passed_.find_or_insert(packet.flow.remote_port, packet.time + 5ms);
  }

  void complete_timer(std::span<const OperationResult> results, Context& context) override {
    context.emit_event("total", {{"count", *results[0].get_result<Increment>()}});
  }

 private:
  Table<std::uint16_t, std::uint8_t> seen_;
  Table<std::uint16_t, std::uint64_t> passed_;
};

Harness make_harness() {
  const FunctionType type{
      .name = "every_third",
      .drop_reasons = {"third"},
      .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
        return [](TableSetup& setup, std::uint32_t) { return std::make_unique<EveryThird>(setup); };
      },
      .create_shared_state = [](SharedSetup& setup) { return std::make_unique<Counters>(setup); }};
  return {{type},
          "[network]\nsubscriber_prefixes = ['100.64.0.0/10']\n[[function]]\ntype = "
          "'every_third'\nshards = 2\n"};
}

PacketBytes make_packet(std::uint16_t port) {
  return build_packet({make_endpoint("100.64.0.1", 1000), make_endpoint("192.0.2.1", port)});
}

TEST(FunctionExecutorTest, ResultsDependOnNeitherBatchBoundariesNorFailovers) {
  Harness single = make_harness();
  Harness batched = make_harness();
  std::mt19937 random(1);
  std::size_t drop_count = 0;
  for (int round = 0; round < 200; ++round) {
    std::vector<HarnessInput> inputs(random() % 20);
    for (HarnessInput& input : inputs) input.bytes = make_packet(1 + random() % 6);
    const std::vector<HarnessResult> results = batched.send_batch(inputs);
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      ASSERT_EQ(single.send_packet(Direction::kOutbound, inputs[index].bytes).drop_reason,
                results[index].drop_reason);
      drop_count += results[index].is_forwarded ? 0 : 1;
    }
    const int step_count = random() % 8;
    for (int step = 0; step < step_count; ++step) single.advance_time(1ms);
    batched.advance_time(step_count * 1ms);
    if (random() % 4 == 0) batched.fail_over();
  }
  const std::vector<Json> events = single.take_events();
  EXPECT_EQ(batched.take_events(), events);
  EXPECT_GT(events.size(), 500);
  EXPECT_GT(drop_count, 300);
}

class StartReporter : public Function {
 public:
  void process_partition_start(Context& context) override { context.emit_event("start", {}); }
  void process_packet(const Packet& /*packet*/, Context& /*context*/) override {}
};

TEST(FunctionExecutorTest, PartitionStartsOnceAtItsFirstSequenceNumber) {
  const FunctionType type{
      .name = "start_reporter", .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
        return [](TableSetup&, std::uint32_t) { return std::make_unique<StartReporter>(); };
      }};
  Harness harness({type},
                  "[network]\nsubscriber_prefixes = ['100.64.0.0/10']\n[[function]]\ntype = "
                  "'start_reporter'\n");
  harness.advance_time(1ms);
  EXPECT_EQ(harness.take_events().size(), 0);
  harness.send_packet(Direction::kOutbound, make_packet(1));
  harness.send_packet(Direction::kOutbound, make_packet(1));
  EXPECT_EQ(harness.take_events().size(), 1);
}

TEST(FunctionExecutorTest, ExceptionDropsOnlyItsPacketAndIsReported) {
  Harness harness = make_harness();
  const auto results = harness.send_batch({{.bytes = make_packet(13)}, {.bytes = make_packet(1)}});
  EXPECT_EQ(results[0].drop_reason, "exception");
  EXPECT_TRUE(results[1].is_forwarded);
  const std::vector<Json> events = harness.take_events();
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0]["event_type"], "function_error");
}

TEST(FunctionExecutorTest, ParserDropsAMalformedPacketBeforeAnyFunction) {
  Harness harness = make_harness();
  PacketBytes packet = make_packet(13);
  packet.resize(22);
  EXPECT_EQ(harness.send_packet(Direction::kOutbound, packet).drop_function, "parser");
  EXPECT_TRUE(harness.take_events().empty());
}

}  // namespace
}  // namespace chainkeeper
