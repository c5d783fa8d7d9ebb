#include "chainkeeper/common_operations.h"

#include <limits>

#include <gtest/gtest.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;

using IntegerCounters = SharedCounters<std::uint64_t>;
using Buckets = SharedTokenBuckets<std::uint64_t>;

struct CommonState final : SharedState {
  explicit CommonState(SharedSetup& setup)
      : counters(setup, "counters", 2), buckets(setup, "buckets", 1) {}

  IntegerCounters counters;
  Buckets buckets;
};

// Lets a test choose the operation of the next packet, and read its result.
struct Callbacks {
  std::function<void(Context&)> call_operation;
  std::function<void(const OperationResult&)> read_result;
};

class CallbackFunction final : public Function {
 public:
  explicit CallbackFunction(const Callbacks& callbacks) : callbacks_(callbacks) {}

  void process_packet(const Packet&, Context& context) override {
    callbacks_.call_operation(context);
  }
  void complete_packet(const Packet&, std::span<const OperationResult> results, Context&) override {
    callbacks_.read_result(results.front());
  }

 private:
  const Callbacks& callbacks_;
};

class CommonOperationsTest : public testing::Test {
 protected:
  template <SharedOperation Operation>
  std::optional<typename Operation::Result> execute(const Operation& operation) {
    std::optional<typename Operation::Result> value;
    callbacks = {[&](Context& context) { context.call(operation); },
                 [&](const OperationResult& result) { value = result.get_result<Operation>(); }};
    harness.send_packet(Direction::kOutbound, build_packet({make_endpoint("10.0.0.1", 1),
                                                            make_endpoint("192.0.2.1", 1)}));
    return value;
  }

  Callbacks callbacks;
  Harness harness{{{.name = "callback",
                    .load = [this](ConfigReader&, const AddressPlan&) -> FunctionFactory {
                      return [this](TableSetup&, std::uint32_t) {
                        return std::make_unique<CallbackFunction>(callbacks);
                      };
                    },
                    .create_shared_state =
                        [](SharedSetup& setup) { return std::make_unique<CommonState>(setup); }}},
                  "network.subscriber_prefixes = ['10.0.0.0/8']\n[[function]]\ntype = 'callback'"};
};

TEST_F(CommonOperationsTest, AddReturnsTheSumAndFreesTheRowAtZero) {
  EXPECT_EQ(execute(IntegerCounters::Add{1, 5}), 5);
  EXPECT_EQ(execute(IntegerCounters::Add{1, -7}), -2);
  EXPECT_EQ(execute(IntegerCounters::Add{2, 0}), 0);
  EXPECT_EQ(harness.count_rows("callback", "counters"), 1U);
  EXPECT_EQ(execute(IntegerCounters::Add{1, 2}), 0);
  EXPECT_EQ(harness.count_rows("callback", "counters"), 0U);
}

TEST_F(CommonOperationsTest, AddWrapsAround) {
  execute(IntegerCounters::Add{1, std::numeric_limits<std::int64_t>::max()});
  EXPECT_EQ(execute(IntegerCounters::Add{1, 1}), std::numeric_limits<std::int64_t>::min());
}

TEST_F(CommonOperationsTest, CompareAndSetStoresOnlyOnAMatch) {
  EXPECT_EQ(execute(IntegerCounters::CompareAndSet{.key = 1, .expected = 0, .desired = 8}), 0);
  EXPECT_EQ(execute(IntegerCounters::CompareAndSet{.key = 1, .expected = 0, .desired = 9}), 8);
  EXPECT_EQ(execute(IntegerCounters::Add{1, 0}), 8);
}

TEST_F(CommonOperationsTest, FullTableRefusesOnlyNewRows) {
  execute(IntegerCounters::Add{1, 1});
  execute(IntegerCounters::Add{2, 1});
  EXPECT_EQ(execute(IntegerCounters::Add{3, 1}), std::nullopt);
  EXPECT_EQ(execute(IntegerCounters::CompareAndSet{.key = 3, .desired = 1}), std::nullopt);
  EXPECT_EQ(execute(IntegerCounters::Add{2, 1}), 2);
  EXPECT_EQ(execute(Buckets::Take{1, {8, 1}, 1}), true);
  EXPECT_EQ(execute(Buckets::Take{2, {8, 1}, 1}), std::nullopt);
}

TEST_F(CommonOperationsTest, TokenBucketKeepsItsRowUntilItHasRefilled) {
  const RateLimit limit{.bits_per_second = 8, .burst_byte_count = 1000};
  EXPECT_EQ(execute(Buckets::Take{1, limit, 1000}), true);
  harness.advance_time(500s);
  EXPECT_EQ(execute(Buckets::Take{1, limit, 501}), false);
  EXPECT_EQ(execute(Buckets::Take{1, limit, 500}), true);
  harness.advance_time(1000s);
  execute(IntegerCounters::Add{1, 0});
  EXPECT_EQ(harness.count_rows("callback", "buckets"), 0U);
}

}  // namespace
}  // namespace chainkeeper
