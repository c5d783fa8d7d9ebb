#include "store/partition/collector_set.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <random>

#include <fmt/core.h>

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class CollectorSetTest : public testing::Test {
 protected:
  // Returns the last batch that the partition may forget.
  BatchIndex acknowledge_batch(CollectorId id, BatchIndex batch, bool is_single = false) {
    collectors.handle_request({.id = id, .name = fmt::format("c{}", id), .is_single = is_single},
                              {0, batch}, /*is_complete=*/false, now);
    return collectors.get_stored_position().batch;
  }

  MonotonicTime now;
  CollectorSet collectors{{}, {}, now};
};

TEST_F(CollectorSetTest, WaitsForTwoCopiesOnlyIfThereAreTwoCollectors) {
  EXPECT_EQ(acknowledge_batch(1, 5), 5);
  acknowledge_batch(2, 5);
  acknowledge_batch(3, 5);
  EXPECT_EQ(acknowledge_batch(1, 9), 5);
  EXPECT_EQ(acknowledge_batch(3, 7), 7);
  EXPECT_THAT(collectors.list_problems(now), IsEmpty());
}

TEST_F(CollectorSetTest, OneCopySufficesAndIsReportedUntilTheOtherCollectorReturns) {
  acknowledge_batch(1, 5);
  acknowledge_batch(2, 5);
  EXPECT_EQ(acknowledge_batch(1, 6), 5);
  now += CollectorSet::kMaxLag;
  EXPECT_EQ(acknowledge_batch(1, 7), 7);
  EXPECT_THAT(collectors.list_problems(now), ElementsAre(HasSubstr("c2 is down")));

  collectors = CollectorSet(collectors.list_registered(), {0, 7}, now);  // A new leader's.
  EXPECT_EQ(acknowledge_batch(1, 8), 8);
  EXPECT_EQ(acknowledge_batch(2, 5), 8);
  EXPECT_THAT(collectors.list_problems(now), ElementsAre(HasSubstr("only one disk")));
  acknowledge_batch(2, 8);
  EXPECT_EQ(acknowledge_batch(1, 9), 8);
  EXPECT_THAT(collectors.list_problems(now), IsEmpty());
}

TEST_F(CollectorSetTest, TwoProcessesWithOneIdLearnOfEachOtherButARestartIsNoDuplicate) {
  const auto send_request = [&](std::uint64_t incarnation) {
    collectors.handle_request({.id = 1, .file_server = {incarnation}}, {}, /*is_complete=*/true,
                              now);
    return collectors.list_file_servers(now);
  };
  send_request(1);
  EXPECT_THAT(send_request(2), ElementsAre(NodeId{2}));
  EXPECT_THAT(collectors.list_problems(now), IsEmpty());
  EXPECT_THAT(send_request(1), ElementsAre(NodeId{1}, NodeId{2}));
  EXPECT_THAT(collectors.list_problems(now), ElementsAre(HasSubstr("two collectors have the ID")));
  now += CollectorSet::kProgressTimeout;
  EXPECT_THAT(send_request(1), ElementsAre(NodeId{1}));
  EXPECT_THAT(collectors.list_problems(now), IsEmpty());
}

TEST_F(CollectorSetTest, OutageOfBothCollectorsEndsWithTwoCopies) {
  acknowledge_batch(1, 5);
  acknowledge_batch(2, 5);
  now += 60s;
  EXPECT_THAT(collectors.list_problems(now), testing::Each(HasSubstr("no disk")));
  EXPECT_EQ(acknowledge_batch(1, 50), 5);
}

TEST_F(CollectorSetTest, ReportsACollectorThatOnlyReads) {
  acknowledge_batch(1, 5);
  now += CollectorSet::kProgressTimeout;
  acknowledge_batch(1, 5);
  EXPECT_THAT(collectors.list_problems(now), ElementsAre(HasSubstr("cannot write")));
}

TEST_F(CollectorSetTest, ForgetsADeadCollectorThatIsReplacedOrRetired) {
  acknowledge_batch(1, 5);
  acknowledge_batch(2, 5);
  now += CollectorSet::kProgressTimeout;
  acknowledge_batch(1, 6);
  acknowledge_batch(3, 6);
  EXPECT_EQ(collectors.list_registered().size(), 2);
  now += CollectorSet::kProgressTimeout;
  EXPECT_EQ(acknowledge_batch(1, 7, /*is_single=*/true), 7);
  EXPECT_THAT(collectors.list_problems(now), IsEmpty());
}

// The oracle is the time at which each collector first acknowledged each batch.
TEST_F(CollectorSetTest, ForgetsABatchWithOneCopyOnlyAfterALagThatItReports) {
  int single_copy_count = 0;
  for (std::uint32_t seed = 1; seed <= 200; ++seed) {
    std::mt19937 random(seed);
    collectors = CollectorSet({{.id = 1}, {.id = 2}}, {}, now);
    std::array<BatchIndex, 2> stored{};
    std::array<bool, 2> is_down{};
    std::array request_times{now, now};
    std::vector<MonotonicTime> first_copy_times{now};  // By batch.
    BatchIndex forgotten = 0;
    for (BatchIndex batch = 1; batch < 400; ++batch) {
      now += 100ms;
      const std::size_t index = random() % 2;
      if (random() % 30 == 0) is_down[index] = !is_down[index];
      if (random() % 50 == 0) {
        collectors = CollectorSet(collectors.list_registered(), {0, forgotten}, now);
      }
      if (is_down[index]) continue;
      request_times[index] = now;
      const bool was_lagging = forgotten > std::ranges::min(stored);
      stored[index] += random() % (batch - stored[index] + 1);
      first_copy_times.resize(std::ranges::max(stored) + 1, now);
      const BatchIndex position = acknowledge_batch(index + 1, stored[index]);
      ASSERT_LE(position, std::ranges::max(stored)) << "seed " << seed;
      if (position > std::max(forgotten, std::ranges::min(stored))) {
        ++single_copy_count;
        // A new leader does not know what a silent collector has.
        const MonotonicTime start_time = std::min(first_copy_times[std::ranges::min(stored) + 1],
                                                  std::ranges::min(request_times));
        ASSERT_TRUE(was_lagging || now - start_time >= CollectorSet::kMaxLag) << "seed " << seed;
        ASSERT_FALSE(collectors.list_problems(now).empty()) << "seed " << seed;
      }
      forgotten = std::max(forgotten, position);
    }
  }
  EXPECT_GT(single_copy_count, 1000);
}

}  // namespace
}  // namespace chainkeeper
