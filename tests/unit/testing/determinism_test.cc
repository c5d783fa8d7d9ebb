#include "chainkeeper/determinism.h"

#include <gmock/gmock.h>

#include <cstdlib>

#include "chainkeeper/packet_builder.h"
#include "chainkeeper/program.h"

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::Optional;

struct Probe : Function {
  using Callback = void (*)(Probe& probe, Context& context);

  Probe(TableSetup& setup, Callback process_callback, Callback complete_callback)
      : values(setup, "values"), process(process_callback), complete(complete_callback) {}

  void process_packet(const Packet&, Context& context) override { process(*this, context); }
  void complete_packet(const Packet&, std::span<const OperationResult>, Context& context) override {
    complete(*this, context);
  }

  Table<std::uint64_t, std::uint64_t> values;
  std::uint64_t member = 0;
  Callback process;
  Callback complete;
};

std::vector<TimedInput> make_inputs() {
  std::vector<TimedInput> inputs;
  for (std::uint16_t index = 0; index < 60; ++index) {
    const PacketSpec spec{make_endpoint(index < 30 ? "100.64.0.7" : "100.64.0.8", 4000 + index),
                          make_endpoint("192.0.2.1", 53)};
    inputs.push_back({{Direction::kOutbound, build_packet(spec)}, index % 10 == 0 ? 100s : 0s});
  }
  return inputs;
}

std::optional<std::string> check_probe(Probe::Callback process, Probe::Callback complete = nullptr,
                                       const DeterminismOptions& options = {.rerun_delay = 0s}) {
  const FunctionType type{.name = "probe",
                          .drop_reasons = {"probed"},
                          .load = [=](ConfigReader&, const AddressPlan&) -> FunctionFactory {
                            return [=](TableSetup& setup, std::uint32_t) {
                              return std::make_unique<Probe>(setup, process, complete);
                            };
                          }};
  return find_nondeterminism({type}, R"(
    network.subscriber_prefixes = ["100.64.0.0/10"]
    function = [{type = "probe"}])",
                             make_inputs(), options);
}

TEST(DeterminismTest, AcceptsTablesStampTimeAndTheContextsRandomNumbers) {
  EXPECT_EQ(check_probe([](Probe& probe, Context& context) {
              const auto row = probe.values.find_or_insert(context.generate_random() % 4,
                                                           context.get_time() + 150s);
              if (++*row % 3 == 0) context.drop(0);
              context.emit_event("probe", {{"count", *row}});
            }),
            std::nullopt);
}

TEST(DeterminismTest, AcceptsTheBuiltInFunctions) {
  EXPECT_EQ(find_nondeterminism(get_builtin_functions(), R"(
    network.subscriber_prefixes = ["100.64.0.0/10"]
    function = [{type = "nat", public_prefixes = ["198.18.0.0/24"]}, {type = "scan_detector"},
                {type = "rate_limiter"}])",
                                make_inputs(), {.rerun_delay = 0s}),
            std::nullopt);
}

TEST(DeterminismTest, FindsAMemberVariable) {
  EXPECT_THAT(check_probe([](Probe& probe, Context& context) {
                if (++probe.member == 5) context.drop(0);
              }),
              Optional(AllOf(HasSubstr("with failovers"), HasSubstr("packet 4 was forwarded"),
                             HasSubstr("dropped by probe (probed)"))));
}

TEST(DeterminismTest, FindsAClockThatReachesOnlyATable) {
  const auto store_time = [](Probe& probe, Context&) {
    *probe.values.find_or_insert(0) = std::chrono::system_clock::now().time_since_epoch() / 1s;
  };
  EXPECT_THAT(check_probe(store_time, nullptr, {}),
              Optional(AllOf(HasSubstr("in a second run"), HasSubstr("final tables differ"))));
}

TEST(DeterminismTest, FindsRandThatReachesOnlyAnEvent) {
  EXPECT_THAT(check_probe([](Probe&, Context& context) {
                context.emit_event("probe", {{"value", std::rand()}});
              }),
              Optional(AllOf(HasSubstr("in a second run"), HasSubstr("has the event"))));
}

TEST(DeterminismTest, FindsAValueThatPassesBetweenPhases) {
  const auto process = [](Probe& probe, Context& context) {
    probe.member = context.generate_random();
    context.defer();
  };
  const auto complete = [](Probe& probe, Context& context) {
    if (probe.member % 2 == 0) context.drop(0);
  };
  EXPECT_THAT(check_probe(process, complete), Optional(HasSubstr("in batches")));
  EXPECT_EQ(check_probe(process, complete, {.rerun_delay = 0s, .varies_batches = false}),
            std::nullopt);
}

}  // namespace
}  // namespace chainkeeper
