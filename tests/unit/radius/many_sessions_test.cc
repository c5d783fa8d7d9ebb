// Look-ups of an address with so many sessions that a quadratic search would not finish.
#include <chrono>
#include <filesystem>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "collector/event_archive.h"
#include "collector/identity_lookup.h"
#include "launcher/interrupt.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

using namespace std::chrono_literals;

// A line that reconnects every 30 s has this many in a month.
constexpr int kReconnectCount = 86'000;
constexpr Time kFirstReconnectTime{1'900'000'000s};

struct ReconnectPattern {
  const char* name = "";
  Duration period = 30s;
  int person_count = 1;
  bool reuses_id = false;
  bool has_timestamp = true;
};

std::string format_reconnects(const ReconnectPattern& pattern) {
  std::string lines;
  for (int index = 0; index < 2 * kReconnectCount; ++index) {
    const int session = index / 2;
    const Duration age = pattern.period * 5 / 6 * (index % 2);
    const Time time = kFirstReconnectTime + pattern.period * session + age;
    lines += fmt::format(
        R"({{"timestamp":"{0}","event_type":"accounting","partition":0,"sequence":{1},)"
        R"("arrival":"{0}","client":{{"name":"gateway"}},"clock_tolerance":0.5,{2})"
        R"("max_unstated_delay":30.0,"request_identity":{{"imsi":"{3}","user_name":"shared"}},)"
        R"("session_id":"id-{4}","session_time":{5},"status":"{6}","subscriber_ip":"100.64.0.7"}})"
        "\n",
        format_time(time), index,
        pattern.has_timestamp
            ? fmt::format(R"("event_timestamp":{},)", time.time_since_epoch() / 1s)
            : "",
        session % pattern.person_count, pattern.reuses_id ? 0 : session, age / 1s,
        index % 2 == 0 ? "start" : "stop");
  }
  return lines;
}

class ManySessionsTest : public testing::TestWithParam<ReconnectPattern> {};

TEST_P(ManySessionsTest, NamesTheHolderOfEachSession) {
  const ReconnectPattern& pattern = GetParam();
  const TemporaryDirectory directory;
  const Time end = kFirstReconnectTime + pattern.period * kReconnectCount;
  EventArchive archive(directory.get_path(), {.cluster_id = 1, .partition_count = 1}, {});
  archive.add_events(0,
                     {{.time = kFirstReconnectTime}, {0, BatchIndex{1}, 2 * kReconnectCount, end}},
                     format_reconnects(pattern), {});
  archive.commit_events({});
  const auto start_time = std::chrono::steady_clock::now();
  const LookupAnswer answer =
      look_up_subscriber({directory.get_path()}, *parse_address("100.64.0.7"), {});
  fmt::print("{}: {} holdings in {:.2f} s\n", pattern.name, answer.holdings.size(),
             to_seconds(std::chrono::steady_clock::now() - start_time));
  int proven_count = 0;
  for (const Holding& holding : answer.holdings) {
    const std::int64_t session = (holding.start - kFirstReconnectTime) / pattern.period;
    ASSERT_EQ(holding.identity.at("imsi"), std::to_string(session % pattern.person_count));
    proven_count += holding.evidence == Evidence::kProven ? 1 : 0;
  }
  EXPECT_EQ(proven_count, pattern.period == 30s && pattern.has_timestamp ? kReconnectCount : 0);
}

INSTANTIATE_TEST_SUITE_P(
    Patterns, ManySessionsTest,
    testing::Values(ReconnectPattern{"OnePerson"},
                    ReconnectPattern{"OnePersonWithOneId", 30s, 1, /*reuses_id=*/true},
                    ReconnectPattern{"DistinctPersonsWithOneId", 30s, kReconnectCount, true},
                    ReconnectPattern{"UndatedBurst", 1ms, kReconnectCount, false, false},
                    ReconnectPattern{"BurstOfOnePerson", 1ms}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace chainkeeper
