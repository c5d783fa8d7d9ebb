// Compares each subscriber's service with a fluid model of max-min fairness.
#include <numeric>

#include <gtest/gtest.h>

#include "overload_model.h"

namespace chainkeeper::overload_model {
namespace {

constexpr Duration kFluidStep = 2ms;
constexpr std::size_t kFluidSubscriberCount = 12;

// In seconds of cost.
struct FluidSubscriber {
  Group* group = nullptr;
  double offered_cost = 0;
  double served_cost = 0;
  double fluid_cost = 0;  // Its service in the fluid model.
};

// Divides `cost` equally, and gives nobody more than it has offered.
void serve_fluid(std::vector<FluidSubscriber>& subscribers, double cost) {
  const auto get_backlog = [](const FluidSubscriber* subscriber) {
    return subscriber->offered_cost - subscriber->fluid_cost;
  };
  std::vector<FluidSubscriber*> order;
  order.reserve(subscribers.size());
  for (FluidSubscriber& subscriber : subscribers) order.push_back(&subscriber);
  std::ranges::sort(order, {}, get_backlog);
  auto remaining_count = static_cast<double>(order.size());
  for (FluidSubscriber* subscriber : order) {
    const double share = std::min(get_backlog(subscriber), cost / remaining_count--);
    subscriber->fluid_cost += share;
    cost -= share;
  }
}

class FluidServiceTest : public testing::TestWithParam<std::uint64_t> {};

// None has an earlier rate. The first floods throughout, and the others change their rates at
// random.
TEST_P(FluidServiceTest, EachSubscriberGetsItsFluidServiceThroughFloodsAndStalls) {
  std::mt19937_64 random(GetParam());
  const auto generate_real = [&](double max) {
    return std::uniform_real_distribution<double>(0, max)(random);
  };
  Model model(/*edge_count=*/1, GetParam());
  model.max_byte_count = SIZE_MAX / 2;
  model.path_delay = kTick * (1 + random() % 8);
  std::vector<FluidSubscriber> subscribers(kFluidSubscriberCount);
  const auto set_load = [](Group& group, double load) {
    group.packets_per_second = load / to_seconds(kPacketCost + group.extra_cost);
  };
  for (std::uint32_t index = 0; index < subscribers.size(); ++index) {
    Group& group = model.add_group({.first_subscriber = index,
                                    .subscriber_count = 1,
                                    .outbound_share = generate_real(1),
                                    .extra_cost = 20us * (1 + random() % 10),
                                    .flow_count = static_cast<std::uint16_t>(1 + random() % 4)});
    subscribers[index].group = &group;
  }
  set_load(*subscribers[0].group, 2);
  model.run_for(200ms);
  for (std::uint32_t index = 1; index < subscribers.size(); ++index)
    set_load(*subscribers[index].group, generate_real(index % 4 == 0 ? 0.2 : 0.01));

  const Duration initial_busy_time = model.get_busy_time();
  double available_cost = 0;
  for (int step = 0; step < 6s / kFluidStep; ++step) {
    if (random() % 50 == 0) {
      set_load(*subscribers[1 + random() % (subscribers.size() - 1)].group,
               generate_real(random() % 3 == 0 ? 1 : 0.02));
    }
    if (random() % (model.speed == 0 ? 50 : 500) == 0) model.speed = 1 - model.speed;
    model.run_for(kFluidStep);
    double cost = 0;
    for (FluidSubscriber& subscriber : subscribers) {
      const Group& group = *subscriber.group;
      const double packet_cost =
          to_seconds(get_base_cost(0) + kUsualReportedCost + group.extra_cost);
      subscriber.offered_cost = static_cast<double>(group.counters.offered_count) * packet_cost;
      const double served_cost = static_cast<double>(group.counters.served_count) * packet_cost;
      cost += served_cost - std::exchange(subscriber.served_cost, served_cost);
      if (step == 0) subscriber.fluid_cost = served_cost;
      ASSERT_EQ(group.counters.dropped_count, 0) << "step " << step;
    }
    if (step == 0) continue;
    available_cost += model.speed * to_seconds(kFluidStep);
    serve_fluid(subscribers, cost);
    for (const FluidSubscriber& subscriber : subscribers) {
      // The packets in flight are committed.
      const double window = 2 * to_seconds(kDefaultTargetDelay + 2 * (model.path_delay + 1ms));
      const double difference = subscriber.served_cost - subscriber.fluid_cost;
      ASSERT_LE(difference, window)
          << "step " << step << ", subscriber " << subscriber.group->first_subscriber;
      ASSERT_GE(difference, -window)
          << "step " << step << ", subscriber " << subscriber.group->first_subscriber;
    }
  }
  EXPECT_GT(to_seconds(model.get_busy_time() - initial_busy_time), 0.95 * available_cost);
}

// The fluid model has only the earlier subscribers, and all of the capacity.
TEST_P(FluidServiceTest, ThousandsOfReturningSubscribersTakeNoServiceFromEarlierOnes) {
  constexpr Duration kMaxAddedDelay = 25ms;
  std::mt19937_64 random(GetParam());
  const auto generate_real = [&](double min, double max) {
    return std::uniform_real_distribution<double>(min, max)(random);
  };
  Model model(/*edge_count=*/1, GetParam());
  model.max_byte_count = std::size_t{32} << 20U << random() % 2;
  std::vector<FluidSubscriber> subscribers{
      {&model.add_group({kFluidSubscriberCount, 3000, generate_real(0.1, 0.3) * kCapacity})}};
  for (std::uint32_t index = 1; index < kFluidSubscriberCount; ++index) {
    const double load = generate_real(0.001, index % 4 == 0 ? 0.1 : 0.02);
    subscribers.push_back({&model.add_group({index, 1, load * kCapacity})});
  }
  model.run_for(3s);
  model.reset_counters();
  Group& returns = model.add_group({.first_subscriber = 4000,
                                    .subscriber_count = 8000,
                                    .packets_per_second = generate_real(2, 2.5) * kCapacity,
                                    .outbound_share = 1,
                                    .pattern = Pattern::kReturns});

  constexpr int kStepCount = 3s / kFluidStep;
  const int stall_start = kStepCount / 3 + static_cast<int>(random() % (kStepCount / 3));
  const int stall_end = stall_start + static_cast<int>(random() % (100ms / kFluidStep));
  Duration busy_period{};  // The time since the fluid model last had no backlog.
  Duration max_busy_period{};
  for (int step = 0; step < kStepCount; ++step) {
    model.speed = step >= stall_start && step < stall_end ? 0 : 1;
    model.run_for(kFluidStep);
    for (FluidSubscriber& subscriber : subscribers)
      subscriber.offered_cost = to_seconds(subscriber.group->counters.offered_count * kPacketCost);
    serve_fluid(subscribers, model.speed * to_seconds(kFluidStep));
    double fluid_backlog = 0;
    double backlog = 0;
    for (const FluidSubscriber& subscriber : subscribers) {
      const Group::Counters& counters = subscriber.group->counters;
      fluid_backlog += subscriber.offered_cost - subscriber.fluid_cost;
      backlog += subscriber.offered_cost - to_seconds(counters.served_count * kPacketCost);
      ASSERT_EQ(counters.dropped_count, 0) << "step " << step;
    }
    ASSERT_LE(backlog, fluid_backlog + to_seconds(kMaxAddedDelay)) << "step " << step;
    busy_period = fluid_backlog > to_seconds(kPacketCost) ? busy_period + kFluidStep : 0s;
    max_busy_period = std::max(max_busy_period, busy_period);
  }

  const double waiting_share = 1 - returns.get_served_share();
  EXPECT_GT(waiting_share * returns.counters.offered_count / kReturnPacketCount, 2000);
  returns.packets_per_second = 0;
  model.run_for(1s);
  for (const FluidSubscriber& subscriber : subscribers) {
    EXPECT_LE(subscriber.group->counters.max_delay, max_busy_period + kMaxAddedDelay)
        << "subscriber " << subscriber.group->first_subscriber;
  }
}

INSTANTIATE_TEST_SUITE_P(, FluidServiceTest, testing::Range<std::uint64_t>(1, 13));

}  // namespace
}  // namespace chainkeeper::overload_model
