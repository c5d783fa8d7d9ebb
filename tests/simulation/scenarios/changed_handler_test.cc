// No check can decide whether two builds' handlers are equivalent, so replicas compare their state.
#include <memory>

#include "simulation/scenarios/scenario.h"

namespace chainkeeper::simulation {
namespace {

struct AddToSum {
  static constexpr std::uint8_t kCode = 1;
  using Result = int;
  int amount = 1;

  std::uint64_t get_shard_key() const { return 0; }
};

class SummingFunction final : public Function {
 public:
  void process_packet(const Packet& /*packet*/, Context& context) override {
    context.post(AddToSum{});
  }
};

class SummingState final : public SharedState {
 public:
  SummingState(SharedSetup& setup, int factor) : sums_(setup, "sums") {
    setup.add_operation<AddToSum>([this, factor](const AddToSum& operation, Time) {
      return *sums_.find_or_insert(0) += factor * operation.amount;
    });
  }

 private:
  Table<std::uint32_t, int> sums_;
};

using ChangedHandlerTest = Scenario;

TEST_F(ChangedHandlerTest, StoreNodeWithAnotherHandlerIsReportedWithinTenSeconds) {
  const auto factor = std::make_shared<int>(1);
  settings.registry.push_back({.name = "summing",
                               .load = [](ConfigReader&, const AddressPlan&) -> FunctionFactory {
                                 return [](TableSetup&, std::uint32_t) {
                                   return std::make_unique<SummingFunction>();
                                 };
                               },
                               .create_shared_state =
                                   [factor](SharedSetup& setup) {
                                     return std::make_unique<SummingState>(setup, *factor);
                                   }});
  settings.function_types = {"summing"};
  settings.partition_count = 1;
  Cluster& cluster = start_cluster();
  cluster.run_for(6s);
  ASSERT_EQ(sum_counter(&NodeCounters::divergence_count), 0);

  *factor = 2;
  cluster.start_store((get_store_index(*wait_for_leader(kFirstShard).process) + 1) % 3);
  cluster.run_for(10s);

  EXPECT_GT(sum_counter(&NodeCounters::divergence_count), 0);
}

}  // namespace
}  // namespace chainkeeper::simulation
