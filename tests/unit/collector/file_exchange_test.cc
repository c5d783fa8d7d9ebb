#include "collector/file_exchange.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "exchange_network.h"
#include "launcher/interrupt.h"
#include "runtime/event.h"

namespace chainkeeper {
namespace {

class FileExchangeTest : public testing::Test {
 protected:
  void open_archive(std::size_t index) {
    archives_.at(index).reset();
    archives_[index].emplace(directories_[index].get_path(),
                             ClusterLayout{.cluster_id = 1, .partition_count = 1}, Time{});
  }

  void add_event(std::size_t index) {
    const EventPosition start = end_;
    end_ = {0, start.batch + 1, start.next_sequence + 1, start.time + 1s};
    archives_[index]->add_events(
        0, {start, end_}, format_event(end_.time, "a", 0, start.next_sequence, {{"b", 1}}) + '\n',
        {});
    archives_[index]->commit_events({});
  }

  void exchange_files() {
    for (std::size_t index = 0; index < 2; ++index) {
      network_.add_collector(directories_[index].get_path(), *archives_[index]);
      network_.get_exchange(index).set_collector_id(archives_[index]->get_collector_id());
    }
    std::mt19937 random(1);
    network_.run_until_caught_up(random);
  }

  std::array<TemporaryDirectory, 2> directories_;
  std::array<std::optional<EventArchive>, 2> archives_;
  ExchangeNetwork network_;
  EventPosition end_{.time = Time(1000s)};
};

TEST_F(FileExchangeTest, OneOfTwoCollectorsWithOneIdReplacesIt) {
  open_archive(0);
  add_event(0);
  copy(directories_[0].get_path(), directories_[1].get_path());
  open_archive(1);
  const CollectorId shared_id = archives_[0]->get_collector_id();
  exchange_files();
  EXPECT_EQ(network_.get_exchange(0).get_duplicate_id(), 0);
  EXPECT_EQ(network_.get_exchange(1).get_duplicate_id(), shared_id);
  archives_[1]->replace_collector_id({});
  open_archive(1);
  EXPECT_NE(archives_[1]->get_collector_id(), shared_id);
}

TEST_F(FileExchangeTest, PeerGetsTheCoveredLinesOfAFileThatIsLongerThanItsCheckpoint) {
  const std::filesystem::path directory = directories_[0].get_path();
  open_archive(0);
  add_event(0);
  const PartitionRanges covered = archives_[0]->get_open_file().ranges;
  copy(directory / "checkpoint", directory / "backup");
  add_event(0);
  const std::uint64_t byte_count = archives_[0]->get_open_file().byte_count;
  rename(directory / "backup", directory / "checkpoint");
  open_archive(0);
  open_archive(1);
  add_event(0);
  archives_[1]->add_events(0, {end_, {0, end_.batch + 1, end_.next_sequence, end_.time}}, "", {});
  archives_[1]->commit_events({});
  exchange_files();
  EXPECT_TRUE(ClosedFiles(directories_[1].get_path())
                  .get_collected_ranges()
                  .contains_ranges(archives_[0]->get_open_file().cluster_id, covered));
  EXPECT_EQ(file_size(get_plain_path(directory, 1)), byte_count);
  EXPECT_EQ(network_.get_exchange(1).get_duplicate_id(), 0);
}

// The oracle is a bit for each batch.
TEST(CollectedRangesTest, RemovalLeavesExactlyTheOtherBatches) {
  constexpr BatchIndex kBatchCount = 20;
  std::mt19937 random(1);
  CollectedRanges ranges;
  std::array<bool, kBatchCount> expected{};
  for (int step = 0; step < 500; ++step) {
    const BatchIndex start = random() % kBatchCount;
    const BatchIndex end = start + 1 + (random() % (kBatchCount - start));
    const bool is_added = random() % 2 == 0;
    CollectedRanges change;
    change.add_ranges("c", {{0, {{0, start}, {0, end}}}});
    is_added ? ranges.add_set(change) : ranges.remove_set(change);
    std::fill(expected.begin() + start, expected.begin() + end, is_added);
    for (BatchIndex batch = 0; batch < kBatchCount; ++batch) {
      ASSERT_EQ(ranges.contains_ranges("c", {{0, {{0, batch}, {0, batch + 1}}}}), expected[batch]);
    }
    ASSERT_EQ(ranges.logs.empty(), std::ranges::count(expected, true) == 0);
  }
}

}  // namespace
}  // namespace chainkeeper
