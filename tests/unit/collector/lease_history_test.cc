#include <gmock/gmock.h>

#include <array>
#include <fstream>
#include <random>
#include <set>

#include <nlohmann/json.hpp>

#include "collector/event_archive.h"
#include "collector/event_query.h"
#include "collector/port_lookup.h"
#include "launcher/interrupt.h"

namespace chainkeeper {
namespace {

constexpr const char* kNobody = "nobody";
constexpr const char* kUnknown = "unknown";

// One port block in partition 1 of successive clusters, and their two collectors. Each
// operation takes one second, and is one batch.
class BlockModel {
 public:
  struct State {
    std::uint64_t cluster_id = 0;
    SavedPartition position;
    std::string holder = kNobody;
    BatchIndex batch = 0;
  };

  explicit BlockModel(ClockMode clock_mode = ClockMode::kLive) {
    layout_.clock_mode = clock_mode;
    layout_.partition_count = 2;
    start_empty_cluster();
  }

  const State& get_state() const { return state_; }
  Time get_time() const { return state_.position.time; }
  // With capture time, several clusters can have a holder at one time.
  const std::map<Time, std::set<std::string>>& get_holders() const { return holders_; }

  void start_empty_cluster() { restore_cluster(State(), /*is_outdated=*/false); }

  void restore_cluster(State saved, bool is_outdated = true, Duration collector_delay = 0s) {
    if (layout_.cluster_id != 0) flush_events();
    wall_time_ += 1s;
    layout_.restored_cluster_id = saved.cluster_id;
    layout_.restore_point = {
        wall_time_, is_outdated, {{.time = saved.position.time}, saved.position}};
    state_ = std::move(saved);
    state_.cluster_id = ++layout_.cluster_id;
    state_.position.generation = 0;
    if (layout_.clock_mode == ClockMode::kLive) state_.position.time = wall_time_;
    set_holder(state_.holder);
    ++state_.batch;
    acknowledged_ = {.time = get_time()};
    batches_.clear();
    const EventArchive archive(get_directory(), layout_, wall_time_ + collector_delay);
  }

  void advance_time() { change_holder(state_.holder); }

  void allocate_block(const std::string& subscriber) {
    change_holder(subscriber);
    emit_block_event("allocate", subscriber, state_.position.next_sequence++, get_time());
  }

  // A timer takes no sequence number, and its timestamp is its deadline.
  void expire_block(Duration overdue_time = 0s) {
    const std::string subscriber = change_holder(kNobody);
    emit_block_event("release", subscriber, state_.position.next_sequence,
                     get_time() - overdue_time);
  }

  void release_block_by_packet() {
    expire_block();
    ++state_.position.next_sequence;
  }

  void allocate_other_block() {
    advance_time();
    emit_block_event("allocate", "other", state_.position.next_sequence++, get_time(), 2048);
  }

  void recover_partition(bool has_survivor) { recover_partition(has_survivor ? state_ : State()); }

  // `kept` is an earlier state of this generation. The collector has the batches after it.
  void recover_partition(const State& kept) {
    change_holder(kept.holder);
    state_.position.next_sequence = kept.position.next_sequence;
    state_.batch = kept.batch + 1;
    Json fields{{"generation", ++state_.position.generation}};
    if (kept.batch > 0) fields["kept_until"] = format_time(kept.position.time);
    lines_ += format_event(get_time(), kPartitionRecoveredEvent, 1, state_.position.next_sequence,
                           fields) +
              '\n';
  }

  // The other collector repeats the events since the previous flush.
  void fail_over() {
    const EventPosition acknowledged = acknowledged_;
    flush_events();
    acknowledged_ = acknowledged;
    collector_index_ = 1 - collector_index_;
  }

  void move_collector() {
    flush_events();
    fail_over();
  }

  const std::filesystem::path& get_directory() const {
    return directories_[collector_index_].get_path();
  }

  std::vector<std::filesystem::path> list_directories() const {
    return {directories_[0].get_path(), directories_[1].get_path()};
  }

  void start_next_file() {
    flush_events();
    advance_time();
    flush_events(/*max_file_byte_count=*/0);
  }

  void lose_checkpoint() {
    flush_events();
    std::filesystem::remove(get_directory() / "checkpoint");
    advance_time();
    flush_events();
  }

  std::vector<std::filesystem::path> list_files() {
    flush_events();
    return list_event_files(get_directory());
  }

  PortHistory read_history() { return read_history(list_directories()); }

  PortHistory read_history(const std::vector<std::filesystem::path>& directories) {
    flush_events();
    return find_port_history(directories, {*parse_address("198.18.0.1"), 1024});
  }

 private:
  // Returns the previous holder.
  std::string change_holder(const std::string& holder) {
    close_batch();
    ++state_.batch;
    wall_time_ += 1s;
    state_.position.time += 1s;
    std::string previous = state_.holder;
    set_holder(holder);
    return previous;
  }

  void set_holder(const std::string& holder) {
    state_.holder = holder;
    std::set<std::string>& holders = holders_[get_time()];
    if (holder != kNobody) holders.insert(holder);
  }

  void emit_block_event(std::string_view action, std::string_view subscriber,
                        std::uint64_t sequence, Time time, int first_port = 1024) {
    lines_ += fmt::format(
        R"({{"timestamp":"{}","event_type":"nat_block","partition":1,"sequence":{},"action":"{}",)"
        R"("first_port":{},"last_port":{},"public_ip":"198.18.0.1","subscriber_ip":"{}"}}{})",
        format_time(time), sequence, action, first_port, first_port + 511, subscriber, '\n');
  }

  EventPosition get_position() const {
    return {state_.position.generation, state_.batch, state_.position.next_sequence, get_time()};
  }

  void close_batch() { batches_[get_position()] += std::exchange(lines_, {}); }

  // Partition 0 has the same batches, without events or recoveries.
  void flush_events(std::uint64_t max_file_byte_count = EventArchive::kDefaultMaxFileBytes) {
    close_batch();
    if (acknowledged_ == get_position()) return;
    EventArchive archive(get_directory(), layout_, wall_time_, max_file_byte_count);
    const auto get_idle_position = [](const EventPosition& position) {
      return EventPosition{0, position.generation * BatchIndex{1000} + position.batch, 0,
                           position.time};
    };
    EventPosition start = std::max(acknowledged_, archive.get_cursors()[1].value_or(acknowledged_));
    for (const auto& [end, lines] : batches_) {
      if (end <= start) continue;
      archive.add_events(1, {start, end}, lines, wall_time_);
      archive.add_events(0, {get_idle_position(start), get_idle_position(end)}, "", wall_time_);
      start = end;
    }
    archive.commit_events(wall_time_);
    acknowledged_ = get_position();
  }

  std::array<TemporaryDirectory, 2> directories_;
  std::size_t collector_index_ = 0;
  ClusterLayout layout_;
  State state_;
  Time wall_time_{1000s};
  std::string lines_;  // Of the current batch.
  std::map<EventPosition, std::string> batches_;
  EventPosition acknowledged_;
  std::map<Time, std::set<std::string>> holders_;
};

std::string find_holder(PortHistory history, Time time) {
  history.restrict_to_time(time);
  if (!history.leases.empty()) return history.leases.front().subscriber;
  return history.unknown_intervals.empty() ? kNobody : kUnknown;
}

std::string find_current_holder(BlockModel& model) {
  return find_holder(model.read_history(), model.get_time());
}

TEST(LeaseHistoryTest, OutdatedSetReturnsAReassignedBlockEachTimeItIsRestored) {
  BlockModel model;
  model.allocate_block("first");
  const BlockModel::State saved = model.get_state();
  // A copy of a set escapes the mark.
  for (const bool is_marked_outdated : {false, true}) {
    model.expire_block();
    model.allocate_block("second");
    const Time reassignment_time = model.get_time();
    model.restore_cluster(saved, is_marked_outdated, /*collector_delay=*/60s);
    EXPECT_EQ(find_holder(model.read_history(), reassignment_time), "second");
    EXPECT_EQ(find_current_holder(model), "first");
  }
}

TEST(LeaseHistoryTest, AnswersForARangeOfTimesAndForEveryPort) {
  BlockModel model;
  model.allocate_block("first");
  const Time start = model.get_time();
  model.expire_block();
  model.allocate_other_block();
  model.allocate_block("second");
  model.start_next_file();
  model.expire_block();
  model.allocate_block("third");
  const std::filesystem::path first_file = model.list_files().front();
  const auto list_holders = [&](PortQuery query) {
    query.public_address = *parse_address("198.18.0.1");
    const PortHistory history = find_port_history(model.list_directories(), query);
    std::string holders;
    for (const PortLease& lease : history.leases) holders += lease.subscriber + " ";
    return holders + (history.unknown_intervals.empty() ? "" : kUnknown);
  };
  EXPECT_EQ(list_holders({.port = 1024, .range = {start, start + 4s}}), "first second ");
  EXPECT_EQ(list_holders({.port = 1024, .range = {start + 1051ms, start + 2950ms}}), "");
  EXPECT_EQ(list_holders({.port = 1024, .range = {start + 1051ms, start + 3s}}), "unknown");
  EXPECT_EQ(list_holders({.range = {start, start + 4s}}), "first other second ");
  EXPECT_EQ(list_holders({.time = start + 3s}), "other second ");
  EXPECT_EQ(list_holders({.range = {start + 5s, start + 60s}}), "other third unknown");

  // The remaining file has no event of the other block, which is still in use.
  std::filesystem::remove(first_file);
  EXPECT_EQ(list_holders({.port = 1024, .time = model.get_time()}), "third ");
  EXPECT_EQ(list_holders({.time = model.get_time()}), "third unknown");
}

TEST(LeaseHistoryTest, PlannedStopKeepsTheHolderAndIsNotCovered) {
  BlockModel model;
  model.allocate_block("first");
  const Time save_time = model.get_time();
  model.restore_cluster(model.get_state(), /*is_outdated=*/false);
  model.restore_cluster(model.get_state(), /*is_outdated=*/false);
  EXPECT_EQ(find_holder(model.read_history(), save_time), "first");
  EXPECT_EQ(find_holder(model.read_history(), save_time + 500ms), kUnknown);
  EXPECT_EQ(find_current_holder(model), "first");
}

TEST(LeaseHistoryTest, RepeatedClusterStartNeitherEndsNorRestoresALease) {
  BlockModel model;
  model.allocate_block("first");
  model.lose_checkpoint();
  ASSERT_EQ(model.list_files().size(), 3);
  EXPECT_EQ(find_current_holder(model), "first");

  model.restore_cluster(model.get_state(), /*is_outdated=*/false);
  model.expire_block();
  model.allocate_block("second");
  model.lose_checkpoint();
  EXPECT_EQ(find_current_holder(model), "second");
  EXPECT_EQ(model.read_history().leases.size(), 3);  // The stop divides the first one.

  std::filesystem::remove(model.list_files().at(3));
  EXPECT_EQ(find_current_holder(model), kUnknown);
}

TEST(LeaseHistoryTest, OverdueTimerOfAnOutdatedSetDoesNotShortenTheEarlierLease) {
  BlockModel model;
  model.allocate_block("first");
  const BlockModel::State saved = model.get_state();
  for (int second = 0; second < 10; ++second) model.advance_time();
  const Time crash_time = model.get_time();
  model.restore_cluster(saved);
  model.expire_block(/*overdue_time=*/8s);
  EXPECT_EQ(find_holder(model.read_history(), crash_time), "first");
  EXPECT_EQ(find_current_holder(model), kNobody);
  EXPECT_EQ(model.read_history().leases.size(), 1);
}

TEST(LeaseHistoryTest, RestoreNeedsOnlyTheFilesFromTheAllocationToTheSave) {
  BlockModel model;
  model.recover_partition(/*has_survivor=*/false);
  model.start_next_file();
  model.allocate_block("first");
  const BlockModel::State saved = model.get_state();
  model.allocate_other_block();
  model.start_next_file();
  model.restore_cluster(saved);
  const std::vector<std::filesystem::path> paths = model.list_files();
  for (const int index : {0, 1, 3}) std::filesystem::remove(paths.at(index));
  EXPECT_EQ(find_current_holder(model), "first");
  std::filesystem::remove(paths.at(2));
  EXPECT_EQ(find_current_holder(model), kUnknown);
}

TEST(LeaseHistoryTest, MissingFileMakesTheHolderUnknownUntilTheNextEventOfTheBlock) {
  BlockModel model;
  model.allocate_block("first");
  const Time allocation_time = model.get_time();
  model.allocate_other_block();
  model.start_next_file();
  model.expire_block();
  model.allocate_block("second");
  model.start_next_file();
  std::filesystem::remove(model.list_files().at(1));
  EXPECT_EQ(find_holder(model.read_history(), allocation_time), "first");
  EXPECT_EQ(find_current_holder(model), kUnknown);
  EXPECT_FALSE(model.read_history().leases.at(0).has_release);
  EXPECT_EQ(model.read_history().unknown_intervals.at(1).cause, "event file 2 is missing");
  model.expire_block();
  EXPECT_EQ(find_current_holder(model), kNobody);
}

TEST(LeaseHistoryTest, OrdersEventsByTimeIfNoFileHasTheirGeneration) {
  BlockModel model;
  model.allocate_block("first");
  const BlockModel::State saved = model.get_state();
  model.start_next_file();
  model.recover_partition(/*has_survivor=*/false);
  model.lose_checkpoint();
  model.allocate_block("second");
  model.advance_time();
  model.restore_cluster(model.get_state(), /*is_outdated=*/false);
  std::filesystem::remove(model.list_files().at(1));
  EXPECT_EQ(find_current_holder(model), "second");
  model.restore_cluster(saved);
  EXPECT_EQ(find_current_holder(model), "first");
}

TEST(LeaseHistoryTest, ReleaseAtThePositionOfTheSaveMakesTheRestoredHolderUnknown) {
  BlockModel model;
  model.allocate_block("first");
  model.expire_block();
  model.restore_cluster(model.get_state());
  EXPECT_EQ(find_current_holder(model), kUnknown);
}

TEST(LeaseHistoryTest, AnswersOnlyForTimesThatTheDirectoriesCover) {
  BlockModel model;
  const Time start_time = model.get_time();
  const std::vector<std::filesystem::path> directories = model.list_directories();
  model.allocate_block("first");
  model.move_collector();
  model.expire_block();
  model.allocate_block("second");
  const Time second_time = model.get_time();
  model.expire_block();
  model.allocate_block("third");
  model.move_collector();
  model.expire_block();

  const PortHistory both = model.read_history();
  EXPECT_EQ(both.leases.size(), 3);
  EXPECT_EQ(find_holder(both, start_time - 1us), kUnknown);
  EXPECT_EQ(find_holder(both, start_time), kNobody);
  EXPECT_EQ(find_holder(both, second_time), "second");
  EXPECT_EQ(find_holder(both, model.get_time()), kNobody);
  EXPECT_EQ(find_holder(both, model.get_time() + 1us), kUnknown);
  EXPECT_EQ(find_holder(model.read_history({directories[0]}), start_time + 1s), "first");
  EXPECT_EQ(find_holder(model.read_history({directories[0]}), second_time), kUnknown);
  EXPECT_EQ(find_holder(model.read_history({directories[1]}), start_time + 1s), kUnknown);
  EXPECT_EQ(find_holder(model.read_history({directories[1]}), second_time), "second");
  EXPECT_EQ(find_holder(model.read_history({directories[1]}), model.get_time()), kUnknown);
}

TEST(LeaseHistoryTest, EventsThatATakeoverRepeatsCountOnce) {
  BlockModel model;
  model.allocate_block("first");
  model.expire_block();
  model.allocate_block("second");
  model.fail_over();
  model.advance_time();
  EXPECT_EQ(model.read_history().leases.size(), 2);
  EXPECT_EQ(find_current_holder(model), "second");
  int event_count = 0;
  visit_events(model.list_directories(), {.event_type = "nat_block"},
               [&](std::string_view) { ++event_count; });
  EXPECT_EQ(event_count, 3);
}

TEST(LeaseHistoryTest, RecoveryThatLosesAReleaseReturnsTheBlock) {
  BlockModel model;
  model.allocate_block("first");
  const BlockModel::State kept = model.get_state();
  model.expire_block();
  model.allocate_block("second");
  const Time lost_time = model.get_time();
  model.recover_partition(kept);
  EXPECT_EQ(find_holder(model.read_history(), lost_time), "second");
  EXPECT_EQ(find_holder(model.read_history(), lost_time + 1ms), kUnknown);
  EXPECT_EQ(find_current_holder(model), "first");
}

TEST(LeaseHistoryTest, MovedFileIsFoundAndTruncatedFileIsAGap) {
  BlockModel model;
  model.allocate_block("first");
  const std::filesystem::path path = model.list_files().at(0);
  const std::uint64_t byte_count = file_size(path);
  model.expire_block();
  model.allocate_block("second");
  model.start_next_file();
  const std::filesystem::path moved_path = model.list_directories()[1] / path.filename();
  rename(path, moved_path);
  EXPECT_EQ(find_current_holder(model), "second");
  resize_file(moved_path, byte_count);
  EXPECT_EQ(find_current_holder(model), kUnknown);
}

void run_random_operations(BlockModel& model, std::mt19937& random) {
  std::vector<BlockModel::State> sets;
  const auto save_state = [&] {
    model.advance_time();
    return sets.emplace_back(model.get_state());
  };
  save_state();
  for (int step = 0; step < 50; ++step) {
    const std::uint32_t choice = random() % 23;
    if (choice < 3) {
      save_state();
    } else if (choice < 5) {
      model.restore_cluster(
          sets[sets.size() - 1 - random() % std::min<std::size_t>(sets.size(), 4)]);
    } else if (choice == 5) {
      model.restore_cluster(save_state(), /*is_outdated=*/false);
    } else if (choice == 6) {
      random() % 2 == 0 ? model.start_empty_cluster() : model.lose_checkpoint();
    } else if (choice == 7) {
      model.advance_time();  // As for a save, a release must not have the kept position.
      model.recover_partition(/*has_survivor=*/random() % 3 == 0);
    } else if (choice < 10) {
      model.start_next_file();
    } else if (choice < 12) {
      model.allocate_other_block();
    } else if (choice < 14) {
      choice == 12 ? model.fail_over() : model.move_collector();
    } else if (choice == 14) {
      const BlockModel::State kept = save_state();
      kept.holder == kNobody ? model.allocate_block("lost") : model.expire_block();
      model.recover_partition(kept);
    } else if (model.get_state().holder == kNobody) {
      model.allocate_block(fmt::format("subscriber {}", random() % 4));
    } else {
      random() % 2 == 0 ? model.expire_block() : model.release_block_by_packet();
    }
  }
}

TEST(LeaseHistoryTest, DamagedFilesGiveAHistoryOrAnInputError) {
  std::mt19937 random(1);
  BlockModel model;
  run_random_operations(model, random);
  std::vector<std::filesystem::path> paths = model.list_files();
  std::ranges::copy(list_coverage_files(model.get_directory()), std::back_inserter(paths));
  constexpr std::string_view kReplacements = "0123456789-\",[}x\n";
  constexpr int kRoundCount = 300;
  int error_count = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    const std::filesystem::path& path = paths[random() % paths.size()];
    std::fstream file(path);
    const auto offset = static_cast<std::streamoff>(random() % file_size(path));
    const auto original = static_cast<char>(file.seekg(offset).get());
    file.seekp(offset).put(kReplacements[random() % kReplacements.size()]).flush();
    try {
      EXPECT_EQ(model.read_history().unknown_intervals.back().end, kNever);
    } catch (const InputError&) {
      ++error_count;
    }
    file.seekp(offset).put(original);
  }
  EXPECT_THAT(error_count, testing::AllOf(testing::Gt(0), testing::Lt(kRoundCount)));
}

TEST(LeaseHistoryTest, AgreesWithAModelOrReportsAnUnknownHolder) {
  for (std::uint32_t seed = 1; seed <= 60; ++seed) {
    std::mt19937 random(seed);
    const bool is_live = seed % 4 != 0;
    BlockModel model(is_live ? ClockMode::kLive : ClockMode::kCapture);
    run_random_operations(model, random);
    model.move_collector();
    std::vector<std::filesystem::path> paths;
    for (const std::filesystem::path& directory : model.list_directories()) {
      std::ranges::copy(list_event_files(directory), std::back_inserter(paths));
      // Nothing shows that the newest file is missing, and it may cover any capture time.
      if (!is_live && !list_event_files(directory).empty()) paths.pop_back();
      if (is_live && seed % 3 == 0)
        std::ranges::copy(list_coverage_files(directory), std::back_inserter(paths));
    }
    std::ranges::shuffle(paths, random);
    for (std::size_t removed_count = 0; removed_count < paths.size(); ++removed_count) {
      const PortHistory history = model.read_history();
      for (const auto& [time, holders] : model.get_holders()) {
        const std::string actual = find_holder(history, time);
        if (actual == kUnknown && (removed_count > 0 || !is_live)) continue;
        ASSERT_EQ(actual == kNobody ? std::set<std::string>() : std::set{actual}, holders)
            << "seed " << seed << ", removed_count " << removed_count << ", " << format_time(time);
      }
      std::filesystem::remove(paths[removed_count]);
    }
  }
}

}  // namespace
}  // namespace chainkeeper
