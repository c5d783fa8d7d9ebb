// For each key: random traffic under configuration A, under B, and under A reloaded to B.
#include <gmock/gmock.h>

#include "scan_chain.h"
#include "scan_oracle.h"
#include "support/seed_count.h"

namespace chainkeeper::scan_detector {
namespace {

enum class ConfigChange : std::uint8_t { kNone, kReload, kReloadAndPowerCut };

struct ReloadVerdicts {
  scan_oracle::Sources refused;       // At any time.
  scan_oracle::Sources last_blocked;  // In traffic that follows long after the change.
};

std::vector<scan_oracle::Attempt> generate_reload_attempts(std::uint32_t seed) {
  std::mt19937 random(seed);
  return scan_oracle::generate_attempts({.threshold = 40, .window = 30s, .attempt_timeout = 1200ms},
                                        random);
}

ReloadVerdicts run_with_change(std::uint32_t seed, const std::string& first_keys,
                               const std::string& next_keys, ConfigChange change) {
  const auto make_options = [](const std::string& keys) {
    return ChainOptions{
        .detector_keys = keys.starts_with("threshold") ? keys : keys + "\nthreshold = 40",
        .partition_count = 1};
  };
  ScanChain chain(make_options(first_keys));
  chain.use_live_clock();
  const std::vector<scan_oracle::Attempt> attempts = generate_reload_attempts(seed);
  std::multimap<Duration, std::pair<const scan_oracle::Attempt*, bool>>
      packets;  // True for a reply.
  const auto send_traffic = [&](Duration change_time) {
    for (const auto& attempt : attempts)
      packets.emplace(attempt.arrival_time, std::pair(&attempt, false));
    for (Duration now{}; now < 75s; now += kProgressInterval) {
      if (now == change_time && change != ConfigChange::kNone) {
        chain.reload(make_config(make_options(next_keys)));
        if (change == ConfigChange::kReloadAndPowerCut) {
          chain.cut_power();
          chain.report_loss();
        }
      }
      while (!packets.empty() && packets.begin()->first <= now) {
        const auto [attempt, is_reply] = packets.extract(packets.begin()).mapped();
        if (chain.is_forwarded(is_reply ? attempt->build_reply() : attempt->build_request()) &&
            !is_reply && attempt->reply != scan_oracle::Reply::kNone) {
          packets.emplace(now + attempt->round_trip, std::pair(attempt, true));
        }
      }
      chain.advance_time(kProgressInterval);
    }
    scan_oracle::Sources blocked;
    for (const Json& event : chain.take_scan_events())
      if (event.at("scan").at("action") == "blocked") blocked.insert(event.at("src_ip"));
    return blocked;
  };
  ReloadVerdicts verdicts{send_traffic((10 + seed * 7 % 25) * 1s)};
  chain.advance_time(25h - chain.get_time().time_since_epoch() % 1min);
  verdicts.last_blocked = send_traffic(-1s);
  return verdicts;
}

class ScanReloadPropertyTest : public testing::TestWithParam<std::pair<const char*, const char*>> {
};

INSTANTIATE_TEST_SUITE_P(
    Keys, ScanReloadPropertyTest,
    testing::Values(std::pair("window = '60s'", "window = '3s'"),
                    std::pair("window = '20s'", "window = '10s'"),
                    std::pair("threshold = 20", "threshold = 60"),
                    std::pair("failure_ratio = 1", "failure_ratio = 8"),
                    std::pair("attempt_timeout = '1s'", "attempt_timeout = '10s'"),
                    std::pair("block_duration = '2s'", "block_duration = '1h'"),
                    std::pair("mode = 'alert'", "mode = 'block'"),
                    std::pair("allowlist = ['100.64.0.0/10']", "allowlist = ['192.0.2.0/29']"),
                    std::pair("nat64_prefixes = []", "nat64_prefixes = ['3fff::/96']"),
                    std::pair("udp_timeout = '1s'", "udp_timeout = '1h'"),
                    std::pair("short_flow_timeout = '1s'", "short_flow_timeout = '1h'"),
                    std::pair("max_subscriber_flows = 30", ""),
                    std::pair("max_remote_flows = 30", ""), std::pair("max_sources = 3", ""),
                    std::pair("max_targets = 100", "")));

TEST_P(ScanReloadPropertyTest, SourceThatPassesUnderBothPassesThroughoutAndTheRunConverges) {
  const std::array<std::string, 2> keys{GetParam().first, GetParam().second};
  std::size_t block_count = 0;
  for (std::uint32_t seed = 1; seed <= static_cast<std::uint32_t>(get_seed_count(3)); ++seed) {
    const std::array constant_runs{run_with_change(seed, keys[0], "", ConfigChange::kNone),
                                   run_with_change(seed, keys[1], "", ConfigChange::kNone)};
    scan_oracle::Sources refused = constant_runs[0].refused;
    refused.insert(constant_runs[1].refused.begin(), constant_runs[1].refused.end());
    block_count += refused.size();
    for (const std::size_t next : {0, 1}) {
      for (const auto change : {ConfigChange::kReload, ConfigChange::kReloadAndPowerCut}) {
        const ReloadVerdicts verdicts = run_with_change(seed, keys[1 - next], keys[next], change);
        EXPECT_THAT(verdicts.refused, testing::IsSubsetOf(refused))
            << "seed " << seed << ", to " << keys[next];
        EXPECT_EQ(verdicts.last_blocked, constant_runs[next].last_blocked)
            << "seed " << seed << ", to " << keys[next];
      }
    }
  }
  EXPECT_GT(block_count, 0U);
}

TEST(ScanReloadTest, LongerWindowDoesNotTakeForgottenAnswersForNone) {
  for (const Duration silence : {20s, 100s}) {
    ScanChain chain({.detector_keys = "window = '5s'", .partition_count = 1});
    chain.send_exchanges(kSubscriber, kServer, 100, kTcpSyn);
    chain.advance_time(silence);
    if (silence == 20s)
      chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 0, 1), 1, kTcpSyn);
    chain.reload(make_config({.detector_keys = "window = '200s'", .partition_count = 1}));
    if (silence == 20s)
      chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 0, 2), 1, kTcpSyn);
    for (int index = 0; index < 150; ++index) {
      chain.send_exchanges(kSubscriber, offset_endpoint(kServer, index, 3), 1, kTcpRst);
      chain.advance_time(200ms);
    }
    EXPECT_THAT(chain.take_event_types(), testing::ElementsAre("scan_suspected"));
    chain.advance_time(200s);
    chain.send_exchanges(kSubscriber, offset_endpoint(kServer, 0, 4), 100, kTcpRst);
    EXPECT_THAT(chain.take_event_types(), testing::ElementsAre("scan"));
  }
}

TEST(ScanReloadTest, LongerWindowRaisesTheUsualAnswers) {
  ScanChain chain({.detector_keys = "window = '2s'", .partition_count = 1});
  const auto send_attempts = [&](int first_index, int count, bool is_answered) {
    for (int index = first_index; index < first_index + count; ++index) {
      const Endpoint target = offset_endpoint(kServer, index);
      is_answered ? chain.send_exchanges(kSubscriber, target, 1, kTcpSyn)
                  : static_cast<void>(chain.send_syns(kSubscriber, target, 1));
      chain.advance_time(250ms);
    }
  };
  send_attempts(0, 400, /*is_answered=*/true);
  chain.reload(make_config({.partition_count = 1}));
  send_attempts(400, 600, /*is_answered=*/false);
  EXPECT_THAT(chain.take_scan_events(), testing::IsEmpty());
}

}  // namespace
}  // namespace chainkeeper::scan_detector
