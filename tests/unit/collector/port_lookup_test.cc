// Archives in which the absence of an event proves nothing.
#include "collector/port_lookup.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include <nlohmann/json.hpp>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "collector/line_hash.h"
#include "collector/log_completeness.h"
#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

namespace fs = std::filesystem;

std::string format_second(int second) { return format_time(Time(second * 1s)); }

std::string format_line(int second, std::string_view type, int sequence, const Json& fields) {
  return format_event(Time(second * 1s), type, 0, sequence, fields) + '\n';
}

std::string format_block(int second, int sequence, const char* action, const char* subscriber,
                         int first_port = 1024, const char* address = "198.18.0.1") {
  return format_line(second, "nat_block", sequence,
                     {{"action", action},
                      {"first_port", first_port},
                      {"last_port", first_port + 511},
                      {"public_ip", address},
                      {"subscriber_ip", subscriber}});
}

// As in an archive without requests.
std::string format_named_allocation(int second, int sequence) {
  std::string line = format_block(second, sequence, "allocate", "100.64.0.7");
  return line.insert(line.rfind('}'), R"(,"identity":{"user_name":"bob"})");
}

// The batch is the second.
EventPosition make_position(int second, int next_sequence, Generation generation = 0) {
  return {generation, static_cast<BatchIndex>(second), static_cast<std::uint64_t>(next_sequence),
          Time(second * 1s)};
}

EventPosition make_cluster_start(int second) { return {.time = Time(second * 1s)}; }

std::string read_text(const fs::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

void replace_text(const fs::path& path, std::string_view original, std::string_view replacement) {
  std::string text = read_text(path);
  std::ofstream(path) << text.replace(text.find(original), original.size(), replacement);
}

class PortLookupTest : public testing::Test {
 protected:
  fs::path get_path(const std::string& name) const { return root_.get_path() / name; }

  void collect_lines(const std::string& name, const EventRange& range, const std::string& lines,
                     std::uint64_t max_file_byte_count = EventArchive::kDefaultMaxFileBytes) {
    EventArchive archive(get_path(name), layout, {}, max_file_byte_count);
    archive.add_events(0, range, lines, {});
    archive.commit_events({});
  }

  void restore_cluster(const SavedPartition& saved, bool is_outdated, int wall_second) {
    layout.restored_cluster_id = layout.cluster_id++;
    layout.restore_point = {Time(wall_second * 1s), is_outdated, {saved}};
  }

  // As commit 8ec9552 did.
  void write_format_1_file(const std::string& name, int number, Json header,
                           const std::string& lines) {
    header.update({{"event_type", "cluster_start"}, {"file", number}, {"clock", "live"}});
    fs::create_directories(get_path(name));
    std::ofstream(get_path(name) / fmt::format("events-{:08}.jsonl", number)) << header << '\n'
                                                                              << lines;
  }

  // Writes `lines` for the seconds 1 to 20 as commit 2b51db1 did. Returns the event file.
  fs::path write_unhashed_file(const std::string& lines) {
    collect_lines("events", {make_cluster_start(1), make_position(20, 2)}, lines);
    fs::path path = get_path("events/events-00000001.jsonl");
    const std::string text = remove_line_hashes(read_text(path), /*offset=*/0);
    std::ofstream(path) << text;
    const fs::path coverage_path = get_path("events/coverage-00000001.json");
    Json coverage = Json::parse(read_text(coverage_path));
    for (const char* key : {"first_line_hash", "tail_hash", "line_hash"}) coverage.erase(key);
    coverage["bytes"] = text.size();
    std::ofstream(coverage_path) << coverage << '\n';
    return path;
  }

  std::vector<fs::path> list_directories() const {
    std::vector<fs::path> paths{fs::directory_iterator(root_.get_path()), {}};
    std::ranges::sort(paths);
    return paths;
  }

  std::string find_holder(int second) const {
    const PortHistory history = find_port_history(
        list_directories(), {*parse_address("198.18.0.1"), 1024, Time(second * 1s)});
    if (!history.unknown_intervals.empty()) return "unknown";
    return history.leases.empty() ? "nobody" : history.leases.front().subscriber;
  }

  ClusterLayout layout{.cluster_id = 1, .partition_count = 1};

 private:
  TemporaryDirectory root_;
};

TEST_F(PortLookupTest, BackupOfAGrowingFileDoesNotReachTheNextFile) {
  collect_lines("live", {make_cluster_start(1), make_position(10, 1)},
                format_block(5, 0, "allocate", "alice"));
  fs::copy(get_path("live"), get_path("backup"));
  collect_lines("live", {make_position(10, 1), make_position(20, 2)},
                format_block(12, 1, "release", "alice") + format_block(14, 1, "allocate", "bob"));
  collect_lines("live", {make_position(20, 2), make_position(30, 3)},
                format_block(29, 2, "allocate", "carol", 2048), /*max_file_byte_count=*/0);
  EXPECT_EQ(find_holder(25), "bob");
  for (const char* name : {"live/coverage-00000001.json", "live/coverage-00000002.json"}) {
    fs::copy(get_path(name), get_path(name) += ".kept");
    fs::remove(get_path(name));
    EXPECT_EQ(find_holder(25), "bob") << name;
    fs::rename(get_path(name) += ".kept", get_path(name));
  }
  for (const char* name : {"live/events-00000001.jsonl", "live/coverage-00000001.json",
                           "live/coverage-00000002.json", "backup/coverage-00000001.json"}) {
    fs::remove(get_path(name));
    EXPECT_EQ(find_holder(5), "alice") << name;
    EXPECT_EQ(find_holder(29), "unknown") << name;
  }
}

// The collector restarts on a backup, and writes a file whose number a newer copy has too.
TEST_F(PortLookupTest, FileOfARestoredDirectoryIsNotTakenForAnotherWithItsNumber) {
  const auto collect_file = [&](const std::string& name, int first_second, int last_second,
                                const std::string& lines) {
    collect_lines(
        name, {make_position(first_second, first_second), make_position(last_second, last_second)},
        lines, /*max_file_byte_count=*/0);
  };
  collect_lines("copy", {make_cluster_start(1), make_position(10, 10)},
                format_block(5, 5, "allocate", "alice"));
  fs::copy(get_path("copy"), get_path("live"));
  collect_file("copy", 10, 20, format_block(15, 15, "allocate", "carol", 2048));
  collect_file("copy", 20, 30, format_block(25, 25, "allocate", "carol", 4096));
  // Bob gets the block between 30 and 40, which only the lost disk had.
  collect_file("live", 40, 50,
               format_block(45, 45, "allocate", "dave", 8192) +
                   format_block(46, 46, "allocate", "dave", 9216));
  EXPECT_EQ(find_holder(25), "alice");
  EXPECT_EQ(find_holder(35), "unknown");
  EXPECT_EQ(find_holder(45), "unknown");

  // The other file's coverage would move the start of this one to second 10.
  for (const char* name : {"live/coverage-00000002.json", "copy/events-00000003.jsonl"}) {
    fs::remove(get_path(name));
  }
  fs::remove(get_path("copy/events-00000002.jsonl"));
  EXPECT_EQ(find_holder(15), "unknown");
}

TEST_F(PortLookupTest, FileThatIsCutWithinABatchDoesNotCoverThatBatch) {
  const std::string last_line = format_block(12, 1, "release", "alice");
  collect_lines("events", {make_cluster_start(1), make_position(20, 1)},
                format_block(5, 0, "allocate", "alice") + format_line(20, "build_changed", 1, {}) +
                    last_line);
  const fs::path path = get_path("events/events-00000001.jsonl");
  resize_file(path, file_size(path) - last_line.size() - kLineHashBytes);
  EXPECT_EQ(find_holder(15), "unknown");
}

TEST_F(PortLookupTest, DamagedLineIsAnError) {
  std::string line = format_block(12, 1, "release", "alice");
  line[line.find("partition")] = 'x';
  collect_lines("events", {make_cluster_start(1), make_position(20, 1)},
                format_block(5, 0, "allocate", "alice") + line);
  EXPECT_THROW(find_holder(15), InputError);
}

TEST_F(PortLookupTest, DamageThatKeepsTheSizeIsAnError) {
  const std::string other_line = format_line(11, "alert", 1, {{"text", std::string(2000, 'x')}});
  const std::string release = format_block(12, 1, "release", "alice");
  collect_lines("events", {make_cluster_start(1), make_position(10, 1)},
                format_block(5, 0, "allocate", "alice"));
  collect_lines("events", {make_position(10, 1), make_position(20, 2)},
                other_line + release + other_line);
  const fs::path path = get_path("events/events-00000001.jsonl");
  const std::size_t release_offset = read_text(path).find(release.substr(0, release.size() - 2));
  const auto overwrite_bytes = [&](std::size_t offset_in_release, const std::string& bytes) {
    std::fstream(path, std::ios::in | std::ios::out | std::ios::binary)
            .seekp(release_offset + offset_in_release)
        << bytes;
  };
  EXPECT_EQ(find_holder(15), "nobody");
  overwrite_bytes(release.find("198.18"), "199");
  EXPECT_THROW(find_holder(15), InputError);

  // Zeros join the lines. That shows without a coverage file too.
  fs::remove(get_path("events/coverage-00000001.json"));
  overwrite_bytes(-5, std::string(release.size(), '\0'));
  EXPECT_THROW(find_holder(10), InputError);
}

TEST_F(PortLookupTest, EveryChangedByteIsAnError) {
  collect_lines("events", {make_cluster_start(1), make_position(20, 2)},
                format_block(5, 0, "allocate", "alice") + format_block(12, 1, "release", "alice"));
  const auto change_each_byte = [&](const fs::path& path) {
    const std::string original = read_text(path);
    // Without its last newline, a file looks like one that the collector is writing.
    for (std::size_t offset = 0; offset + 1 < original.size(); ++offset) {
      std::string damaged = original;
      damaged[offset] ^= 1;
      std::ofstream(path) << damaged;
      ASSERT_THROW(find_holder(10), InputError) << damaged;
    }
    std::ofstream(path) << original;
    EXPECT_EQ(find_holder(10), "alice");
  };
  change_each_byte(get_path("events/events-00000001.jsonl"));
  change_each_byte(get_path("events/coverage-00000001.json"));
  fs::remove(get_path("events/coverage-00000001.json"));
  change_each_byte(get_path("events/events-00000001.jsonl"));
}

TEST_F(PortLookupTest, RemovedLineIsAnError) {
  const std::string allocation = format_block(5, 0, "allocate", "alice");
  collect_lines("events", {make_cluster_start(1), make_position(20, 2)},
                allocation + format_block(15, 1, "allocate", "bob", 2048));
  const fs::path path = get_path("events/events-00000001.jsonl");
  std::string text = read_text(path);
  const std::size_t start = text.find('\n') + 1;
  std::ofstream(path) << text.erase(start, text.find('\n', start) + 1 - start);
  EXPECT_THROW(find_holder(10), InputError);
}

TEST_F(PortLookupTest, DamagedSyntaxInAFileWithoutHashesIsAnError) {
  const fs::path path = write_unhashed_file(format_block(5, 0, "allocate", "alice") +
                                            format_line(11, "alert", 1, {{"text", "end"}}) +
                                            format_block(12, 1, "release", "alice"));
  for (const auto& [original, damaged] :
       {std::pair("\"end\"}\n", "\"end\"}x"), {"release", "releasf"}, {"public_ip", "public_iq"}}) {
    EXPECT_EQ(find_holder(15), "nobody");
    replace_text(path, original, damaged);
    EXPECT_THROW(find_holder(15), InputError) << damaged;
    replace_text(path, damaged, original);
  }
}

TEST_F(PortLookupTest, LastLinesOfAMovedFileGetNewHashes) {
  collect_lines("events", {make_cluster_start(1), make_position(20, 2)},
                format_block(5, 0, "allocate", "alice") + format_block(12, 1, "release", "alice"));
  fs::remove(get_path("events/events-00000001.jsonl"));
  collect_lines("events", {make_position(20, 2), make_position(30, 3)}, "");
  std::string lines;
  visit_events(list_directories(), {.event_type = "nat_block"},
               [&](std::string_view line) { lines.append(line).push_back('\n'); });
  EXPECT_EQ(lines,
            format_block(5, 0, "allocate", "alice") + format_block(12, 1, "release", "alice"));
}

TEST_F(PortLookupTest, StandbyThatRestartsOnItsBackupShowsTheGap) {
  for (const char* copy_name : {"standby", "standby-copy"}) {
    std::ignore = EventArchive(get_path("standby"), layout, {});
    const TemporaryDirectory backup;
    fs::copy(get_path("standby"), backup.get_path());
    collect_lines("standby", {make_position(2, 0), make_position(10, 1)},
                  format_block(5, 0, "allocate", "alice"));
    fs::rename(get_path("standby"), get_path(copy_name));
    fs::remove(get_path(copy_name) / "checkpoint");
    fs::copy(backup.get_path(), get_path("standby"),
             fs::copy_options::recursive | fs::copy_options::skip_existing);
    collect_lines("standby", {make_position(20, 5), make_position(30, 6)}, "");
    EXPECT_EQ(find_holder(7), "alice") << copy_name;
    EXPECT_EQ(find_holder(15), "unknown") << copy_name;
    fs::remove_all(get_path("standby"));
  }
}

TEST_F(PortLookupTest, EventThatAStandbyGotAgainAfterARecoveryIsListedOnce) {
  std::ignore = EventArchive(get_path("standby"), layout, {});
  std::ignore = EventArchive(get_path("first"), layout, Time(100s));  // Its clock is ahead.
  collect_lines("first", {make_cluster_start(1), make_position(20, 9)},
                format_block(12, 7, "release", "alice"));
  EventArchive standby(get_path("standby"), layout, {});
  const Json recovery{{"generation", 1}, {"kept_sequence", 5}, {"kept_until", format_second(10)}};
  standby.add_events(
      0, {make_position(10, 5, 1), make_position(30, 6, 1)},
      format_line(25, "partition_recovered", 5, recovery) + format_block(12, 5, "release", "alice"),
      Time(30s));
  standby.commit_events(Time(30s));
  std::vector<fs::path> directories = list_directories();
  for (int round = 0; round < 2; ++round) {
    int line_count = 0;
    visit_events(directories, {.event_type = "nat_block"}, [&](std::string_view) { ++line_count; });
    EXPECT_EQ(line_count, 1) << directories.front();
    std::ranges::reverse(directories);
  }
}

// The returning collector's file starts with an event that precedes the standby's first.
TEST_F(PortLookupTest, EventThatAReturningCollectorGotAgainAfterARecoveryIsListedOnce) {
  collect_lines("standby", {make_position(9, 4), make_position(20, 9)},
                format_block(12, 7, "release", "alice"));
  const Json recovery{{"generation", 1}, {"kept_sequence", 5}, {"kept_until", format_second(10)}};
  collect_lines("first", {make_position(7, 3, 1), make_position(30, 6, 1)},
                format_block(8, 3, "allocate", "alice") +
                    format_line(25, "partition_recovered", 5, recovery) +
                    format_block(12, 5, "release", "alice"));
  int line_count = 0;
  visit_events(list_directories(), {.event_type = "nat_block"},
               [&](std::string_view) { ++line_count; });
  EXPECT_EQ(line_count, 2);
}

// A standby of commit 2b51db1 wrote its first range into the file of its cluster_start.
TEST_F(PortLookupTest, ClusterStartInTheMiddleOfTheLogIsNotItsStart) {
  write_unhashed_file("");
  const fs::path coverage_path = get_path("events/coverage-00000001.json");
  Json coverage = Json::parse(read_text(coverage_path));
  coverage["partitions"][0]["from"] = {0, 10, 1, format_second(10)};
  std::ofstream(coverage_path) << coverage << '\n';
  EXPECT_EQ(find_holder(15), "unknown");
  collect_lines("first", {make_cluster_start(1), make_position(10, 1)},
                format_block(5, 0, "allocate", "alice"));
  EXPECT_EQ(find_holder(15), "alice");
}

TEST_F(PortLookupTest, RemovalOfTheNatEndsItsLeases) {
  const auto format_change = [](int second, int sequence, const char* type) {
    return format_line(second, "chain_changed", sequence,
                       {{"first_sequence", sequence + 2}, {"removed_types", {type}}});
  };
  // The store's events precede those of the functions in a batch.
  collect_lines("events", {make_cluster_start(1), make_position(40, 9)},
                format_change(10, 0, "ids") + format_block(10, 0, "allocate", "alice") +
                    format_change(20, 2, "nat") + format_block(19, 2, "release", "alice") +
                    format_block(20, 2, "allocate", "bob") +
                    format_block(30, 4, "allocate", "carol"));
  EXPECT_EQ(find_holder(15), "alice");
  EXPECT_EQ(find_holder(25), "nobody");
  EXPECT_EQ(find_holder(35), "carol");
}

TEST_F(PortLookupTest, ChainChangeWithoutRemovedTypesKeepsOnlyALeaseThatIsReleased) {
  collect_lines("events", {make_cluster_start(1), make_position(50, 9)},
                format_block(5, 0, "allocate", "alice") +
                    format_line(10, "chain_changed", 1, {{"first_sequence", 2}}) +
                    format_block(20, 2, "release", "alice") +
                    format_block(30, 2, "allocate", "bob") +
                    format_line(40, "chain_changed", 3, {{"first_sequence", 4}}));
  EXPECT_EQ(find_holder(15), "alice");
  EXPECT_EQ(find_holder(35), "bob");
  EXPECT_EQ(find_holder(45), "unknown");
}

TEST_F(PortLookupTest, ReleaseOfAnotherOlderBlockShowsThatAChainChangeKeptTheNat) {
  collect_lines("events", {make_cluster_start(1), make_position(50, 9)},
                format_block(5, 0, "allocate", "alice") +
                    format_block(6, 0, "allocate", "bob", 2048) +
                    format_line(10, "chain_changed", 1, {{"first_sequence", 2}}) +
                    format_block(20, 3, "release", "bob", 2048) +
                    format_line(30, "chain_changed", 4, {{"first_sequence", 5}}) +
                    format_block(35, 6, "allocate", "carol", 2048) +
                    format_block(40, 7, "release", "carol", 2048));
  EXPECT_EQ(find_holder(25), "alice");
  EXPECT_EQ(find_holder(45), "unknown");
}

TEST_F(PortLookupTest, PacketMayLeaveJustBeforeTheStampOfItsLease) {
  collect_lines("events", {make_cluster_start(1), make_position(20, 1)},
                format_block(5, 0, "allocate", "alice"));
  const auto is_unknown = [&](std::uint16_t port, Duration time) {
    return !find_port_history(list_directories(), {*parse_address("198.18.0.1"), port, Time(time)})
                .unknown_intervals.empty();
  };
  EXPECT_FALSE(is_unknown(1024, 4949ms));
  EXPECT_TRUE(is_unknown(1024, 4950ms));
  EXPECT_FALSE(is_unknown(1024, 19'990ms));
  EXPECT_FALSE(is_unknown(2048, 4990ms));
  EXPECT_TRUE(is_unknown(2048, 19'990ms));
}

TEST_F(PortLookupTest, ClockOffsetAfterAGapMayHaveLastedSinceTheGap) {
  collect_lines("events", {make_position(100, 5), make_position(200, 9)},
                format_block(101, 5, "allocate", "alice") +
                    format_block(104, 6, "release", "alice") +
                    format_line(109, "clock_offset", 7, {{"offset_seconds", 2.0}}));
  EXPECT_EQ(find_holder(103), "unknown");
}

TEST_F(PortLookupTest, AddressThatChangedItsPartitionHasTheLeasesOfBoth) {
  layout.partition_count = 2;
  EventArchive archive(get_path("events"), layout, {});
  std::string line = format_block(10, 0, "allocate", "bob");
  line.replace(line.find(R"("partition":0)"), 13, R"("partition":1)");
  archive.add_events(1, {make_cluster_start(1), make_position(20, 1)}, line, {});
  archive.add_events(
      0, {make_cluster_start(1), make_position(20, 2)},
      format_block(3, 0, "allocate", "alice") + format_block(6, 1, "release", "alice"), {});
  archive.commit_events({});
  EXPECT_EQ(find_holder(5), "alice");
  EXPECT_EQ(find_holder(8), "nobody");
  EXPECT_EQ(find_holder(15), "bob");
}

TEST_F(PortLookupTest, UnusedAddressIsFreeOnlyIfTheFilesShowItInAPool) {
  EventArchive archive(get_path("events"), layout, {});
  archive.add_events(0, {make_cluster_start(1), make_position(20, 0)}, "", {});
  archive.commit_events({});
  EXPECT_EQ(find_holder(10), "unknown");
  AddressPlan plan;
  plan.public_prefixes = {*parse_prefix("198.18.0.0/24")};
  archive.set_address_plan(plan, {});
  EXPECT_EQ(find_holder(10), "nobody");
  plan.subscriber_prefixes = PrefixSet(std::exchange(plan.public_prefixes, {}));
  archive.set_address_plan(plan, {});
  EXPECT_EQ(find_holder(10), "unknown");
}

// A look-up names sessions instead of leases only for an address that is no pool address.
TEST_F(PortLookupTest, AddressThatMovesToAPoolHasTheRoleOfTheQueriedTime) {
  AddressPlan plan;
  plan.subscriber_prefixes = PrefixSet({*parse_prefix("198.18.0.0/24")});
  EventArchive archive(get_path("events"), layout, Time(1s), EventArchive::kDefaultMaxFileBytes,
                       plan);
  const auto collect_range = [&](const EventRange& range) {
    archive.add_events(0, range, "", range.end.time);
    archive.commit_events(range.end.time);
  };
  collect_range({make_cluster_start(1), make_position(10, 0)});
  archive.close_file(Time(10s));
  collect_range({make_position(10, 0), make_position(20, 0)});
  AddressPlan pool_plan;
  pool_plan.public_prefixes = {*parse_prefix("198.18.0.0/24")};
  archive.set_address_plan(pool_plan, Time(20s));
  collect_range({make_position(20, 0), make_position(30, 0)});
  const auto is_pool_address = [&](int second) {
    return find_port_history(list_directories(),
                             {*parse_address("198.18.0.1"), 1024, Time(second * 1s)})
        .is_pool_address;
  };
  EXPECT_FALSE(is_pool_address(5));
  EXPECT_EQ(find_holder(5), "unknown");
  // The collector may have missed the reload for a while.
  EXPECT_TRUE(is_pool_address(15));
  EXPECT_EQ(find_holder(15), "unknown");
  EXPECT_TRUE(is_pool_address(25));
  EXPECT_EQ(find_holder(25), "nobody");
}

TEST_F(PortLookupTest, AddressThatMovesToAPoolWhileTheCollectorIsDownIsNoSubscribers) {
  const auto collect_range = [&](const AddressPlan& plan, const EventRange& range) {
    EventArchive archive(get_path("events"), layout, range.end.time,
                         EventArchive::kDefaultMaxFileBytes, plan);
    archive.add_events(0, range, "", range.end.time);
    archive.commit_events(range.end.time);
    return archive.get_open_file().number;
  };
  AddressPlan subscriber_plan;
  subscriber_plan.subscriber_prefixes = PrefixSet({*parse_prefix("198.18.0.0/24")});
  AddressPlan pool_plan;
  pool_plan.public_prefixes = {*parse_prefix("198.18.0.0/24")};
  collect_range(subscriber_plan, {make_cluster_start(1), make_position(10, 0)});
  const std::uint32_t file_number =
      collect_range(pool_plan, {make_position(10, 0), make_position(20, 0)});
  EXPECT_EQ(collect_range(pool_plan, {make_position(20, 0), make_position(30, 0)}), file_number);

  for (const Time time : {Time(15s), Time(25s)}) {
    EXPECT_TRUE(find_port_history(list_directories(), {*parse_address("198.18.0.1"), 1024, time})
                    .is_pool_address);
  }
  EXPECT_EQ(find_holder(25), "nobody");
}

// An interrupted restore loads the set again, in a later generation.
TEST_F(PortLookupTest, LogContinuesThroughARestoreOnlyIfItsFirstGenerationKeepsTheSavedPosition) {
  constexpr Generation kGeneration = 7;
  constexpr int kSavedSequence = 3;
  for (const int kept_sequence : {kSavedSequence, kSavedSequence + 1}) {
    const std::string name = std::to_string(kept_sequence);
    layout = {.cluster_id = 1, .partition_count = 1};
    collect_lines(name, {make_cluster_start(1), make_position(10, kSavedSequence)}, "");
    restore_cluster({0, kSavedSequence, Time(10s)}, /*is_outdated=*/false, 20);
    const EventPosition start{kGeneration, 0, static_cast<std::uint64_t>(kept_sequence), Time(20s)};
    collect_lines(name, {start, make_position(30, kept_sequence, kGeneration)},
                  format_line(20, "partition_recovered", kept_sequence,
                              {{"generation", kGeneration}, {"kept_until", format_second(10)}}));
    const CompleteIntervals intervals(ArchiveCatalog({get_path(name)}), TimeInterval{});
    EXPECT_EQ(intervals.find_interval("0000000000000001", Time(5s)).contains(Time(25s)),
              kept_sequence == kSavedSequence);
  }
}

// Alice's lease spans a chain change of commit 2b51db1 at second 10.
class OldChainChangeTest : public PortLookupTest {
 protected:
  OldChainChangeTest() {
    collect_lines("events", {make_cluster_start(1), make_position(20, 3)},
                  format_block(5, 0, "allocate", "alice") + format_change(10, 1));
  }

  static std::string format_change(int second, int sequence) {
    return format_line(second, "chain_changed", sequence, {{"first_sequence", sequence + 1}});
  }

  static std::string format_restored_block(const char* subscriber) {
    return format_line(20, "restored_nat_block", 3,
                       {{"first_port", 1024},
                        {"last_port", 1535},
                        {"public_ip", "198.18.0.1"},
                        {"subscriber_ip", subscriber}});
  }

  // Restores the state of `saved_second` at second 50.
  void collect_restored_lines(const std::string& lines, int saved_second = 20,
                              bool is_outdated = false) {
    restore_cluster({0, 3, Time(saved_second * 1s)}, is_outdated, 50);
    collect_lines("events", {make_cluster_start(50), make_position(60, 4)}, lines);
  }
};

TEST_F(OldChainChangeTest, RestoredBlockProvesTheWholeLease) {
  EXPECT_EQ(find_holder(15), "unknown");
  collect_restored_lines(format_restored_block("alice"));
  for (const int second : {7, 15, 55}) EXPECT_EQ(find_holder(second), "alice") << second;
  EXPECT_EQ(find_holder(30), "unknown");
}

TEST_F(OldChainChangeTest, ReleaseAfterARestoreProvesTheWholeLease) {
  collect_restored_lines(format_block(52, 3, "release", "alice"));
  EXPECT_EQ(find_holder(15), "alice");
  EXPECT_EQ(find_holder(55), "nobody");
}

TEST_F(OldChainChangeTest, RestoredBlockOfAnotherHolderProvesNothing) {
  collect_restored_lines(format_restored_block("bob"));
  EXPECT_EQ(find_holder(15), "unknown");
}

TEST_F(OldChainChangeTest, RestoredBlockProvesNothingAcrossAGap) {
  // A new NAT may have given Alice the block again between the seconds 20 and 30.
  collect_lines("events", {make_position(30, 3), make_position(40, 3)}, "");
  collect_restored_lines(format_restored_block("alice"), /*saved_second=*/40);
  EXPECT_EQ(find_holder(15), "unknown");
}

TEST_F(OldChainChangeTest, RestoredBlockProvesNothingAboutAChangeAfterTheSave) {
  collect_lines("events", {make_position(20, 3), make_position(40, 9)}, format_change(30, 5));
  collect_restored_lines(format_restored_block("alice"), /*saved_second=*/20, /*is_outdated=*/true);
  EXPECT_EQ(find_holder(25), "alice");
  EXPECT_EQ(find_holder(35), "unknown");
  EXPECT_EQ(find_holder(55), "alice");
}

// Such a file is byte for byte the one that another history would have left.
TEST_F(PortLookupTest, OnlyALeaseFromAFileWithHashesIsVerified) {
  const fs::path path = write_unhashed_file(format_block(5, 0, "allocate", "100.64.0.2"));
  replace_text(path, "100.64.0.2", "100.64.0.3");
  restore_cluster({0, 2, Time(20s)}, /*is_outdated=*/false, 40);
  collect_lines(
      "restored", {make_cluster_start(40), make_position(60, 3)},
      format_block(45, 2, "release", "100.64.0.3") + format_block(50, 2, "allocate", "100.64.0.4"));
  std::vector<bool> flags;
  for (const PortLease& lease :
       find_port_history(list_directories(), {*parse_address("198.18.0.1"), 1024}).leases) {
    flags.push_back(lease.is_verified);
  }
  EXPECT_THAT(flags, testing::ElementsAre(false, false, true));
}

TEST_F(PortLookupTest, LeaseWithAnIdentityOfAnOldArchiveEndsWithoutOne) {
  std::string allocation = format_block(5, 0, "allocate", "alice");
  allocation.insert(allocation.rfind('}'), R"(,"identity":{"imsi":"1"})");
  collect_lines("events", {make_cluster_start(1), make_position(10, 1)}, allocation);
  restore_cluster({0, 1, Time(10s)}, /*is_outdated=*/false, 20);
  collect_lines("events", {make_cluster_start(20), make_position(40, 2)},
                format_block(30, 1, "release", "alice"));
  EXPECT_EQ(find_holder(25), "alice");
}

// The new file's cluster has no stamp before the save.
TEST_F(PortLookupTest, FileWithoutCoverageHidesNoLeaseOfTheSavedCluster) {
  for (const ClockMode clock_mode : {ClockMode::kLive, ClockMode::kCapture}) {
    fs::remove_all(get_path("events"));
    layout = {.cluster_id = 1, .clock_mode = clock_mode, .partition_count = 1};
    collect_lines("events", {make_cluster_start(1), make_position(10, 1)},
                  format_block(5, 0, "allocate", "alice"));
    restore_cluster({0, 1, Time(10s)}, /*is_outdated=*/false, 20);
    const EventArchive archive(get_path("events"), layout, {});
    EXPECT_EQ(find_holder(7), "alice");
    EXPECT_EQ(find_holder(15), "unknown");
  }
}

// A gateway has been paused since 10, and may send a packet of Alice until its lease ends.
TEST_F(PortLookupTest, PacketOfAGatewayThatWasPausedAcrossARestoreIsUnknown) {
  collect_lines("events", {make_cluster_start(1), make_position(20, 3)},
                format_block(5, 0, "allocate", "alice") + format_block(15, 1, "release", "alice") +
                    format_line(20, "packets_delayed", 2,
                                {{"since", format_second(10)}, {"until", format_second(20)}}));
  restore_cluster({0, 3, Time(20s)}, /*is_outdated=*/false, 40);
  collect_lines("events", {{.next_sequence = 3, .time = Time(40s)}, make_position(50, 4)}, "");
  EXPECT_EQ(find_holder(45), "unknown");
}

// The snapshot has no trace of the cluster that ran past it.
TEST_F(PortLookupTest, RunThatADiskSnapshotUndidIsUnknown) {
  collect_lines("events", {make_cluster_start(1), make_position(10, 1)},
                format_block(5, 0, "allocate", "alice"));
  restore_cluster({0, 1, Time(10s)}, /*is_outdated=*/false, 20);
  collect_lines("lost", {{.next_sequence = 1, .time = Time(20s)}, make_position(30, 3)},
                format_block(22, 1, "release", "alice") + format_block(23, 2, "allocate", "bob"));
  ASSERT_EQ(find_holder(25), "bob");
  fs::remove_all(get_path("lost"));
  ++layout.cluster_id;
  layout.restore_point.wall_time = Time(40s);
  collect_lines("events", {{.next_sequence = 1, .time = Time(40s)}, make_position(50, 3)}, "");
  EXPECT_EQ(find_holder(25), "unknown");
}

TEST_F(PortLookupTest, DelayedPacketMayBeAnEarlierHolders) {
  collect_lines("events", {make_cluster_start(1), make_position(50, 9)},
                format_block(5, 0, "allocate", "alice") +
                    format_line(10, "packets_delayed", 1,
                                {{"since", format_second(10)}, {"until", format_second(30)}}) +
                    format_block(15, 2, "release", "alice") +
                    format_block(20, 2, "allocate", "bob"));
  EXPECT_EQ(find_holder(12), "alice");
  EXPECT_EQ(find_holder(17), "unknown");
  EXPECT_EQ(find_holder(30), "unknown");
  EXPECT_EQ(find_holder(31), "bob");
  for (const int first_second : {12, 25}) {
    const PortHistory history = find_port_history(
        list_directories(),
        {*parse_address("198.18.0.1"), 1024, {}, {Time(first_second * 1s), Time(40s)}});
    EXPECT_EQ(history.leases.size(), first_second == 12 ? 2 : 1);
    EXPECT_EQ(history.unknown_intervals.empty(), first_second == 12);
  }
}

TEST_F(PortLookupTest, PacketThatWaitedInTheReceiversPartitionMayBeAnEarlierHolders) {
  layout.partition_count = 2;
  const EventRange range{make_cluster_start(1), make_position(50, 9)};
  collect_lines("events", range,
                format_block(5, 0, "allocate", "alice") + format_block(15, 2, "release", "alice"));
  const auto format_delay = [](int since_second, int until_second, bool is_before_stamp) {
    return format_event(Time(until_second * 1s), "packets_delayed", 1, 1,
                        {{"since", format_second(since_second)},
                         {"until", format_second(until_second)},
                         {"before_stamp", is_before_stamp}}) +
           '\n';
  };
  {
    EventArchive archive(get_path("events"), layout, {});
    archive.add_events(1, range,
                       format_delay(10, 20, /*is_before_stamp=*/true) +
                           format_delay(19, 25, /*is_before_stamp=*/false) +
                           format_delay(30, 40, /*is_before_stamp=*/false),
                       {});
    archive.commit_events({});
  }
  EXPECT_EQ(find_holder(12), "alice");
  EXPECT_EQ(find_holder(17), "unknown");
  EXPECT_EQ(find_holder(24), "unknown");
  EXPECT_EQ(find_holder(26), "nobody");
  EXPECT_EQ(find_holder(35), "nobody");
  const PortHistory history =
      find_port_history(list_directories(), {*parse_address("198.18.0.1"), 1024, Time(24s)});
  EXPECT_THAT(history.unknown_intervals.at(0).cause, testing::HasSubstr(format_second(10)));
}

// Alice's packet has the stamp time of her release.
TEST_F(PortLookupTest, DelayedPacketMayBeOfALeaseWhoseStartIsMissing) {
  collect_lines("events", {make_position(8, 1), make_position(30, 3)},
                format_block(10, 2, "release", "alice") + format_block(10, 2, "allocate", "bob") +
                    format_line(13, "packets_delayed", 3,
                                {{"since", format_second(10)}, {"until", format_second(13)}}));
  EXPECT_EQ(find_holder(12), "unknown");
  EXPECT_EQ(find_holder(20), "bob");
}

TEST_F(PortLookupTest, PacketsOfADelayLeaveUpTo50MillisecondsAfterItsEnd) {
  collect_lines("events", {make_cluster_start(1), make_position(50, 9)},
                format_block(5, 0, "allocate", "alice") + format_block(15, 1, "release", "alice") +
                    format_line(30, "packets_delayed", 2,
                                {{"since", format_second(10)}, {"until", format_second(30)}}));
  const auto is_unknown = [&](Duration time) {
    return !find_port_history(list_directories(), {*parse_address("198.18.0.1"), 1024, Time(time)})
                .unknown_intervals.empty();
  };
  EXPECT_TRUE(is_unknown(30'050ms));
  EXPECT_FALSE(is_unknown(30'051ms));
}

// A paused partition still delivers outcomes, but has no batch for an event.
TEST_F(PortLookupTest, DelayAtASaveLastsForTheEdgeTimeout) {
  for (const bool is_open : {true, false}) {
    const int base = is_open ? 0 : 100;
    const int until_second = base + (is_open ? 20 : 18);
    fs::remove_all(get_path("events"));
    layout.restored_cluster_id = 0;
    layout.restore_point = {};
    collect_lines("events", {make_cluster_start(base + 1), make_position(base + 20, 3)},
                  format_block(base + 5, 0, "allocate", "alice") +
                      format_block(base + 15, 1, "release", "alice") +
                      format_line(until_second, "packets_delayed", 2,
                                  {{"since", format_second(base + 10)},
                                   {"until", format_second(until_second)},
                                   {"edge_timeout_seconds", 25}}));
    restore_cluster({0, 3, Time((base + 20) * 1s)}, /*is_outdated=*/false, base + 40);
    collect_lines(
        "events",
        {{.next_sequence = 3, .time = Time((base + 40) * 1s)}, make_position(base + 50, 4)}, "");
    EXPECT_EQ(find_holder(base + 30), "unknown");
    EXPECT_EQ(find_holder(base + 44), is_open ? "unknown" : "nobody");
    EXPECT_EQ(find_holder(base + 46), "nobody");
  }
}

TEST_F(PortLookupTest, DelayAtARecoveryEndsWithTheReportOfTheNextGeneration) {
  const auto format_delay = [](int since_second, int until_second) {
    return format_line(until_second, "packets_delayed", 3,
                       {{"since", format_second(since_second)},
                        {"until", format_second(until_second)},
                        {"second_pass", false},
                        {"edge_timeout_seconds", 25}});
  };
  for (const bool is_reported : {true, false}) {
    fs::remove_all(get_path("events"));
    collect_lines("events", {make_cluster_start(1), make_position(20, 3)},
                  format_block(5, 0, "allocate", "alice") +
                      format_block(15, 1, "release", "alice") + format_delay(10, 20));
    collect_lines(
        "events", {make_position(20, 3, 1), make_position(60, 4, 1)},
        format_line(25, "partition_recovered", 3,
                    {{"generation", 1}, {"kept_sequence", 3}, {"kept_until", format_second(20)}}) +
            (is_reported ? format_delay(18, 28) : ""));
    EXPECT_EQ(find_holder(27), "unknown");
    EXPECT_EQ(find_holder(30), is_reported ? "nobody" : "unknown");
    EXPECT_EQ(find_holder(46), "nobody");
  }
}

TEST_F(PortLookupTest, DelayOfAnotherPartitionCountsOnlyWithASecondPass) {
  layout.partition_count = 2;
  const EventRange range{make_cluster_start(1), make_position(50, 9)};
  collect_lines("events", range,
                format_block(5, 0, "allocate", "alice") + format_block(15, 2, "release", "alice") +
                    format_block(25, 3, "allocate", "bob") + format_block(35, 4, "release", "bob"));
  std::string lines;
  for (const int since_second : {10, 30}) {
    for (const bool is_before_stamp : {true, false}) {
      lines += format_event(Time((since_second + 10) * 1s), "packets_delayed", 1, 1,
                            {{"since", format_second(since_second)},
                             {"until", format_second(since_second + 10)},
                             {"before_stamp", is_before_stamp},
                             {"second_pass", since_second == 30}}) +
               '\n';
    }
  }
  {
    EventArchive archive(get_path("events"), layout, {});
    archive.add_events(1, range, lines, {});
    archive.commit_events({});
  }
  EXPECT_EQ(find_holder(17), "nobody");
  EXPECT_EQ(find_holder(37), "unknown");
}

TEST_F(PortLookupTest, LaterWaitDoesNotHideTheWaitOfADelayedPacket) {
  const auto format_delay = [](int since_second, int until_second, bool is_before_stamp) {
    return format_line(until_second, "packets_delayed", until_second,
                       {{"since", format_second(since_second)},
                        {"until", format_second(until_second)},
                        {"before_stamp", is_before_stamp},
                        {"second_pass", true}});
  };
  collect_lines("events", {make_cluster_start(1), make_position(50, 50)},
                format_block(5, 0, "allocate", "alice") + format_block(12, 1, "release", "alice") +
                    format_block(14, 2, "allocate", "bob") + format_delay(10, 21, true) +
                    format_delay(24, 25, true) + format_delay(20, 30, false));
  EXPECT_EQ(find_holder(28), "unknown");
  EXPECT_EQ(find_holder(31), "bob");
}

TEST_F(PortLookupTest, HandoverDuringAWaitInAnEdgeLeavesTheHolderUnknown) {
  const auto format_wait = [](int second, int sequence) {
    return format_line(second, "packets_delayed", sequence,
                       {{"since", format_second(second - 5)},
                        {"until", format_second(second + 1)},
                        {"before_stamp", true}});
  };
  const auto format_stop = [](int second, int sequence, const char* address) {
    return format_line(second, "session", sequence,
                       {{"action", "stop"}, {"subscriber_ip", address}});
  };
  collect_lines("events", {make_cluster_start(1), make_position(50, 9)},
                format_stop(7, 0, "100.64.0.7") + format_wait(10, 1) +
                    format_named_allocation(10, 1) + format_stop(27, 2, "100.64.0.8") +
                    format_wait(30, 3));
  EXPECT_EQ(find_holder(8), "nobody");
  EXPECT_EQ(find_holder(10), "unknown");
  EXPECT_EQ(find_holder(12), "100.64.0.7");
  EXPECT_EQ(find_holder(30), "100.64.0.7");
}

// The earlier holder had no identity, so no event shows that session's stop.
TEST_F(PortLookupTest, SessionStartDuringAWaitInAnEdgeLeavesTheHolderUnknown) {
  collect_lines(
      "events", {make_cluster_start(1), make_position(50, 9)},
      format_line(7, "session", 0, {{"action", "start"}, {"subscriber_ip", "100.64.0.7"}}) +
          format_line(
              10, "packets_delayed", 1,
              {{"since", format_second(5)}, {"until", format_second(11)}, {"before_stamp", true}}) +
          format_named_allocation(10, 1));
  EXPECT_EQ(find_holder(10), "unknown");
  EXPECT_EQ(find_holder(12), "100.64.0.7");
}

// The lease begins at 10. Its holder is in doubt until 11, or from 30 to 32 for its identity.
TEST_F(PortLookupTest, PacketThatWaitedInTheReceiversPartitionKeepsTheDoubtOfItsFirstStamp) {
  layout.partition_count = 2;
  const EventRange range{make_cluster_start(1), make_position(50, 9)};
  Json lease = Json::parse(format_block(10, 1, "allocate", "100.64.0.7"));
  for (const char* key : {"timestamp", "event_type", "partition", "sequence"}) lease.erase(key);
  lease["identity"] = {{"user_name", "bob"}};
  collect_lines(
      "events", range,
      format_line(7, "session", 0, {{"action", "start"}, {"subscriber_ip", "100.64.0.7"}}) +
          format_line(10, "packets_delayed", 1,
                      {{"since", format_second(5)},
                       {"until", format_second(11)},
                       {"before_stamp", true},
                       {"second_pass", false}}) +
          format_line(10, "nat_block", 1, lease) +
          format_line(32, "session", 2,
                      {{"action", "late_start"},
                       {"subscriber_ip", "100.64.0.7"},
                       {"late_since", format_second(30)}}));
  std::string lines;
  for (const auto& [since_second, is_before_stamp] : {std::pair{6, true}, {31, false}}) {
    lines += format_event(Time((since_second + 10) * 1s), "packets_delayed", 1, 1,
                          {{"since", format_second(since_second)},
                           {"until", format_second(since_second + 10)},
                           {"before_stamp", is_before_stamp},
                           {"second_pass", true}}) +
             '\n';
  }
  {
    EventArchive archive(get_path("events"), layout, {});
    archive.add_events(1, range, lines, {});
    archive.commit_events({});
  }
  for (const int second : {15, 40}) EXPECT_EQ(find_holder(second), "unknown") << second;
  for (const int second : {17, 42}) EXPECT_EQ(find_holder(second), "100.64.0.7") << second;
}

TEST_F(PortLookupTest, LateReportLeavesTheIdentityUnknownSinceItsEvent) {
  const auto format_lease = [](int second, int sequence, const char* action, const char* name) {
    Json fields = Json::parse(format_block(second, sequence, action, "100.64.0.7"));
    for (const char* key : {"timestamp", "event_type", "partition", "sequence"}) fields.erase(key);
    fields["identity"] = {{"user_name", name}};
    return format_line(second, "nat_block", sequence, fields);
  };
  const auto format_stop = [](const char* address, int since_second) {
    return format_line(20, "session", 1,
                       {{"action", "stop"},
                        {"subscriber_ip", address},
                        {"identity", {{"user_name", "alice"}}},
                        {"late_since", format_second(since_second)}});
  };
  collect_lines("events", {make_cluster_start(1), make_position(50, 9)},
                format_lease(5, 0, "allocate", "alice") + format_lease(20, 1, "release", "alice") +
                    format_stop("100.64.0.7", 15) + format_stop("100.64.0.8", 7) +
                    format_lease(21, 2, "allocate", "bob"));
  EXPECT_EQ(find_holder(14), "100.64.0.7");
  EXPECT_EQ(find_holder(15), "unknown");
  EXPECT_EQ(find_holder(19), "unknown");
  EXPECT_EQ(find_holder(21), "100.64.0.7");
}

class LateSessionLookupTest : public PortLookupTest {
 protected:
  // Alice has the port in the seconds 5 to 20, and Carol from 21. `fields` are stamped at 30.
  void collect_late_event(Json fields) {
    const auto format_lease = [](int second, int sequence, const char* action, const char* name) {
      Json lease = Json::parse(format_block(second, sequence, action, "100.64.0.7"));
      for (const char* key : {"timestamp", "event_type", "partition", "sequence"}) lease.erase(key);
      lease["identity"] = {{"user_name", name}, {"imsi", name}};
      return format_line(second, "nat_block", sequence, lease);
    };
    fields.update({{"subscriber_ip", "100.64.0.7"}, {"late_since", format_second(15)}});
    collect_lines(
        "events", {make_cluster_start(1), make_position(50, 9)},
        format_lease(5, 0, "allocate", "alice") + format_lease(20, 1, "release", "alice") +
            format_lease(21, 2, "allocate", "carol") + format_line(30, "session", 3, fields));
    EXPECT_EQ(find_holder(14), "100.64.0.7");
    EXPECT_EQ(find_holder(15), "unknown");
    EXPECT_EQ(find_holder(21), "100.64.0.7");
  }
};

TEST_F(LateSessionLookupTest, StopWithOtherAttributesConcernsItsHolder) {
  collect_late_event({{"action", "late_stop"},
                      {"identity", {{"user_name", "alice"}, {"calling_station_id", "1"}}}});
}

TEST_F(LateSessionLookupTest, StartConcernsEveryHolderUntilItsSuccessor) {
  collect_late_event({{"action", "late_start"},
                      {"identity", {{"user_name", "bob"}}},
                      {"late_until", format_second(20)}});
}

TEST_F(PortLookupTest, PacketMayLeaveJustAfterItsLease) {
  collect_lines("events", {make_cluster_start(1), make_position(20, 2)},
                format_block(5, 0, "allocate", "alice") + format_block(10, 1, "release", "alice"));
  const auto is_unknown = [&](Duration offset) {
    const PortQuery query{*parse_address("198.18.0.1"), 1024, Time(10s) + offset};
    return !find_port_history(list_directories(), query).unknown_intervals.empty();
  };
  EXPECT_FALSE(is_unknown(-1us));
  EXPECT_TRUE(is_unknown(1us));
  EXPECT_TRUE(is_unknown(50ms));
  EXPECT_FALSE(is_unknown(51ms));
}

class LeaseEndTest : public PortLookupTest {
 protected:
  static std::string format_lease(int second, int sequence, const char* action, const char* name) {
    Json fields = Json::parse(format_block(second, sequence, action, "100.64.0.7"));
    for (const char* key : {"timestamp", "event_type", "partition", "sequence"}) fields.erase(key);
    if (name != nullptr) fields["identity"] = {{"user_name", name}};
    return format_line(second, "nat_block", sequence, fields);
  }

  PortHistory look_up_port(PortQuery query) const {
    query.public_address = *parse_address("198.18.0.1");
    return find_port_history(list_directories(), query);
  }

  bool is_known(const PortQuery& query) const {
    return look_up_port(query).unknown_intervals.empty();
  }
};

TEST_F(LeaseEndTest, PacketMayLeaveAtTheReleaseOrInTheNextLease) {
  collect_lines("events", {make_cluster_start(1), make_position(20, 4)},
                format_block(5, 0, "allocate", "alice") + format_block(10, 1, "release", "alice") +
                    format_block(10, 2, "allocate", "bob") + format_block(15, 3, "release", "bob"));
  EXPECT_EQ(find_holder(10), "unknown");
  EXPECT_EQ(find_holder(15), "unknown");
  EXPECT_TRUE(look_up_port({.port = 1024, .time = Time(10s) + 50ms}).leases.empty());
  EXPECT_EQ(look_up_port({.port = 1024, .time = Time(10s) + 51ms}).leases.at(0).subscriber, "bob");
  EXPECT_FALSE(is_known({.port = 1024, .range = {Time(10s), Time(12s)}}));
  EXPECT_TRUE(is_known({.port = 1024, .range = {Time(9s), Time(12s)}}));
}

TEST_F(LeaseEndTest, LookupWithoutAPortIsUnknownJustAfterOneOfItsLeases) {
  collect_lines("events", {make_cluster_start(1), make_position(20, 3)},
                format_block(5, 0, "allocate", "alice") +
                    format_block(6, 1, "allocate", "bob", 2048) +
                    format_block(10, 2, "release", "alice"));
  EXPECT_FALSE(is_known({.time = Time(10s) + 1ms}));
  EXPECT_EQ(look_up_port({.time = Time(10s) + 1ms}).leases.at(0).subscriber, "bob");
  EXPECT_TRUE(is_known({.port = 2048, .time = Time(10s) + 1ms}));
}

TEST_F(LeaseEndTest, HolderThatAnotherLeaseNamesIsNotOmitted) {
  collect_lines("events", {make_cluster_start(1), make_position(20, 3)},
                format_block(5, 0, "allocate", "alice") +
                    format_block(6, 1, "allocate", "alice", 2048) +
                    format_block(10, 2, "release", "alice"));
  EXPECT_TRUE(is_known({.time = Time(10s)}));
}

TEST_F(LeaseEndTest, OnlyAnAddedIdentityKeepsTheHolder) {
  collect_lines(
      "events", {make_cluster_start(1), make_position(30, 9)},
      format_lease(5, 0, "allocate", nullptr) + format_lease(10, 1, "release", nullptr) +
          format_lease(10, 1, "allocate", "alice") + format_lease(15, 2, "release", "alice") +
          format_lease(15, 2, "allocate", nullptr) + format_lease(20, 3, "release", nullptr) +
          format_lease(20, 4, "allocate", "bob"));
  EXPECT_EQ(find_holder(10), "100.64.0.7");
  EXPECT_EQ(find_holder(15), "unknown");
  EXPECT_EQ(find_holder(20), "unknown");
}

TEST_F(LeaseEndTest, PacketMayLeaveAfterALeaseWhoseEventsAreMissing) {
  collect_lines("events", {make_cluster_start(1), make_position(5, 0)}, "");
  collect_lines("events", {make_position(8, 1), make_position(15, 2)},
                format_block(10, 1, "release", "alice"));
  collect_lines("events", {make_position(20, 4), make_position(30, 5)},
                format_block(20, 4, "allocate", "carol"));
  EXPECT_EQ(find_holder(10), "unknown");
  EXPECT_EQ(find_holder(11), "nobody");
  EXPECT_EQ(find_holder(20), "unknown");
  EXPECT_EQ(find_holder(21), "carol");
  collect_lines("events", {make_position(40, 7), make_position(50, 8)},
                format_block(41, 7, "allocate", "dave"));
  EXPECT_EQ(find_holder(41), "dave");
}

TEST_F(LeaseEndTest, PacketMayLeaveAfterTheRemovalOfTheNat) {
  collect_lines(
      "events", {make_cluster_start(1), make_position(20, 3)},
      format_block(5, 0, "allocate", "alice") +
          format_line(10, "chain_changed", 1, {{"first_sequence", 2}, {"removed_types", {"nat"}}}));
  EXPECT_EQ(find_holder(10), "unknown");
  EXPECT_EQ(find_holder(11), "nobody");
}

TEST_F(LeaseEndTest, MarginAppliesUnderAClockOffset) {
  collect_lines("events", {make_cluster_start(1), make_position(20, 2)},
                format_line(2, "clock_offset", 0, {{"offset_seconds", 4}}) +
                    format_block(8, 0, "allocate", "alice") +
                    format_block(10, 1, "release", "alice"));
  EXPECT_EQ(find_holder(6), "unknown");
  EXPECT_EQ(find_holder(7), "nobody");
}

TEST_F(LeaseEndTest, PacketWithCaptureTimeLeavesAtItsStamp) {
  layout.clock_mode = ClockMode::kCapture;
  collect_lines("events", {make_cluster_start(1), make_position(20, 3)},
                format_block(5, 0, "allocate", "alice") + format_block(10, 1, "release", "alice") +
                    format_block(10, 2, "allocate", "bob"));
  EXPECT_EQ(find_holder(10), "bob");
}

TEST_F(PortLookupTest, RestoredClusterStartsAtItsFirstStamp) {
  collect_lines("events", {make_cluster_start(1), make_position(10, 1)},
                format_block(5, 0, "allocate", "alice"));
  for (const auto& [start_second, wall_second] : {std::pair(30, 11), std::pair(50, 99)}) {
    layout.cluster_id = 1;
    restore_cluster({0, 1, Time(10s)}, /*is_outdated=*/true, wall_second);
    layout.cluster_id = start_second;
    collect_lines("events", {make_cluster_start(start_second), make_position(start_second + 5, 1)},
                  "");
    EXPECT_EQ(find_holder(start_second - 1), "unknown");
    EXPECT_EQ(find_holder(start_second), "alice");
  }
}

TEST_F(PortLookupTest, OverdueReleaseDoesNotCoverTheTimeBeforeARestore) {
  restore_cluster({0, 1, Time(10s)}, /*is_outdated=*/true, 30);
  collect_lines("events", {make_cluster_start(30), make_position(40, 3)},
                format_block(12, 1, "release", "alice") +
                    format_block(35, 1, "allocate", "carol", 2048) +
                    format_block(36, 2, "allocate", "carol", 4096));
  fs::remove(get_path("events/coverage-00000001.json"));
  EXPECT_EQ(find_holder(20), "unknown");
  EXPECT_EQ(find_holder(35), "nobody");
}

TEST_F(PortLookupTest, UnconnectedClusterProvesNothingAboutAnotherPool) {
  collect_lines("first", {make_cluster_start(1), make_position(10, 0)}, "");
  layout.cluster_id = 2;
  collect_lines("second", {make_cluster_start(1), make_position(30, 1)},
                format_block(5, 0, "allocate", "bob", 1024, "198.19.0.1"));
  AddressPlan plan;
  plan.public_prefixes = {*parse_prefix("198.18.0.1/32")};
  EventArchive(get_path("first"), {.cluster_id = 1, .partition_count = 1}, {})
      .set_address_plan(plan, {});
  EXPECT_EQ(find_holder(5), "nobody");
  EXPECT_EQ(find_holder(25), "unknown");
  layout.cluster_id = 1;
  collect_lines("first", {make_position(10, 0), make_position(20, 1)},
                format_block(15, 0, "allocate", "alice"));
  EXPECT_EQ(find_holder(17), "alice");
  EXPECT_EQ(find_holder(25), "unknown");
}

TEST_F(PortLookupTest, EmptyRecoveryKeepsWhatAnotherCollectorHas) {
  collect_lines("first", {make_cluster_start(1), make_position(10, 0)}, "");
  collect_lines("second", {make_position(10, 0), make_position(20, 1)},
                format_block(15, 0, "allocate", "alice"));
  collect_lines("first", {make_position(10, 0), make_position(40, 0, 1)},
                format_line(30, "partition_recovered", 0, {{"generation", 1}}));
  EXPECT_EQ(find_holder(17), "alice");
  EXPECT_EQ(find_holder(25), "unknown");
  EXPECT_EQ(find_holder(35), "nobody");
}

TEST_F(PortLookupTest, TimerBacklogAfterARecoveryDoesNotCoverTheLostBatches) {
  collect_lines("events", {make_cluster_start(1), make_position(10, 1)},
                format_block(5, 0, "allocate", "alice"));
  collect_lines("events", {make_position(10, 1), make_position(40, 1, 1)},
                format_line(12, "partition_recovered", 1,
                            {{"generation", 1}, {"kept_until", format_second(10)}}) +
                    format_line(12, "timer_backlog", 1,
                                {{"since", format_second(10)}, {"until", format_second(30)}}) +
                    format_block(15, 1, "release", "alice"));
  EXPECT_EQ(find_holder(7), "alice");
  for (const int second : {13, 25}) EXPECT_EQ(find_holder(second), "unknown") << second;
  EXPECT_EQ(find_holder(35), "nobody");
}

class TimerBacklogLookupTest : public PortLookupTest {
 protected:
  // Returns the holders at two times of a stop, and after it.
  std::vector<std::string> find_holders_of_restore(bool is_outdated) {
    collect_lines("events", {make_cluster_start(1), make_position(10, 1)},
                  format_block(5, 0, "allocate", "alice"));
    restore_cluster({0, 1, Time(10s)}, is_outdated, 30);
    collect_lines("events", {make_cluster_start(12), make_position(40, 1)},
                  format_line(12, "timer_backlog", 1,
                              {{"since", format_second(10)}, {"until", format_second(30)}}) +
                      format_block(15, 1, "release", "alice"));
    return {find_holder(13), find_holder(25), find_holder(35)};
  }
};

TEST_F(TimerBacklogLookupTest, PlannedStopIsNotCovered) {
  EXPECT_THAT(find_holders_of_restore(/*is_outdated=*/false),
              testing::ElementsAre("unknown", "unknown", "nobody"));
}

TEST_F(TimerBacklogLookupTest, TimeBeforeAnOutdatedRestoreIsNotCovered) {
  EXPECT_THAT(find_holders_of_restore(/*is_outdated=*/true),
              testing::ElementsAre("unknown", "unknown", "nobody"));
}

// Commit 2b51db1 wrote this after it had recovered a deposed leader.
TEST_F(PortLookupTest, KeptTimeThatContradictsTheSequenceProvesNoHolder) {
  collect_lines("events", {make_cluster_start(1), make_position(20, 4)},
                format_block(5, 0, "allocate", "alice") + format_block(12, 2, "release", "alice") +
                    format_block(14, 3, "allocate", "bob"));
  collect_lines("events", {make_position(20, 4), make_position(40, 1, 1)},
                format_line(30, "partition_recovered", 1,
                            {{"generation", 1}, {"kept_until", format_second(25)}}));
  EXPECT_EQ(find_holder(22), "unknown");
  EXPECT_EQ(find_holder(35), "unknown");
}

TEST_F(PortLookupTest, TimerThatExpiresAgainAfterARecoveryIsOneEvent) {
  const std::string lines =
      format_block(5, 0, "allocate", "alice") + format_block(15, 3, "release", "alice");
  const std::string repeat = format_line(30, "partition_recovered", 1,
                                         {{"generation", 1}, {"kept_until", format_second(10)}}) +
                             format_block(15, 1, "release", "alice");
  const EventRange range{make_cluster_start(1), make_position(20, 3)};
  const EventRange next_range{range.end, make_position(40, 1, 1)};
  collect_lines("restarted", range, lines);
  collect_lines("restarted", next_range, repeat);
  EventArchive archive(get_path("running"), layout, {});
  archive.add_events(0, range, lines, {});
  archive.add_events(0, next_range, repeat, {});
  archive.commit_events({});

  std::ifstream file(get_path("running/events-00000002.jsonl"));
  EXPECT_THAT(std::string(std::istreambuf_iterator<char>(file), {}),
              testing::Not(testing::HasSubstr(R"("nat_block")")));
  for (const fs::path& directory : list_directories()) {
    int release_count = 0;
    visit_events({directory}, {}, [&](std::string_view line) {
      release_count += line.find("release") != line.npos ? 1 : 0;
    });
    EXPECT_EQ(release_count, 1) << directory;
  }
  EXPECT_EQ(find_holder(35), "nobody");
  fs::remove_all(get_path("restarted"));
  EXPECT_EQ(find_holder(35), "nobody");
}

TEST_F(PortLookupTest, Format1LeaseContinuesThroughAClusterWithoutEvents) {
  const auto make_header = [](int id, int saved_second) {
    const std::string previous = fmt::format("{:016x}", id - 1);
    const Json saved{
        {"generation", 0}, {"next_sequence", 1}, {"time", format_second(saved_second)}};
    return Json{{"cluster_id", fmt::format("{:016x}", id)},
                {"previous_cluster_id", previous},
                {"restored_from", previous},
                {"restored_at", format_second(saved_second + 1)},
                {"outdated", false},
                {"saved_partitions", {saved}}};
  };
  write_format_1_file("events", 1, {{"cluster_id", fmt::format("{:016x}", 1)}},
                      format_block(5, 0, "allocate", "alice"));
  write_format_1_file("events", 2, make_header(2, 10), "");
  write_format_1_file("events", 3, make_header(3, 20),
                      format_block(30, 1, "allocate", "bob", 2048));
  for (const int second : {7, 30}) EXPECT_EQ(find_holder(second), "alice") << second;
  EXPECT_EQ(find_holder(15), "unknown");
}

TEST_F(PortLookupTest, Format1DirectoryFillsTheGapOfAnother) {
  const Json header{{"cluster_id", "1"}};
  write_format_1_file(
      "first", 1, header,
      format_block(5, 0, "allocate", "alice") + format_block(40, 3, "release", "alice"));
  write_format_1_file(
      "second", 1, header,
      format_block(10, 1, "release", "alice") + format_block(15, 1, "allocate", "bob") +
          format_block(25, 2, "release", "bob") + format_block(30, 2, "allocate", "alice"));
  EXPECT_EQ(find_holder(20), "bob");
  EXPECT_EQ(find_holder(35), "alice");
}

}  // namespace
}  // namespace chainkeeper
