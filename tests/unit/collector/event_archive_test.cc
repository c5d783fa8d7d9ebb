#include "collector/event_archive.h"

#include <gmock/gmock.h>

#include <fstream>

#include "collector/event_query.h"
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
                               .restored_cluster_id = restored_cluster_id,
                               .restore_point = {.wall_time = now, .partitions = {saved, saved}}};
    return {path, layout, now, /*max_file_byte_count=*/1000};
  }

  std::string read_events(EventFilter filter = {}) const {
    filter.event_type = "nat_block";
    std::string lines;
    visit_events(path, filter, [&](std::string_view line) { lines.append(line).push_back('\n'); });
    return lines;
  }

  std::vector<std::string> find_subscribers(std::uint16_t port, Duration time) const {
    std::vector<std::string> subscribers;
    for (const PortLease& lease :
         find_port_history(path, *parse_address("198.18.0.1"), port).leases) {
      if (lease.contains(Time(time))) subscribers.push_back(lease.subscriber);
    }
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
    open_archive().append_lines(lines, {{0, round}});
    expected += lines;
    const std::filesystem::path last_file = list_event_files(path).back();
    resize_file(last_file, file_size(last_file) - lines.size() * round / 39);

    EXPECT_EQ(open_archive().get_cursors().at(0).index, round);
    ASSERT_EQ(read_events(), expected);
  }
  EXPECT_GT(list_event_files(path).size(), 5);
}

TEST_F(EventArchiveTest, ContinuesInANewFileWhenTheCurrentOneIsMoved) {
  EventArchive archive = open_archive();
  std::filesystem::rename(list_event_files(path).back(), path / "moved");
  archive.append_lines(make_block_event(1, "allocate", "100.64.0.1"), {});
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
  open_archive().append_lines(
      make_block_event(10, "allocate", "100.64.0.1") +
          make_block_event(11, "allocate", "100.64.0.8", "198.18.0.10") +
          make_block_event(12, "allocate", "100.64.0.9", "198.18.0.1", 1536) +
          make_block_event(20, "release", "100.64.0.1") +
          make_block_event(30, "allocate", "100.64.0.2"),
      {{0, 5}});
  EXPECT_THAT(find_subscribers(1024, 10s - 1us), ElementsAre());
  EXPECT_THAT(find_subscribers(1024, 10s), ElementsAre("100.64.0.1"));
  EXPECT_THAT(find_subscribers(1535, 15s), ElementsAre("100.64.0.1"));
  EXPECT_THAT(find_subscribers(1536, 15s), ElementsAre("100.64.0.9"));
  EXPECT_THAT(find_subscribers(1024, 20s), ElementsAre());
  EXPECT_THAT(find_subscribers(1024, 99s), ElementsAre("100.64.0.2"));
  EXPECT_EQ(
      read_events({.address = parse_address("198.18.0.1"), .since = Time(11s), .until = Time(20s)}),
      make_block_event(12, "allocate", "100.64.0.9", "198.18.0.1", 1536));

  // A new cluster has none of the old one's blocks.
  EXPECT_THAT(open_archive(kClusterId + 1, Time(50s)).get_cursors(), ElementsAre());
  EXPECT_THAT(find_subscribers(1024, 49s), ElementsAre("100.64.0.2"));
  EXPECT_THAT(find_subscribers(1024, 99s), ElementsAre());
}

TEST_F(EventArchiveTest, EndsALeaseOnlyIfARecoveryLostItsAllocation) {
  const auto append_recovery = [&](Duration time, int partition, int sequence) {
    open_archive().append_lines(
        fmt::format(R"({{"timestamp":"{}","event_type":"partition_recovered","partition":{},)"
                    R"("sequence":{},"generation":1}}{})",
                    format_time(Time(time)), partition, sequence, '\n'),
        {});
  };
  open_archive().append_lines(make_block_event(10, "allocate", "100.64.0.1"), {});
  append_recovery(20s, /*partition=*/2, /*sequence=*/0);
  append_recovery(30s, /*partition=*/1, /*sequence=*/11);
  EXPECT_THAT(find_subscribers(1024, 99s), ElementsAre("100.64.0.1"));
  append_recovery(40s, /*partition=*/1, /*sequence=*/0);
  EXPECT_THAT(find_subscribers(1024, 39s), ElementsAre("100.64.0.1"));
  EXPECT_THAT(find_subscribers(1024, 40s), ElementsAre());
}

TEST_F(EventArchiveTest, ContinuesTheLeasesOfRestoredState) {
  open_archive().append_lines(make_block_event(10, "allocate", "100.64.0.1"), {});
  open_archive(kClusterId + 1, Time(20s), kClusterId)
      .append_lines(make_block_event(30, "release", "100.64.0.1") +
                        make_block_event(40, "allocate", "100.64.0.2"),
                    {});
  EXPECT_THAT(find_subscribers(1024, 25s), ElementsAre("100.64.0.1"));

  // The outdated state of the first cluster returns the block to its first subscriber.
  open_archive(kClusterId + 2, Time(50s), kClusterId);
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
