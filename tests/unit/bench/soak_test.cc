#include <set>

#include <gmock/gmock.h>

#include "bench/report.h"

namespace chainkeeper::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint64_t kGigabyte = 1'000'000'000;

// Returns 30 minutes of samples of one series, and of one that is constant.
std::vector<MemorySample> make_samples(const std::function<std::uint64_t(Duration)>& get_bytes) {
  std::vector<MemorySample> samples;
  for (Duration offset = 5s; offset < 1800s; offset += 5s) {
    samples.push_back({offset, {{"heap/store", get_bytes(offset)}, {"tables", kGigabyte}}});
  }
  return samples;
}

std::vector<std::string> check_samples(std::vector<MemorySample> samples) {
  return check_soak(
      {.measurement = {.memory_samples = std::move(samples)}, .random_faults = RandomFaultLog{}});
}

TEST(SoakTest, AcceptsGrowthDuringTheWarmUpAndBriefPeaks) {
  const auto samples = make_samples([](Duration offset) {
    const bool is_peak = offset > 1000s && offset % 20s == 0s;
    return kGigabyte * (is_peak ? 900 : std::min<std::uint64_t>(offset / 1s, 300)) / 300;
  });

  EXPECT_EQ(compute_memory_trends(samples).at("heap/store").late_byte_count, kGigabyte);
  EXPECT_THAT(check_samples(samples), ElementsAre());
}

TEST(SoakTest, RejectsALeakOfAHundredKilobytesPerSecond) {
  const auto samples =
      make_samples([](Duration offset) { return kGigabyte + 100'000 * (offset / 1s); });

  EXPECT_THAT(check_samples(samples), ElementsAre(HasSubstr("heap/store grew from")));
}

TEST(SoakTest, RejectsResidentGrowthOfATenth) {
  auto samples = make_samples([](Duration) { return kGigabyte; });
  for (MemorySample& sample : samples) {
    sample.byte_counts["resident/store"] = kGigabyte + 100'000 * (sample.offset / 1s);
  }

  EXPECT_THAT(check_samples(samples), ElementsAre(HasSubstr("resident/store grew from")));
}

TEST(SoakTest, DoesNotJudgeARunThatEndsSoonAfterTheWarmUp) {
  auto samples = make_samples([](Duration) { return kGigabyte; });
  samples.resize((kMemoryWarmUpDuration + 30s) / 5s);

  EXPECT_TRUE(compute_memory_trends(samples).empty());
}

TEST(SoakTest, FailsIfTheInjectionEndedEarly) {
  EXPECT_THAT(check_soak({.random_faults = RandomFaultLog{.error = "timed out"}}),
              ElementsAre("timed out"));
}

std::vector<LocalProcess> make_nodes() {
  std::vector<LocalProcess> nodes;
  for (std::uint32_t host = 0; host < 3; ++host) {
    nodes.push_back({ProcessKind::kStore, {.name = fmt::format("store:{}", host)}, host});
    nodes.push_back({ProcessKind::kInstance, {.name = fmt::format("scan:{}", host)}, host});
  }
  return nodes;
}

std::vector<std::string> draw_faults(std::uint64_t seed, const ChainConfig& config,
                                     const std::vector<LocalProcess>& nodes) {
  Random random(seed, kFaultStream);
  std::vector<std::string> faults(2000);
  for (std::string& fault : faults) fault = format_fault(draw_fault(random, config, nodes).fault);
  return faults;
}

TEST(RandomFaultTest, DependsOnlyOnTheSeed) {
  const ChainConfig config{.functions = {{"scan", "scan_detector", 1}},
                           .segments = {{"scan", 0, 1, 3}}};
  std::vector<LocalProcess> nodes = make_nodes();
  const std::vector<std::string> expected = draw_faults(1, config, nodes);
  std::ranges::reverse(nodes);

  EXPECT_EQ(draw_faults(1, config, nodes), expected);
  EXPECT_NE(draw_faults(2, config, nodes), expected);
}

TEST(RandomFaultTest, RestartsNeitherHostZeroNorAStoreNodeThatAMajorityNeeds) {
  const auto list_restarts = [](std::uint32_t replica_count) {
    const ChainConfig config{.cluster = {.replica_count = replica_count},
                             .functions = {{"scan", "scan_detector", 1}},
                             .segments = {{"scan", 0, 1, 3}}};
    std::set<std::string> targets;
    for (const std::string& fault : draw_faults(1, config, make_nodes())) {
      if (fault.starts_with("restart ")) targets.insert(fault.substr(fault.find(' ') + 1));
    }
    return targets;
  };

  EXPECT_THAT(list_restarts(3),
              ElementsAre("controller", "etcd", "scan:1", "scan:2", "store:1", "store:2"));
  EXPECT_THAT(list_restarts(1), ElementsAre("controller", "etcd", "scan:1", "scan:2"));
}

}  // namespace
}  // namespace chainkeeper::bench
