// TableSweep, the work of a progress record, and the limit of a function's result.
#include <functional>
#include <map>

#include <gtest/gtest.h>

#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"
#include "chainkeeper/table_sweep.h"
#include "runtime/result_limiter.h"

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;

using BudgetTable = Table<std::uint64_t, std::uint64_t>;

// The test's callbacks. Each command calls `command`.
struct BudgetCallbacks {
  Expiry expiry = Expiry::kDeferred;
  std::function<void(BudgetTable&, TableSweep<std::uint64_t, std::uint64_t>&, Context&)> command;
  std::function<void(BudgetTable&, std::uint64_t key, Time start_time)> visit;
  std::function<void(BudgetTable&, Context&)> expire = [](BudgetTable&, Context&) {};
  std::function<void(Context&)> process = [](Context&) {};
  std::function<void()> progress = [] {};
};

class BudgetFunction final : public Function {
 public:
  BudgetFunction(TableSetup& setup, const BudgetCallbacks& callbacks)
      : callbacks_(callbacks),
        rows_(setup, "rows", {.expiry = callbacks.expiry}),
        sweep_(setup, "sweep", rows_, [this](std::uint64_t key, Time start_time, Context&) {
          callbacks_.visit(rows_, key, start_time);
        }) {
    rows_.set_expiry_handler(
        [this](const auto&, Context& context) { callbacks_.expire(rows_, context); });
  }

  void process_packet(const Packet& /*packet*/, Context& context) override {
    callbacks_.process(context);
  }
  void process_progress(Context& /*context*/) override { callbacks_.progress(); }
  void process_command(const Json& /*command*/, Context& context) override {
    callbacks_.command(rows_, sweep_, context);
  }

 private:
  const BudgetCallbacks& callbacks_;
  BudgetTable rows_;
  TableSweep<std::uint64_t, std::uint64_t> sweep_;
};

class CallbackBudgetTest : public testing::Test {
 protected:
  Harness& start_chain() {
    const std::string config =
        "[cluster]\npartitions = 1\n[network]\nsubscriber_prefixes = ['100.64.0.0/10']\n"
        "[[function]]\ntype = 'budget'\n";
    const auto load = [this](ConfigReader&, const AddressPlan&) -> FunctionFactory {
      return [this](TableSetup& setup, std::uint32_t) {
        return std::make_unique<BudgetFunction>(setup, callbacks);
      };
    };
    harness.emplace(FunctionRegistry{{.name = "budget", .load = load}}, config);
    return *harness;
  }

  void run_command(decltype(BudgetCallbacks::command) command) {
    callbacks.command = std::move(command);
    harness->send_command("budget", Json::object());
  }

  void insert_rows(std::uint64_t count, Time deadline = kNever) {
    run_command([=](BudgetTable& rows, auto&, Context&) {
      for (std::uint64_t key = 0; key < count; ++key) rows.insert(key, deadline);
    });
  }

  void start_sweep() {
    run_command([](BudgetTable&, auto& sweep, Context& context) { sweep.start(context); });
  }

  // Returns the largest increase of `count` in one progress record of the next second.
  int measure_largest_step(const int& count) {
    int max_increase = 0;
    callbacks.progress = [&, previous_count = count]() mutable {
      max_increase = std::max(max_increase, count - std::exchange(previous_count, count));
    };
    harness->advance_time(1s);
    callbacks.progress = [] {};
    return max_increase;
  }

  std::size_t count_forwarded_packets(std::size_t count) {
    const HarnessInput packet{Direction::kOutbound,
                              build_packet({.source = make_endpoint("100.64.0.1", 1),
                                            .destination = make_endpoint("203.0.113.1", 1)})};
    return std::ranges::count_if(harness->send_batch(std::vector(count, packet)),
                                 &HarnessResult::is_forwarded);
  }

  BudgetCallbacks callbacks;
  std::optional<Harness> harness;
};

TEST_F(CallbackBudgetTest, SweepEndsWhileAGatewayIsSilent) {
  start_chain().use_live_clock();
  insert_rows(20'000);
  harness->advance_time(1s);
  harness->hold_progress(harness->get_time());
  harness->advance_time(1s);
  int visit_count = 0;
  callbacks.visit = [&](BudgetTable&, std::uint64_t, Time) { ++visit_count; };
  start_sweep();
  harness->advance_time(1s);
  EXPECT_EQ(visit_count, 20'000);
}

TEST_F(CallbackBudgetTest, SweepVisitsEachRowOnceAcrossAFailover) {
  for (const bool has_live_clock : {false, true}) {
    if (start_chain(); has_live_clock) harness->use_live_clock();
    insert_rows(20'000);
    int visit_count = 0;
    const Time expected_time = harness->get_time();
    callbacks.visit = [&](BudgetTable& rows, std::uint64_t key, Time start_time) {
      ++visit_count;
      EXPECT_EQ(start_time, expected_time);
      EXPECT_EQ((*rows.find(key))++, 0);
      rows.find(key + 1).erase();
    };
    start_sweep();
    EXPECT_EQ(visit_count, 512);
    harness->fail_over();
    EXPECT_LE(measure_largest_step(visit_count), kMaxWorkPerProgress / kWorkPerVisitedRow);
    EXPECT_EQ(visit_count, 10'000);
    EXPECT_EQ(harness->count_rows("budget", "sweep"), 0);
  }
}

TEST_F(CallbackBudgetTest, SecondStartOfASweepVisitsEveryRowAgain) {
  start_chain().use_live_clock();
  insert_rows(5000);
  int visit_count = 0;
  callbacks.visit = [&](BudgetTable&, std::uint64_t, Time) { ++visit_count; };
  start_sweep();
  EXPECT_EQ(std::exchange(visit_count, 0), 1024);
  start_sweep();
  harness->advance_time(1s);
  EXPECT_EQ(visit_count, 5000);
}

TEST_F(CallbackBudgetTest, ReportedCostEndsTheTimersOfAProgressRecord) {
  start_chain().use_live_clock();
  insert_rows(100, harness->get_time() + 1ms);
  int timer_count = 0;
  callbacks.expire = [&](BudgetTable&, Context& context) {
    ++timer_count;
    context.report_cost(kMaxWorkPerProgress / 4 * kCostPerWorkUnit);
  };
  EXPECT_EQ(measure_largest_step(timer_count), 4);
  EXPECT_EQ(timer_count, 100);
}

TEST_F(CallbackBudgetTest, ChangedRowsEndTheTimersOfAProgressRecord) {
  start_chain().use_live_clock();
  insert_rows(20, harness->get_time() + 1ms);
  int timer_count = 0;
  callbacks.expire = [&](BudgetTable& rows, Context&) {
    ++timer_count;
    for (std::size_t count = 0; count < kMaxWorkPerProgress / 8; ++count) rows.insert(99).erase();
  };
  EXPECT_EQ(measure_largest_step(timer_count), 4);
  EXPECT_EQ(timer_count, 20);
}

TEST_F(CallbackBudgetTest, FewExactTimersWithALargeResultCostNoPacket) {
  callbacks.expiry = Expiry::kExact;
  start_chain();
  constexpr std::uint64_t kTimerCount = 100;
  callbacks.expire = [](BudgetTable&, Context& context) {
    const std::string text(ResultLimiter::kMaxResultBytes / kTimerCount, 'x');
    context.emit_record("large", {{"text", text}});
  };
  // The first packet makes the timers due before the second one.
  BudgetTable* table = nullptr;
  run_command([&](BudgetTable& rows, auto&, Context&) { table = &rows; });
  callbacks.process = [&](Context& context) {
    for (std::uint64_t key = 0; table != nullptr && key < kTimerCount; ++key)
      table->insert(key, context.get_time());
    table = nullptr;
    context.defer();
  };
  EXPECT_EQ(count_forwarded_packets(100), 100);
}

}  // namespace
}  // namespace chainkeeper
