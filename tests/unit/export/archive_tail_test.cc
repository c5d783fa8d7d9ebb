#include "export/archive_tail.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>
#include <thread>

#include <fmt/format.h>

#include "../collector/exchange_network.h"
#include "base/codec.h"
#include "collector/closed_files.h"
#include "collector/hashed_file.h"
#include "collector/line_hash.h"
#include "config/units.h"
#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kPartitionCount = 3;

struct Batch {
  EventRange range;
  std::vector<std::string> lines;
};

std::string format_line(std::uint32_t partition, std::uint64_t sequence, Time time, int id,
                        char event_type) {
  return fmt::format(
      R"({{"timestamp":"{}","event_type":"{}","partition":{},"sequence":{},"id":{}}})",
      format_time(time), event_type, partition, sequence, id);
}

void invert_byte(const std::filesystem::path& path, std::streamoff offset) {
  std::fstream file(path);
  const int value = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(~value));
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
    return tail.read_lines(
        byte_count, [&](const EventPrefix&, std::string_view line) { lines.emplace_back(line); });
  }

  std::vector<std::string> read_rest() {
    std::vector<std::string> lines;
    while (read_part(100, lines)) {
    }
    return lines;
  }

  void restart_tail(const ExportSelection& selection = {{"a"}}) {
    const std::filesystem::path path = directory.get_path() / "cursor";
    write_hashed_file(path, encode_export_progress(tail.get_progress()).get_view());
    tail = ArchiveTail(directory.get_path(), load_export_progress(path, selection));
  }

  std::vector<std::string> deliver_rest() {
    std::vector<std::string> lines = read_rest();
    tail.confirm_cursor(tail.get_read_cursor());
    return lines;
  }

  // Returns the path of the sealed file.
  std::filesystem::path seal_open_file() {
    const std::uint32_t number = archive.get_open_file().number;
    archive.close_file({});
    seal_files();
    return get_sealed_path(get_plain_path(directory.get_path(), number));
  }

  TemporaryDirectory directory;
  EventArchive archive{directory.get_path(),
                       {.cluster_id = 1, .partition_count = kPartitionCount},
                       {},
                       /*max_file_byte_count=*/2000};
  ArchiveTail tail{directory.get_path(), {.selection = {{"a"}}}};
};

class ArchiveTailTest : public testing::Test {
 protected:
  // A timer's event has the sequence number of the next record, in this batch or a later one.
  Batch make_batch(std::uint32_t partition, std::uint64_t record_count, bool has_timer = false) {
    EventPosition& end = ends_.at(partition);
    Batch batch{
        {end, {end.generation, end.batch + 1, end.next_sequence + record_count, now_ += 1s}}};
    for (std::uint64_t index = 0; index < record_count + (has_timer ? 1 : 0); ++index) {
      batch.lines.push_back(
          format_line(partition, end.next_sequence + index, now_, ++last_id_, event_type_));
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
  char event_type_ = 'a';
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
  second_.tail.add_delivery({{{"a"}}, first_.tail.get_read_cursor().ranges});
  EXPECT_THAT(second_.read_rest(), ElementsAre(confirmed.back(), later.front()));
}

TEST_F(ArchiveTailTest, TakeoverWithinABacklogRepeatsOnlyTheLinesAfterTheLastCommitPoint) {
  const TemporaryDirectory directory;
  EventArchive archive(directory.get_path(), {.cluster_id = 1, .partition_count = 1}, {});
  ArchiveTail tail(directory.get_path(), {.selection = {{"a"}}});
  std::vector<std::string> last_lines;
  for (int count = 0; count < 3; ++count) {
    const Batch batch = make_batch(0, 1000);
    archive.add_events(0, batch.range, fmt::format("{}\n", fmt::join(batch.lines, "\n")), {});
    archive.commit_events({});
    tail.update_files(archive.get_open_file(), /*lists_directory=*/false);
    second_.add_batch(0, batch);
    last_lines = batch.lines;
  }
  tail.read_lines(archive.get_open_file().byte_count - 1000, [](const auto&, auto) {});
  second_.tail.add_delivery({{{"a"}}, tail.get_read_cursor().ranges});
  EXPECT_EQ(second_.read_rest(), last_lines);
}

TEST_F(ArchiveTailTest, ReplacedFileIsReadFromItsStart) {
  add_batch(3);
  first_.read_rest();
  ExportCursor cursor{.offsets = first_.tail.get_read_cursor().offsets};
  cursor.offsets.begin()->second.last_bytes[15] ^= 1;
  first_.tail = ArchiveTail(first_.directory.get_path(), {cursor, {{"a"}}});
  EXPECT_EQ(first_.read_rest().size(), 3);
}

TEST_F(ArchiveTailTest, DamagedLineIsLeftToAnotherCollector) {
  const std::vector<std::string> lines = add_batch(3);
  const std::filesystem::path path = get_plain_path(first_.directory.get_path(), 1);
  std::fstream(path).seekp(static_cast<std::streamoff>(file_size(path) - kLineHashBytes - 2)) << 9;
  EXPECT_THAT(first_.read_rest(), ElementsAre(lines[0], lines[1]));
  second_.tail.add_delivery({{{"a"}}, first_.tail.get_read_cursor().ranges});
  EXPECT_EQ(second_.read_rest(), lines);
}

TEST_F(ArchiveTailTest, LeavesOutEventsBeforeTheStartTime) {
  add_batch(30);
  add_batch(1);
  const std::vector<std::string> expected = add_batch(1);
  first_.restart_tail({{"a"}, now_});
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

TEST_F(ArchiveTailTest, WiderSelectionSendsOnlyTheLinesThatItAdds) {
  const std::vector<std::string> earlier = add_batch(2);
  event_type_ = 'b';
  const std::vector<std::string> other_type = add_batch(2);
  event_type_ = 'a';
  const std::vector<std::string> later = add_batch(2);
  first_.restart_tail({{"a"}, now_});
  EXPECT_EQ(first_.deliver_rest(), later);
  first_.restart_tail({{"a"}});
  EXPECT_EQ(first_.deliver_rest(), earlier);
  first_.restart_tail({{"a", "b"}});
  EXPECT_EQ(first_.deliver_rest(), other_type);
  first_.restart_tail({{"b"}});
  EXPECT_THAT(first_.deliver_rest(), IsEmpty());
}

TEST_F(ArchiveTailTest, CursorWithoutSelectionCountsForTheCurrentOne) {
  add_batch(2);
  first_.deliver_rest();
  const SharedBytes old_bytes = encode_to_bytes(std::pair(1U, first_.tail.get_read_cursor()));
  // After a rollback, 0.2.0 reads the same bytes.
  EXPECT_THAT(std::string(get_text(encode_export_progress(first_.tail.get_progress()).get_view())),
              testing::StartsWith(std::string(get_text(old_bytes.get_view()))));
  const std::filesystem::path path = first_.directory.get_path() / "cursor";
  write_hashed_file(path, old_bytes.get_view());
  first_.tail = ArchiveTail(first_.directory.get_path(), load_export_progress(path, {{"a"}}));
  const std::vector<std::string> expected = add_batch(2);
  EXPECT_EQ(first_.read_rest(), expected);
}

TEST_F(ArchiveTailTest, DamagedFileIsAHoleUntilThePeerHasSentItsCopy) {
  const std::vector<std::string> expected = add_batch(3);
  const std::filesystem::path path = first_.seal_open_file();
  invert_byte(path, 20);
  EXPECT_THAT(first_.deliver_rest(), IsEmpty());
  const ExportHoles holes = first_.tail.find_holes({});
  EXPECT_THAT(holes.cause, HasSubstr(path.string()));

  ExchangeNetwork network;
  for (Collector& collector : collectors_) {
    network.add_collector(collector.directory.get_path(), collector.archive);
  }
  std::mt19937 random(1);
  for (int count = 0; count < 2; ++count) {
    network.get_exchange(0).set_missing_ranges(holes.ranges);
    network.run_until_caught_up(random);
  }
  EXPECT_EQ(add_copy_directories({first_.directory.get_path()}).size(), 2);  // One copy.
  EXPECT_EQ(first_.deliver_rest(), expected);
  EXPECT_EQ(first_.tail.find_holes({}).cause, "");
}

TEST_F(ArchiveTailTest, RepairedFileIsReadAgain) {
  const std::vector<std::string> expected = add_batch(3);
  const std::filesystem::path path = first_.seal_open_file();
  invert_byte(path, 20);
  EXPECT_THAT(first_.deliver_rest(), IsEmpty());
  first_.restart_tail();
  EXPECT_THAT(first_.deliver_rest(), IsEmpty());
  EXPECT_EQ(first_.tail.find_holes({}).file_count, 1);
  std::this_thread::sleep_for(20ms);  // A ctime has the resolution of a timer tick.
  invert_byte(path, 20);
  EXPECT_EQ(first_.deliver_rest(), expected);
}

TEST_F(ArchiveTailTest, UnreadableFileDelaysNoOtherAndIsRetried) {
  const std::vector<std::string> earlier = add_batch(2);
  const std::filesystem::path path = first_.seal_open_file();
  const std::filesystem::path volume = first_.directory.get_path() / "volume";
  rename(path, first_.directory.get_path() / "unmounted");
  create_symlink(volume, path);
  const std::vector<std::string> later = add_batch(2);
  EXPECT_EQ(first_.deliver_rest(), later);
  EXPECT_THAT(first_.tail.find_holes({}).cause, HasSubstr(path.string()));
  rename(first_.directory.get_path() / "unmounted", volume);
  EXPECT_EQ(first_.deliver_rest(), earlier);
  EXPECT_EQ(first_.tail.find_holes({}).cause, "");
}

TEST_F(ArchiveTailTest, RemovedFileIsAHoleAlsoAfterARestartUnlessItIsTooOld) {
  add_batch(1);
  first_.seal_open_file();
  first_.deliver_rest();
  add_batch(1);
  const std::filesystem::path path = first_.seal_open_file();
  first_.tail.update_files(first_.archive.get_open_file(), /*lists_directory=*/true);
  remove(path);
  const std::vector<std::string> later = add_batch(1);
  EXPECT_EQ(first_.deliver_rest(), later);
  EXPECT_THAT(first_.tail.find_holes({}).cause, HasSubstr("was removed"));
  first_.restart_tail();
  EXPECT_THAT(first_.read_rest(), IsEmpty());
  EXPECT_THAT(first_.tail.find_holes({}).cause, HasSubstr("no file has the events of partition 0"));
  EXPECT_EQ(first_.tail.find_holes(/*expiry_time=*/now_).cause, "");
  first_.restart_tail({{"a"}, now_});
  EXPECT_EQ(first_.tail.find_holes({}).cause, "");
}

TEST_F(ArchiveTailTest, RemovedOldestFileIsCopiedFromThePeerUnlessItIsTooOld) {
  const std::vector<std::string> earlier = add_batch(3);
  const std::filesystem::path path = first_.seal_open_file();
  collectors_.back().seal_open_file();
  const std::vector<std::string> later = add_batch(2);
  ExchangeNetwork network;
  for (Collector& collector : collectors_) {
    network.add_collector(collector.directory.get_path(), collector.archive);
  }
  remove(path);
  EXPECT_EQ(first_.deliver_rest(), later);
  EXPECT_THAT(first_.tail.find_holes(/*expiry_time=*/now_).ranges.logs, IsEmpty());
  network.get_exchange(0).set_missing_ranges(first_.tail.find_holes({}).ranges);
  std::mt19937 random(1);
  network.run_until_caught_up(random);
  EXPECT_EQ(first_.deliver_rest(), earlier);
  EXPECT_THAT(first_.tail.find_holes({}).ranges.logs, IsEmpty());
}

TEST_F(ArchiveTailTest, GapWithinARangeAcrossARecoveryIsNoHole) {
  add_batch(1);
  const EventPosition gap_start = ends_[0];
  make_batch(0, 1);
  first_.add_batch(0, make_batch(0, 1));
  first_.read_rest();
  EXPECT_NE(first_.tail.find_holes({}).cause, "");
  CollectedRanges peer_ranges;
  peer_ranges.add_ranges(first_.archive.get_open_file().cluster_id,
                         {{0, {gap_start, make_recovery(0).range.end}}});
  first_.tail.add_delivery({{{"a"}}, peer_ranges});
  EXPECT_EQ(first_.tail.find_holes({}).cause, "");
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
      collectors_[1 - sender].tail.add_delivery(
          {{{"a"}}, collector.tail.get_progress().cursor.ranges});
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

// Each collector applies a reload at its own time. The oracle filters the generated lines.
TEST_P(ArchiveTailPropertyTest, DestinationGetsExactlyTheSelectedLinesThroughReloads) {
  std::mt19937 random(GetParam());
  std::vector<std::string> generated;
  std::set<std::string> received;
  const auto is_selected = [](const ExportSelection& selection, const std::string& line) {
    const EventPrefix prefix = peek_prefix(line).value_or(EventPrefix{});
    return selection.event_types.contains(prefix.event_type) &&
           parse_time(prefix.timestamp) >= selection.start_time;
  };
  for (int step = 0; step < 150; ++step) {
    const std::size_t index = random() % 2;
    Collector& collector = collectors_[index];
    const ExportProgress progress = collector.tail.get_progress();
    if (const int action = static_cast<int>(random() % 10); action < 3) {
      event_type_ = static_cast<char>('a' + (random() % 3));
      const std::uint32_t partition = random() % kPartitionCount;
      const Batch batch = random() % 12 == 0 ? make_recovery(partition)
                                             : make_batch(partition, random() % 4, random() % 2);
      std::ranges::copy(batch.lines, std::back_inserter(generated));
      for (Collector& each : collectors_) each.add_batch(partition, batch);
    } else if (action < 5) {
      ExportSelection selection{{}, Time{} + ((now_ - Time{}) / 1s * (random() % 4) / 3 * 1s)};
      for (const char* type : {"a", "b", "c"}) {
        if (random() % 3 != 0) selection.event_types.emplace(type);
      }
      collector.restart_tail(selection);
    } else if (action < 7) {
      collectors_[1 - index].tail.add_delivery({progress.selection, progress.cursor.ranges});
    } else {
      std::vector<std::string> lines;
      action == 9 ? void(lines = collector.read_rest()) : void(collector.read_part(300, lines));
      collector.tail.confirm_cursor(collector.tail.get_read_cursor());
      for (const std::string& line : lines) ASSERT_TRUE(is_selected(progress.selection, line));
      received.insert(lines.begin(), lines.end());
      if (action != 9) continue;
      for (const std::string& line : generated) {
        ASSERT_TRUE(!is_selected(progress.selection, line) || received.contains(line)) << line;
      }
      ASSERT_EQ(collector.tail.find_holes({}).cause, "");
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArchiveTailPropertyTest, testing::Range(0, 12));

}  // namespace
}  // namespace chainkeeper
