#include "collector/event_archive.h"

#include <gmock/gmock.h>

#include <fstream>

#include <nlohmann/json.hpp>

#include "collector/event_query.h"
#include "collector/line_hash.h"
#include "collector/port_lookup.h"
#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kClusterId = 1;

std::string make_block_event(int second, std::string_view action, std::string_view subscriber,
                             std::string_view public_address = "198.18.0.1",
                             int first_port = 1024) {
  return fmt::format(
      R"({{"timestamp":"{}","event_type":"nat_block","partition":1,"sequence":{},)"
      R"("action":"{}","first_port":{},"last_port":{},"public_ip":"{}","subscriber_ip":"{}"}})"
      "\n",
      format_time(Time(second * 1s)), second, action, first_port, first_port + 511, public_address,
      subscriber);
}

class EventArchiveTest : public testing::Test {
 protected:
  EventArchive open_archive(std::uint64_t cluster_id = kClusterId, Time now = {},
                            std::uint64_t restored_cluster_id = 0) const {
    const SavedPartition saved{.next_sequence = 15, .time = Time(15s)};
    const ClusterLayout layout{.cluster_id = cluster_id,
                               .partition_count = 2,
                               .restored_cluster_id = restored_cluster_id,
                               .restore_point = {.wall_time = now, .partitions = {saved, saved}}};
    return {path, layout, now, /*max_file_byte_count=*/1000};
  }

  // Commits the events of partition 1 up to `end_second`, which is also the batch and the sequence.
  static void commit_lines(EventArchive archive, const std::string& lines, std::uint64_t end_second,
                           Time cluster_start_time = Time(1s)) {
    const EventRange range{
        archive.get_cursors()[1].value_or(EventPosition{.time = cluster_start_time}),
        {0, end_second, end_second, Time(end_second * 1s)}};
    archive.add_events(1, range, lines, {});
    archive.commit_events({});
  }

  std::string read_events(EventFilter filter = {}) const {
    filter.event_type = "nat_block";
    std::string lines;
    visit_events({path}, filter,
                 [&](std::string_view line) { lines.append(line).push_back('\n'); });
    return lines;
  }

  std::vector<std::string> find_subscribers(std::uint16_t port, Duration time) const {
    PortHistory history = find_port_history({path}, {*parse_address("198.18.0.1"), port});
    history.restrict_to_time(Time(time));
    if (!history.unknown_intervals.empty()) return {"unknown"};
    std::vector<std::string> subscribers(history.leases.size());
    std::ranges::transform(history.leases, subscribers.begin(), &PortLease::subscriber);
    return subscribers;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path();
};

TEST_F(EventArchiveTest, CompletesAWriteThatACrashCutAtAnyPoint) {
  std::string expected;
  for (std::uint64_t round = 0; round < 40; ++round) {
    const std::string lines = make_block_event(round, "allocate", "100.64.0.1") +
                              make_block_event(round, "release", "100.64.0.1");
    commit_lines(open_archive(), lines, round + 1);
    expected += lines;
    const std::filesystem::path last_file = list_event_files(path).back();
    resize_file(last_file, file_size(last_file) - (lines.size() + 2 * kLineHashBytes) * round / 39);

    EXPECT_EQ(open_archive().get_cursors().at(1)->batch, round + 1);
    ASSERT_EQ(read_events(), expected);
  }
  EXPECT_GT(list_event_files(path).size(), 5);
}

TEST_F(EventArchiveTest, ContinuesInANewFileWhenTheCurrentOneIsMoved) {
  EventArchive archive = open_archive();
  std::filesystem::rename(list_event_files(path).back(), path / "moved");
  commit_lines(std::move(archive), make_block_event(1, "allocate", "100.64.0.1"), 1);
  EXPECT_EQ(read_events(), make_block_event(1, "allocate", "100.64.0.1"));
}

TEST_F(EventArchiveTest, RefusesASecondWriterAndADamagedCheckpoint) {
  {
    const EventArchive first = open_archive();
    EXPECT_THROW(open_archive(), InputError);
  }
  std::ofstream(path / "checkpoint", std::ios::app) << "x";
  EXPECT_THROW(open_archive(), InputError);
}

TEST_F(EventArchiveTest, NamesOneSubscriberForAnAddressPortAndTime) {
  commit_lines(open_archive(),
               make_block_event(10, "allocate", "100.64.0.1") +
                   make_block_event(11, "allocate", "100.64.0.8", "198.18.0.10") +
                   make_block_event(12, "allocate", "100.64.0.9", "198.18.0.1", 1536) +
                   make_block_event(20, "release", "100.64.0.1") +
                   make_block_event(30, "allocate", "100.64.0.2"),
               45);
  EXPECT_THAT(find_subscribers(1024, 10s - 1us), ElementsAre());
  EXPECT_THAT(find_subscribers(1024, 10s), ElementsAre("100.64.0.1"));
  EXPECT_THAT(find_subscribers(1535, 15s), ElementsAre("100.64.0.1"));
  EXPECT_THAT(find_subscribers(1536, 15s), ElementsAre("100.64.0.9"));
  EXPECT_THAT(find_subscribers(1024, 20s), ElementsAre());
  EXPECT_THAT(find_subscribers(1024, 45s), ElementsAre("100.64.0.2"));
  EXPECT_THAT(find_subscribers(1024, 99s), ElementsAre("unknown"));
  EXPECT_EQ(
      read_events({.address = parse_address("198.18.0.1"), .since = Time(11s), .until = Time(20s)}),
      make_block_event(12, "allocate", "100.64.0.9", "198.18.0.1", 1536));

  // A new cluster has none of the old one's blocks.
  EXPECT_FALSE(open_archive(kClusterId + 1, Time(50s)).get_cursors().at(1));
  commit_lines(open_archive(kClusterId + 1),
               make_block_event(60, "allocate", "100.64.0.9", "198.18.0.1", 1536), 99, Time(50s));
  EXPECT_THAT(find_subscribers(1024, 49s), ElementsAre("unknown"));
  EXPECT_THAT(find_subscribers(1024, 99s), ElementsAre());
}

TEST_F(EventArchiveTest, AddressWithoutEventsNeedsEveryPartition) {
  commit_lines(open_archive(), "", 20);
  EXPECT_THAT(find_subscribers(1024, 5s), ElementsAre("unknown"));
  EventArchive archive = open_archive();
  archive.add_events(0, {{.time = Time(1s)}, {0, 10, 0, Time(10s)}}, "", {});
  archive.commit_events({});
  EXPECT_THAT(find_subscribers(1024, 5s), ElementsAre());
  EXPECT_THAT(find_subscribers(1024, 15s), ElementsAre("unknown"));
}

TEST_F(EventArchiveTest, ClockOffsetMakesTheEndsOfALeaseUnknown) {
  commit_lines(open_archive(),
               make_block_event(10, "allocate", "100.64.0.1") +
                   format_event(Time(15s), kClockOffsetEvent, 1, 15, {{"offset_seconds", -2}}) +
                   '\n' + make_block_event(20, "release", "100.64.0.1") +
                   make_block_event(20, "allocate", "100.64.0.2"),
               99);
  EXPECT_THAT(find_subscribers(1024, 19s), ElementsAre("100.64.0.1"));
  EXPECT_THAT(find_subscribers(1024, 21s), ElementsAre("unknown"));
  EXPECT_THAT(find_subscribers(1024, 22s), ElementsAre("100.64.0.2"));
}

constexpr const char* kFormat1Header =
    R"({"timestamp":"1970-01-01T00:00:01Z","event_type":"cluster_start","file":1,)"
    R"("cluster_id":"0000000000000001","clock":"live"})"
    "\n";

TEST_F(EventArchiveTest, Format1EndsALeaseOnlyIfARecoveryLostItsAllocation) {
  std::ofstream file(path / "events-00000001.jsonl");
  const auto append_recovery = [&](Duration time, int partition, int sequence, int generation) {
    file << format_event(Time(time), kPartitionRecoveredEvent, partition, sequence,
                         {{"generation", generation}})
         << '\n'
         << std::flush;
  };
  file << kFormat1Header << make_block_event(10, "allocate", "100.64.0.1");
  append_recovery(20s, /*partition=*/2, /*sequence=*/0, /*generation=*/1);
  append_recovery(30s, /*partition=*/1, /*sequence=*/11, /*generation=*/1);
  append_recovery(40s, /*partition=*/1, /*sequence=*/0, /*generation=*/2);
  EXPECT_THAT(find_subscribers(1024, 30s), ElementsAre("100.64.0.1"));
  EXPECT_THAT(find_subscribers(1024, 39s), ElementsAre("unknown"));
  EXPECT_THAT(find_subscribers(1024, 40s), ElementsAre());
}

TEST_F(EventArchiveTest, Format1AnswersOnlyBetweenConsistentEventsAndUpToASave) {
  struct Format1Checkpoint {
    std::uint64_t cluster_id = kClusterId;
    ClockMode clock_mode = ClockMode::kLive;
    std::vector<std::pair<Generation, std::optional<std::uint64_t>>> cursors{{0, 0}, {0, 5}};
    std::uint32_t file_number = 1;
    std::uint64_t offset = 0;
    std::string lines = kFormat1Header;
  };
  const SharedBytes checkpoint = encode_to_bytes(Format1Checkpoint{});
  const std::uint64_t hash = hash_bytes(checkpoint.get_view());
  std::ofstream(path / "checkpoint")
      << get_text(get_bytes(hash)) << get_text(checkpoint.get_view());
  std::ofstream(path / "events-00000001.jsonl")
      << kFormat1Header << make_block_event(2, "allocate", "100.64.0.1")
      << make_block_event(4, "release", "100.64.0.1")
      << make_block_event(6, "allocate", "100.64.0.2")
      << make_block_event(8, "release", "100.64.0.3")
      << make_block_event(10, "allocate", "100.64.0.4");
  EXPECT_THAT(find_subscribers(1024, 1s), ElementsAre("unknown"));
  EXPECT_THAT(find_subscribers(1024, 3s), ElementsAre("100.64.0.1"));
  EXPECT_THAT(find_subscribers(1024, 5s), ElementsAre());
  EXPECT_THAT(find_subscribers(1024, 7s), ElementsAre("unknown"));
  EXPECT_THAT(find_subscribers(1024, 11s), ElementsAre("unknown"));
  commit_lines(open_archive(kClusterId + 1, Time(20s), kClusterId), "", 30);
  for (const Duration time : {11s, 17s, 30s}) {
    EXPECT_THAT(find_subscribers(1024, time), ElementsAre("100.64.0.4"));
  }
}

TEST_F(EventArchiveTest, AppendsNoHashedLineToAFileWithoutHashes) {
  const SharedBytes checkpoint = encode_to_bytes(EventArchive::Checkpoint{
      .cluster_id = kClusterId, .file_number = 1, .lines = kFormat1Header});
  const std::uint64_t hash = hash_bytes(checkpoint.get_view());
  std::ofstream(path / "checkpoint")
      << get_text(get_bytes(hash)) << get_text(checkpoint.get_view());
  commit_lines(open_archive(), make_block_event(2, "allocate", "100.64.0.1"), 3);
  EXPECT_EQ(read_events(), make_block_event(2, "allocate", "100.64.0.1"));
  EXPECT_EQ(list_event_files(path).size(), 2);
}

TEST_F(EventArchiveTest, ContinuesTheLeasesOfRestoredState) {
  commit_lines(open_archive(), make_block_event(10, "allocate", "100.64.0.1"), 15);
  commit_lines(open_archive(kClusterId + 1, Time(20s), kClusterId),
               make_block_event(30, "release", "100.64.0.1") +
                   make_block_event(40, "allocate", "100.64.0.2"),
               45, Time(20s));
  EXPECT_THAT(find_subscribers(1024, 25s), ElementsAre("100.64.0.1"));

  // The outdated state of the first cluster returns the block to its first subscriber.
  commit_lines(open_archive(kClusterId + 2, Time(50s), kClusterId), "", 55, Time(50s));
  EXPECT_THAT(find_subscribers(1024, 35s), ElementsAre());
  EXPECT_THAT(find_subscribers(1024, 45s), ElementsAre("100.64.0.2"));
  EXPECT_THAT(find_subscribers(1024, 55s), ElementsAre("100.64.0.1"));
}

TEST_F(EventArchiveTest, ListsALargeFileInOrderAndNamesADamagedLine) {
  constexpr int kLineCount = 20'000;
  std::string lines;
  for (int second = 0; second < kLineCount; ++second) {
    // One line is longer than a block of the scanner.
    lines += make_block_event(second, "allocate", std::string(second == 9000 ? 3 << 20 : 10, 'x'));
  }
  std::filesystem::create_directories(path);
  std::ofstream file(path / "events-00000001.jsonl");
  file << lines << R"({"timestamp":"1970-01-01T00:00:00Z","event_type":"nat_block")" << std::flush;
  EXPECT_TRUE(read_events() == lines);
  EXPECT_EQ(read_events({.since = Time(15'000s), .until = Time(15'001s)}),
            make_block_event(15'000, "allocate", "xxxxxxxxxx"));

  file << '\n' << std::flush;
  EXPECT_THAT([&] { read_events(); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(
                                          fmt::format(".jsonl:{}: ", kLineCount + 1))));
}

TEST(EventQueryTest, ParsesTimesOnlyWithAZone) {
  EXPECT_EQ(parse_time("1970-01-01T01:00:02.5+01:00"), Time(2500ms));
  EXPECT_EQ(parse_time(format_time(Time(1'000'001us))), Time(1'000'001us));
  for (const char* text : {"2027-01-07T11:04:57", "9999-01-01T00:00:00Z", "infinite-future", ""}) {
    EXPECT_THROW(parse_time(text), InputError) << text;
  }
}

TEST(EventQueryTest, MatchesWholeAddresses) {
  EXPECT_TRUE(AddressMatcher(*parse_address("10.0.0.1")).is_mentioned("110.0.0.1 udp 10.0.0.1:53"));
  EXPECT_FALSE(AddressMatcher(*parse_address("10.0.0.1")).is_mentioned("110.0.0.1 10.0.0.12"));
  EXPECT_TRUE(AddressMatcher(*parse_address("2001:db8::7")).is_mentioned("2001:db8::/64 upstream"));
  EXPECT_FALSE(AddressMatcher(*parse_address("2001:db8::7")).is_mentioned("2001:db8::7:1"));
}

}  // namespace
}  // namespace chainkeeper
