#include "collector/sealed_file.h"

#include <gmock/gmock.h>
#include <zstd.h>

#include <fstream>
#include <random>

#include <nlohmann/json.hpp>

#include "collector/closed_files.h"
#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "collector/keyed_events.h"
#include "collector/port_lookup.h"
#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

std::string read_whole_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

class SealedFileTest : public testing::Test {
 protected:
  // Each event has a batch and a second of its own.
  void add_event(std::string_view type, const Json& fields) {
    const EventPosition start = position;
    position = {0, start.batch + 1, start.next_sequence + 1, start.time + 1s};
    archive.add_events(0, {start, position},
                       format_event(position.time, type, 0, start.next_sequence, fields) + '\n',
                       {});
  }

  void add_block_event(const char* action, const char* subscriber, int first_port = 1024) {
    add_event("nat_block", {{"action", action},
                            {"first_port", first_port},
                            {"last_port", first_port + 511},
                            {"public_ip", "198.18.0.1"},
                            {"subscriber_ip", subscriber}});
  }

  // Returns the path of the plain file.
  std::filesystem::path close_file() {
    archive.commit_events({});
    std::filesystem::path path = get_plain_path(directory, archive.get_open_file().number);
    archive.close_file({});
    return path;
  }

  void seal_files() {
    while (files.seal_next_file(archive.get_open_file().number)) {
    }
  }

  std::vector<std::string> find_keyed_lines(const EventKey& key, const TimeInterval& range) const {
    std::vector<std::string> lines;
    visit_keyed_events(ArchiveCatalog({directory}), {key}, range,
                       [&](std::string_view line, const Json& header) {
                         EXPECT_EQ(header.at("clock"), "live");
                         lines.emplace_back(line);
                       });
    return lines;
  }

  std::string find_holder(Time time) const {
    const PortHistory history =
        find_port_history({directory}, {*parse_address("198.18.0.1"), 1024, time});
    if (!history.unknown_intervals.empty()) return "unknown";
    return history.leases.empty() ? "nobody" : history.leases.front().subscriber;
  }

  TemporaryDirectory temporary;
  std::filesystem::path directory = temporary.get_path();
  EventArchive archive{directory, {.cluster_id = 1, .partition_count = 1}, {}};
  ClosedFiles files{directory};
  EventPosition position{.time = Time(1000s)};
};

TEST_F(SealedFileTest, DecompressesToThePlainFileAndIsSmaller) {
  for (int index = 0; index < 3000; ++index) add_block_event("allocate", "alice", index);
  const std::filesystem::path path = close_file();
  const std::string expected = read_whole_file(path);
  seal_files();
  EXPECT_FALSE(exists(path) || exists(get_coverage_path(path)));
  const std::string sealed = read_whole_file(get_sealed_path(path));
  EXPECT_LT(sealed.size(), expected.size() / 4);
  std::string content(expected.size(), '\0');
  EXPECT_EQ(ZSTD_decompress(content.data(), content.size(), sealed.data(), sealed.size()),
            expected.size());
  EXPECT_EQ(content, expected);
}

TEST_F(SealedFileTest, IndexFindsExactlyTheEventsOfAKeyAndRange) {
  const std::vector<std::string> odd_values{"", "a\"b", "a\\", R"(","imsi":"7)", "\xc3\xa4\n"};
  std::mt19937 random(1);
  const auto choose_value = [&] {
    const std::size_t index = random() % 400;
    return index < odd_values.size() ? odd_values[index] : std::to_string(index - 5);
  };
  std::map<EventKey, std::vector<Time>> expected_times;
  for (int index = 1; index <= 7000; ++index) {
    const EventKey session{KeyField::kSessionId, choose_value()};
    const EventKey imsi{KeyField::kImsi, choose_value()};
    add_event("accounting", {{"session_id", session.value}, {"identity", {{"imsi", imsi.value}}}});
    for (const EventKey& key : {session, imsi}) expected_times[key].push_back(position.time);
    if (index % 2000 == 0) close_file();
  }
  archive.commit_events({});
  seal_files();
  for (auto& [key, expected] : expected_times) {
    const Time start = Time(1000s) + random() % 3000 * 1s;
    const TimeInterval range{start, start + random() % 7000 * 1s};
    std::erase_if(expected, [&](Time time) { return !range.contains(time); });
    std::vector<Time> times;
    for (const std::string& line : find_keyed_lines(key, range)) {
      times.push_back(parse_time_field(Json::parse(line), "timestamp"));
    }
    ASSERT_EQ(times, expected) << key.value;
  }
}

TEST_F(SealedFileTest, DamageIsAnErrorOrChangesNoAnswer) {
  add_block_event("allocate", "alice");
  add_block_event("release", "alice");
  add_block_event("allocate", "bob");
  const std::filesystem::path path = get_sealed_path(close_file());
  seal_files();
  const std::string original = read_whole_file(path);
  const auto list_lines = [&] {
    std::string lines;
    visit_events({directory}, {}, [&](std::string_view line) { lines += line; });
    return lines;
  };
  const std::string expected_lines = list_lines();
  std::size_t error_count = 0;
  for (std::size_t offset = 0; offset < original.size(); ++offset) {
    std::string changed = original;
    changed[offset] = static_cast<char>(changed[offset] ^ (1U << (offset % 8)));
    for (const std::string& content :
         {changed, original.substr(0, offset), std::string(original).erase(offset, 1)}) {
      std::ofstream(path, std::ios::binary) << content;
      try {
        EXPECT_EQ(find_holder(Time(1001'500ms)), "alice") << offset;
      } catch (const InputError& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr(path.string()));
        ++error_count;
      }
      try {
        EXPECT_EQ(list_lines(), expected_lines) << offset;
      } catch (const InputError& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr(path.string()));
      }
    }
  }
  EXPECT_GT(error_count, original.size() * 5 / 2);
}

TEST_F(SealedFileTest, DamagedPlainFileStaysAndIsReported) {
  add_block_event("allocate", "alice");
  for (int index = 0; index < 20; ++index) add_event("alert", {{"index", index}});
  const std::filesystem::path path = close_file();
  std::string text = read_whole_file(path);
  std::ofstream(path) << text.replace(text.find("alice"), 5, "carol");
  add_block_event("release", "alice");
  const std::filesystem::path next_path = close_file();
  seal_files();
  EXPECT_THAT(files.list_damage(), testing::ElementsAre(testing::HasSubstr(path.string() + ":2")));
  EXPECT_TRUE(exists(path) && exists(get_sealed_path(next_path)));
}

TEST_F(SealedFileTest, StopAfterTheRenameRepeatsNoEvent) {
  add_block_event("allocate", "alice");
  const std::filesystem::path path = close_file();
  const std::string text = read_whole_file(path);
  const std::string coverage = read_whole_file(get_coverage_path(path));
  seal_files();
  std::ofstream(path) << text;
  std::ofstream(get_coverage_path(path)) << coverage;
  EXPECT_EQ(find_keyed_lines({KeyField::kSubscriberIp, "alice"}, {}).size(), 1);
  seal_files();
  EXPECT_FALSE(exists(path) || exists(get_coverage_path(path)));
}

TEST_F(SealedFileTest, FileThatIsSealedAfterItsListingIsRead) {
  add_block_event("allocate", "alice");
  const std::filesystem::path listed_path = close_file();
  seal_files();
  std::string header;
  read_unless_removed(listed_path, [&](const std::filesystem::path& path) {
    std::getline(*open_event_stream(path), header);
  });
  EXPECT_THAT(header, testing::HasSubstr("cluster_start"));
}

// The hosts' clocks are 500 s behind, so the reports are in other files than the queried time.
TEST_F(SealedFileTest, ReportsInOtherFilesStillCastDoubt) {
  add_block_event("allocate", "alice");
  const auto pass_seconds = [&](int count) {
    for (int index = 0; index < count; ++index) add_event("alert", {});
    close_file();
  };
  pass_seconds(100);
  add_block_event("release", "alice");
  add_block_event("allocate", "bob");
  pass_seconds(200);
  add_event("packets_delayed",
            {{"since", format_time(Time(1100s))}, {"until", format_time(Time(1150s))}});
  pass_seconds(245);
  add_event("clock_offset", {{"offset_seconds", 500}});
  pass_seconds(100);
  seal_files();
  EXPECT_EQ(find_holder(Time(1020s)), "alice");
  EXPECT_EQ(find_holder(Time(1055s)), "unknown");
  EXPECT_EQ(find_holder(Time(1120s)), "unknown");
  EXPECT_EQ(find_holder(Time(1200s)), "bob");
}

TEST_F(SealedFileTest, LeaseThatOutlastsTheRetentionIsAnsweredFromItsDailyRecord) {
  add_block_event("allocate", "alice");
  close_file();
  add_event("alert", {});
  add_event("held_nat_block", {{"first_port", 1024},
                               {"last_port", 1535},
                               {"public_ip", "198.18.0.1"},
                               {"subscriber_ip", "alice"}});
  add_event("alert", {});
  close_file();
  seal_files();
  files.remove_expired_files(archive.get_open_file().number, position.time);
  EXPECT_EQ(find_holder(position.time - 2s), "unknown");
  EXPECT_EQ(find_holder(position.time), "alice");
}

TEST_F(SealedFileTest, RemovedFilesStayCollected) {
  add_block_event("allocate", "alice");
  const PartitionRanges ranges{{0, {{}, position}}};
  const std::filesystem::path path = get_sealed_path(close_file());
  seal_files();
  files.remove_expired_files(archive.get_open_file().number, position.time);
  EXPECT_TRUE(exists(path));
  files.remove_expired_files(archive.get_open_file().number, kNever);
  EXPECT_THAT(list_event_files(directory), testing::ElementsAre(get_plain_path(directory, 2)));
  EXPECT_TRUE(ClosedFiles(directory).get_collected_ranges().contains_ranges(
      archive.get_open_file().cluster_id, ranges));
}

TEST_F(SealedFileTest, UnreadableFileStopsNoCollector) {
  add_block_event("allocate", "alice");
  const std::filesystem::path path = get_sealed_path(close_file());
  add_block_event("release", "alice");
  close_file();
  seal_files();
  remove(path);
  create_symlink(path, path);
  EXPECT_EQ(ClosedFiles(directory).list_missing_files({}).size(), 1);
}

// The recovery has kept nothing, so its range has none of the batches 5 to 9.
TEST(CollectedRangesTest, RangeAcrossARecoveryContainsNoLostBatch) {
  CollectedRanges known;
  known.add_ranges("cluster", {{0, {{0, 0}, {0, 4}}}});
  known.add_ranges("cluster", {{0, {{0, 4}, {1, 3}}}});
  EXPECT_TRUE(known.contains_ranges("cluster", {{0, {{0, 1}, {0, 4}}}}));
  EXPECT_FALSE(known.contains_ranges("cluster", {{0, {{0, 4}, {0, 9}}}}));
  EXPECT_TRUE(known.contains_ranges("cluster", {{0, {{0, 9}, {1, 2}}}}));
}

TEST_F(SealedFileTest, ServesNoFileOutsideItsDirectory) {
  EXPECT_THROW(files.get_path({"../other", 1}), InputError);
}

}  // namespace
}  // namespace chainkeeper
