#include "export/lost_leases.h"

#include <gmock/gmock.h>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "collector/closed_files.h"
#include "config/text_file.h"
#include "export/archive_tail.h"
#include "launcher/interrupt.h"
#include "runtime/event.h"
#include "runtime/store_notice.h"

namespace chainkeeper {
namespace {

class LostLeasesTest : public testing::Test {
 protected:
  LostLeasesTest() { archive_.emplace(directory_.get_path(), layout_, now_); }

  void add_line(std::uint32_t partition, const std::string& line, const EventPosition& start,
                std::uint64_t record_count) {
    EventPosition& end = ends_.at(partition);
    end = {end.generation, end.batch + 1, end.next_sequence + record_count, now_};
    archive_->add_events(partition, {start, end}, line + '\n', now_);
    archive_->commit_events(now_);
    now_ += 1s;
  }

  // An empty `action` adds the daily confirmation of the lease.
  void add_lease(const std::string& action, int host, int port, std::uint32_t partition = 0,
                 std::uint64_t record_count = 1) {
    Json fields{{"subscriber_ip", fmt::format("100.64.0.{}", host)},
                {"public_ip", fmt::format("198.18.0.{}", partition)},
                {"first_port", port},
                {"last_port", port}};
    if (!action.empty()) fields["action"] = action;
    const EventPosition start = ends_.at(partition);
    add_line(partition,
             format_event(now_, action.empty() ? kHeldBlockEvent : kBlockEvent, partition,
                          start.next_sequence, fields),
             start, record_count);
  }

  // `kept` is the position of the state, or zeros for an empty one.
  void add_recovery(const EventPosition& kept, std::uint32_t partition = 0) {
    EventPosition& end = ends_.at(partition);
    end = {end.generation + 1, 0, kept.next_sequence, now_};
    RecoveryNotice notice;
    notice.generation = end.generation;
    notice.kept_generation = kept.generation;
    notice.kept_sequence = kept.next_sequence;
    if (kept.next_sequence != 0) notice.kept_until = kept.time;
    StoreNotice event;
    event.time = now_;
    event.partition = partition;
    event.sequence = kept.next_sequence;
    event.content = notice;
    add_line(partition, format_store_notice(event), EventPosition(end), /*record_count=*/0);
  }

  void restore_cluster(const std::vector<EventPosition>& saved, bool is_outdated,
                       std::optional<std::uint64_t> saved_cluster_id = {}) {
    layout_.restored_cluster_id = saved_cluster_id.value_or(layout_.cluster_id);
    ++layout_.cluster_id;
    layout_.restore_point = {};
    layout_.restore_point.wall_time = now_;
    layout_.restore_point.is_outdated = is_outdated;
    for (std::size_t index = 0; index < saved.size(); ++index) {
      layout_.restore_point.partitions.push_back(
          {saved[index].generation, saved[index].next_sequence, saved[index].time});
      ends_[index] = {0, 0, saved[index].next_sequence, now_};
    }
    archive_.emplace(directory_.get_path(), layout_, now_);
  }

  void seal_files() {
    archive_->close_file(now_);
    ClosedFiles files(directory_.get_path());
    while (files.seal_next_file(archive_->get_open_file().number)) {
    }
  }

  // Returns "ACTION HOST PORT" for each new line.
  std::vector<std::string> read_export() {
    std::vector<std::string> records;
    tail_.update_files(archive_->get_open_file(), /*lists_directory=*/true);
    while (tail_.read_lines(100, [&](const EventPrefix&, std::string_view line) {
      const Json event = Json::parse(line);
      records.push_back(fmt::format("{} {} {}", event.at("action").get<std::string>(),
                                    event.at("subscriber_ip").get<std::string>().substr(9),
                                    event.at("first_port").get<int>()));
    })) {
    }
    return records;
  }

  void expect_export(const std::vector<std::string>& expected) {
    EXPECT_EQ(read_export(), expected);
  }

  TemporaryDirectory directory_;
  ClusterLayout layout_{.cluster_id = 1, .partition_count = 2};
  Time now_{std::chrono::days(20'000)};
  std::vector<EventPosition> ends_ = std::vector<EventPosition>(2);
  std::optional<EventArchive> archive_;
  ArchiveTail tail_{directory_.get_path(), {.selection = {{std::string(kBlockEvent)}}}};
};

TEST_F(LostLeasesTest, EmptyRecoveryEndsEachOpenLeaseOfItsPartitionOnce) {
  add_lease("allocate", 1, 1001);
  seal_files();
  now_ += std::chrono::hours(48);
  add_lease("", 1, 1001);
  add_lease("allocate", 2, 1002);
  add_lease("release", 2, 1002);
  add_lease("allocate", 3, 1002);
  add_lease("allocate", 4, 1003);
  add_lease("release", 4, 1003);
  add_lease("allocate", 5, 1005, /*partition=*/1);
  seal_files();
  read_export();

  now_ += std::chrono::hours(72);
  add_recovery({});
  add_lease("allocate", 6, 1001);
  expect_export({"release 1 1001", "release 3 1002", "allocate 6 1001"});
  add_recovery({});
  add_recovery({}, /*partition=*/1);
  expect_export({"release 6 1001", "release 5 1005"});
}

TEST_F(LostLeasesTest, SurvivorEndsOnlyTheLeasesThatItLacks) {
  add_lease("allocate", 1, 1001);
  add_lease("allocate", 2, 1002);
  add_lease("allocate", 3, 1003);
  const EventPosition kept = ends_[0];
  add_lease("", 1, 1001);
  add_lease("release", 2, 1002);
  add_lease("allocate", 2, 1002);
  add_lease("allocate", 4, 1004);
  read_export();

  add_recovery(kept);
  expect_export({"release 4 1004"});
  add_recovery({});
  expect_export({"release 1 1001", "release 2 1002", "release 3 1003"});
}

TEST_F(LostLeasesTest, OutdatedRestoreEndsTheLeasesSinceItsSet) {
  add_lease("allocate", 1, 1001);
  restore_cluster(ends_, /*is_outdated=*/false);
  add_lease("allocate", 2, 1002);
  const std::vector<EventPosition> saved = ends_;
  add_lease("allocate", 3, 1003);
  add_lease("allocate", 4, 1004, /*partition=*/1);
  expect_export({"allocate 1 1001", "allocate 2 1002", "allocate 3 1003", "allocate 4 1004"});
  tail_.confirm_cursor(tail_.get_read_cursor());

  restore_cluster(saved, /*is_outdated=*/true);
  seal_files();  // The first file then has only its header.
  add_lease("allocate", 5, 1003);
  const std::vector<std::string> expected{"release 3 1003", "release 4 1004", "allocate 5 1003"};
  expect_export(expected);
  tail_.rewind();
  expect_export(expected);

  seal_files();
  add_lease("allocate", 6, 1006);
  expect_export({"allocate 6 1006"});
}

TEST_F(LostLeasesTest, TimersReleaseBeforeAPowerCutStaysTheOnlyRelease) {
  add_lease("allocate", 1, 1001);
  add_lease("allocate", 2, 1002);
  add_lease("release", 1, 1001, /*partition=*/0, /*record_count=*/0);
  const EventPosition kept = ends_[0];
  add_lease("release", 2, 1002, /*partition=*/0, /*record_count=*/0);
  read_export();

  add_recovery(kept);
  expect_export({"allocate 2 1002"});
  add_recovery({});
  expect_export({"release 2 1002"});
}

TEST_F(LostLeasesTest, RevivedLeaseIsAllocatedAgainAfterTheReleaseOfItsSuccessor) {
  add_lease("allocate", 1, 1001);
  add_lease("allocate", 2, 1002);
  const EventPosition kept = ends_[0];
  add_lease("release", 1, 1001);
  add_lease("release", 2, 1002);
  add_lease("allocate", 3, 1002);
  read_export();

  add_recovery(kept);
  add_lease("release", 1, 1001);
  expect_export({"allocate 1 1001", "release 3 1002", "allocate 2 1002", "release 1 1001"});
}

TEST_F(LostLeasesTest, RepeatedReleaseEndsARevivedLease) {
  add_lease("allocate", 1, 1001);
  const EventPosition kept = ends_[0];
  const Time release_time = now_;
  add_lease("release", 1, 1001);
  read_export();

  add_recovery(kept);
  const Time later_time = std::exchange(now_, release_time);
  add_lease("release", 1, 1001);  // The collector marks it as a repeat.
  now_ = later_time;
  expect_export({"allocate 1 1001", "release 1 1001"});
  EXPECT_THAT(
      read_text_file(get_plain_path(directory_.get_path(), archive_->get_open_file().number),
                     /*max_byte_count=*/65'536),
      testing::HasSubstr("repeated_nat_block"));
}

TEST_F(LostLeasesTest, BackupUndoesAnEmptyRecoveryAndMorePartitions) {
  layout_.partition_count = 1;
  restore_cluster({ends_[0]}, /*is_outdated=*/false);
  add_lease("allocate", 1, 1001);
  now_ += std::chrono::hours(2);
  add_lease("allocate", 2, 1002);
  const std::vector<EventPosition> backup{ends_[0]};
  const std::uint64_t backup_cluster_id = layout_.cluster_id;
  add_lease("allocate", 3, 1003);
  add_recovery({});
  add_lease("allocate", 4, 1001);
  layout_.partition_count = 2;
  restore_cluster({ends_[0]}, /*is_outdated=*/false);
  add_lease("allocate", 5, 1005, /*partition=*/1);
  read_export();

  layout_.partition_count = 1;
  restore_cluster(backup, /*is_outdated=*/true, backup_cluster_id);
  add_lease("allocate", 6, 1006);
  expect_export({"allocate 1 1001", "allocate 2 1002", "release 5 1005", "allocate 6 1006"});
}

TEST_F(LostLeasesTest, AnotherNumberOfPartitionsEndsEveryLeaseOnce) {
  add_lease("allocate", 1, 1001);
  add_lease("allocate", 2, 1002, /*partition=*/1);
  add_lease("allocate", 3, 1003, /*partition=*/1);
  add_lease("release", 3, 1003, /*partition=*/1);
  read_export();

  layout_.partition_count = 1;
  restore_cluster(ends_, /*is_outdated=*/false);
  add_lease("allocate", 4, 1001);
  expect_export({"release 1 1001", "release 2 1002", "allocate 4 1001"});

  layout_.partition_count = 2;
  restore_cluster({ends_[0]}, /*is_outdated=*/false);
  add_lease("allocate", 5, 1002, /*partition=*/1);
  expect_export({"release 4 1001", "allocate 5 1002"});
}

}  // namespace
}  // namespace chainkeeper
