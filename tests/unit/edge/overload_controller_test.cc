// A flood of costly packets reaches an idle partition, whose first batch takes 1.5 s.
#include "edge/overload_controller.h"

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

class OverloadControllerTest : public testing::Test {
 protected:
  static constexpr Duration kStep = 4ms;
  static constexpr int kStepPacketCount = 80;

  OverloadControllerTest() {
    for (int index = 0; index < 1000; ++index) {
      controller_.record_frame_delay(1ms);
      controller_.poll(0s, /*is_queue_full=*/false, /*is_catching_up=*/false, now_ += kStep);
    }
    flood_start_ = now_;
    run_flood(1500ms, /*packet_cost=*/1us, /*step_cost=*/0s);
    run_flood(kStep, /*packet_cost=*/1us, /*step_cost=*/400ms);
    run_flood(200ms, /*packet_cost=*/50us, /*step_cost=*/2ms);
  }

  // Every step has outcomes of `step_cost`, from the flood's first packets. Returns the share of
  // the packets that is admitted.
  double run_flood(Duration duration, Duration packet_cost, Duration step_cost) {
    int admitted_count = 0;
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += kStep;
      for (int index = 0; index < kStepPacketCount && controller_.is_congested(); ++index) {
        admitted_count += controller_.admit_packet(to_microseconds(packet_cost),
                                                   /*subscriber_load=*/1e5F,
                                                   index * (UINT32_MAX / kStepPacketCount));
      }
      if (step_cost > 0s) {
        controller_.record_outcome(step_cost);
        controller_.record_frame_delay(now_ - flood_start_);
      }
      controller_.poll(now_ - flood_start_, /*is_queue_full=*/false, /*is_catching_up=*/false,
                       now_);
    }
    return 1.0 * admitted_count / kStepPacketCount / (duration / kStep);
  }

  OverloadController controller_;
  MonotonicTime now_{1000s};
  MonotonicTime flood_start_;
};

TEST_F(OverloadControllerTest, OutcomesOfALongBatchDoNotRaiseTheBaselineToTheFlood) {
  // The flood offers 0.7 CPUs, and the partition processes 0.5.
  EXPECT_LT(run_flood(800ms, /*packet_cost=*/35us, /*step_cost=*/2ms), 0.5);
}

TEST_F(OverloadControllerTest, DelayOfTheEarlierBacklogIsNoLossOfCapacity) {
  run_flood(2s, /*packet_cost=*/50us, /*step_cost=*/2ms);

  EXPECT_TRUE(controller_.is_shedding());
  EXPECT_FALSE(controller_.has_measured_capacity());
}

// The edge's queue holds 40 ms of work, and overflows between the outcomes.
class OverloadControllerShortQueueTest : public testing::Test {
 protected:
  // The loads are in CPUs. Whatever is not processed overflows the queue.
  void run_load(Duration duration, double offered_load, double processed_load) {
    const bool is_overloaded = offered_load > processed_load;
    const Duration delay = is_overloaded ? 40ms : 1ms;
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      if (controller_.is_congested())
        controller_.admit_packet(offered_load * 4000, /*subscriber_load=*/1e5F, /*random_bits=*/0);
      controller_.poll(delay, is_overloaded, /*is_catching_up=*/false, now_ += 1ms);
      controller_.record_outcome(std::chrono::duration_cast<Duration>(processed_load * 4ms));
      controller_.record_frame_delay(delay);
      controller_.poll(delay, /*is_queue_full=*/false, /*is_catching_up=*/false, now_ += 3ms);
    }
  }

  OverloadController controller_;
  MonotonicTime now_{1000s};
};

TEST_F(OverloadControllerShortQueueTest, SurgeThatOverflowsTheQueueOfAnIdlePartitionIsShed) {
  run_load(5s, /*offered_load=*/0.02, /*processed_load=*/0.02);
  run_load(100ms, /*offered_load=*/1.6, /*processed_load=*/0.8);
  EXPECT_TRUE(controller_.is_shedding());
}

TEST_F(OverloadControllerShortQueueTest, OnlyALastingOverflowShowsALossOfCapacity) {
  run_load(5s, /*offered_load=*/0.7, /*processed_load=*/0.7);
  run_load(800ms, /*offered_load=*/0.7, /*processed_load=*/0.4);
  EXPECT_FALSE(controller_.is_shedding());
  run_load(400ms, /*offered_load=*/0.7, /*processed_load=*/0.4);
  EXPECT_TRUE(controller_.is_shedding());
}

TEST(OverloadControllerRecoveryTest, SheddingOfBurstyTrafficEndsWhenTheCapacityReturns) {
  OverloadController controller;
  MonotonicTime now{1000s};
  // Packets arrive for 100 ms of every 200. A fault processes a fifth of them. Returns the number
  // of shed packets.
  const auto run_traffic = [&](Duration duration, bool has_fault) {
    int shed_count = 0;
    for (int step = 0; step < duration / 4ms; ++step) {
      const Duration delay = has_fault ? step * 3ms : 1ms;
      if (step % 50 < 25) {
        const bool is_admitted =
            !controller.is_congested() ||
            controller.admit_packet(50, /*subscriber_load=*/100, UINT32_MAX / 2);
        shed_count += is_admitted ? 0 : 1;
        if (has_fault || is_admitted) {
          controller.record_outcome(has_fault ? 10us : 50us);
          controller.record_frame_delay(delay);
        }
      }
      controller.poll(delay, /*is_queue_full=*/false, /*is_catching_up=*/false, now += 4ms);
    }
    return shed_count;
  };
  EXPECT_EQ(run_traffic(10s, /*has_fault=*/false), 0);
  EXPECT_GT(run_traffic(7s, /*has_fault=*/true), 0);
  run_traffic(2s, /*has_fault=*/false);

  EXPECT_FALSE(controller.is_shedding());
  EXPECT_EQ(run_traffic(10s, /*has_fault=*/false), 0);
}

}  // namespace
}  // namespace chainkeeper
