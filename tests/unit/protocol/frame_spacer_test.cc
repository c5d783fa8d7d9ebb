#include "protocol/frame_spacer.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace chainkeeper {
namespace {

// A process whose rounds cost `round_cost`, of which a third is in its sends.
struct MessageModel {
  // An M/M/1 queue, in which a batch also takes `batch_share` of its spacing.
  double get_latency(double spacing) const {
    const double idle_share = std::max(1 - packet_share - round_cost / spacing, 0.001);
    return base_latency / idle_share + batch_share * spacing;
  }

  // Returns the spacing in seconds after 10 s, in which rounds are at least `min_spacing` apart.
  double run(FrameSpacer& spacer, double min_spacing = 0.0005) {
    double spacing = min_spacing;
    for (const MonotonicTime end = now + 10s; now < end; now += 1ms) {
      spacing = std::max(to_seconds(spacer.get_spacing()), min_spacing);
      send_cost +=
          Duration{static_cast<Duration::rep>(1e6 * std::min(round_cost / spacing, 1.0) / 3)};
      const double latency = std::min(get_latency(spacing), 0.045);
      spacer.update_spacing(send_cost, Duration{static_cast<Duration::rep>(1e9 * latency)}, now);
    }
    return spacing;
  }

  double round_cost = 0;
  double base_latency = 0;
  double packet_share = 0;
  double batch_share = 0;
  MonotonicTime now{1s};
  Duration send_cost{};
};

TEST(FrameSpacerTest, DelayIsNearTheMinimumThatASearchFinds) {
  for (const double round_cost : {0.0003, 0.001, 0.005, 0.015}) {
    for (const double base_latency : {0.0005, 0.002, 0.008}) {
      for (const double packet_share : {0.1, 0.5}) {
        MessageModel model{round_cost, base_latency, packet_share, packet_share};
        double min_delay = 1;
        for (int step = 1; step < 1000; ++step)
          min_delay = std::min(min_delay, step * 1e-4 + model.get_latency(step * 1e-4));
        FrameSpacer spacer;
        const double spacing = model.run(spacer);
        EXPECT_LT(spacing + model.get_latency(spacing), 1.6 * min_delay)
            << round_cost << " " << base_latency << " " << packet_share;
      }
    }
  }
}

TEST(FrameSpacerTest, SpacingEndsWithTheLoad) {
  MessageModel model{.round_cost = 0.005, .base_latency = 0.008};
  FrameSpacer spacer;
  EXPECT_GT(model.run(spacer), 0.015);
  model.round_cost = 0.0005;
  model.run(spacer, /*min_spacing=*/0.1);
  EXPECT_EQ(spacer.get_spacing(), 0s);
}

}  // namespace
}  // namespace chainkeeper
