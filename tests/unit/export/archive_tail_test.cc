#include "export/archive_tail.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include <fmt/core.h>

#include "collector/closed_files.h"
#include "collector/line_hash.h"
#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t kPartitionCount = 3;

struct Batch {
  EventRange range;
  std::vector<std::string> lines;
};

std::string format_line(std::uint32_t partition, std::uint64_t sequence, Time time, int id) {
  return fmt::format(
      R"({{"timestamp":"{}","event_type":"a","partition":{},"sequence":{},"id":{}}})",
      format_time(time), partition, sequence, id);
}

// A directory, with the tail of its export.
struct Collector {
  void add_batch(std::uint32_t partition, const Batch& batch) {
    std::string text;
    for (const std::string& line : batch.lines) text += line + '\n';
    archive.add_events(partition, batch.range, text, {});
    archive.commit_events({});
  }

  void seal_files() {
    ClosedFiles files(directory.get_path());
    while (files.seal_next_file(archive.get_open_file().number)) {
    }
  }

  // Returns false if no line was left.
  bool read_part(std::size_t byte_count, std::vector<std::string>& lines) {
    tail.update_files(archive.get_open_file(), /*lists_directory=*/true);
    return tail.read_lines(byte_count, [&](const EventPrefix& prefix, std::string_view line) {
      if (prefix.event_type == "a") lines.emplace_back(line);
    });
  }

  std::vector<std::string> read_rest() {
    std::vector<std::string> lines;
    while (read_part(100, lines)) {
    }
    return lines;
  }

  void restart_tail(Time start_time = {}) {
    tail = ArchiveTail(directory.get_path(), tail.get_confirmed_cursor(), start_time);
  }

  TemporaryDirectory directory;
  EventArchive archive{directory.get_path(),
                       {.cluster_id = 1, .partition_count = kPartitionCount},
                       {},
                       /*max_file_byte_count=*/2000};
  ArchiveTail tail{directory.get_path(), {}};
};

class ArchiveTailTest : public testing::Test {
 protected:
  // A timer's event has the sequence number of the next record, in this batch or a later one.
  Batch make_batch(std::uint32_t partition, std::uint64_t record_count, bool has_timer = false) {
    EventPosition& end = ends_.at(partition);
    Batch batch{
        {end, {end.generation, end.batch + 1, end.next_sequence + record_count, now_ += 1s}}};
    for (std::uint64_t index = 0; index < record_count + (has_timer ? 1 : 0); ++index) {
      batch.lines.push_back(format_line(partition, end.next_sequence + index, now_, ++last_id_));
    }
    end = batch.range.end;
    return batch;
  }

  // The new generation numbers its records from 0.
  Batch make_recovery(std::uint32_t partition) {
    EventPosition& end = ends_.at(partition);
    const EventPosition start = std::exchange(end, {end.generation + 1});
    Batch batch = make_batch(partition, 2);
    batch.range.start = start;
    batch.lines.insert(batch.lines.begin(),
                       fmt::format(R"({{"timestamp":"{}","event_type":"partition_recovered",)"
                                   R"("partition":{},"sequence":0,"generation":{}}})",
                                   format_time(now_), partition, end.generation));
    return batch;
  }

  std::vector<std::string> add_batch(std::uint64_t record_count, bool has_timer = false) {
    const Batch batch = make_batch(0, record_count, has_timer);
    for (Collector& collector : collectors_) collector.add_batch(0, batch);
    return batch.lines;
  }

  std::array<Collector, 2> collectors_;
  Collector& first_ = collectors_[0];
  Collector& second_ = collectors_[1];
  std::array<EventPosition, kPartitionCount> ends_{};
  Time now_;
  int last_id_ = 0;
};

TEST_F(ArchiveTailTest, RestartContinuesExactlyAtTheConfirmedLineOfASealedFile) {
  const std::vector<std::string> expected = add_batch(30, /*has_timer=*/true);
  std::vector<std::string> lines;
  first_.read_part(1000, lines);
  ASSERT_THAT(lines.size(), testing::AllOf(testing::Gt(0), testing::Lt(expected.size())));
  first_.tail.confirm_cursor(first_.tail.get_read_cursor());
  first_.read_rest();
  first_.archive.close_file({});
  first_.seal_files();
  first_.restart_tail();
  std::ranges::copy(first_.read_rest(), std::back_inserter(lines));
  EXPECT_EQ(lines, expected);
}

TEST_F(ArchiveTailTest, TakeoverRepeatsOnlyTheTimersAfterTheLastConfirmedRecord) {
  const std::vector<std::string> confirmed = add_batch(3, /*has_timer=*/true);
  first_.read_rest();
  const std::vector<std::string> later = add_batch(0, /*has_timer=*/true);
  second_.tail.confirm_ranges(first_.tail.get_read_cursor().ranges);
  EXPECT_THAT(second_.read_rest(), ElementsAre(confirmed.back(), later.front()));
}

TEST_F(ArchiveTailTest, ReplacedFileIsReadFromItsStart) {
  add_batch(3);
  first_.read_rest();
  ExportCursor cursor{.offsets = first_.tail.get_read_cursor().offsets};
  cursor.offsets.begin()->second.last_bytes[15] ^= 1;
  first_.tail = ArchiveTail(first_.directory.get_path(), cursor);
  EXPECT_EQ(first_.read_rest().size(), 3);
}

TEST_F(ArchiveTailTest, DamagedLineIsLeftToAnotherCollector) {
  const std::vector<std::string> lines = add_batch(3);
  const std::filesystem::path path = get_plain_path(first_.directory.get_path(), 1);
  std::fstream(path).seekp(static_cast<std::streamoff>(file_size(path) - kLineHashBytes - 2)) << 9;
  EXPECT_THAT(first_.read_rest(), ElementsAre(lines[0], lines[1]));
  second_.tail.confirm_ranges(first_.tail.get_read_cursor().ranges);
  EXPECT_EQ(second_.read_rest(), lines);
}

TEST_F(ArchiveTailTest, LeavesOutEventsBeforeTheStartTime) {
  add_batch(30);
  add_batch(1);
  const std::vector<std::string> expected = add_batch(1);
  first_.restart_tail(now_);
  EXPECT_EQ(first_.read_rest(), expected);
}

TEST_F(ArchiveTailTest, PendingTimeIsThatOfTheFirstUnreadBatch) {
  add_batch(1);
  first_.read_rest();
  EXPECT_EQ(first_.tail.find_pending_time(first_.tail.get_read_cursor()), std::nullopt);
  const Time expected = now_;
  for (int count = 0; count < 40; ++count) add_batch(1);
  first_.tail.update_files(first_.archive.get_open_file(), /*lists_directory=*/false);
  EXPECT_EQ(first_.tail.find_pending_time(first_.tail.get_read_cursor()), expected);
}

class ArchiveTailPropertyTest : public ArchiveTailTest, public testing::WithParamInterface<int> {};

// The collectors interleave the partitions differently, and miss different batches. A failure loses
// everything that is not confirmed.
TEST_P(ArchiveTailPropertyTest, DestinationGetsEveryLineThroughFailuresAndTakeovers) {
  std::mt19937 random(GetParam());
  std::set<std::string> expected;
  std::set<std::string> received;
  std::vector<std::string> unconfirmed;
  std::array<std::array<std::vector<Batch>, kPartitionCount>, 2> queues;
  std::size_t sender = 0;
  const auto collect = [&](std::size_t index, std::uint32_t partition) {
    for (const Batch& batch : std::exchange(queues[index][partition], {})) {
      collectors_[index].add_batch(partition, batch);
    }
  };
  for (int step = 0; step < 150; ++step) {
    const std::size_t index = random() % 2;
    const std::uint32_t partition = random() % kPartitionCount;
    Collector& collector = collectors_[sender];
    if (const int action = static_cast<int>(random() % 20); action < 7) {
      const Batch batch = random() % 12 == 0 ? make_recovery(partition)
                                             : make_batch(partition, random() % 3, random() % 2);
      std::ranges::copy_if(batch.lines, std::inserter(expected, expected.end()),
                           [](const auto& line) { return line.find("id") != line.npos; });
      queues[index][partition].push_back(batch);
      if (random() % 10 != 0) queues[1 - index][partition].push_back(batch);
    } else if (action < 11) {
      collect(index, partition);
    } else if (action < 15) {
      collector.read_part(1 + (random() % 1500), unconfirmed);
    } else if (action < 17) {
      received.insert(unconfirmed.begin(), unconfirmed.end());
      collector.tail.confirm_cursor(collector.tail.get_read_cursor());
      collectors_[1 - sender].tail.confirm_ranges(collector.tail.get_confirmed_cursor().ranges);
    } else if (action < 18) {
      collectors_[index].seal_files();
    } else {
      unconfirmed.clear();
      action == 18 ? collector.tail.rewind() : collector.restart_tail();
      sender = index;
    }
  }
  received.insert(unconfirmed.begin(), unconfirmed.end());
  for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
    collect(0, partition);
    collect(1, partition);
  }
  Collector& peer = collectors_[1 - sender];
  peer.archive.close_file({});
  peer.seal_files();
  const std::filesystem::path copies = collectors_[sender].directory.get_path() / kCopiesDirectory;
  create_directory(copies);
  copy(peer.directory.get_path(), copies / "peer");
  for (const std::string& line : collectors_[sender].read_rest()) received.insert(line);
  EXPECT_EQ(received, expected);
  EXPECT_THAT(collectors_[sender].read_rest(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArchiveTailPropertyTest, testing::Range(0, 12));

}  // namespace
}  // namespace chainkeeper
