#include "traffic/latency_histogram.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace chainkeeper {
namespace {

TEST(LatencyHistogramTest, NeverUnderstatesAQuantileAndStaysWithinOnePercent) {
  std::mt19937_64 random(1);
  std::vector<Duration> samples;
  std::array<LatencyHistogram, 2> histograms;
  for (int index = 0; index < 10'000; ++index) {
    samples.emplace_back(random() >> (1 + random() % 63));
    histograms[index % 2].add_sample(samples.back());
  }
  histograms[0].merge(histograms[1]);
  std::ranges::sort(samples);
  for (const double fraction : {0.01, 0.1, 0.25, 0.5, 0.99, 0.999, 1.0}) {
    const Duration expected = samples[std::ceil(fraction * 10'000) - 1];
    EXPECT_GE(histograms[0].get_quantile(fraction), expected);
    EXPECT_LE(histograms[0].get_quantile(fraction) - expected, expected / 100);
  }
  EXPECT_EQ(histograms[0].get_max(), samples.back());
}

TEST(LatencyHistogramTest, ReportsZeroWithoutSamples) {
  EXPECT_EQ(LatencyHistogram().get_quantile(0.99), Duration::zero());
}

}  // namespace
}  // namespace chainkeeper
