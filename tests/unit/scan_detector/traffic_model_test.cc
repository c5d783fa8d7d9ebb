// Models of innocent hosts, which must never be blocked, and of scanners, which must be.
#include "traffic_model.h"

#include <cstdlib>
#include <ostream>
#include <set>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "support/seed_count.h"

namespace chainkeeper::scan_detector {

void PrintTo(const TrafficModel& model, std::ostream* stream) { *stream << model.name; }

namespace {

constexpr HostGroup kPhones{.host_count = 20, .attempts_per_second = 5, .answer_share = 0.95};
constexpr HostGroup kLookups{.host_count = 20,
                             .attempts_per_second = 0.5,
                             .protocol = kUdp,
                             .port = 53,
                             .targets = TargetPattern::kOneServer,
                             .answer_share = 1};
// These have too few earlier answers for `failure_ratio` to protect them.
constexpr HostGroup kRetryingPhones{.first_host = 100,
                                    .host_count = 10,
                                    .active = {5s, 1h},
                                    .attempts_per_second = 20,
                                    .answer_share = 0.95};
constexpr HostGroup kScanner{
    .is_scanner = true, .first_host = 1000, .attempts_per_second = 20, .port = 23};
constexpr PathFault kOutage{.active = {5s, 35s}};

template <typename Change>
HostGroup vary_group(HostGroup group, Change change) {
  change(group);
  return group;
}

HostGroup make_ipv6_group(HostGroup group) {
  group.is_ipv6 = true;
  return group;
}

// Has exactly the threshold's number of targets.
HostGroup make_burst_scanner(Duration start) {
  return {.is_scanner = true,
          .first_host = 1000,
          .active = {start},
          .burst_attempt_count = 100,
          .port = 23};
}

// Returns `others`, and hosts whose attempts are answered only in `answered` and fail in `failing`.
std::vector<HostGroup> add_failing_users(std::vector<HostGroup> others, int host_count,
                                         Interval answered, Interval failing) {
  HostGroup users{.first_host = 200,
                  .host_count = host_count,
                  .active = answered,
                  .attempts_per_second = 4,
                  .answer_share = 1};
  others.push_back(users);
  users.active = failing;
  users.answer_share = 0;
  others.push_back(users);
  return others;
}

// After 10 s, 40 of 48 subscribers end their other traffic and scan `port`.
std::vector<HostGroup> make_mass_scan(std::uint16_t port, double answer_share) {
  return {{.host_count = 40, .active = {0s, 10s}, .attempts_per_second = 1, .answer_share = 1},
          {.first_host = 40, .host_count = 8, .attempts_per_second = 1, .answer_share = 1},
          {.is_scanner = true,
           .host_count = 40,
           .active = {10s, 1h},
           .attempts_per_second = 10,
           .port = port,
           .answer_share = answer_share}};
}

std::vector<TrafficModel> list_innocent_models() {
  return {
      {"Phones", {kPhones, kLookups}},
      {"PageLoads", {{.host_count = 10, .burst_attempt_count = 400, .answer_share = 0.7}}},
      {"PeerToPeer",
       {{.host_count = 10,
         .attempts_per_second = 10,
         .answer_share = 0.3,
         .rejection_share = 0.2}}},
      {"Dht",
       {{.host_count = 10,
         .attempts_per_second = 10,
         .protocol = kUdp,
         .port = 6881,
         .answer_share = 0.45}}},
      {"SlowServers",
       {{.host_count = 10,
         .attempts_per_second = 10,
         .answer_share = 1,
         .late_share = 1,
         .late_delay = 3500ms}}},
      {"SlowServersInOneBurst",
       {{.host_count = 10,
         .burst_attempt_count = 120,
         .answer_share = 1,
         .late_share = 1,
         .late_delay = 3500ms}}},
      {"AttemptWhileABurstIsOverdue",
       {{.host_count = 10,
         .burst_attempt_count = 120,
         .answer_share = 1,
         .late_share = 1,
         .late_delay = 3500ms},
        {.host_count = 10, .active = {3300ms}, .burst_attempt_count = 1, .answer_share = 1}}},
      {.name = "UdpServerWithVeryLateReplies",
       .groups = {{.host_count = 150,
                   .burst_attempt_count = 1,
                   .protocol = kUdp,
                   .port = 5060,
                   .targets = TargetPattern::kOneServer,
                   .answer_share = 1,
                   .second_answer_delay = 480s}},
       .duration = 490s},
      {"PushToSlowPhones",
       {{.is_remote = true,
         .is_ipv6 = true,
         .burst_attempt_count = 500,
         .answer_share = 0.9,
         .late_share = 1,
         .late_delay = 3500ms}}},
      {"ResolverWithLateReplies",
       {vary_group(kLookups,
                   [](HostGroup& group) {
                     group.host_count = 120;
                     group.late_share = 0.05;
                     group.late_delay = 17s;
                   })}},
  };
}

std::vector<TrafficModel> list_fault_models() {
  const std::vector groups{kPhones, kLookups, kRetryingPhones};
  return {
      {"Congestion", groups, {{.active = {5s, 65s}, .loss_share = 0.3, .max_extra_delay = 12s}}},
      {"Outage", {kPhones}, {kOutage}},
      {"OutageWithWorkingResolver", groups, {kOutage}},
      {"OutageWithIcmpErrors", groups, {{.active = {5s, 35s}, .sends_icmp_errors = true}}},
      {"PageLoadsInAnOutage",
       {kPhones,
        {.first_host = 100,
         .host_count = 10,
         .active = {20s},
         .burst_attempt_count = 150,
         .answer_share = 1}},
       {kOutage}},
      {.name = "LongOutage",
       .groups = {kPhones},
       .path_faults = {{.active = {5s, 400s}}},
       .duration = 420s},
      {"FlappingUplink",
       groups,
       {{.active = {5s, 20s}}, {.active = {22s, 40s}}, {.active = {42s, 60s}}}},
      {"OutageOfMostDestinations", groups, {{.active = {5s, 65s}, .loss_share = 0.95}}},
      {"Ipv6Outage",
       {kPhones, make_ipv6_group(kPhones)},
       {{.active = {5s, 45s}, .scope = FaultScope::kIpv6}}},
      {.name = "BlackholedPublicAddress",
       .groups = {{.host_count = 160, .attempts_per_second = 3, .answer_share = 1}},
       .path_faults = {{.active = {5s, 55s}, .scope = FaultScope::kFirstPublicAddress}},
       .duration = 60s,
       .public_prefix = "198.18.0.0/28"},
      {.name = "OutageOfOneNetwork",
       .groups = add_failing_users({kPhones}, 10, {0s, 30s}, {30s, 1h}),
       .duration = 240s},
      {.name = "OutageOfOneNetworkAfterBriefUse",
       .groups = add_failing_users({kPhones}, 10, {0s, 12s}, {12s, 1h}),
       .duration = 150s},
      {.name = "OutageOfOneNetworkWithOtherRejections",
       .groups = add_failing_users({kPhones,
                                    {.first_host = 200,
                                     .host_count = 10,
                                     .attempts_per_second = 0.2,
                                     .port = 993,
                                     .rejection_share = 0.5}},
                                   10, {0s, 30s}, {30s, 1h}),
       .duration = 150s},
      {.name = "OutageAfterIdleMinutes",
       .groups = add_failing_users({}, 20, {0s, 2s}, {340s, 1h}),
       .duration = 430s},
      {"StartWithinAnOutage", groups, {{.active = {0s, 50s}}}},
      {"StartOfTwoPhonesWithinAnOutage", add_failing_users({}, 2, {}, {0s, 1h})},
      {.name = "OutageOfThreePhones",
       .groups = add_failing_users({}, 3, {0s, 120s}, {120s, 1h}),
       .duration = 240s},
      {.name = "OutageOfOnePhone",
       .groups = add_failing_users({}, 1, {0s, 120s}, {120s, 1h}),
       .duration = 600s},
      {.name = "LongBlackholeOfAPublicAddress",
       .groups = {{.host_count = 160, .attempts_per_second = 3, .answer_share = 1}},
       .path_faults = {{.active = {10s, 1h}, .scope = FaultScope::kFirstPublicAddress}},
       .duration = 150s,
       .public_prefix = "198.18.0.0/28"},
      {.name = "StoreStall",
       .groups = {{.burst_attempt_count = 120, .answer_share = 1},
                  {.active = {1s}, .burst_attempt_count = 1, .answer_share = 1}},
       .store_stall = {50ms, 10s}},
      {.name = "LongStoreStall",
       .groups = {{.burst_attempt_count = 120, .answer_share = 1}},
       .store_stall = {50ms, 100s},
       .duration = 600s},
      {.name = "ClusterStall", .groups = groups, .cluster_stall = {5s, 35s}},
      {.name = "ClusterStallWithOnePhone",
       .groups = {{.attempts_per_second = 20, .answer_share = 1}},
       .cluster_stall = {0s, 30s}},
  };
}

std::vector<TrafficModel> list_scanner_models() {
  const HostGroup worm{.is_scanner = true,
                       .first_host = 1000,
                       .host_count = 100,
                       .active = {10s, 30s},
                       .attempts_per_second = 10,
                       .port = 445,
                       .answer_share = 0.05};
  return {
      {"LoneScanner", {kScanner}},
      {"LoneBurst", {make_burst_scanner(0s)}},
      {"Horizontal",
       {kPhones, vary_group(kScanner,
                            [](HostGroup& group) {
                              group.answer_share = 0.1;
                              group.rejection_share = 0.2;
                            })}},
      {"Vertical",
       {kPhones, vary_group(kScanner,
                            [](HostGroup& group) {
                              group.targets = TargetPattern::kNewPort;
                              group.rejection_share = 1;
                            })}},
      {.name = "Slow",
       .groups = {kPhones,
                  vary_group(kScanner, [](HostGroup& group) { group.attempts_per_second = 2; })},
       .duration = 180s},
      {"Udp",
       {kPhones, vary_group(kScanner,
                            [](HostGroup& group) {
                              group.protocol = kUdp;
                              group.rejection_share = 0.1;
                            })}},
      {"Icmp", {kPhones, vary_group(kScanner, [](HostGroup& group) { group.protocol = kIcmp; })}},
      {"Ipv6", {kPhones, make_ipv6_group(kScanner)}},
      {"WithLateAnswers",
       {vary_group(kScanner,
                   [](HostGroup& group) {
                     group.answer_share = 0.1;
                     group.late_share = 1;
                     group.late_delay = 5s;
                   })}},
      {"Inbound",
       {kPhones,
        {.is_scanner = true, .is_remote = true, .attempts_per_second = 20, .port = 23},
        {.is_scanner = true,
         .is_remote = true,
         .first_host = 1,
         .attempts_per_second = 20,
         .protocol = kUdp,
         .port = 5060},
        {.is_scanner = true,
         .is_remote = true,
         .is_ipv6 = true,
         .attempts_per_second = 20,
         .port = 23}}},
      {"WormStorm", {kPhones, worm}},
      {"WormStormInASilentNetwork", {worm}},
      {"WormOnEveryPhone",
       {{.host_count = 40, .attempts_per_second = 1, .answer_share = 0.95},
        {.is_scanner = true,
         .host_count = 40,
         .active = {20s, 40s},
         .attempts_per_second = 20,
         .port = 445}}},
      {"WormStormWithoutAnyAnswer",
       {vary_group(worm, [](HostGroup& group) { group.answer_share = 0; })}},
      {.name = "MassScanOfTheUsualPort", .groups = make_mass_scan(443, 0), .duration = 120s},
      {"MassScanOfAnotherPort", make_mass_scan(23, 0.01)},
      {.name = "ScanOfAnotherPortAfterBrowsing",
       .groups =
           {{.first_host = 1000, .active = {0s, 30s}, .attempts_per_second = 10, .answer_share = 1},
            make_burst_scanner(100s)},
       .duration = 140s},
      {.name = "ScanOfTheUsualPortAfterBrowsing",
       .groups =
           {kPhones,
            {.first_host = 1000, .active = {0s, 60s}, .attempts_per_second = 2, .answer_share = 1},
            {.is_scanner = true,
             .first_host = 1000,
             .active = {60s, 1h},
             .attempts_per_second = 20}},
       .duration = 110s},
      {"SimultaneousBursts",
       {{.is_scanner = true, .host_count = 50, .burst_attempt_count = 150, .answer_share = 0.05}}},
      {"ThroughoutAnOutage",
       {kPhones, vary_group(kScanner, [](HostGroup& group) { group.active.start = 10s; })},
       {kOutage}},
      {.name = "BurstBeforeAStoreStall",
       .groups = {kPhones, make_burst_scanner(5s)},
       .store_stall = {6s, 10s}},
      {"BurstJustAfterAnOutage", {kPhones, make_burst_scanner(35200ms)}, {kOutage}},
      {"BurstAfterTheLastTraffic",
       {vary_group(kPhones, [](HostGroup& group) { group.active.end = 20s; }),
        make_burst_scanner(22s)}},
  };
}

// In these models a scanner's partition has no packet after the scan's timeouts.
std::vector<TrafficModel> list_capture_time_models() {
  const std::set<std::string> names{"LoneBurst", "ScanOfAnotherPortAfterBrowsing",
                                    "SimultaneousBursts", "BurstJustAfterAnOutage",
                                    "BurstAfterTheLastTraffic"};
  std::vector<TrafficModel> models = list_scanner_models();
  std::erase_if(models, [&](const TrafficModel& model) { return !names.contains(model.name); });
  for (TrafficModel& model : models) model.has_live_clock = false;
  return models;
}

class ScanTrafficModelTest : public testing::TestWithParam<TrafficModel> {};

// CHAINKEEPER_SEED_COUNT selects a longer run.
TEST_P(ScanTrafficModelTest, BlocksEveryScannerAndNobodyElse) {
  const std::uint32_t seed_count = get_seed_count(1);
  ModelResult total;
  for (std::uint32_t seed = 1; seed <= seed_count; ++seed) {
    const ModelResult result = run_traffic_model(GetParam(), seed);
    EXPECT_EQ(result.blocked_innocent_count, 0) << "seed " << seed;
    EXPECT_EQ(result.blocked_scanner_count, result.scanner_count) << "seed " << seed;
    total.blocked_innocent_count += result.blocked_innocent_count;
    total.blocked_scanner_count += result.blocked_scanner_count;
    total.scanner_count += result.scanner_count;
  }
  fmt::print("{}: blocked {} innocent hosts and {} of {} scanners\n", GetParam().name,
             total.blocked_innocent_count, total.blocked_scanner_count, total.scanner_count);
}

INSTANTIATE_TEST_SUITE_P(Innocent, ScanTrafficModelTest, testing::ValuesIn(list_innocent_models()));
INSTANTIATE_TEST_SUITE_P(Fault, ScanTrafficModelTest, testing::ValuesIn(list_fault_models()));
INSTANTIATE_TEST_SUITE_P(Scanner, ScanTrafficModelTest, testing::ValuesIn(list_scanner_models()));
INSTANTIATE_TEST_SUITE_P(CaptureTime, ScanTrafficModelTest,
                         testing::ValuesIn(list_capture_time_models()));

TEST(ScanStallTest, BurstBeforeAStoreStallIsDetectedWithOtherSeeds) {
  const std::vector<TrafficModel> models = list_scanner_models();
  const auto model = std::ranges::find(models, "BurstBeforeAStoreStall", &TrafficModel::name);
  ASSERT_NE(model, models.end());
  for (std::uint32_t seed = 2; seed <= 4; ++seed) {
    const ModelResult result = run_traffic_model(*model, seed);
    EXPECT_EQ(result.blocked_innocent_count, 0) << "seed " << seed;
    EXPECT_EQ(result.blocked_scanner_count, 1) << "seed " << seed;
  }
}

}  // namespace
}  // namespace chainkeeper::scan_detector
