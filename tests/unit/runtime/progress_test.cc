// Arrival times, progress records and deferred timers, as a function sees them.
#include <map>
#include <random>
#include <set>

#include <gmock/gmock.h>

#include "base/monotonic_time.h"
#include "chainkeeper/harness.h"
#include "chainkeeper/packet_builder.h"

namespace chainkeeper {
namespace {

std::int64_t count_nanoseconds(Time time) { return time.time_since_epoch().count(); }

struct AddSharedRow {
  static constexpr std::uint8_t kCode = 1;
  using Result = std::uint64_t;
  std::uint64_t key = 0;
  std::uint64_t get_shard_key() const { return 0; }
};

class DeferredSharedRows : public SharedState {
 public:
  explicit DeferredSharedRows(SharedSetup& setup)
      : rows_(setup, "shared_rows", {.expiry = Expiry::kDeferred}) {
    setup.add_operation<AddSharedRow>([this](const AddSharedRow& operation, Time now) {
      rows_.find_or_insert(operation.key, now + 1s);
      return rows_.get_row_count();
    });
  }

 private:
  Table<std::uint64_t, bool> rows_;
};

// A packet's remote port is a key, and its local port the timeout of that row in milliseconds.
// It reports each packet and timer of the configured phase.
class ProgressProbe : public Function {
 public:
  ProgressProbe(TableSetup& setup, Phase phase)
      : phase_(phase), rows_(setup, "rows", {.phase = phase, .expiry = Expiry::kDeferred}) {
    rows_.set_expiry_handler([](auto row, Context& context) {
      context.emit_event("timer", {{"key", row.get_key()},
                                   {"time", count_nanoseconds(context.get_time())},
                                   {"deadline", count_nanoseconds(row.get_deadline())}});
    });
  }

  void process_packet(const Packet& packet, Context& context) override {
    context.call(AddSharedRow{packet.flow.remote_port});
    if (phase_ == Phase::kProcess) record_packet(packet, context);
  }

  void complete_packet(const Packet& packet, std::span<const OperationResult> /*results*/,
                       Context& context) override {
    if (phase_ == Phase::kComplete) record_packet(packet, context);
  }

  void process_progress(Context& context) override {
    context.emit_event("progress", Json::object());
  }

 private:
  void record_packet(const Packet& packet, Context& context) {
    const Progress progress = context.get_progress();
    context.emit_event("packet", {{"arrival", count_nanoseconds(packet.arrival_time)},
                                  {"until", count_nanoseconds(progress.complete_until)},
                                  {"loss", count_nanoseconds(progress.last_loss_time)}});
    rows_.find_or_insert(packet.flow.remote_port)
        .set_deadline(packet.arrival_time + packet.flow.local_port * 1ms);
  }

  Phase phase_;
  Table<std::uint16_t, bool> rows_;
};

class ProgressTest : public testing::TestWithParam<Phase> {
 protected:
  static Harness make_harness() {
    const FunctionType type{
        .name = "probe",
        .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
          return [](TableSetup& setup, std::uint32_t) {
            return std::make_unique<ProgressProbe>(setup, GetParam());
          };
        },
        .create_shared_state =
            [](SharedSetup& setup) { return std::make_unique<DeferredSharedRows>(setup); }};
    return {{type}, R"(cluster.partitions = 1
        network.subscriber_prefixes = ["100.64.0.0/10"]
        [[function]]
        type = "probe")"};
  }

  static HarnessInput make_input(std::uint16_t key, Duration timeout, Duration wait = {}) {
    return {.bytes = build_packet(
                {make_endpoint("100.64.0.1", timeout / 1ms), make_endpoint("203.0.113.1", key)}),
            .wait = wait};
  }

  std::vector<Json> take_events(std::string_view type) {
    std::vector<Json> events = harness.take_events();
    std::erase_if(events, [&](const Json& event) { return event["event_type"] != type; });
    return events;
  }

  Harness harness = make_harness();
  const Time start = harness.get_time();
};

INSTANTIATE_TEST_SUITE_P(, ProgressTest, testing::Values(Phase::kProcess, Phase::kComplete));

TEST_P(ProgressTest, CaptureTimeHasNoWaitAndExactTimers) {
  harness.send_batch({make_input(1, 30ms, /*wait=*/1s)});
  const Json packet = take_events("packet").at(0);
  EXPECT_EQ(packet["arrival"], count_nanoseconds(start));
  EXPECT_EQ(packet["until"], count_nanoseconds(start));
  harness.advance_time(2s);
  EXPECT_EQ(take_events("timer").at(0)["time"], count_nanoseconds(start + 30ms));
  EXPECT_EQ(harness.count_rows("probe", "shared_rows"), 0);
}

TEST_P(ProgressTest, ArrivalIsNotBeforeTheLastRecordAndSurvivesAFailover) {
  harness.use_live_clock();
  harness.report_loss();
  harness.hold_progress(start + 1s);
  harness.advance_time(5s + 300us);
  harness.fail_over();
  harness.send_batch({make_input(1, 1s, 2s + 300us), make_input(2, 1s, 10s), make_input(3, 1s)});
  const std::vector<Json> packets = take_events("packet");
  EXPECT_EQ(packets.at(0)["arrival"], count_nanoseconds(start + 3s));
  EXPECT_EQ(packets.at(1)["arrival"], count_nanoseconds(start + 1s));
  EXPECT_EQ(packets.at(2)["arrival"], count_nanoseconds(harness.get_time()));
  EXPECT_EQ(packets.at(0)["until"], count_nanoseconds(start + 1s));
  EXPECT_EQ(packets.at(0)["loss"], count_nanoseconds(start));
}

TEST_P(ProgressTest, RowsWithOneDeadlineExpireInStepsAndInKeyOrder) {
  constexpr std::size_t kStepCount = 3;
  harness.use_live_clock();
  std::vector<HarnessInput> inputs;
  for (std::size_t index = 0; index < kStepCount * kMaxTimersPerProgress; ++index)
    inputs.push_back(make_input(index, 50ms));
  harness.send_batch(inputs);
  harness.take_events();
  harness.advance_time(kProgressInterval);
  std::vector<std::size_t> timer_counts;
  std::vector<std::uint16_t> keys;
  for (const Json& event : harness.take_events()) {
    if (event["event_type"] == "progress") {
      timer_counts.push_back(0);
      continue;
    }
    ++timer_counts.back();
    keys.push_back(__builtin_bswap16(event["key"].get<std::uint16_t>()));
    EXPECT_EQ(event["time"], count_nanoseconds(harness.get_time()));
    EXPECT_EQ(event["timer_deadline"], format_time(start + 50ms));
  }
  EXPECT_EQ(timer_counts, std::vector(kStepCount, kMaxTimersPerProgress));
  EXPECT_TRUE(std::ranges::is_sorted(keys));
}

TEST_P(ProgressTest, ShardRunsAFewTimersBeforeEachOperation) {
  harness.use_live_clock();
  for (std::uint16_t key = 0; key < 100; ++key) harness.send_batch({make_input(key, 1s)});
  harness.advance_time(10s);
  EXPECT_EQ(harness.count_rows("probe", "shared_rows"), 100);
  harness.send_batch({make_input(100, 1s)});
  EXPECT_EQ(harness.count_rows("probe", "shared_rows"), 101 - kMaxTimersPerOperation);
}

TEST_P(ProgressTest, TimersMatchAModelUnderRandomStalls) {
  std::mt19937 random(1);
  harness.use_live_clock();
  harness.advance_time(0s);
  std::map<std::uint16_t, Time> deadlines;
  Time complete_until = start;
  for (int step = 0; step < 300; ++step) {
    std::vector<HarnessInput> inputs;
    for (std::size_t count = random() % 600; count > 0; --count) {
      const std::uint16_t key = random() % 5000;
      const Duration timeout = (1 + random() % 4) * 500ms;
      const Duration wait = random() % 3 * 100ms;
      inputs.push_back(make_input(key, timeout, wait));
      deadlines[key] = std::max(harness.get_time() - wait, complete_until) + timeout;
    }
    harness.send_batch(inputs);
    if (random() % 20 == 0) harness.fail_over();
    if (random() % 10 == 0) complete_until = harness.get_time();
    harness.hold_progress(complete_until);
    harness.advance_time(kProgressInterval);

    std::set<std::pair<std::int64_t, std::uint16_t>> expected;
    std::erase_if(deadlines, [&](const auto& row) {
      return row.second <= complete_until &&
             expected.emplace(count_nanoseconds(row.second), row.first).second;
    });
    std::vector<std::pair<std::int64_t, std::uint16_t>> timers;
    for (const Json& event : take_events("timer"))
      timers.emplace_back(event["deadline"], event["key"]);
    ASSERT_EQ(timers.size(), expected.size());
    ASSERT_EQ(std::set(timers.begin(), timers.end()), expected);
    ASSERT_TRUE(std::ranges::is_sorted(timers, {}, [](const auto& timer) { return timer.first; }));
  }
}

}  // namespace
}  // namespace chainkeeper
